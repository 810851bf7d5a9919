"""`model list` puts no superseded record in force again."""

import re
import shutil

import pytest
from conftest import edit_file, wait_until
from local_organisations import add_vendor
from small_models import compile_linear_model, write_scans
from test_model_records import add_vendor_authority
from test_stale_servers import infer_scan, publish_version, run_command


@pytest.mark.parametrize("cause", ["removed_authority", "returned_name"])
def test_listing_serves_no_excluded_hospital_after_a_later_change_has_become_invalid(start_cluster, tmp_path, cause):
    with start_cluster(dealers=1, round_trip_ms=0) as cluster:
        models = [compile_linear_model(cluster.run_twinfer, tmp_path, "chest", seed=seed) for seed in (0, 1)]
        scan = write_scans(tmp_path / "scans", 1) / "000.png"
        first_flags, second_flags = [], []
        if cause == "removed_authority":
            previous_authority, first_flags = add_vendor_authority(cluster)
        publish_version(cluster, models[0], *first_flags)
        run_command(cluster, "model", "restrict", "chest", "--all-hospitals", *first_flags)
        if cause == "returned_name":
            second_flags = add_vendor(cluster, "successor")
            edit_file(cluster.file, "name = 'successor'\n", r"\g<0>model_names = ['chest']\n")
            cluster.run_command("reload")
        second_flags += ["--cluster", shutil.copy(cluster.file, cluster.directory / "second-machine.toml")]
        cluster.run_twinfer("model", "publish", models[1], "--activate", *second_flags)
        cluster.run_twinfer("model", "restrict", "chest", "--hospitals", "hospital0", *second_flags)
        if cause == "removed_authority":
            edit_file(cluster.file, re.escape(previous_authority) + "\n", "")
        else:
            edit_file(cluster.file, r"model_names = .*\n", "")
            edit_file(cluster.file, "name = 'vendor'\n", r"\g<0>model_names = ['chest']\n")
        cluster.run_command("reload")
        wait_until(lambda: infer_scan(cluster, scan, "hospital0", "--deadline-s", 3).returncode != 0)
        run_command(cluster, "model", "list", *first_flags)
        result = infer_scan(cluster, scan, "hospital1", "--deadline-s", 8)
        assert (result.returncode, "no hospital may use model chest" in result.stderr) == (1, True)
