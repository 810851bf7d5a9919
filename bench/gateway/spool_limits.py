"""Times a gateway's start, reads, search, restore, delivery and expiry on a large spool, and prints its peak memory.

One spool has results with large masks, and another has undelivered reports and tombstones. The gateway restarts
between the phases. The script fails if a phase exceeds --memory-limit-mib. The defaults need 17 GB in TMPDIR, and
three times that with --postgres.
Example: scripts/bench gateway/spool_limits.py --postgres --result-count 100 --report-count 50000
"""

import argparse
import contextlib
import hashlib
import http.client
import io
import json
import os
import signal
import struct
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import onnx
from dicom_sockets import start_pacs
from harness.cluster import Cluster
from harness.loopback import reserve_address
from harness.polling import wait_until
from harness.postgres import start_postgres
from harness.programs import DEFAULT_BINARY, Program
from image_load import ImageLoad, ImageTemplate, format_patient_id
from local_gateway import compile_model
from onnx import TensorProto, helper, numpy_helper
from PIL import Image

GATEWAY = "gateway0"
MASK_COUNT = 4
TIMEOUT_S = 4 * 3600


class Site:
    def __init__(self, cluster: Cluster, memory_limit_mib: int) -> None:
        self.cluster, self.memory_limit_mib = cluster, memory_limit_mib
        self.config_file = cluster.get_node_directory(GATEWAY) / "node.toml"
        self.excess_count = 0

    def send_request(self, path: str, body: bytes | None = None, patient_id: str = "") -> bytes:
        """Repeats a request that the gateway refuses for the time being."""

        def try_request() -> bytes:
            address = self.cluster.get_node(GATEWAY)["http_url"].removeprefix("http://")
            with contextlib.closing(http.client.HTTPConnection(address, timeout=TIMEOUT_S)) as connection:
                connection.request(
                    "GET" if body is None else "POST", path, body, {"Patient-ID": patient_id} if patient_id else {}
                )
                response = connection.getresponse()
                contents = response.read()
            if response.status not in (200, 202, 503):
                raise RuntimeError(f"{path} returned {response.status}: {contents[:200]!r}")
            return b"" if response.status == 503 else contents

        return wait_until(try_request, TIMEOUT_S)

    def wait_for_zero(self, metric: str) -> None:
        wait_until(lambda: self.cluster.read_metrics(GATEWAY, TIMEOUT_S)[f"gateway_{metric}"] == 0, TIMEOUT_S)

    def wait_for_outcomes(self) -> None:
        time.sleep(1)  # The metric is periodic.
        self.wait_for_zero("pending_request_count")

    @contextlib.contextmanager
    def measure_phase(self, name: str) -> Iterator[None]:
        """The gateway runs at the phase's end, and is stopped afterwards."""
        start_time_s = time.monotonic()
        yield
        duration_s, peak_mib = time.monotonic() - start_time_s, self.cluster.read_memory_mib(GATEWAY, "VmHWM")
        self.excess_count += peak_mib > self.memory_limit_mib
        print(f"{name}: {duration_s:.1f} s, {peak_mib:.0f} of {self.memory_limit_mib} MiB", flush=True)
        self.cluster.stop_nodes([GATEWAY], signal.SIGKILL)

    def measure_start(self, name: str = "start") -> None:
        with self.measure_phase(name):
            self.cluster.restart_node(GATEWAY)

    def measure_search(self, patient_id: str) -> None:
        self.cluster.restart_node(GATEWAY)
        with self.measure_phase("search"):
            matches = self.send_request("/v1/requests/find", json.dumps({"patient_id": patient_id}).encode())
            if json.loads(matches)["request_count"] == 0:
                raise RuntimeError(f"no request matches patient_id {patient_id}")

    def measure_restore(self) -> None:
        with self.measure_phase("restore"):
            self.cluster.run_twinfer("spool", "mark-restored", "--config", self.config_file, timeout_s=TIMEOUT_S)
            self.cluster.restart_node(GATEWAY)
            self.send_request("/v1/reports/release", b"")

    def measure_expiry(self) -> None:
        self.config_file.write_text(f"result_retention_hours = 0.0001\n{self.config_file.read_text()}")
        with self.measure_phase("expiry"):
            self.cluster.restart_node(GATEWAY)
            self.wait_for_zero("result_used_bytes")


@contextlib.contextmanager
def start_site(options: argparse.Namespace, directory: Path, settings: Sequence[str]) -> Iterator[Site]:
    """Publishes the models in `directory`."""
    settings = [*settings, f"memory_limit_mib={options.memory_limit_mib}", "canary_fraction=0"]
    settings += ["spool_limit_mib=100000", "result_limit_mib=100000", f"live_timeout_s={TIMEOUT_S}"]
    with contextlib.ExitStack() as stack:
        if options.postgres:
            settings.append(f"database_url={stack.enter_context(start_postgres(has_standby=True)).create_database()}")
        flags = ["--gateways", 1, "--dealers", 2, "--round-trip-ms", 0, "--bandwidth-mbit-s", 0]
        flags += ["--server-set=memory_limit_mib=4096", *(f"--gateway-set={setting}" for setting in settings)]
        cluster = stack.enter_context(Cluster(Program(options.binary), directory / "cluster").run_nodes(*flags))
        for path in sorted(directory.glob("*.twm")):
            cluster.publish_model(path)
        yield Site(cluster, options.memory_limit_mib)


def encode_picture(seed: int) -> bytes:
    coarse = np.random.default_rng(seed).integers(20, 236, (8, 8), dtype=np.uint8)
    Image.fromarray(coarse).resize((64, 64), Image.Resampling.BILINEAR).save(output := io.BytesIO(), "PNG")
    return output.getvalue()


def compile_mask_model(binary: Path, directory: Path, size: int) -> None:
    filters = np.linspace(2, 4, MASK_COUNT, dtype=np.float32).reshape(-1, 1, 1, 1)
    graph = helper.make_graph(
        [
            helper.make_node("Conv", ["image", "filters"], ["logits"]),
            helper.make_node("Sigmoid", ["logits"], ["masks"]),
        ],
        "masks",
        [helper.make_tensor_value_info("image", TensorProto.FLOAT, [1, 1, size, size])],
        [helper.make_tensor_value_info("masks", TensorProto.FLOAT, [1, MASK_COUNT, size, size])],
        [numpy_helper.from_array(filters, "filters")],
    )
    onnx.save(helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)]), directory / "masks.onnx")
    (directory / "calibration").mkdir()
    for seed in range(8):
        (directory / f"calibration/{seed}.png").write_bytes(encode_picture(seed))
    flags = ["--name", "masks", "--calibration", directory / "calibration", "--output", directory / "masks.twm"]
    flags += ["--input-range", "0,1", "--labels", ",".join(f"organ{index}" for index in range(MASK_COUNT))]
    Program(binary).run_command("model", "compile", directory / "masks.onnx", *flags)


def measure_large_results(options: argparse.Namespace, directory: Path) -> int:
    """Returns the number of phases above the memory limit."""
    print(f"{options.result_count} results of {MASK_COUNT * options.mask_size**2} cells")
    compile_mask_model(options.binary, directory, options.mask_size)
    with start_site(options, directory, []) as site:
        with site.measure_phase("evaluation"):
            responses = [
                site.send_request("/v1/models/masks/requests", encode_picture(0), "P")
                for _ in range(options.result_count)
            ]
            site.wait_for_outcomes()
        site.measure_start()
        site.cluster.restart_node(GATEWAY)
        paths = [f"/v1/requests/{json.loads(response)['request_id']}" for response in responses]
        with site.measure_phase(f"{options.reader_count} concurrent reads"), ThreadPoolExecutor(1024) as pool:
            selected_paths = [paths[index % len(paths)] for index in range(options.reader_count)]
            if not all(pool.map(lambda path: b'"masks_fixed_point"' in site.send_request(path), selected_paths)):
                raise RuntimeError("a result lacks its masks")
        site.measure_search("P")
        site.measure_restore()
        site.measure_expiry()
        return site.excess_count


def write_tombstones(path: Path, count: int) -> None:
    """Erasures of unknown requests. See docs/reference/formats.md."""
    contents = b"TWINTOMB" + struct.pack("<II", 2, 0)
    contents += b"".join(b"\x0a\x14\x08\x01\x12\x10" + os.urandom(16) for _ in range(count))
    path.write_bytes(contents + hashlib.sha256(contents).digest())


def measure_backlog(options: argparse.Namespace, directory: Path) -> int:
    """Returns the number of phases above the memory limit."""
    print(f"{options.report_count} undelivered reports and {options.tombstone_count} tombstones")
    compile_model(options.binary, directory)
    template = ImageTemplate(Program(options.binary), directory, "uncompressed", (64, 64), 0)
    with reserve_address() as closed_address, start_pacs() as pacs:
        settings = [f"dicom.reports.address={closed_address}", "dicom.reports.ae_title=PACS", "dicom.model=linear"]
        with start_site(options, directory, settings) as site:
            with site.measure_phase("evaluation"):
                load = ImageLoad([site.cluster.get_node(GATEWAY)], [template])
                image_numbers = list(load.send_image_count(8, options.report_count))
                site.wait_for_outcomes()
            write_tombstones(site.config_file.with_name("data.tombstones"), options.tombstone_count)
            site.measure_start("start that stores the tombstones")
            site.measure_start()
            site.measure_search(format_patient_id(image_numbers[0]))
            site.measure_restore()
            pacs_address = f"127.0.0.1:{pacs.server_address[1]}"
            site.config_file.write_text(site.config_file.read_text().replace(closed_address, pacs_address))
            with site.measure_phase("delivery"):
                site.cluster.restart_node(GATEWAY)
                site.send_request("/v1/reports/retry", b"")
                wait_until(lambda: len(pacs.reports) >= options.report_count, TIMEOUT_S)
                site.wait_for_zero("undelivered_result_count")
            load.check_reports(pacs)
            site.measure_expiry()
            return site.excess_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--postgres", action="store_true", help="with a synchronous standby; otherwise SQLite")
    parser.add_argument("--memory-limit-mib", type=int, default=3072)
    parser.add_argument("--result-count", type=int, default=1000, help="0 omits this spool")
    parser.add_argument("--mask-size", type=int, default=1024, help="the default gives the largest legal result")
    parser.add_argument("--reader-count", type=int, default=32)
    parser.add_argument("--report-count", type=int, default=500_000, help="0 omits this spool")
    parser.add_argument("--tombstone-count", type=int, default=200_000)
    options = parser.parse_args()
    excess_count = 0
    for count, measure_spool in [
        (options.result_count, measure_large_results),
        (options.report_count, measure_backlog),
    ]:
        with tempfile.TemporaryDirectory() as directory:
            excess_count += measure_spool(options, Path(directory)) if count else 0
    if excess_count:
        raise SystemExit(f"{excess_count} phases have exceeded --memory-limit-mib")


if __name__ == "__main__":
    main()
