"""All but two of 64 pairs stop answering, as when their machines vanish. Eight new `infer` runs send one scan each.

Their deadline is 60 s. The pairs are paused, so a handshake with them times out. In the control, two pairs are
paused.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from limits_support import Fleet, compile_classifier, create_parser, run_script, wait_until, write_scans

RUN_COUNT = 8

parser = create_parser(__doc__)
parser.add_argument("--pair-count", type=int, default=64)
parser.add_argument("--survivor-count", type=int, default=2)
parser.add_argument("--kill", action="store_true", help="kills the pairs, so that connections are refused")
options = parser.parse_args()


def check_promise(directory):
    model, scans = compile_classifier(directory, input_size=32), write_scans(directory / "scans", 1)
    settings = ["link_rate_mbit_s = 32", "worker_thread_count = 1"]
    with Fleet(directory, options.pair_count, 2, 1, server_memory_mib=128, server_settings=settings) as fleet:
        fleet.start_all_nodes()
        fleet.publish_model(model, "--activate")
        scan = (scans / "00000.png").read_bytes()
        assert fleet.send_request("/v1/models/chest/infer", scan)[0] == 200
        lost_count = 2 if options.control else options.pair_count - options.survivor_count
        fleet.send_signal(
            fleet.list_names("server")[: 2 * lost_count], signal.SIGKILL if options.kill else signal.SIGSTOP
        )
        start_time_s = time.monotonic()
        request_id = fleet.submit_scan("chest", scan)[1]

        def run_infer(_):
            return fleet.run_command("infer", scans, "--model=chest", check=False), time.monotonic() - start_time_s

        with ThreadPoolExecutor(RUN_COUNT) as pool:
            runs = list(pool.map(run_infer, range(RUN_COUNT)))
        has_result = wait_until(lambda: b"succeeded" in fleet.send_request(f"/v1/requests/{request_id}")[1], 90)
        gateway_time_s = time.monotonic() - start_time_s
    failures = [(round(time_s, 1), result.stderr.strip()) for result, time_s in runs if result.returncode != 0]
    return bool(failures), (
        f"{len(failures)} of {RUN_COUNT} runs have failed {failures[:1]}; a running gateway had "
        f"{'its' if has_result else 'no'} result after {gateway_time_s:.0f} s"
    )


run_script(check_promise)
