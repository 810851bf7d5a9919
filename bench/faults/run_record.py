"""Runs a local deployment under load and faults, records what its users see, and checks that against the promises.

The exit code is 1 if the checker finds a violation, and 2 if the run itself fails.
It needs the build target disk_fault_shim, and the PostgreSQL server that scripts/test unpacks.

Example: scripts/bench faults/run_record.py --seed 3 --duration-s 150 --restores --output-directory RUN
"""

import argparse
import signal
import sys
import tempfile
import traceback
from pathlib import Path

from harness.programs import DEFAULT_BINARY, Program
from harness.record.checker.loading import load_record
from harness.record.driver.run import write_record
from harness.record.options import RunOptions
from harness.record.verdict import print_verdict


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, argument_default=argparse.SUPPRESS
    )
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--duration-s", type=float, required=True)
    parser.add_argument("--output-directory", type=Path, help="must not exist; default: a temporary directory")
    parser.add_argument("--spool", choices=["sqlite", "postgresql"], help="default: sqlite for an even seed")
    parser.add_argument("--dealers", type=int, help="default: 2 if bit 1 of the seed is set, otherwise 0")
    parser.add_argument(
        "--retrieval",
        action=argparse.BooleanOptionalAction,
        help="whether the PACS allows C-GET; default: unless bit 2 of the seed is set",
    )
    parser.add_argument("--pairs", type=int)
    parser.add_argument("--rate", type=float, help="new stories per second")
    parser.add_argument("--story-weights", type=float, nargs=3, metavar=("STUDY", "UPLOAD", "RACE"))
    parser.add_argument("--fault-pattern", help="a regular expression that selects kinds of faults")
    parser.add_argument(
        "--restores",
        action="store_true",
        help="also restore spools from backups, which loses confirmed scans as documented",
    )
    parser.add_argument("--fault-durations-s", type=float, nargs="+")
    parser.add_argument("--vendor-gap-s", type=float)
    parser.add_argument("--fault-gap-s", type=float)
    parser.add_argument("--simultaneous-fault-count", type=int)
    parser.add_argument("--live-timeout-s", type=float)
    parser.add_argument(
        "--memory-limit-mib",
        type=int,
        help="of each server; a low value places each model on only some pairs",
    )
    parser.add_argument("--gateway-set", nargs="*", metavar="KEY=JSON")
    parser.add_argument("--server-set", nargs="*", metavar="KEY=JSON")
    return parser


def main() -> int:
    arguments = vars(create_parser().parse_args())
    program, seed = Program(arguments.pop("binary").resolve()), arguments["seed"]
    defaults = {"spool": ["sqlite", "postgresql"][seed & 1], "dealers": seed & 2, "retrieval": not seed & 4}
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory(prefix="twinfer-record-") as temporary_directory:
        directory = Path(arguments.pop("output_directory", temporary_directory)).resolve()
        try:
            write_record(program, directory, RunOptions(**defaults | arguments))
        except Exception:
            traceback.print_exc()
            return 2
        return print_verdict(load_record(program, directory))


if __name__ == "__main__":
    sys.exit(main())
