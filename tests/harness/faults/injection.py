"""The faults. Each `inject_` method returns once its fault has ended."""

import contextlib
import random
import shutil
import signal
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness.cluster import get_server_names
from harness.faults import bad_clients
from harness.faults.cluster import FaultCluster
from harness.faults.evidence import Inputs, read_ledger
from harness.json_lines import Json
from harness.polling import wait_until

SERVICE_TIMEOUT_S = 60
# A partner's silence starts at the last heartbeat before a pause, and ends with the first one after it.
SILENCE_MARGIN_S = 0.5


class Injector:
    """Create it before the load starts: it copies each data directory, as the backup for `inject_old_disk`."""

    def __init__(self, cluster: FaultCluster, inputs: Inputs, session_timeout_s: float = 5) -> None:
        self.cluster, self.models, self.share_bytes = cluster, inputs.models, inputs.share_bytes
        self.session_timeout_s = session_timeout_s
        self.short_duration_s = 0.3 * session_timeout_s
        self.long_duration_s = 1.4 * session_timeout_s
        self.dealer_names = cluster.get_dealer_names()
        self.records: list[Json] = []
        for name in cluster.server_names:
            with self.pause_processes([name]):
                time.sleep(0.02)
                shutil.copytree(self.get_data_directory(name), cluster.get_node_directory(name) / "backup")

    def get_data_directory(self, name: str) -> Path:
        return self.cluster.get_node_directory(name) / "data"

    @contextlib.contextmanager
    def pause_processes(self, names: Sequence[str]) -> Iterator[None]:
        start_time_s = time.time()
        self.cluster.send_signal(names, signal.SIGSTOP)
        yield
        self.cluster.send_signal(names, signal.SIGCONT)
        if time.time() - start_time_s > self.session_timeout_s - SILENCE_MARGIN_S:
            self.cluster.long_pauses += [{"name": name, "start_time_s": start_time_s} for name in names]

    @contextlib.contextmanager
    def stop_servers(self, names: Sequence[str], signal_number: int = signal.SIGKILL) -> Iterator[None]:
        time_s = time.time()
        self.cluster.stop_nodes(names, signal_number)
        for name in names:
            record_counts = read_ledger(self.cluster, name).record_counts
            self.cluster.crash_ledgers.append({"name": name, "time_s": time_s, "record_counts": record_counts})
        yield
        time.sleep(self.short_duration_s)
        self.cluster.restart_nodes(names)

    def hold_disk_fault(self, name: str, fault: str, duration_s: float) -> None:
        path = self.cluster.get_node_directory(name) / "disk_fault"
        path.write_text(fault)
        time.sleep(duration_s)
        path.unlink()

    def inject_kill(self, pair: int, party: int) -> None:
        with self.stop_servers([get_server_names(pair)[party]]):
            pass

    def inject_kill_both(self, pair: int, party: int) -> None:
        with self.stop_servers(get_server_names(pair)[:: 1 - 2 * party]):
            pass

    def inject_drain(self, pair: int, party: int) -> None:
        with self.stop_servers([get_server_names(pair)[party]], signal.SIGTERM):
            pass

    def inject_old_disk(self, pair: int, party: int) -> None:
        name = get_server_names(pair)[party]
        with self.stop_servers([name]):
            shutil.rmtree(self.get_data_directory(name))
            shutil.copytree(self.cluster.get_node_directory(name) / "backup", self.get_data_directory(name))

    def inject_empty_disk(self, pair: int, party: int) -> None:
        name = get_server_names(pair)[party]
        with self.stop_servers([name]):
            shutil.rmtree(self.get_data_directory(name))

    def inject_short_pause(self, pair: int, party: int) -> None:
        with self.pause_processes([get_server_names(pair)[party]]):
            time.sleep(self.short_duration_s)

    def inject_long_pause(self, pair: int, party: int) -> None:
        with self.pause_processes([get_server_names(pair)[party]]):
            time.sleep(self.long_duration_s)

    def inject_cut_link(self, pair: int, party: int) -> None:
        with self.pause_processes([f"pair{pair}-shaper"]):
            time.sleep((self.long_duration_s, self.short_duration_s)[party])

    def inject_full_disk(self, pair: int, party: int) -> None:
        self.hold_disk_fault(get_server_names(pair)[party], "full", self.long_duration_s)

    def inject_failing_disk(self, pair: int, party: int) -> None:
        self.hold_disk_fault(get_server_names(pair)[party], "failing", self.short_duration_s)

    def inject_stalled_disk(self, pair: int, party: int) -> None:
        self.hold_disk_fault(get_server_names(pair)[party], "stalled", self.long_duration_s)

    def select_dealers(self, pair: int, party: int) -> list[str]:
        """Returns one dealer, if there is any. Pairs of different parity select different dealers."""
        return [self.dealer_names[(pair % 2 + 2 * party) % len(self.dealer_names)]] if self.dealer_names else []

    def inject_dealer_kill(self, pair: int, party: int) -> None:
        [name] = self.select_dealers(pair, party)
        self.cluster.stop_nodes([name], signal.SIGKILL)
        time.sleep(self.long_duration_s)
        self.cluster.restart_nodes([name])

    def inject_dealer_pause(self, pair: int, party: int) -> None:
        with self.pause_processes(self.select_dealers(pair, party)):
            time.sleep(self.long_duration_s)

    def inject_health_probes(self, pair: int, party: int) -> None:
        for name in (get_server_names(pair)[party], *self.select_dealers(pair, party)):
            bad_clients.send_health_probes(self.cluster, name)

    def inject_malformed_clients(self, pair: int, party: int) -> None:
        bad_clients.send_malformed_requests(self.cluster, pair, party)
        for name in self.select_dealers(pair, party):
            with bad_clients.connect_tls(self.cluster, name, bad_clients.HOSPITAL) as connection:
                bad_clients.expect_response(connection, None)

    def inject_slow_clients(self, pair: int, party: int) -> None:
        bad_clients.send_slow_requests(self.cluster, get_server_names(pair)[party], self.share_bytes)

    def inject_activation(self, pair: int, party: int) -> None:
        """Publishes and activates the next model, or the first one again."""
        self.cluster.publish_model(self.models[len(self.cluster.activations) % len(self.models)])

    def wait_for_service(self, pair: int) -> None:
        """Waits until the pair has finished a scan that it accepted after this call."""
        cluster, leader = self.cluster, get_server_names(pair)[0]
        metrics = cluster.read_metrics(leader)
        earlier_count = metrics["accepted_attempts_total"] - metrics["failed_attempts_total"]

        def has_new_result() -> bool:
            return cluster.read_metrics(leader).get("succeeded_attempts_total", 0) > earlier_count

        wait_until(has_new_result, SERVICE_TIMEOUT_S, f"pair {pair} has a new result")

    def run_fault(self, kind: str, pair: int, party: int) -> Json:
        record: Json = {"kind": kind, "pair": pair, "party": party, "start_time_s": time.time()}
        getattr(self, "inject_" + kind)(pair, party)
        record["end_time_s"] = time.time()
        wait_until(lambda: self.cluster.can_serve(pair), SERVICE_TIMEOUT_S, f"pair {pair} is ready")
        record["readiness_s"] = time.time() - record["end_time_s"]
        self.wait_for_service(pair)
        record["recovery_s"] = time.time() - record["end_time_s"]
        self.records.append(record)
        return record


FAULT_KINDS = [name.removeprefix("inject_") for name in vars(Injector) if name.startswith("inject_")]
PAIR_FAULT_KINDS = [kind for kind in FAULT_KINDS if not kind.startswith("dealer_")]


def draw_faults(generator: random.Random, count: int, kinds: Sequence[str], pairs: Sequence[int]) -> list[Json]:
    """Every kind occurs before any occurs again."""
    drawn_kinds: list[str] = []
    while len(drawn_kinds) < count:
        drawn_kinds += generator.sample(kinds, len(kinds))
    return [
        {"kind": kind, "pair": generator.choice(pairs), "party": generator.randrange(2)} for kind in drawn_kinds[:count]
    ]
