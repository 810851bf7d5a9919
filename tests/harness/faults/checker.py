"""Checks the evidence of a run against each promise. Each check yields one message per violation."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from typing import TypeVar

import numpy as np

from harness.faults.evidence import Evidence
from harness.json_lines import Json

# A session without progress ends after 30 s, and its accepted attempts fail.
ANSWER_TIMEOUT_S = 45
# Clients poll the active version every 0.5 s.
ACTIVATION_TIMEOUT_S = 5

Key = TypeVar("Key")


def find_duplicates(keys: Iterable[Key]) -> list[Key]:
    return [key for key, count in Counter(keys).items() if count > 1]


class Checker:
    def __init__(self, evidence: Evidence) -> None:
        self.evidence = evidence
        self.results = [line for line in evidence.history if line["status"] == "succeeded"]
        self.events: defaultdict[str, list[Json]] = defaultdict(list)
        self.acceptance_times_s: dict[tuple[str, int], float] = {}  # By session and sequence number.
        sessions, leader_sessions = {}, {}
        for event in evidence.wire_events:
            self.events[event["kind"]].append(event)
            connection = event["tap"], event["connection"]
            if event["kind"] == "proposal":
                sessions[connection] = leader_sessions[event["sender"]] = event["session"]
            elif event["kind"] == "resumption" and event["sender"] in leader_sessions:
                sessions[connection] = leader_sessions[event["sender"]]
            elif event["kind"] == "acceptance":
                self.acceptance_times_s.setdefault((sessions[connection], event["sequence_number"]), event["time_s"])

        # Each scan and each weight mask of a proposal, under the name that its frames carry.
        self.proposed_flows: dict[tuple[str, str], Json] = {}
        for proposal in self.events["proposal"]:
            if not proposal["scans"]:
                self.proposed_flows[proposal["session"], f"weight mask {proposal['mask']}"] = proposal
            for index, scan in enumerate(proposal["scans"]):
                self.proposed_flows[proposal["session"], f"batch {proposal['batch']} scan {index}"] = proposal | scan
        self.scans = [flow for flow in self.proposed_flows.values() if "bundle" in flow]
        self.scans_by_bundle = {scan["bundle"]: scan for scan in self.scans}

    def check_exact(self) -> Iterator[str]:
        for result in self.results:
            expected = self.evidence.expected_logits.get((result["model_version"], result["scan_index"]))
            logits = result.get("logits_fixed_point", [])
            if logits != expected or result["is_out_of_range"] != (expected == []):
                yield f"scan {result['scan_index']} has logits {logits}, expected {expected}"

    def check_single_use_in_ledgers(self) -> Iterator[str]:
        for key in ("reused_bundle_count", "reused_weight_mask_count", "refused_reuse_count"):
            if self.evidence.audit[key] != 0:
                yield f"the audit has {key} = {self.evidence.audit[key]}"
        ledgers = self.evidence.ledgers
        uses = {use for ledger in ledgers.values() for use in ledger.consumed_bundles}
        for bundle in find_duplicates(bundle for bundle, _ in uses):
            yield f"the ledgers give bundle {bundle} to two attempts"
        for bundle in find_duplicates(result["bundle_id"] for result in self.results):
            yield f"bundle {bundle} served two results"
        for name, ledger in ledgers.items():
            recorded_bundles = {bundle for bundle, _ in ledger.consumed_bundles}
            for result in self.results:
                if name.startswith(f"pair{result['pair']}-") and result["bundle_id"] not in recorded_bundles:
                    yield f"the ledger of {name} lacks bundle {result['bundle_id']}"

    def check_single_use_on_wire(self) -> Iterator[str]:
        fingerprints, events = self.evidence.fingerprints, self.evidence.wire_events
        for field in ("content", "address"):
            values = np.sort(fingerprints[field])
            repeated_values = values[1:][(values[1:] == values[:-1]) & (values[1:] != 0)]
            for index in np.unique(fingerprints["event_index"][np.isin(fingerprints[field], repeated_values)]):
                yield f"repeated {field} in a {events[index]['kind']}: {events[index]}"
        masks = [proposal["mask"] for proposal in self.events["proposal"] if not proposal["scans"]]
        for identifier in find_duplicates(
            [*masks, *(scan[key] for scan in self.scans for key in ("bundle", "attempt"))]
        ):
            yield f"identifier {identifier} was proposed twice"
        for sender, name in find_duplicates((job["sender"], job["flow"]) for job in self.events["job"]):
            yield f"{sender} generated the {name} in two sessions"
        mask_seeds = {(order["mask_seed_hash"], order["mask"], order["sender"]) for order in self.events["order"]}
        for seed_hash in find_duplicates(seed_hash for seed_hash, _, _ in mask_seeds):
            yield f"two weight masks have a seed with hash {seed_hash}"

    def check_recorded_before_use(self) -> Iterator[str]:
        """A masked byte follows the leader's proposal and the follower's acceptance, and survives in the ledgers."""
        crash_ledgers = defaultdict(list)
        for crash in self.evidence.crash_ledgers:
            crash_ledgers[crash["name"]].append(crash)
        for flow in self.events["flow"]:
            proposal = self.proposed_flows.get((flow["session"], flow["flow"]))
            if proposal is None:
                yield f"a flow has no proposal: {flow}"
                continue
            session, sequence_number = proposal["session"], proposal["sequence_number"]
            # The follower's first frame may overtake its acceptance, which is on another connection.
            earliest_time_s = proposal["time_s"]
            if flow["sender"] == proposal["sender"]:
                earliest_time_s = self.acceptance_times_s.get((session, sequence_number), float("inf"))
            if flow["time_s"] < earliest_time_s:
                yield f"a flow started before both servers had recorded it: {flow}"
            for name in (flow["sender"], flow["receiver"]):
                ledgers = [crash["record_counts"] for crash in crash_ledgers[name] if crash["time_s"] > flow["time_s"]]
                ledgers.append(self.evidence.ledgers[name].record_counts)
                if any(record_counts.get(session, 0) <= sequence_number for record_counts in ledgers):
                    yield f"the ledger of {name} lacks the record of {flow}"

    def check_answered(self) -> Iterator[str]:
        answer_counts = Counter(
            line["scan_index"]
            for line in self.evidence.history
            if line["status"] == "succeeded" or (line["status"] in ("failed", "refused") and line["error"])
        )
        for request in self.evidence.trace:
            if answer_counts[request["scan_index"]] != 1:
                yield f"scan {request['scan_index']} has {answer_counts[request['scan_index']]} answers"
        answers = {(event["sender"], event["attempt"]) for event in self.events["output"] + self.events["failed"]}
        close_times_s = {(event["tap"], event["connection"]): event["time_s"] for event in self.events["close"]}
        for event in self.events["accepted"]:
            open_duration_s = close_times_s.get((event["tap"], event["connection"]), float("inf")) - event["time_s"]
            if (event["sender"], event["attempt"]) not in answers and open_duration_s > ANSWER_TIMEOUT_S:
                yield f"an accepted attempt has no answer: {event}"
        for output in self.events["output"]:
            if self.scans_by_bundle.get(output["bundle"], {}).get("attempt") != output["attempt"]:
                yield f"an output comes from another attempt's bundle: {output}"

    def check_one_version(self) -> Iterator[str]:
        """Every message that names an attempt, a bundle or a weight mask gives it the same version."""
        versions = defaultdict(set)
        for kind in ("attempt", "order", "output"):
            for event in self.events[kind]:
                for key in event.keys() & {"attempt", "bundle", "mask"}:
                    versions[event[key]].add(event["version"])
        for flow in self.proposed_flows.values():
            for key in flow.keys() & {"attempt", "bundle", "mask"}:
                versions[flow[key]].add(flow["version"])
        for order in self.events["leader_order"]:
            versions[order["bundle"]] |= versions[order["mask"]]
        for result in self.results:
            versions[result["bundle_id"]].add(result["model_version"])
        for identifier, version_ids in versions.items():
            if len(version_ids) > 1:
                yield f"{identifier} has the versions {sorted(version_ids)}"

    def check_active_version(self) -> Iterator[str]:
        """No server, such as one with an old disk, brings back a version that an activation has replaced."""
        for result in self.results:
            time_s = result["submission_unix_time_s"]
            allowed_versions: set[str] = set()
            for activation in self.evidence.activations:
                if activation["end_time_s"] + ACTIVATION_TIMEOUT_S < time_s:
                    allowed_versions.clear()
                if activation["start_time_s"] < result["completion_unix_time_s"]:
                    allowed_versions.add(activation["version"])
            if result["model_version"] not in allowed_versions:
                yield f"scan {result['scan_index']} has version {result['model_version']}, expected {allowed_versions}"

    def find_undelivered_bundles(self) -> Iterator[str]:
        seed_times_s = {(seed["receiver"], seed["bundle"]): seed["time_s"] for seed in self.events["seed"]}
        sessions = {order["bundle"]: order["session"] for order in self.events["order"]}
        for scan in self.scans:
            for name in (scan["sender"], scan["receiver"]):
                if seed_times_s.get((name, scan["bundle"]), float("inf")) > scan["time_s"]:
                    yield f"{name} had no seed of bundle {scan['bundle']} at its admission"
            if sessions.get(scan["bundle"]) != scan["session"]:
                yield f"bundle {scan['bundle']} was not ordered in session {scan['session']}"

    def find_ungenerated_bundles(self) -> Iterator[str]:
        times_s = {(job["sender"], job["session"], job["flow"]): job["time_s"] for job in self.events["job"]}
        for scan, kind in itertools.product(self.scans, ("pads", "triples", "guard bits")):
            job_name = f"{kind} of bundle {scan['bundle']}"
            for name in (scan["sender"], scan["receiver"]):
                if times_s.get((name, scan["session"], job_name), float("inf")) > scan["time_s"]:
                    yield f"{name} had not generated the {job_name} in session {scan['session']} at its admission"

    def is_suspension(self, refusal: Json) -> bool:
        """Whether the refusal reports a timeout, and a pause within the sender's pair has outlasted that timeout."""
        pair_name = refusal["sender"].partition("-")[0]
        return refusal["error"].startswith("the session is suspended") and any(
            pause["name"].partition("-")[0] == pair_name and pause["start_time_s"] < refusal["time_s"]
            for pause in self.evidence.long_pauses
        )

    def check_fail_closed(self) -> Iterator[str]:
        """Only scans with a whole bundle of their own session are admitted, and refused ones are not computed."""
        find_incomplete_bundles = self.find_ungenerated_bundles if self.events["job"] else self.find_undelivered_bundles
        yield from find_incomplete_bundles()
        # A resumed session may run the scan of an attempt that its suspension refused, without that attempt's share.
        refusals = {
            (event["sender"], event["attempt"]) for event in self.events["refused"] if not self.is_suspension(event)
        }
        for flow in self.events["flow"]:
            scan = self.proposed_flows.get((flow["session"], flow["flow"]), {})
            if (flow["sender"], scan.get("attempt")) in refusals:
                yield f"{flow['sender']} computed on attempt {scan['attempt']}, which it refused"

    def check_dealer_privacy(self) -> Iterator[str]:
        """A dealer receives one payload per version, the public description, and so no share or masked value."""
        payloads = {(order["version"], order["payload_hash"]) for order in self.events["order"]}
        for version in find_duplicates(version for version, _ in payloads):
            yield f"the orders of version {version} carry different payloads"

    def check_coverage(self) -> Iterator[str]:
        """No process exited by itself, and the taps saw both servers compute every result."""
        for name in self.evidence.exited_nodes:
            yield f"{name} has exited"
        flows = [self.proposed_flows.get((flow["session"], flow["flow"]), {}) for flow in self.events["flow"]]
        flow_counts = Counter(flow.get("bundle") for flow in flows)
        for result in self.results if self.evidence.wire_events else []:
            if flow_counts[result["bundle_id"]] != 2:
                yield f"bundle {result['bundle_id']} has {flow_counts[result['bundle_id']]} flows, expected 2"


def find_violations(evidence: Evidence) -> dict[str, list[str]]:
    """Returns the messages of each check that has any."""
    checker = Checker(evidence)
    names = [name.removeprefix("check_") for name in vars(Checker) if name.startswith("check_")]
    return {name: messages for name in names if (messages := list(getattr(checker, "check_" + name)()))}
