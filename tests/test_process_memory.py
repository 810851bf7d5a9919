"""The memory of a twinfer process reaches no core dump."""

import os
import resource
import socket
import subprocess
from pathlib import Path

UNPRIVILEGED_GROUP_ID = 65534


def test_a_decoder_process_is_not_dumpable(twinfer_binary):
    parent_socket, child_socket = socket.socketpair()
    group_id = UNPRIVILEGED_GROUP_ID if os.getuid() == 0 else None
    command = [twinfer_binary, "decoder"]
    with child_socket, subprocess.Popen(command, stdin=child_socket, group=group_id) as process, parent_socket:
        parent_socket.settimeout(60)
        assert parent_socket.recv(1) == b"\x01"
        # The kernel gives the /proc files of a process to root exactly if it is not dumpable.
        status = Path(f"/proc/{process.pid}/status").stat()
        assert (status.st_uid, status.st_gid) == (0, 0)
        limits = Path(f"/proc/{process.pid}/limits").read_text().splitlines()
        assert limits[1 + resource.RLIMIT_CORE].split()[-3:] == ["0", "0", "bytes"]
