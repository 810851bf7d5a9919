"""Checks a record that run_record.py has kept. The exit code is 1 if it has a violation, or if a planted one is missed.

Example: scripts/bench faults/check_record.py RUN
"""

import argparse
import re
import sys
from collections import Counter
from pathlib import Path

from harness.json_lines import Json
from harness.programs import DEFAULT_BINARY, Program
from harness.record.checker.loading import load_record
from harness.record.planting import PlantingTest, list_planters
from harness.record.verdict import print_verdict


def plant_violations(record: Json, title_pattern: str) -> int:
    test, outcome_counts = PlantingTest(record), Counter[str]()
    for title, planter in list_planters():
        if re.search(title_pattern, title):
            outcome_counts[outcome := test.run_planter(title, planter)] += 1
            print(f"{outcome}: {title} ({planter.__name__})", flush=True)
    print(dict(outcome_counts))
    return int(outcome_counts["missed"] > 0)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--example-count", type=int, default=3, help="for each kind of violation")
    parser.add_argument(
        "--plant", nargs="?", const=".", metavar="TITLE_PATTERN", help="test the checker with planted violations"
    )
    arguments = parser.parse_args()
    record = load_record(Program(arguments.binary.resolve()), arguments.directory.resolve())
    if arguments.plant:
        return plant_violations(record, arguments.plant)
    return print_verdict(record, arguments.example_count)


if __name__ == "__main__":
    sys.exit(main())
