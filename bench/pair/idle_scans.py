"""Prints the latency, bytes, CPU time and memory of single scans on an idle pair, for each compiled model.

Example: scripts/bench pair/idle_scans.py --scans SCANS/test --server-cores 14 MODELS/*.twm
The pair has the default settings, a round trip of 30 ms and 1 Gbit/s. Each scan starts with a full pool, and its bytes
and CPU time include the refill. One further scan goes through a gateway. Exits with 1 if a result differs from
`twinfer reference`.
"""

import argparse
import json
import os
import sys
import time
import urllib.request
from pathlib import Path

from harness.json_lines import Json
from harness.programs import DEFAULT_BINARY, Program
from sampled_cluster import Sample, SampledCluster, start_cluster

GATEWAY_TIMEOUT_S = 600
GROUPS = ("leader", "follower")


def get_mean_increase(first: Sample, last: Sample, counter: str) -> float:
    return sum(last.sum_counter(group, counter) - first.sum_counter(group, counter) for group in GROUPS) / len(GROUPS)


def time_gateway_scan(cluster: SampledCluster, scan: Path) -> float:
    url = cluster.get_node("gateway0")["http_url"]

    def send_request(path: str, body: bytes | None = None) -> Json:
        with urllib.request.urlopen(url + path, body, timeout=GATEWAY_TIMEOUT_S) as response:
            return dict(json.load(response))

    start_time_s = time.monotonic()
    result = send_request(f"/v1/models/{cluster.model_name}/requests", scan.read_bytes())
    while result["status"] == "pending" and time.monotonic() < start_time_s + GATEWAY_TIMEOUT_S:
        result = send_request(f"/v1/requests/{result['request_id']}?wait_s=60")
    latency_s = time.monotonic() - start_time_s
    cluster.compare_with_reference(scan, result)
    return latency_s


def measure_model(program: Program, model: Path, arguments: argparse.Namespace) -> Json:
    scans = sorted(arguments.scans.rglob("*.png"))
    flags = ["--gateways", 1, "--dealers", arguments.dealers, "--server-cores", arguments.server_cores]
    flags += [f"--server-set={setting}" for setting in arguments.server_set]
    with start_cluster(program, flags) as cluster:
        try:
            publication_s = cluster.time_publication(model)
            print(f"{model.stem}: published in {publication_s:.0f} s", file=sys.stderr)
            start_time_s = time.monotonic()
            cluster.wait_until_idle()
            first = cluster.take_sample()
            print(f"{model.stem}: filled the pool in {first.time_s - start_time_s:.0f} s", file=sys.stderr)
            latencies_s = []
            for scan in scans[: arguments.scan_count]:
                before = cluster.take_sample()
                result = program.run_json_command(
                    "infer", scan, "--cluster", cluster.file, "--model", cluster.model_name
                )
                after = cluster.take_sample()
                cluster.compare_with_reference(scan, result)
                latencies_s.append(round(result["latency_s"], 2))
                print(f"{model.stem}: a scan took {latencies_s[-1]} s", file=sys.stderr)
                cluster.wait_until_idle()
            last = cluster.take_sample()
            gateway_latency_s = time_gateway_scan(cluster, scans[arguments.scan_count])
        except (RuntimeError, OSError):
            cluster.print_logs()
            raise

    report = program.run_json_command("model", "inspect", model)
    costs = report if arguments.dealers else report["two_party"]
    online_bytes = costs["peer_bytes_per_scan" if arguments.dealers else "online_bytes_per_scan"]
    return {
        "model": model.stem,
        "latencies_s": latencies_s,
        "gateway_s": round(gateway_latency_s, 2),
        "mb": round(get_mean_increase(first, last, "peer_sent_bytes_total") / len(latencies_s) / 1e6),
        "core_s": round(get_mean_increase(first, last, "cpu_s") / len(latencies_s), 1),
        "flights": costs["flight_count"],
        "online_mb": round(online_bytes / 1e6),
        "predicted_s": round(costs["predicted_latency_s"], 1),
        "mb_during_last_scan": round(get_mean_increase(before, after, "peer_sent_bytes_total") / 1e6),
        "core_s_during_last_scan": round(get_mean_increase(before, after, "cpu_s"), 1),
        "peak_gib": round(max(last.sum_counter(group, "peak_resident_bytes") for group in GROUPS) / 2**30, 1),
        "bundles": first.sum_counter("leader", "pool_bundle_count"),
        "triples": first.sum_counter("leader", "pool_triple_count"),
        "publish_s": round(publication_s),
        "fill_s": round(first.time_s - start_time_s),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("models", type=Path, nargs="+", help="compiled models")
    parser.add_argument("--scans", type=Path, required=True, help="directory of PNG files")
    parser.add_argument("--scan-count", type=int, default=3, help="per model")
    parser.add_argument("--server-cores", type=int, default=0, help="0 shares all")
    parser.add_argument("--dealers", type=int, default=0)
    parser.add_argument("--server-set", action="append", default=[], metavar="KEY=VALUE", help="for each server")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    arguments = parser.parse_args()

    program = Program(arguments.binary.resolve(), sorted(os.sched_getaffinity(0)))
    for model in arguments.models:
        print(json.dumps(measure_model(program, model, arguments)), flush=True)


if __name__ == "__main__":
    main()
