"""A node whose machine was restored from a memory snapshot would repeat its bundles, OT state and nonces."""

import contextlib
import os
import signal
import struct
import subprocess

import pytest
from conftest import parse_logits, wait_until
from harness.cluster import Cluster, get_server_names
from harness.programs import DEFAULT_BINARY, Program
from PIL import Image
from spot_model import draw_spots

FLAGS_OFFSET = 24
GENERATION_COUNTER_OFFSET = 104
HAS_GENERATION_COUNTER = 1 << 8


def write_field(path, offset, value):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(struct.pack("<Q", value))


def test_a_command_reads_the_generation_before_its_first_message(twinfer_binary, tmp_path):
    """Otherwise it would miss a restore between the drawing of a secret and that message."""

    def has_opened_page():
        with contextlib.suppress(OSError):  # A FIFO without a reader refuses this.
            os.close(os.open(page, os.O_WRONLY | os.O_NONBLOCK))
            return True
        assert process.poll() is None
        return False

    os.mkfifo(page := tmp_path / "vmclock")
    environment = {"LD_PRELOAD": f"{DEFAULT_BINARY.parent}/libvmclock_shim.so", "VMCLOCK_FILE": str(page)}
    with subprocess.Popen([twinfer_binary, "--version"], env=os.environ | environment) as process:
        wait_until(has_opened_page, 60)


@pytest.mark.parametrize("dealer_count", [0, 1])
def test_restored_nodes_exit_and_serve_after_a_restart(
    twinfer_binary, run_twinfer, start_cluster, write_model, tmp_path, dealer_count
):
    """A file replaces the hypervisor's VMClock page, and changes while the nodes are stopped, as in a restore."""
    (page := tmp_path / "vmclock").write_bytes(b"VCLK".ljust(4096, b"\0"))
    write_field(page, FLAGS_OFFSET, HAS_GENERATION_COUNTER)
    wrapper = ["env", f"LD_PRELOAD={DEFAULT_BINARY.parent}/libvmclock_shim.so", f"VMCLOCK_FILE={page}"]
    model, scan = write_model("tiny", 1), tmp_path / "scan.png"
    Image.fromarray(draw_spots(224, 224, (0.3, 0.6), (0.7, 0.2))).save(scan)
    expected_logits = parse_logits(run_twinfer("reference", model, scan, "--json").stdout)
    with start_cluster(dealers=dealer_count, round_trip_ms=0) as cluster:
        command = ["infer", scan, "--cluster", cluster.file, "--model", "tiny", "--deadline-s=120", "--json"]
        names = [*get_server_names(0), *cluster.get_dealer_names()]
        cluster.stop_nodes(names, signal.SIGKILL)
        virtual_cluster = Cluster(Program(twinfer_binary, wrapper=wrapper), cluster.directory)
        virtual_cluster.restart_nodes(names)
        cluster.publish_model(model)
        assert parse_logits(run_twinfer(*command).stdout) == expected_logits

        cluster.send_signal(names, signal.SIGSTOP)
        write_field(page, GENERATION_COUNTER_OFFSET, 1)
        for name in names:
            cluster.send_signal([name], signal.SIGCONT)
        run_twinfer("status", "--cluster", cluster.file, check=False)  # Even an idle node would now send something.
        wait_until(lambda: not any(map(cluster.is_running, names)), 60, "the restored nodes have exited")

        virtual_cluster.restart_nodes(names)
        assert parse_logits(run_twinfer(*command).stdout) == expected_logits
