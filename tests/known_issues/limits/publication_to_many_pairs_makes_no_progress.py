"""A vendor with an uplink of 10 Mbit/s publishes a model of 300,000 weights to 64 idle pairs.

Each share exceeds one chunk of 1 MiB. A failed `publish` is repeated once, as its error asks. One stored chunk
counts as progress. The control has 30 Mbit/s.
"""

import time

from limits_support import Fleet, compile_wide_model, create_parser, run_script, wait_until

UPLINK_PORT_OFFSET = 11000
CHUNK_BYTES = 1 << 20

parser = create_parser(__doc__)
parser.add_argument("--pair-count", type=int, default=64)
parser.add_argument("--bandwidth-mbit-s", type=float, default=10)
options = parser.parse_args()


def start_shaped_uplink(fleet, bandwidth_mbit_s):
    """Returns a cluster file whose servers are behind one `twinfer shaper`."""
    text, routes = fleet.cluster_file.read_text(), []
    for port in (fleet.nodes[name]["port"] for name in fleet.list_names("server")):
        routes.append(f"--route={port + UPLINK_PORT_OFFSET}:{port}")
        text = text.replace(f'"127.0.0.1:{port}"', f'"127.0.0.1:{port + UPLINK_PORT_OFFSET}"')
    fleet.start_process("uplink", ["shaper", "--round-trip-ms=10", f"--bandwidth-mbit-s={bandwidth_mbit_s}", *routes])
    time.sleep(2)
    (path := fleet.directory / "vendor.toml").write_text(text)
    return path


def check_promise(directory):
    model = compile_wide_model(directory, 290)
    settings = ["link_rate_mbit_s = 32", "worker_thread_count = 1"]
    with Fleet(directory, options.pair_count, 2, server_memory_mib=128, server_settings=settings) as fleet:
        fleet.start_all_nodes()
        cluster_file = start_shaped_uplink(fleet, options.bandwidth_mbit_s * (3 if options.control else 1))

        def count_servers_with_data():
            directories = [fleet.get_node_directory(name) / "data" for name in fleet.list_names("server")]
            return sum(
                any(
                    path.stat().st_size >= CHUNK_BYTES
                    for path in directory.rglob("*")
                    if path.suffix in (".partial", ".share")
                )
                for directory in directories
            )

        for _ in range(2):
            process = fleet.start_process("publish", ["model", "publish", model, "--cluster", cluster_file])
            wait_until(
                lambda process=process: process.poll() is not None or count_servers_with_data() > 0, 120, interval_s=2
            )
            if (server_count := count_servers_with_data()) > 0:
                break
            fleet.kill_processes(["publish"])
        last_line = fleet.read_log("publish").splitlines()[-1:]
    return server_count == 0, f"{server_count} servers have stored a chunk; `publish` has printed {last_line}"


run_script(check_promise)
