"""Prints the results of `twinfer infer --json` and compares their bits with those of `twinfer reference --json`."""

import argparse
import json
import sys
from pathlib import Path
from typing import Any

EXACT_KEYS = ("is_out_of_range", "logits_fixed_point", "heat_maps_fixed_point")


def read_results(path: Path) -> dict[str, dict[str, Any]]:
    return {result["scan"]: result for result in map(json.loads, path.read_text().splitlines())}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("private_results", type=Path)
    parser.add_argument("reference_results", type=Path)
    arguments = parser.parse_args()
    private_results = read_results(arguments.private_results)
    reference_results = read_results(arguments.reference_results)

    equal_count = scored_count = 0
    for scan, expected in reference_results.items():
        result = private_results.get(scan, {"status": "missing"})
        scored_count += "succeeded" in (result["status"], expected["status"])
        if result["status"] != "succeeded":
            cause = result.get("error", "no result").removeprefix(f"{scan}: ")
            print(f"{Path(scan).name}  {result['status']}: {cause}")
            continue
        is_equal = all(result.get(key) == expected.get(key) for key in EXACT_KEYS)
        equal_count += is_equal
        scores = "  ".join(f"{label} {score:.3f}" for label, score in result.get("scores", {}).items())
        scores = scores or "out of range"
        print(f"{Path(scan).name}  {scores}  {result['latency_s']:.2f} s  {'exact' if is_equal else 'DIFFERENT'}")
    print(f"{equal_count} of {scored_count} results equal the plaintext reference bit for bit.")
    if skipped_count := len(reference_results) - scored_count:
        print(f"{skipped_count} other files are unreadable or not eligible for the model, in the reference too.")
    return 0 if equal_count == scored_count > 0 else 1


if __name__ == "__main__":
    sys.exit(main())
