"""Draws the faults of a run, and prefers the kinds that have not occurred yet."""

import itertools
import re
import signal
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial

from harness.record.driver.fault_actions import FaultActions
from harness.record.driver.recorder import Recorder
from harness.record.driver.story import Story

Fault = tuple[str, list[str], list[str], Callable[..., Iterator[None]]]


class FaultInjector(FaultActions):
    """Two faults run together only if their resources differ."""

    def __init__(self, recorder: Recorder, stories: list[Story]) -> None:
        super().__init__(recorder, stories)
        self.lock = threading.Lock()
        self.busy_resources: set[str] = set()
        self.fault_counts: dict[str, int] = {}
        self.last_disk_loss_s = 0.0

    def list_faults(self) -> list[Fault]:
        """Returns (kind, targets, resources, generator factory)."""
        deployment, choose = self.deployment, self.random.choice
        server, gateway, party = choose(deployment.server_names), choose(deployment.gateway_names), choose("01")
        pair, servers = server.split("-")[0], deployment.server_names
        pair_servers, pairs = [f"{pair}-party0", f"{pair}-party1"], sorted({name.split("-")[0] for name in servers})
        groups = {
            "server": ([server], [pair]),
            "pair": (pair_servers, [pair]),
            "operator": ([name for name in servers if name[-1] == party], pairs),
            "gateway": ([gateway], [gateway]),
        }
        links = {
            "pair_link": [f"link-{pair}"],
            "regions": [f"link-{name}" for name in pairs],
            "gateway_pair": [f"link-{gateway}-{pair}"],
            "gateway_servers": [f"link-{gateway}-{name}" for name in pairs],
            "server_operator": [f"link-{server}-operator"],
            "gateway_pacs": [f"link-{gateway}-pacs"],
            "gateway_hl7": [f"link-{gateway}-hl7"],
            "gateway_viewer": [f"link-{gateway}-viewer"],
        }
        faults: list[Fault] = []
        if deployment.dealer_names:
            groups |= {
                "dealer": ([choose(deployment.dealer_names)], ["dealers"]),
                "all_dealers": (deployment.dealer_names, ["dealers"]),
            }
            links["server_dealers"] = [f"link-{server}-dealers"]
        if deployment.spool == "postgresql":
            groups["all_gateways"] = deployment.gateway_names, deployment.gateway_names
            links |= {"gateway_database": [f"link-{gateway}-database"]}
            primary_index = deployment.databases.servers.index(deployment.databases.primary)
            for role, index in (("primary", primary_index), ("standby", 1 - primary_index)):
                faults += [
                    (
                        f"kill_{role}",
                        [f"database{index}"],
                        ["database"],
                        partial(self.kill_processes, [f"database{index}"]),
                    ),
                    (
                        f"pause_{role}",
                        [f"database{index}"],
                        ["database"],
                        partial(self.pause_processes, [f"database{index}"]),
                    ),
                ]
            faults += [
                (
                    "cut_replication",
                    ["link-replication"],
                    ["database"],
                    lambda: self.pause_processes(["link-replication"]),
                ),
                ("promote_after_kill", [], ["database"], lambda: self.promote_standby(False)),
                ("promote_after_pause", [], ["database"], lambda: self.promote_standby(True)),
                ("empty_disk_gateway", [gateway], [gateway], lambda: self.kill_processes([gateway], self.empty_disk)),
            ]
        else:
            faults += [
                (f"{fault}_disk_gateway", [gateway], [gateway], partial(self.hold_disk_fault, gateway, fault))
                for fault in ("full", "failing", "stalled")
            ]
        if self.recorder.options.restores:
            restored_names = deployment.gateway_names if deployment.spool == "postgresql" else [gateway]
            faults += [
                (
                    "restore_gateway_spool",
                    restored_names,
                    [*restored_names, "database"],
                    lambda: self.restore_spool(restored_names),
                )
            ] * 8
        for group, (names, resources) in groups.items():
            faults += [
                (f"kill_{group}", names, resources, partial(self.kill_processes, names)),
                (f"pause_{group}", names, resources, partial(self.pause_processes, names)),
            ]
        for link, names in links.items():
            faults += [(f"cut_{link}", names, names, partial(self.pause_processes, names))]
            faults += [(f"reset_{link}", names, names, partial(self.kill_processes, names))] * (
                link in ("pair_link", "gateway_servers", "gateway_database", "gateway_pacs")
            )
        faults += [
            (
                f"drain_{group}",
                *groups[group],
                partial(self.kill_processes, groups[group][0], signal_number=signal.SIGTERM),
            )
            for group in ("server", "gateway")
        ]
        faults += [
            (f"{fault}_disk_server", [server], [pair], partial(self.hold_disk_fault, server, fault))
            for fault in ("full", "failing", "stalled")
        ]
        if time.time() > self.last_disk_loss_s + 25 and deployment.options.pairs > 1:
            for (state, change_disk), (group, names) in itertools.product(
                [("empty", self.empty_disk), ("old", self.restore_disk)], [("server", [server]), ("pair", pair_servers)]
            ):
                faults += [
                    (
                        f"{state}_disk_{group}",
                        names,
                        [pair, "disk_loss"],
                        partial(self.kill_processes, names, change_disk),
                    )
                ]
        faults += [
            (f"kill_loop_{group}", *groups[group], partial(self.kill_repeatedly, groups[group][0]))
            for group in ("server", "gateway")
        ]
        modes = {
            "pacs": ["down", "partition", "refuse", "refuse_overlays", "abort", "silent", "slow", "fail_queries"],
            "hl7": ["down", "partition", "refuse", "abort", "silent", "slow", "busy", "refuse_corrections"],
            "viewer": ["down", "silent"],
        }
        faults += [
            (f"{peer}_{mode}", [peer], [peer], partial(self.set_peer_mode, peer, mode))
            for peer in modes
            for mode in modes[peer]
        ]
        return [fault for fault in faults if re.search(self.recorder.options.fault_pattern, fault[0])]

    def run_faults(self) -> None:
        while not self.recorder.has_load_ended.wait(self.random.uniform(0.3, 1.7) * self.recorder.options.fault_gap_s):
            with self.lock:
                faults = [fault for fault in self.list_faults() if not self.busy_resources & set(fault[2])]
                if not faults:
                    continue
                kind, targets, resources, create_fault = self.random.choices(
                    faults, [0.25 ** self.fault_counts.get(fault[0], 0) for fault in faults]
                )[0]
                self.fault_counts[kind] = self.fault_counts.get(kind, 0) + 1
                self.busy_resources |= set(resources)
                self.last_disk_loss_s = time.time() if "disk_loss" in resources else self.last_disk_loss_s
                duration_s = self.random.choice(self.recorder.options.fault_durations_s) * self.random.uniform(0.9, 1.2)
            start_s = time.time()
            for _ in create_fault():
                effect_s = time.time()
                time.sleep(duration_s)
                release_s = time.time()
            self.recorder.record_event(
                "fault", fault=kind, targets=targets, start_s=start_s, effect_s=effect_s, release_s=release_s
            )
            with self.lock:
                self.busy_resources -= set(resources)
