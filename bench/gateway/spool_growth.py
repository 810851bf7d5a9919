"""Times an acceptance, a search and an erasure on one gateway as its spool grows, and prints the bytes per request.

Each stored request has a result with three 7x7 heat maps, and its report and overlay are delivered unless --pacs-down.
Example: scripts/bench gateway/spool_growth.py --counts 1000 30000
"""

import argparse
import contextlib
import json
import statistics
import tempfile
import time
import urllib.request
from pathlib import Path

from harness.json_lines import Json
from harness.metrics import read_metrics
from harness.polling import wait_until
from image_load import ImageLoad, format_patient_id
from throughput import create_parser, create_templates, start_distant_database, start_site

PROBE_COUNT = 15


def time_command(gateway: Json, action: str, image_number: int) -> float:
    body = json.dumps({"patient_id": format_patient_id(image_number)}).encode()
    request = urllib.request.Request(f"{gateway['http_url']}/v1/requests/{action}", body)
    start_time_s = time.monotonic()
    with urllib.request.urlopen(request, timeout=300) as response:
        if len(matches := json.load(response)["requests"]) != 1:
            raise SystemExit(f"{action} has {len(matches)} matches, expected 1")
    return time.monotonic() - start_time_s


def run_benchmark(options: argparse.Namespace, directory: Path, stack: contextlib.ExitStack) -> None:
    url = ""
    if options.database_round_trip_ms is not None:
        url = stack.enter_context(start_distant_database(options.binary, options.database_round_trip_ms))
    gateways, pacs = stack.enter_context(start_site(options, directory, url))

    def store_images(sender_count: int, image_count: int, seeds: range) -> dict[int, float]:
        load = ImageLoad(gateways, create_templates(options, directory, "uncompressed", seeds))
        durations_s = load.send_image_count(sender_count, image_count)
        wait_until(lambda: read_metrics(gateways[0]["metrics_url"])["gateway_pending_request_count"] == 0, 600)
        if options.has_pacs:
            load.wait_for_results(pacs, image_count)
            load.check_reports(pacs)
        return durations_s

    stored_count = 0
    for count in options.counts:
        store_images(options.sender_count, count - stored_count, range(options.template_count))
        stored_count = count
        time.sleep(2)  # The metrics follow within a second.
        metrics = read_metrics(gateways[0]["metrics_url"])
        used_bytes = metrics["gateway_spool_used_bytes"] + metrics.get("gateway_result_used_bytes", 0)
        # With new pictures, since a search also names the requests with a match's pixels.
        probes = store_images(1, PROBE_COUNT, range(count, count + PROBE_COUNT))
        durations_s = {"acceptance": list(probes.values())}
        for action in ("find", "erase"):
            durations_s[action] = [time_command(gateways[0], action, number) for number in probes]
        medians = [f"{name} {1000 * statistics.median(values):.1f} ms" for name, values in durations_s.items()]
        print(f"{count} requests:", ", ".join([*medians, f"{used_bytes / count:.0f} bytes each"]), flush=True)


def main() -> None:
    parser = create_parser(__doc__)
    parser.set_defaults(shape=[64, 64])
    parser.add_argument("--counts", type=int, nargs="+", default=[1000, 30_000], help="of stored requests, ascending")
    parser.add_argument("--pacs-down", action="store_false", dest="has_pacs", help="the reports stay undelivered")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory_name, contextlib.ExitStack() as stack:
        run_benchmark(options, Path(directory_name), stack)


if __name__ == "__main__":
    main()
