"""One flipped bit in one server's usage.sqlite raises a reported count for good, although its partner has the right
one.

The server's file is afterwards moved away, as docs/operations/failures.md says. With --control, no bit flips.
"""

import json
import re
import signal

from operations_support import run_script, run_twinfer, start_cluster, stop_node
from small_models import compile_linear_model, write_scans

SCAN_COUNT = 400
COUNTER_ID_BYTES = 16


def check_promise(directory, is_control):
    with start_cluster(directory, "--dealers", 1) as cluster:
        cluster.publish_model(compile_linear_model(run_twinfer, directory, "chest"))
        run_twinfer(
            "infer", write_scans(directory / "scans", SCAN_COUNT), "--cluster", cluster.file, "--model", "chest"
        )
        stop_node(cluster, "pair0-party0")
        path = cluster.get_node_directory("pair0-party0") / "data/usage.sqlite"
        contents = bytearray(path.read_bytes())
        match = re.search(b"(?s)chest.{%d}(%s)" % (COUNTER_ID_BYTES, SCAN_COUNT.to_bytes(2, "big")), bytes(contents))
        contents[match.start(1)] ^= 0 if is_control else 0x40
        path.write_bytes(contents)
        cluster.run_command("restart", "--node", "pair0-party0", check=False)
        arguments = ["usage", "--cluster", cluster.file, "--archive", directory / "archive.sqlite", "--json"]
        run_twinfer(*arguments, check=False)
        cluster.stop_nodes(list(filter(cluster.is_running, ["pair0-party0"])), signal.SIGTERM)
        for usage_file in path.parent.glob("usage.sqlite*"):
            usage_file.unlink()
        cluster.restart_node("pair0-party0")
        (row,) = json.loads(run_twinfer(*arguments).stdout)["usage"]
        return row["request_count"] == row["attempt_count"] == SCAN_COUNT, f"after {SCAN_COUNT} scans: {row}"


run_script(check_promise)
