"""Injects and ends each kind of fault."""

import os
import random
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from harness.dicom_peers import is_listening
from harness.polling import wait_until
from harness.programs import REPOSITORY
from harness.record.deployment.databases import DatabaseServer
from harness.record.deployment.process import Process
from harness.record.driver.recorder import Recorder
from harness.record.driver.story import Story
from harness.record.driver.study_story import StudyStory


def run_manual_command(text: str, dump: Path, url: str) -> None:
    """Runs the shell block of docs/guides/spool.md that contains `text`."""
    blocks = re.findall(r"```sh\n(.*?)```", (REPOSITORY / "docs/guides/spool.md").read_text(), re.DOTALL)
    (block,) = [block for block in blocks if text in block]
    subprocess.run(
        ["bash", "-c", block], env=os.environ | {"FILE": str(dump), "URL": url}, check=True, capture_output=True
    )


class FaultActions:
    """Each fault is a generator that yields while it lasts."""

    def __init__(self, recorder: Recorder, stories: list[Story]) -> None:
        self.recorder, self.deployment, self.stories = recorder, recorder.deployment, stories
        self.random = random.Random(f"faults {recorder.options.seed}")

    def get_target(self, name: str) -> Process | DatabaseServer:
        if name.startswith("database"):
            return self.deployment.databases.servers[int(name[-1])]
        return self.deployment.processes[name]

    def kill_processes(
        self, names: list[str], change_disk: Callable[[str], object] | None = None, signal_number: int = signal.SIGKILL
    ) -> Iterator[None]:
        for name in names:
            if signal_number == signal.SIGKILL:
                self.get_target(name).kill_process()
            else:
                start_s = time.time()
                self.recorder.record_event(
                    "drain", name=name, start_s=start_s, exit_code=self.deployment.processes[name].terminate_process(40)
                )
        if change_disk:
            for name in names:
                change_disk(name)
        yield
        for name in names:
            self.get_target(name).start_process()

    def kill_repeatedly(self, names: list[str]) -> Iterator[None]:
        """Most of these kills hit a start."""
        for _ in range(4):
            list(self.kill_processes(names))
            time.sleep(self.random.uniform(0.02, 0.6))
        yield from self.kill_processes(names)

    def pause_processes(self, names: list[str]) -> Iterator[None]:
        for name in names:
            self.get_target(name).send_signal(signal.SIGSTOP)
        yield
        for name in self.random.sample(names, len(names)):
            self.get_target(name).send_signal(signal.SIGCONT)

    def hold_disk_fault(self, name: str, fault: str) -> Iterator[None]:
        (path := self.deployment.cluster.get_node_directory(name) / "disk_fault").write_text(fault)
        yield
        path.unlink()

    def set_peer_mode(self, peer: str, mode: str) -> Iterator[None]:
        self.deployment.control_peers(peer=peer, mode=mode)
        yield
        self.deployment.control_peers(peer=peer, mode="normal")

    def copy_disk(self, name: str) -> None:
        directory = self.deployment.cluster.get_node_directory(name)
        shutil.rmtree(directory / "backup", ignore_errors=True)
        shutil.copytree(directory / "data", directory / "backup")

    def empty_disk(self, name: str) -> None:
        directory = self.deployment.cluster.get_node_directory(name) / "data"
        if name in self.deployment.server_names:
            self.deployment.program.run_process(
                "ledger", "export", directory, "--output", self.deployment.directory / f"{name}-{time.time_ns()}.export"
            )
        shutil.rmtree(directory)

    def restore_disk(self, name: str) -> None:
        self.empty_disk(name)
        shutil.copytree(
            self.deployment.cluster.get_node_directory(name) / "backup",
            self.deployment.cluster.get_node_directory(name) / "data",
        )

    def promote_standby(self, is_primary_paused: bool) -> Iterator[None]:
        primary = self.deployment.databases.primary
        primary.send_signal(signal.SIGSTOP) if is_primary_paused else primary.kill_process()
        yield
        self.recorder.record_event("promotion")
        self.deployment.databases.promote_standby()
        time.sleep(self.random.uniform(3, 8))
        primary.kill_process()
        self.deployment.databases.rebuild_standby()

    def restore_spool(self, gateways: list[str]) -> Iterator[None]:
        """Follows docs/guides/spool.md: a backup, some seconds of load, the restore, the replay and the release."""
        deployment, backup_s = self.deployment, time.time()
        dump = deployment.directory / "spool.sql"
        url = deployment.databases.get_url(deployment.databases.ports) if deployment.spool == "postgresql" else None
        if url:
            run_manual_command("pg_dump", dump, url)
        else:
            list(self.kill_processes(gateways, self.copy_disk, signal.SIGTERM))
        yield
        list(
            self.kill_processes(
                gateways,
                lambda name: self.load_backup(name, url, dump) if name == gateways[0] else None,
                self.random.choice([signal.SIGKILL, signal.SIGTERM]),
            )
        )
        restart_s = time.time()
        for name in gateways:
            wait_until(partial(is_listening, deployment.get_port(name)), 100, f"{name} listens")
        self.recorder.record_event(
            "restore", gateways=gateways, backup_s=backup_s, time_s=restart_s, last_start_s=time.time()
        )
        stories = [
            story for story in self.stories if type(story) is StudyStory and f"gateway{story.gateway_index}" in gateways
        ]
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda story: story.replay_instances(backup_s), stories))
        for path in ("/v1/reports/release?cause=possible_replay", "/v1/reports/release"):
            wait_until(partial(deployment.has_status_ok, gateways[0], path, b""), 100, "the reports are released")

    def load_backup(self, name: str, url: str | None, dump: Path) -> None:
        if url:
            run_manual_command("psql -1", dump, url)
        else:
            self.restore_disk(name)
        self.deployment.program.run_process(
            "spool", "mark-restored", "--config", self.deployment.cluster.get_node_directory(name) / "node.toml"
        )
