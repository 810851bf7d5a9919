"""A PostgreSQL primary and its synchronous standby, which are promoted and rebuilt as in docs/guides/spool.md."""

import contextlib
import shutil
import signal
import subprocess
from collections.abc import Callable

from harness.loopback import parse_port, reserve_address
from harness.polling import wait_until
from harness.postgres import RUN_OPTIONS, Postgres, query_database, start_postgres
from harness.processes import list_child_pids, read_stat_fields
from harness.programs import run_process

SETTINGS = {
    "backend_flush_after": "256kB",
    "wal_keep_size": "256MB",
    "max_wal_size": "256MB",
    "wal_sender_timeout": "5s",
    "wal_receiver_timeout": "5s",
    "wal_retrieve_retry_interval": "1s",
    "shared_buffers": "32MB",
    "dynamic_shared_memory_type": "mmap",  # A killed server then leaves no file in /dev/shm.
    "cluster_name": "twinfer_spool",
}


def has_exited(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return read_stat_fields(pid)[0] == "Z"
    return True


class DatabaseServer(Postgres):
    """Takes the same faults as a Process."""

    def start_process(self) -> None:
        self.start_server()

    def send_signal(self, signal_number: int) -> None:
        self.signal_processes(signal_number)

    def kill_process(self) -> None:
        if not self.process:
            return
        self.signal_processes(signal.SIGSTOP)
        child_pids = list_child_pids(self.process.pid)
        self.signal_processes(signal.SIGKILL)
        self.process.wait()
        self.process = None
        # A server refuses to start while a former backend is attached to its memory.
        wait_until(lambda: all(map(has_exited, child_pids)), 60, f"the backends of {self.address} have exited")
        # The id of the server's System V segment ends line 7.
        segment_id = (self.data_directory / "postmaster.pid").read_text().splitlines()[6].split()[-1]
        run_process("ipcrm", "--shmem-id", segment_id, check=False)


class Databases:
    def __init__(self, stack: contextlib.ExitStack, add_replication_link: Callable[[list[int]], list[int]]) -> None:
        """`add_replication_link` returns the link's listening port for each server's port."""
        initial = stack.enter_context(start_postgres())
        self.url = initial.create_database()
        initial.stop_server()
        with (initial.data_directory / "postgresql.conf").open("a") as file:
            file.writelines(f"{key} = '{value}'\n" for key, value in SETTINGS.items())
        directory = initial.data_directory.parent
        self.primary = DatabaseServer(directory, initial.data_directory.name, initial.address)
        self.standby = DatabaseServer(directory, "second", stack.enter_context(reserve_address()))
        self.servers = [self.primary, self.standby]
        self.ports = [parse_port(server.address) for server in self.servers]
        self.replication_ports = dict(zip(self.servers, add_replication_link(self.ports), strict=True))
        for server in self.servers:
            stack.callback(server.stop_server)
        self.primary.start_server()
        self.rebuild_standby()

    def get_url(self, ports: list[int]) -> str:
        """`ports` are those of both servers, or of links to them."""
        hosts = ",".join(f"127.0.0.1:{port}" for port in ports)
        return f"postgresql://twinfer@{hosts}/{self.url.rsplit('/', 1)[1]}"

    def rebuild_standby(self) -> None:
        shutil.rmtree(self.standby.data_directory, ignore_errors=True)
        command = ["pg_basebackup", "--host=127.0.0.1", f"--port={self.replication_ports[self.primary]}"]
        command += ["--username=postgres", "--write-recovery-conf", "--checkpoint=fast", "--no-sync"]
        subprocess.run([*command, "--pgdata", self.standby.data_directory], check=True, timeout=60, **RUN_OPTIONS)
        self.standby.start_server()
        for server in self.servers:
            server.set_standby_names(SETTINGS["cluster_name"])
        query = "SELECT sync_state FROM pg_stat_replication"
        wait_until(lambda: query_database(self.primary.url, query) == "sync", 60, "the standby is synchronous")

    def promote_standby(self) -> None:
        self.primary, self.standby = self.standby, self.primary
        self.primary.promote_server()
