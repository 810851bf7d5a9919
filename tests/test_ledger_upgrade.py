"""The ledger's third copy in a fleet whose upgrade is incomplete."""

import shutil
import signal
import time

import pytest
from conftest import get_release_binary
from harness.cluster import Cluster, get_server_names
from harness.programs import Program
from small_models import compile_linear_model, write_scans
from test_operator_commands import read_bundle_ids

# A further holder gets the copy once the next one has failed for 30 s.
COPY_TIMEOUT_S = 60


class MissingCopyError(Exception):
    pass


@pytest.mark.slow_known_issue
@pytest.mark.xfail(strict=True, raises=MissingCopyError, reason="a holder that refuses the copy counts as reached")
def test_a_ledger_has_a_copy_while_the_next_pair_runs_0_3_0(start_cluster, run_twinfer, tmp_path):
    model, scans = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 5)
    with start_cluster(pairs=3, dealers=1, round_trip_ms=0) as cluster:
        cluster.stop_nodes(get_server_names(1), signal.SIGTERM)
        for name in get_server_names(1):
            shutil.rmtree(cluster.get_node_directory(name) / "data")
        cluster.publish_model(model)
        Cluster(Program(get_release_binary("0.3.0")), cluster.directory).restart_nodes(get_server_names(1))
        cluster.stop_nodes(get_server_names(2), signal.SIGTERM)
        run_twinfer("infer", scans, "--cluster", cluster.file, "--model", "linear", "--deadline-s", 60)
        cluster.restart_nodes(get_server_names(2))
        bundle_ids = read_bundle_ids(cluster.get_node_directory("pair0-party0") / "data/ledger.sqlite")
        assert bundle_ids
        time.sleep(COPY_TIMEOUT_S)
        copies = cluster.directory.glob("nodes/*/data/ledger.sqlite.pair0-party0.copy")
        if not any(read_bundle_ids(copy) >= bundle_ids for copy in copies):
            raise MissingCopyError
