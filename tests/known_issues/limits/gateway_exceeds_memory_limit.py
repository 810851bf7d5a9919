"""A gateway with `memory_limit_mib = 512` has a backlog of 600 scans of a 1024x1024 model, and 8 pairs.

The backlog arises while the dealers are paused. The control has a 224x224 model.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from limits_support import Fleet, compile_classifier, create_parser, encode_png, generate_pixels, run_script

parser = create_parser(__doc__)
parser.add_argument("--memory-limit-mib", type=int, default=512)
parser.add_argument("--pair-count", type=int, default=8)
parser.add_argument("--scan-count", type=int, default=600)
options = parser.parse_args()


def check_promise(directory):
    model = compile_classifier(directory, input_size=224 if options.control else 1024)
    scan = encode_png(generate_pixels(64, 100))
    with Fleet(
        directory,
        options.pair_count,
        2,
        1,
        server_memory_mib=256,
        server_settings=["link_rate_mbit_s = 32"],
        gateway_settings=[f"memory_limit_mib = {options.memory_limit_mib}"],
    ) as fleet:
        fleet.start_all_nodes()
        fleet.publish_model(model, "--activate")
        fleet.send_signal(fleet.list_names("dealer"), signal.SIGSTOP)
        priorities = ["live", "live", "backfill"] * (options.scan_count // 3)
        with ThreadPoolExecutor(4) as pool:
            statuses = [
                status for status, _ in pool.map(lambda value: fleet.submit_scan("chest", scan, value), priorities)
            ]
        time.sleep(2)
        peak_mib = fleet.read_memory_mib("gateway0")
    return peak_mib > options.memory_limit_mib * 4 // 3 + 50, (
        f"with {statuses.count(202)} accepted scans, the gateway's peak is {peak_mib} MiB, and its limit "
        f"{options.memory_limit_mib} MiB"
    )


run_script(check_promise)
