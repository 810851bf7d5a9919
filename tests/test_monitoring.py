"""The metrics, rules and dashboard, with a real Prometheus."""

import json
import math
import os
import re
import signal
import subprocess
import urllib.error
import urllib.parse

import pytest
from conftest import REPOSITORY, fetch_text, reserve_address, wait_until
from gateway_client import Gateway
from small_models import compile_linear_model, write_scans

PROMETHEUS_FILES = REPOSITORY / "deploy/prometheus"


@pytest.fixture(scope="module")
def cluster(start_cluster):
    with start_cluster(dealers=2, round_trip_ms=4, gateways=1) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def query(cluster, tmp_path_factory):
    """query(expression) returns the values from a Prometheus with the shipped files and shorter intervals."""
    directory = tmp_path_factory.mktemp("prometheus")
    (directory / "prometheus.yml").write_text((PROMETHEUS_FILES / "prometheus.yml").read_text().replace("5s", "500ms"))
    (directory / "rules.yml").symlink_to(PROMETHEUS_FILES / "rules.yml")
    targets = [urllib.parse.urlparse(node["metrics_url"]).netloc for node in cluster.get_status()["nodes"]]
    (directory / "targets.json").write_text(json.dumps([{"targets": targets}]))
    with reserve_address() as address:

        def run_query(expression):
            url = f"http://{address}/api/v1/query?" + urllib.parse.urlencode({"query": expression})
            try:
                return [float(series["value"][1]) for series in json.loads(fetch_text(url))["data"]["result"]]
            except urllib.error.URLError as error:
                assert getattr(error, "code", 503) == 503, f"invalid query: {expression}"
                return []  # Prometheus is starting.

        flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=data", f"--web.listen-address={address}"]
        with subprocess.Popen(["prometheus", *flags], cwd=directory) as process:
            try:
                wait_until(lambda: run_query("count(instance:twinfer_cpu_utilisation:rate1m)") == [5], timeout_s=60)
                yield run_query
            finally:
                process.kill()


def test_the_rules_pass_their_unit_tests_and_each_alert_is_tested_and_documented():
    subprocess.run(["promtool", "test", "rules", "rules_test.yml"], cwd=PROMETHEUS_FILES, check=True)
    for alert in re.findall(r"alert: (\w+)", (PROMETHEUS_FILES / "rules.yml").read_text()):
        assert f"- alertname: {alert}\n" in (PROMETHEUS_FILES / "rules_test.yml").read_text()
        assert alert in (REPOSITORY / "docs/reference/monitoring.md").read_text()


def test_the_rules_use_only_exported_metrics_and_all_are_documented(cluster):
    Gateway(cluster).send_request("/v1/models/absent/requests", b"counts as an invalid submission")
    pages = "".join(fetch_text(node["metrics_url"]) for node in cluster.get_status()["nodes"])
    sample_names = set(re.findall(r"(?m)^\w+", pages))
    sample_names.add("twinfer_gateway_certificate_expiry_timestamp_seconds")  # See test_gateway_access.py.
    # These need a PACS, so test_destinations.py reads them.
    sample_names |= {"twinfer_gateway_destination_attempts_total", "twinfer_gateway_destination_report_count"}
    sample_names.add("twinfer_gateway_overdue_report_count")  # Needs a PACS, so test_pacs_query.py reads it.
    sample_names.add("twinfer_gateway_hl7_late_refusals_total")  # Needs a PACS, so test_hl7.py reads it.
    sample_names |= {"twinfer_model_servable", "twinfer_gateway_request_seconds_bucket"}  # The next test has a model.
    sample_names.add("twinfer_gateway_canary_verdict")  # Needs a fault, so faults/test_canaries.py reads it.
    assert (
        set(re.findall(r"(?<![:\w])(?:twinfer|process)_\w+", (PROMETHEUS_FILES / "rules.yml").read_text()))
        <= sample_names
    )
    manual = (REPOSITORY / "docs/reference/monitoring.md").read_text()
    names = re.findall(r"# TYPE (?:twinfer_)?(?:gateway_)?(\w+)", pages)
    assert not [name for name in names if f"`{name}" not in manual]


def test_prometheus_counts_the_scans_and_answers_every_dashboard_query(cluster, query, run_twinfer, tmp_path):
    model, scans = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 30)
    cluster.publish_model(model)
    arguments = ["infer", scans, "--cluster", cluster.file, "--model", "linear"]
    run_twinfer(*arguments)
    wait_until(lambda: query("twinfer_attempt_seconds_count") == [30, 30])
    assert query("twinfer_succeeded_attempts_total") == [30, 30]
    assert all(
        364 < seconds / 86400 < 365 for seconds in query("twinfer_certificate_expiry_timestamp_seconds - time()")
    )

    for expected_count in (1, 2):  # A rate needs two samples.
        Gateway(cluster).send_request("/v1/models/linear/infer", (scans / f"00{expected_count}.png").read_bytes())
        wait_until(lambda count=expected_count: query("sum(twinfer_gateway_request_seconds_count)") == [count])
    dashboard = json.loads((REPOSITORY / "deploy/grafana/dashboard.json").read_text())
    for target in [target for panel in dashboard["panels"] for target in panel["targets"]]:
        expression = target["expr"].replace("$instance", ".+").replace("$__rate_interval", "5m")
        wait_until(lambda expression=expression: any(map(math.isfinite, query(expression))))
    wait_until(lambda: min(query("instance:twinfer_supply:rate1m") + query("instance:twinfer_demand:rate1m")) > 0)

    for dealer in ("dealer0", "dealer1"):
        os.kill(cluster.get_node(dealer)["pid"], signal.SIGKILL)
    assert "the triple pool is empty" in run_twinfer(*arguments, "--deadline-s", 1, "--json", check=False).stdout
    wait_until(lambda: query('ALERTS{alertname="TwinferTripleSupplyShort"}'))
    wait_until(lambda: query('ALERTS{alertname="TwinferModelLacksSupply", model="linear"}'), timeout_s=60)
    Gateway(cluster).submit_scan(scans / "000.png", model="linear")
    wait_until(lambda: query("min(instance:twinfer_pool_time_to_empty:seconds)") == [0], timeout_s=90)
    wait_until(lambda: len(query('ALERTS{alertname="TwinferNodeDown"}')) == 2)
    wait_until(lambda: query('ALERTS{alertname="TwinferGatewayBacklog"}'), timeout_s=120)
    cluster.restart_nodes(["dealer0", "dealer1"])
    wait_until(lambda: query('ALERTS{alertname="TwinferGatewayLatencyHigh"}'), timeout_s=60)
    wait_until(lambda: not query('ALERTS{alertname=~"TwinferGatewayBacklog|TwinferModelLacksSupply"}'))
