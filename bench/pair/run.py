"""Measures the rows of rows.py. Rows run side by side on disjoint cores, as many as fit.

Example:
  scripts/bench pair/run.py --model chest_resnet18.onnx --calibration calibration/ --scans test/ 'headline/*'
"""

import argparse
import fnmatch
import json
import os
import sys
import tempfile
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import replace
from pathlib import Path

from harness.programs import DEFAULT_BINARY, Program
from measurements import Figures, measure_row
from rows import ROWS, Row

Models = dict[tuple[str, ...], Path]  # By compile flags.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.epilog = "Rows:\n  " + "\n  ".join(ROWS)
    parser.add_argument("rows", nargs="*", default=["*"], help="name patterns; PATTERN@RATE sets the offered scans/s")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--model", type=Path, required=True, help="an ONNX file, or a .twm file")
    parser.add_argument("--calibration", type=Path, help="scans for compiling an ONNX file (default: --scans)")
    parser.add_argument(
        "--compile-flags",
        default="--input-range 0,1 --output-activation softmax",
        help="the contract of an ONNX file (default: %(default)s)",
    )
    parser.add_argument("--scans", type=Path, required=True, help="a directory of PNG files")
    parser.add_argument("--duration-s", type=float, help="replaces each row's period of arrivals")
    parser.add_argument("--seed", type=int, default=1, help="seeds the arrivals and the packet loss")
    parser.add_argument("--scale", type=int, default=1, help="multiplies each row's pairs, dealers and offered scans/s")
    parser.add_argument("--share-cores", action="store_true", help="runs one row at a time, each process on all cores")
    parser.add_argument("--loss-percent", type=float, default=Row.loss_percent, help="of packet links, each way")
    parser.add_argument("--queue-ms", type=float, default=Row.queue_ms, help="of packet links")
    parser.add_argument("--server-set", action="append", default=[], metavar="KEY=VALUE", help="for every row")
    parser.add_argument("--output", type=Path, help="appends one line of JSON per row to this file")
    return parser.parse_args()


def select_rows(arguments: argparse.Namespace, core_count: int) -> list[tuple[str, Row]]:
    selected = []
    for selector in arguments.rows:
        pattern, separator, rate = selector.partition("@")
        names = fnmatch.filter(ROWS, pattern)
        if not names:
            sys.exit(f"no row matches '{pattern}'; --help lists the rows")
        for name in names:
            row = ROWS[name].add_settings(*arguments.server_set)
            row = replace(
                row,
                rate_scans_per_s=float(rate or row.rate_scans_per_s),
                duration_s=arguments.duration_s or row.duration_s,
                loss_percent=arguments.loss_percent,
                queue_ms=arguments.queue_ms,
            ).multiply_size(arguments.scale)
            if arguments.share_cores:
                row = row.share_cores(core_count)
            if row.get_core_count() > core_count:
                sys.exit(f"{name} needs {row.get_core_count()} cores or --share-cores, and {core_count} are available")
            selected.append((name + separator + rate, row))
    return selected


def report_figures(name: str, figures: Figures, output_path: Path | None) -> None:
    print(name, *(f"{key}={'none' if value is None else f'{value:.3g}'}" for key, value in figures.items()), flush=True)
    if output_path:
        with output_path.open("a") as output:
            print(json.dumps({"row": name} | figures), file=output)


def run_rows(
    arguments: argparse.Namespace, pending: list[tuple[str, Row]], models: Models, free_cores: list[int]
) -> bool:
    """Returns whether every row completed."""
    running: dict[Future[Figures], tuple[str, Program]] = {}
    has_succeeded = True
    with ThreadPoolExecutor(len(pending)) as executor:
        while pending or running:
            while pending and pending[0][1].get_core_count() <= len(free_cores):
                name, row = pending.pop(0)
                program = Program(arguments.binary, free_cores[: row.get_core_count()], ("env", *row.environment))
                free_cores = free_cores[row.get_core_count() :]
                model = models[row.compile_flags]
                future = executor.submit(measure_row, program, row, model, arguments.scans, arguments.seed)
                running[future] = (name, program)
            for future in wait(running, return_when=FIRST_COMPLETED).done:
                name, program = running.pop(future)
                free_cores = sorted([*free_cores, *program.cores])
                if error := future.exception():
                    print(f"{name} failed: {error!r}", file=sys.stderr)
                    has_succeeded = False
                else:
                    report_figures(name, future.result(), arguments.output)
    return has_succeeded


def compile_model(arguments: argparse.Namespace, program: Program, flags: tuple[str, ...], output: Path) -> Path:
    if arguments.model.suffix == ".twm":
        if flags:
            sys.exit(f"a row needs {' '.join(flags)}, so --model must be an ONNX file")
        return Path(arguments.model)
    compile_s = program.time_command(
        *("model", "compile", arguments.model, "--name", "bench", "--output", output, *flags),
        *("--calibration", arguments.calibration or arguments.scans, *arguments.compile_flags.split()),
    )
    report_figures("compile", {"compile_s": compile_s}, arguments.output)
    return output


def run_benchmark() -> int:
    arguments = parse_arguments()
    cores = sorted(os.sched_getaffinity(0))
    rows = select_rows(arguments, len(cores))
    with tempfile.TemporaryDirectory(prefix="twinfer-bench-") as directory:
        models = {
            flags: compile_model(arguments, Program(arguments.binary, cores), flags, Path(directory) / f"{index}.twm")
            for index, flags in enumerate(sorted({row.compile_flags for _, row in rows}))
        }
        return 0 if run_rows(arguments, rows, models, cores) else 1


if __name__ == "__main__":
    sys.exit(run_benchmark())
