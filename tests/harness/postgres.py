"""Debian's PostgreSQL on loopback: a primary, and optionally a synchronous standby."""

import contextlib
import os
import pwd
import shutil
import signal
import subprocess
import tempfile
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness.loopback import reserve_address
from harness.polling import wait_until
from harness.processes import list_child_pids
from harness.programs import REPOSITORY, run_process

# scripts/test unpacks the server here.
PACKAGE_DIRECTORY = REPOSITORY / "build/services/postgresql-15"
BINARY_DIRECTORY = Path("usr/lib/postgresql/15/bin")
# PostgreSQL refuses to run as root.
ACCOUNT = pwd.getpwnam("nobody") if os.geteuid() == 0 else None
RUN_OPTIONS: dict[str, Any] = {"cwd": "/"}
if ACCOUNT:
    RUN_OPTIONS |= {"user": ACCOUNT.pw_uid, "group": ACCOUNT.pw_gid, "extra_groups": []}


def run_psql(url: str, sql: str, check: bool = False) -> subprocess.CompletedProcess[str]:
    flags = ["--no-psqlrc", "--no-align", "--tuples-only"]
    return run_process("psql", *flags, url, "--command", sql, check=check, timeout_s=60)


def query_database(url: str, sql: str) -> str:
    return run_psql(url, sql, check=True).stdout.strip()


class Postgres:
    def __init__(self, directory: Path, name: str, address: str) -> None:
        self.binary_directory = directory / BINARY_DIRECTORY
        self.data_directory = directory / name
        self.log_file = directory / f"{name}.log"
        self.address = address
        self.url = f"postgresql://postgres@{address}/postgres"
        self.process: subprocess.Popen[bytes] | None = None
        self.standby: Postgres | None = None

    def run_program(self, name: str, *arguments: str) -> None:
        command: list[str | Path] = [self.binary_directory / name, "-D", self.data_directory, *arguments]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, **RUN_OPTIONS)

    def start_server(self) -> None:
        host, port = self.address.split(":")
        command: list[str | Path] = [
            self.binary_directory / "postgres",
            "-D",
            self.data_directory,
            "-h",
            host,
            "-p",
            port,
            "-k",
            "",
        ]
        with self.log_file.open("a") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, **RUN_OPTIONS)
        wait_until(lambda: run_psql(self.url, "SELECT 1").returncode == 0, 60)

    def signal_processes(self, signal_number: int) -> None:
        """SIGSTOP leaves every connection open and unanswered, as when the machine vanishes."""
        assert self.process is not None
        os.kill(self.process.pid, signal.SIGSTOP)
        for pid in [*list_child_pids(self.process.pid), self.process.pid]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def stop_server(self) -> None:
        """As a crash: without a checkpoint, and without waiting for the standby."""
        if self.process:
            self.signal_processes(signal.SIGCONT)
            self.process.send_signal(signal.SIGQUIT)
            self.process.wait()
            self.process = None

    def set_standby_names(self, names: str) -> None:
        query_database(self.url, f"ALTER SYSTEM SET synchronous_standby_names = '{names}'")
        query_database(self.url, "SELECT pg_reload_conf()")

    def promote_server(self) -> None:
        self.run_program("pg_ctl", "promote")
        self.set_standby_names("")

    def create_database(self) -> str:
        """Returns the URL of a new database, on both servers, whose owner has no other privilege."""
        name = f"spool_{uuid.uuid4().hex}"
        # Otherwise the first commit in it would await the standby's replay of the whole database.
        url = f"{self.url}?options=-csynchronous_commit%3Dremote_apply"
        query_database(url, f"CREATE DATABASE {name} OWNER twinfer")
        hosts = f"{self.address},{self.standby.address}" if self.standby else self.address
        return f"postgresql://twinfer@{hosts}/{name}"


@contextlib.contextmanager
def start_postgres(has_standby: bool = False, syncs_files: bool = True) -> Iterator[Postgres]:
    """Yields the primary, with the attribute `standby`. Only a benchmark or a power loss shows `syncs_files`."""
    with contextlib.ExitStack() as stack:
        # The server's account may be unable to enter the repository and pytest's directories.
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="twinfer-postgres-")))
        ignored = shutil.ignore_patterns("bitcode", "doc", "locale", "man")
        shutil.copytree(PACKAGE_DIRECTORY / "usr", directory / "usr", ignore=ignored, ignore_dangling_symlinks=True)
        if ACCOUNT:
            os.chown(directory, ACCOUNT.pw_uid, ACCOUNT.pw_gid)
        primary, standby = (
            Postgres(directory, name, stack.enter_context(reserve_address())) for name in ("primary", "standby")
        )
        stack.callback(primary.stop_server)
        stack.callback(standby.stop_server)
        primary.standby = standby if has_standby else None
        primary.run_program("initdb", "--username=postgres", "--auth=trust", "--locale=C", "--no-sync")
        with (primary.data_directory / "postgresql.auto.conf").open("a") as settings:
            settings.write(f"fsync = {syncs_files}\n")
        if has_standby:
            subprocess.run(["cp", "-a", primary.data_directory, standby.data_directory], check=True)
            (standby.data_directory / "standby.signal").touch()
            with (standby.data_directory / "postgresql.auto.conf").open("a") as settings:
                settings.write("backend_flush_after = 256kB\n")  # As in docs/guides/spool.md.
                settings.write(f"primary_conninfo = '{primary.url}'\nwal_retrieve_retry_interval = 200ms\n")
        primary.start_server()
        query_database(primary.url, "CREATE ROLE twinfer LOGIN")
        if has_standby:
            standby.start_server()
            primary.set_standby_names("*")
            wait_until(lambda: query_database(primary.url, "SELECT sync_state FROM pg_stat_replication") == "sync")
        yield primary
