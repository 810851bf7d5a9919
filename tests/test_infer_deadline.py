"""`infer` on a link on which a scan takes longer than its deadline."""

from conftest import parse_json_lines
from small_models import compile_deep_model, write_scans


def test_scans_behind_running_scans_are_submitted_again(run_twinfer, start_cluster, tmp_path):
    scans = write_scans(tmp_path / "scans", 12)
    with start_cluster(dealers=1, round_trip_ms=1000, bandwidth_mbit_s=0) as cluster:
        cluster.publish_model(compile_deep_model(run_twinfer, tmp_path, "chest", 2))
        flags = ["--cluster", cluster.file, "--model", "chest", "--json"]
        run_twinfer("infer", scans / "000.png", *flags)
        results = parse_json_lines(run_twinfer("infer", scans, *flags, "--deadline-s", 4, check=False).stdout)
    assert [result["status"] for result in results] == ["succeeded"] * 12
