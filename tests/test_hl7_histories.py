"""Seeded histories of corrections, restarts and restores, with a receiver that delays and refuses messages."""

import collections
import contextlib
import random
import signal
import threading
import time

import pytest
from conftest import edit_file, wait_until
from hl7_receiver import Hl7Receiver, format_acknowledgement, get_control_id, get_field, list_observations
from mock_pacs import MockPacs, ReportingGateway, create_scan
from pydicom import uid
from test_gateway_corrections import run_command
from test_gateway_resends import change_scan
from test_hl7 import list_settings, model
from test_spool_restore import back_up_spool, restore_spool

__all__ = ["model"]

PRIORITY_ORDER = "RAS"
STEP_COUNT = 40


class Worklist:
    """Applies messages as docs/reference/hl7.md asks, each after its own delay, so that concurrent ones are reordered.
    It applies some without an acknowledgement, so that they are repeated."""

    def __init__(self, seed):
        self.random, self.lock = random.Random(seed), threading.Lock()
        self.priorities = collections.defaultdict(lambda: ["R"])  # Each study's history.
        self.last_results, self.stated_priorities = {}, {}

    def process_message(self, message):
        with self.lock:
            delay_s, outcome = self.random.choice([0, 0, 0.1, 0.5]), self.random.choice(["AA"] * 4 + ["AE", "lost"])
        time.sleep(delay_s)
        if outcome != "AE":
            self.apply_message(message)
        return format_acknowledgement(get_control_id(message), outcome)

    def apply_message(self, message):
        observations = list_observations(message)
        request_id, stated_priority = observations["request"][0], get_field(message, "OBR", 5)
        with self.lock:
            history = self.priorities[observations["113014"][0]]
            history.append(
                stated_priority or max(history[-1], observations["min-priority"][0], key=PRIORITY_ORDER.index)
            )
            self.last_results[observations["121112"][0]] = (request_id, observations["36118008"][1])
            self.stated_priorities.setdefault(request_id, set()).add(stated_priority)


class History:
    def __init__(self, seed, gateways, model):
        self.random, self.gateways, self.seeds = random.Random(seed), gateways, {"POS": model[2], "NEG": model[3]}
        self.study_uids = [uid.generate_uid() for _ in range(4)]
        self.configured_priorities = {gateway.name: "stat" for gateway in gateways}
        self.images = {}  # The newest version and its finding, by UID.
        self.known_request_ids, self.stat_request_ids = set(), set()

    def find_request(self, scan):
        requests = run_command(self.gateways[0], "find", study_instance_uid=scan.StudyInstanceUID)
        return [request for request in requests if request["sop_instance_uid"] == scan.SOPInstanceUID][-1]

    def send_image(self, scan, finding):
        gateway = self.random.choice(self.gateways)
        gateway.store_scans([scan])
        self.images[scan.SOPInstanceUID] = scan, finding
        request_id = self.find_request(scan)["request_id"]
        is_stat = finding == "POS" and self.configured_priorities[gateway.name] == "stat"
        if is_stat and request_id not in self.known_request_ids:
            self.stat_request_ids.add(request_id)
        self.known_request_ids.add(request_id)

    def add_image(self):
        finding = self.random.choice(list(self.seeds))
        self.send_image(create_scan(self.seeds[finding], StudyInstanceUID=self.random.choice(self.study_uids)), finding)

    def correct_image(self):
        scan, former_finding = self.random.choice(list(self.images.values())[-2:])
        finding = "POS" if former_finding == "NEG" else "NEG"
        self.send_image(change_scan(scan, PixelData=create_scan(self.seeds[finding]).PixelData), finding)

    def change_configuration(self):
        gateway = self.random.choice(self.gateways)
        former_priority = self.configured_priorities[gateway.name]
        priority = self.random.choice([name for name in ("stat", "asap", "routine") if name != former_priority])
        gateway.cluster.stop_nodes([gateway.name], signal.SIGTERM)
        edit_file(gateway.config_file, f"priority = .{former_priority}.", f"priority = '{priority}'")
        gateway.cluster.restart_node(gateway.name)
        self.configured_priorities[gateway.name] = priority

    def run_steps(self, step_count):
        self.add_image()
        for _ in range(step_count):
            self.random.choice([self.add_image, self.correct_image])()

    def run_lost_steps(self, step_count):
        """Restores a backup that precedes the steps, and then sends each image again."""
        (gateway,) = self.gateways
        backup_directory = back_up_spool(gateway)
        gateway.cluster.restart_node(gateway.name)
        self.run_steps(step_count)
        restore_spool(gateway, backup_directory)
        for scan, finding in list(self.images.values()):
            self.send_image(scan, finding)
        gateway.send_request("/v1/reports/release", method="POST")


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("spool", ["sqlite", "postgres"])
def test_no_priority_falls_and_the_newest_scores_are_last(request, start_cluster, model, spool, seed):
    receiver, worklist, pacs = Hl7Receiver(), Worklist(seed), MockPacs(64)
    receiver.create_response = worklist.process_message
    keys = [f"address=127.0.0.1:{pacs.server.server_address[1]}", "ae_title=PACS", "outputs=[]"]
    settings = [*(f"dicom.reports.{key}" for key in keys), *list_settings(receiver, model[1])]
    settings.append("hl7.max_connection_count=4")
    names = ["gateway0"] if spool == "sqlite" else ["gateway0", "gateway1"]
    if spool == "postgres":
        settings.append(f"database_url={request.getfixturevalue('replicated_postgres').create_database()}")
    with contextlib.ExitStack() as stack:
        stack.callback(pacs.server.shutdown)
        stack.enter_context(receiver.run_server())
        cluster = stack.enter_context(
            start_cluster(gateways=len(names), dealers=2, round_trip_ms=0, bandwidth_mbit_s=0, gateway_set=settings)
        )
        cluster.publish_model(model[0])
        history = History(seed, [ReportingGateway(cluster, pacs, name) for name in names], model)
        worklist.priorities[history.study_uids[0]] = ["S"]  # A physician has ordered it as STAT.
        history.run_steps(STEP_COUNT // 2)
        history.change_configuration()
        history.run_steps(STEP_COUNT // 4)
        (history.run_lost_steps if spool == "sqlite" else history.run_steps)(STEP_COUNT // 4)

        def is_delivered(scan):
            history.gateways[0].send_request("/v1/reports/retry", method="POST")
            return history.find_request(scan)["report"]["status"] == "delivered"

        expected_results = {}
        for image_uid, (scan, finding) in history.images.items():
            wait_until(lambda scan=scan: is_delivered(scan), 180)
            expected_results[image_uid] = (history.find_request(scan)["request_id"], finding)

    assert worklist.last_results == expected_results
    sent_stat_ids = history.stat_request_ids & set(worklist.stated_priorities)
    assert sent_stat_ids and all(worklist.stated_priorities[request_id] == {"S"} for request_id in sent_stat_ids)
    for priorities in worklist.priorities.values():
        assert priorities == sorted(priorities, key=PRIORITY_ORDER.index)
