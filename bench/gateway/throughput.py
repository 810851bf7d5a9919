"""Measures the images per second that get each model's report and overlay, and the gateways' CPU time per image.

Senders offer new patients' images while fewer than --max-backlog lack a result. The time ends with the last overlay.
The models have two layers and heat maps, and dealers supply an unshaped pair, so the gateways limit the rate.
Examples: scripts/bench gateway/throughput.py --model-count 5
          scripts/bench gateway/throughput.py --shape 64 64 --gateways 4 --gateway-cores 4 --database-round-trip-ms 1
"""

import argparse
import contextlib
import functools
import itertools
import json
import multiprocessing
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from dicom_sockets import Pacs, start_pacs_processes
from dicom_syntaxes import CONVERTERS, describe_pacs, read_gateway_cpu_time_s
from harness.json_lines import Json
from harness.loopback import parse_port, reserve_address
from harness.polling import wait_until
from harness.postgres import run_psql, start_postgres
from harness.processes import read_cpu_time_s
from harness.programs import DEFAULT_BINARY, Program
from image_load import SENDERS, ImageLoad, ImageTemplate
from local_gateway import compile_model, format_stage_times, read_stage_totals, start_gateway

# More than a gateway's cache of decoded previews holds, and than the senders have in flight.
TEMPLATE_COUNT = 40
PACS_PROCESS_COUNT = 8


@contextlib.contextmanager
def start_distant_database(binary: Path, round_trip_ms: float) -> Iterator[str]:
    """Yields the URL of a primary with a synchronous standby, which both are behind a delaying proxy."""
    with contextlib.ExitStack() as stack:
        primary = stack.enter_context(start_postgres(has_standby=True))
        url = primary.create_database()
        for server in filter(None, (primary, primary.standby) if round_trip_ms else ()):
            address = stack.enter_context(reserve_address())
            flags = [f"--round-trip-ms={round_trip_ms}", f"--route={parse_port(address)}:{parse_port(server.address)}"]
            shaper = stack.enter_context(subprocess.Popen([binary, "shaper", *flags], stderr=subprocess.DEVNULL))
            stack.callback(shaper.terminate)
            url = url.replace(server.address, address)
        wait_until(lambda: run_psql(url, "SELECT 1").returncode == 0, 60, "the proxy listens")
        yield url


@contextlib.contextmanager
def hold_snapshot(url: str) -> Iterator[None]:
    """As pg_dump does."""
    with subprocess.Popen(["psql", "-XAtq", url], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as session:
        assert session.stdin is not None and session.stdout is not None
        print("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM requests;", file=session.stdin, flush=True)
        session.stdout.readline()
        yield


def read_cpu_times_s(gateways: Sequence[Json]) -> np.ndarray:
    """Of the gateways with their decoders, of the gateways alone, and of this process."""
    pids = [gateway["pid"] for gateway in gateways]
    return np.array([sum(map(read_gateway_cpu_time_s, pids)), sum(map(read_cpu_time_s, pids)), time.process_time()])


def measure_rate(options: argparse.Namespace, load: ImageLoad, pacs: Pacs, name: str) -> None:
    load.wait_for_results(pacs, len(load.send_image_count(options.sender_count, options.sender_count)))
    load.check_reports(pacs)
    indexes, start_totals = itertools.count(), read_stage_totals(load.gateways)
    start_cpu_times_s, start_time_s = read_cpu_times_s(load.gateways), time.monotonic()

    def wait_for_turn() -> bool:
        index = next(indexes)
        while (is_sending := time.monotonic() < start_time_s + options.duration_s) and (
            index >= options.max_backlog + load.count_finished_images(pacs)
        ):
            time.sleep(0.01)
        return bool(is_sending)

    acceptance_times_s = list(load.send_images(options.sender_count, wait_for_turn).values())
    image_count = len(acceptance_times_s)
    duration_s = load.wait_for_results(pacs, image_count) - start_time_s
    total_s, main_s, script_s = read_cpu_times_s(load.gateways) - start_cpu_times_s
    load.check_reports(pacs)
    total_ms, decoder_ms = 1000 * total_s / image_count, 1000 * (total_s - main_s) / image_count
    median_ms, tail_ms = 1000 * np.percentile(acceptance_times_s, [50, 99])
    print(
        f"{name}: {image_count / duration_s:.1f} images/s in {duration_s:.1f} s;",
        f"CPU {total_ms:.1f} ms per image ({decoder_ms:.1f} in decoders);",
        f"{total_s / duration_s:.1f} cores (script {script_s / duration_s:.1f});",
        f"acceptance p50 {median_ms:.0f} ms, p99 {tail_ms:.0f} ms;",
        format_stage_times(read_stage_totals(load.gateways) - start_totals),
        flush=True,
    )


@contextlib.contextmanager
def start_site(options: argparse.Namespace, directory: Path, url: str) -> Iterator[tuple[list[Json], Pacs]]:
    """Yields the gateways and their PACS. An empty `url` selects SQLite."""
    names = ["linear", *(f"model{index}" for index in range(1, options.model_count))]
    for index, name in enumerate(names):
        flags = ["--crop-fraction", f"{1 - index / 50}"] if options.distinct_preprocessing and index > 0 else []
        compile_model(options.binary, directory, has_heat_maps=True, name=name, extra_flags=flags)
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[options.gateways * options.gateway_cores :] or cores)  # The gateways get the first.
    with start_pacs_processes(PACS_PROCESS_COUNT if options.has_pacs else 0) as pacs:
        os.sched_setaffinity(0, cores)
        if not options.has_pacs:
            pacs.server_close()
        settings = [setting for setting in describe_pacs(pacs) if not setting.startswith("dicom.model=")]
        settings += [f"dicom.models={json.dumps(names)}", 'http.administrators=["anonymous"]']
        settings += [f"database_url={url}"] if url else []
        settings += options.gateway_set
        with start_gateway(options.binary, directory, options.gateway_cores, settings, 0, options.gateways) as cluster:
            gateways = [cluster.get_node(f"gateway{index}") for index in range(options.gateways)]
            for gateway in gateways:
                os.sched_setaffinity(0, os.sched_getaffinity(0) - os.sched_getaffinity(gateway["pid"]))
            yield gateways, pacs


def create_templates(options: argparse.Namespace, directory: Path, syntax: str, seeds: range) -> list[ImageTemplate]:
    create_template = functools.partial(ImageTemplate, Program(options.binary), directory, syntax, options.shape)
    # The JPEG 2000 encoder holds the interpreter's lock, and a fork would copy the PACS's socket.
    process_count = min(len(os.sched_getaffinity(0)), len(seeds) // 3 + 1)
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as pool:
        return list(pool.map(create_template, seeds))


def run_benchmark(options: argparse.Namespace, directory: Path, stack: contextlib.ExitStack) -> None:
    url = ""
    if options.database_round_trip_ms is not None:
        url = stack.enter_context(start_distant_database(options.binary, options.database_round_trip_ms))
    gateways, pacs = stack.enter_context(start_site(options, directory, url))
    for syntax in options.syntaxes:
        templates = create_templates(options, directory, syntax, range(options.template_count))
        for interface in options.interfaces:
            load = ImageLoad(gateways, templates, interface)
            measure_rate(options, load, pacs, f"{syntax}, {interface}")
            with hold_snapshot(url) if options.snapshot_intervals else contextlib.nullcontext():
                for index in range(options.snapshot_intervals):
                    measure_rate(options, load, pacs, f"open snapshot, interval {index + 1}")


def create_parser(description: str) -> argparse.ArgumentParser:
    """With the options of start_site() and create_templates()."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.set_defaults(has_pacs=True)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--model-count", type=int, default=1)
    parser.add_argument("--distinct-preprocessing", action="store_true", help="each model crops another fraction")
    parser.add_argument("--gateways", type=int, default=1, help="more than one needs PostgreSQL")
    parser.add_argument("--gateway-cores", type=int, default=8, help="for each")
    parser.add_argument("--database-round-trip-ms", type=float, help="selects PostgreSQL with a synchronous standby")
    parser.add_argument("--gateway-set", action="append", default=[], metavar="KEY=VALUE", help="a further setting")
    parser.add_argument("--shape", type=int, nargs=2, default=[3000, 2500], metavar=("ROWS", "COLUMNS"))
    parser.add_argument("--template-count", type=int, default=TEMPLATE_COUNT, help="distinct pictures")
    parser.add_argument("--sender-count", type=int, default=16)
    return parser


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--syntaxes", nargs="+", choices=CONVERTERS, default=["uncompressed"])
    parser.add_argument("--interfaces", nargs="+", choices=SENDERS, default=["c-store"])
    parser.add_argument("--duration-s", type=float, default=15, help="of the sending, per row")
    parser.add_argument("--max-backlog", type=int, default=128, help="images; a large one times the spool's draining")
    parser.add_argument("--snapshot-intervals", type=int, default=0, help="further rows under one open snapshot")
    options = parser.parse_args()
    if options.database_round_trip_ms is None and (options.gateways > 1 or options.snapshot_intervals):
        parser.error("--gateways and --snapshot-intervals need --database-round-trip-ms")
    with tempfile.TemporaryDirectory() as directory_name, contextlib.ExitStack() as stack:
        run_benchmark(options, Path(directory_name), stack)


if __name__ == "__main__":
    main()
