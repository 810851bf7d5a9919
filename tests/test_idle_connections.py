"""A healthy PostgreSQL server that ends idle sessions makes a gateway refuse no scan."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import wait_until
from gateway_client import Gateway
from harness.postgres import query_database
from small_models import compile_linear_model, write_scans

IDLE_SESSIONS = (
    "FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'twinfer' AND state = 'idle' "
    "AND state_change < now() - interval '4 s'"
)


@pytest.mark.parametrize("cause", ["idle_session_timeout", "pg_terminate_backend"])
def test_burst_after_an_idle_time_is_accepted(run_twinfer, start_cluster, replicated_postgres, tmp_path, cause):
    def submit_burst():
        with ThreadPoolExecutor(16) as pool:
            return set(pool.map(lambda _: gateway.submit_scan(scan).status, range(64)))

    url, (scan,) = replicated_postgres.create_database(), write_scans(tmp_path / "scans", 1).iterdir()
    if cause == "idle_session_timeout":
        query_database(url, f"ALTER DATABASE {url.rpartition('/')[2]} SET {cause} = '3s'")
    with start_cluster(gateways=1, dealers=2, round_trip_ms=0, gateway_set=f"database_url={url}") as cluster:
        cluster.publish_model(compile_linear_model(run_twinfer, tmp_path, "chest"))
        gateway = Gateway(cluster)
        assert submit_burst() == {202}
        # The periodic transactions reuse the newest pooled connections, so the older ones stay idle.
        wait_until(lambda: query_database(url, f"SELECT count(*) {IDLE_SESSIONS}") != "0", 120)
        if cause == "pg_terminate_backend":
            query_database(url, f"SELECT {cause}(pid, 60000) {IDLE_SESSIONS}")
        assert submit_burst() == {202}
