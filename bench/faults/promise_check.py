"""Checks a record of bench/faults/promise_record.py against each promise. The exit code is 1 if one is violated.

Example: scripts/bench faults/promise_check.py --record record --scans scans \\
  --model-directory models --node-outputs outputs
"""

import argparse
import json
import sys
from pathlib import Path

from harness.programs import DEFAULT_BINARY
from harness.promises.checker import create_checker


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--record", dest="record_directory", type=Path, required=True)
    parser.add_argument(
        "--scans", dest="scan_directory", type=Path, required=True, help="the directory that the recorder used"
    )
    parser.add_argument("--model-directory", type=Path, required=True, help="holds the published model files")
    parser.add_argument("--pairs", dest="pair_count", type=int, default=16, help="the size of the fleet")
    parser.add_argument(
        "--node-outputs",
        dest="node_output_directory",
        type=Path,
        required=True,
        help="a tree with the outputs of promise_node.py",
    )
    parser.add_argument(
        "--outage",
        dest="outages",
        type=float,
        nargs=2,
        action="append",
        default=[],
        metavar=("START", "END"),
        help="Unix times between which no pair could serve; repeatable (default: derived from the nodes' samples)",
    )
    parser.add_argument(
        "--gateway-fault",
        dest="gateway_fault_times_s",
        type=float,
        action="append",
        default=[],
        metavar="TIME",
        help="the Unix time at which a gateway with a shared spool was lost or paused; repeatable",
    )
    parser.add_argument(
        "--database-outage",
        dest="database_outages",
        type=float,
        nargs=2,
        action="append",
        default=[],
        metavar=("START", "END"),
        help="Unix times between which the shared spool could not commit; repeatable",
    )
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    checker = create_checker(**vars(parser.parse_args()))
    violations = checker.find_violations()
    excerpts = {name: {"count": len(messages), "first": messages[:5]} for name, messages in violations.items()}
    print(json.dumps(checker.summarize_run() | {"violations": excerpts}, indent=2))
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
