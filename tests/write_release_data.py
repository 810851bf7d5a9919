"""Writes the files that test_release_data.py opens, with the binary of an earlier release.

Usage: write_release_data.py OLD_BINARY OUTPUT_DIRECTORY
"""

import json
import shutil
import sys
import tempfile
from pathlib import Path

from gateway_client import Gateway
from harness.cluster import Cluster
from harness.programs import Program
from small_models import IMAGE_SIZE, compile_deep_model, generate_image


def write_data(binary, work_directory, output_directory):
    run_twinfer = Program(binary).run_process
    output_directory.mkdir()
    scan = output_directory / "scan.png"
    generate_image(IMAGE_SIZE, IMAGE_SIZE, seed=100).save(scan)
    model = shutil.copy(compile_deep_model(run_twinfer, work_directory, "chest", 2), output_directory / "chest.twm")
    retired_model = shutil.copy(model, work_directory / "retired.twm")
    cluster = Cluster(Program(binary), work_directory / "cluster")
    cluster.run_command("up", "--gateways", 1, "--dealers", 2, "--round-trip-ms", 0)
    try:
        retired_version = cluster.publish_model(retired_model)
        version = cluster.publish_model(model)
        run_twinfer("model", "retire", retired_version, "--cluster", cluster.file)
        gateway = Gateway(cluster)
        result = gateway.wait_for_result(gateway.submit_scan(scan).json["request_id"])
        cluster.kill_node("pair0-party1")
        pending_id = gateway.submit_scan(scan).json["request_id"]
        cluster.kill_node("gateway0")
    finally:
        cluster.run_command("down")
    for party in (0, 1):
        data_directory = cluster.directory / f"nodes/pair0-party{party}/data"
        run_twinfer("ledger", "export", data_directory, "--output", output_directory / f"operator{party}.export")
    # The killed nodes leave their write-ahead logs. No private key is copied.
    ignored = shutil.ignore_patterns("log", "lock", "*-shm", "credentials", "processes.json", "*-shaper", "port-holder")
    shutil.copytree(cluster.directory, output_directory / "cluster", ignore=ignored)
    expected = {"version": version, "retired_version": retired_version, "result": result, "pending_id": pending_id}
    expected["audit"] = json.loads(run_twinfer("audit", "--directory", cluster.directory, "--json").stdout)
    (output_directory / "expected.json").write_text(json.dumps(expected, indent=1) + "\n")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        write_data(sys.argv[1], Path(directory), Path(sys.argv[2]))
