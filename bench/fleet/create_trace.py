"""Prints a trace for `twinfer load --trace`: Poisson studies of one to three scans, from Zipf hospitals.

The scans of a study arrive at the same time. Each further --rate starts a further step of --duration-s.
Example: scripts/bench fleet/create_trace.py --rate 20 --duration-s 600 --seed 1 > trace.jsonl
"""

import argparse
import json
import random
from collections.abc import Iterator

HOSPITAL_COUNT = 40


def draw_arrivals(
    generator: random.Random, rate: float, start_s: float, options: argparse.Namespace, hospitals: list[int]
) -> Iterator[tuple[float, int]]:
    """Yields each scan's time and hospital. `rate` is in scans per second."""
    weights = [1 / (hospital + 1) for hospital in hospitals]
    study_rate = rate / ((1 + options.max_study_scan_count) / 2)
    time_s = start_s
    while (time_s := time_s + generator.expovariate(study_rate)) < start_s + options.duration_s:
        (hospital,) = generator.choices(hospitals, weights)
        yield from [(time_s, hospital)] * generator.randint(1, options.max_study_scan_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rate", type=float, nargs="+", required=True, help="scans per second, without the flood")
    parser.add_argument("--duration-s", type=float, required=True)
    parser.add_argument("--max-study-scan-count", type=int, default=3)
    parser.add_argument("--flood-rate", type=float, default=0, help="scans per second from --flood-hospital")
    parser.add_argument("--flood-hospital", type=int, help="takes no part of --rate")
    parser.add_argument("--hospital-count", type=int, default=HOSPITAL_COUNT)
    parser.add_argument("--shard-count", type=int, default=1, help="divides the hospitals among that many traces")
    parser.add_argument("--shard-index", type=int, default=0, help="all shards need equal other arguments")
    parser.add_argument("--model", default="chest")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    if options.flood_rate and options.flood_hospital is None:
        parser.error("--flood-rate requires --flood-hospital")
    generator = random.Random(options.seed)
    hospitals = [hospital for hospital in range(options.hospital_count) if hospital != options.flood_hospital]
    arrivals: list[tuple[float, int]] = []
    for step_index, rate in enumerate(options.rate):
        start_s = step_index * options.duration_s
        arrivals += draw_arrivals(generator, rate, start_s, options, hospitals)
        if options.flood_rate:
            arrivals += draw_arrivals(generator, options.flood_rate, start_s, options, [options.flood_hospital])
    for scan_index, (time_s, hospital) in enumerate(sorted(arrivals)):
        if hospital % options.shard_count == options.shard_index:
            line = {"time_s": time_s, "hospital": hospital, "scan_index": scan_index, "model": options.model}
            print(json.dumps(line))


if __name__ == "__main__":
    main()
