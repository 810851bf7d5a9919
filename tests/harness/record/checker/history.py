"""Indexes a record by story and by request, and collects the violations that the rules find in it."""

import functools
import re
from collections import Counter, defaultdict
from typing import Any

from harness.json_lines import Json
from harness.record.checker.expectations import derive_uid, is_eligible
from harness.record.checker.limits import CLOCK_TOLERANCE_S, INFINITY, STALL_LIMIT_S
from harness.record.checker.loading import RESULT_KEYS, parse_time
from harness.record.deployment.clients import RETRY_STATUSES
from harness.record.deployment.scan_files import get_story_number


class Request(dict[str, Any]):
    """Compares by identity."""

    __eq__ = object.__eq__
    __hash__ = object.__hash__  # type: ignore[assignment]


def may_take_effect(submission: Json, time_s: float) -> bool:
    """Without an answer, or with a temporary refusal, a submission may take effect later."""
    end_s = INFINITY if submission["status"] in RETRY_STATUSES else submission["time_s"] + CLOCK_TOLERANCE_S
    return bool(submission["start_s"] - CLOCK_TOLERANCE_S <= time_s <= end_s)


class History:
    def __init__(self, record: Json) -> None:
        self.record, self.references = record, record["references"]
        self.violations: list[Json] = []
        self.counts: Counter[str] = Counter()
        self.events: dict[str, list[Json]] = defaultdict(list)
        for event in sorted(record["events"] + record["peers"], key=lambda event: event["time_s"]):
            self.events[event["kind"]].append(event)
        # A failed command that does not say `not confirmed` must change nothing (O50, V12).
        self.changes = [event for event in self.events["vendor"] if event.get("may_take_effect", True)]
        self.options, self.faults = self.events["options"][0], self.events["fault"]
        self.stories: dict[int, list[Json]] = defaultdict(list)
        self.documents: dict[str, list[Json]] = defaultdict(list)
        self.access: dict[tuple[str, str], list[Json]] = defaultdict(list)
        self.indexes: dict[str, list[Json]] = defaultdict(list)
        for exchange in self.events["exchange"]:
            self.stories[exchange["story"]].append(exchange)
        for entry in sorted(record["access"], key=lambda entry: entry["time_s"]):
            for request_id in entry.get("request_ids", []):
                self.access[request_id, entry["action"]].append(entry)
        for event in self.events["index"]:
            self.indexes[event["study"]].append(event)
        self.image_queries: dict[str, list[Json]] = defaultdict(list)
        for query in self.events["query"]:
            self.image_queries[query["keys"].get("uid")].append(query)
        self.alert_ids = {
            item["request_id"]
            for event in self.events["page"]
            if event["path"] == "/v1/reports/misfiled"
            for response in event["responses"].values()
            for item in response["body"]["reports"]
        }
        for name in ("list_operations", "list_stops", "get_erasure_start_s"):
            setattr(self, name, functools.cache(getattr(self, name)))
        self.collect_requests()

    def add_violation(
        self, promises: str, title: str, detail: str, start_s: float | None = None, end_s: float | None = None
    ) -> None:
        faults = (
            [
                f"{fault['fault']}({','.join(fault['targets'])})"
                for fault in self.list_faults(start_s, end_s or start_s, margin_s=3)
            ]
            if start_s
            else []
        )
        self.violations.append({"promises": promises, "title": title, "detail": detail, "faults": faults})

    def is_restored(self, story: int, start_s: float, end_s: float | None = None) -> bool:
        """Whether a restore of the story's spool has undone a part of the interval."""
        return any(
            self.stories[story][0]["gateway"] in event["gateways"]
            and event["backup_s"] <= (end_s or start_s)
            and start_s <= event["time_s"]
            for event in self.events["restore"]
        )

    def list_faults(self, start_s: float, end_s: float, pattern: str = ".", margin_s: float = 0) -> list[Json]:
        return [
            fault
            for fault in self.faults
            if fault["start_s"] <= end_s
            and fault["time_s"] + margin_s >= start_s
            and re.search(pattern, fault["fault"])
        ]

    def collect_requests(self) -> None:
        """A request has each description that a client got, its possible submissions, and its documents."""
        self.requests: dict[str, Request] = {}
        for exchange in self.events["exchange"]:
            body = exchange["body"]
            for view in body.get("requests", []) + ([body] if "request_id" in body and "accepted_at" in body else []):
                request = self.requests.setdefault(
                    view["request_id"],
                    Request(
                        id=view["request_id"],
                        story=exchange["story"],
                        views=[],
                        documents=[],
                        hospital=self.options["hospitals"][exchange["gateway"]],
                    ),
                )
                request["views"].append((exchange, view))
                request |= {
                    "model": view["model"],
                    "version": view["model_version"] or request.get("version"),
                    "accepted_s": parse_time(view["accepted_at"]),
                }
                request |= {
                    key: view[key]
                    for key in ("patient_id", "accession_number", "sop_instance_uid", "superseded_by")
                    if view.get(key)
                }
                if view["status"] != "pending":
                    request["status"] = view["status"]
                    request["error"] = view.get("error") or view.get("cause") or ""
                    request["end_s"] = request["accepted_s"] + view.get(
                        "latency_s",
                        sum(
                            value for key, value in view.get("stages_s", {}).items() if key not in ("intake", "report")
                        ),
                    )
        self.collect_undescribed_requests()
        requests = self.requests | self.undescribed_requests
        by_overlay_uid = {derive_uid("overlay instance", request_id): request_id for request_id in requests}
        for document in self.events["document"]:
            document["request_id"] = document.get("request_id") or by_overlay_uid.get(document["uid"])
            self.documents[document["study"]].append(document)
            if document["request_id"] in requests:
                (request := requests[document["request_id"]])["documents"].append(document)
                if "status" not in request:  # It may have been bound and erased after its last description.
                    request["version"] = request["version"] or document.get("version")
        self.story_requests = defaultdict(list)
        for request in sorted(self.requests.values(), key=lambda request: request["accepted_s"]):
            self.story_requests[request["story"]].append(request)
            request["is_lost"] = self.is_restored(request["story"], request["accepted_s"]) and not any(
                item["operation"].startswith("final") for item, _ in request["views"]
            )
            request["loss_answers"] = [
                item
                for item in self.stories[request["story"]]
                if item["status"] == 410 and item.get("polled_id") == request["id"]
            ]
            # It may have been pending in a backup.
            first_end_s = min(
                [item["time_s"] for item, view in request["views"] if view["status"] != "pending"], default=INFINITY
            )
            request["is_restored"] = self.is_restored(request["story"], request["accepted_s"], first_end_s)
            submissions = [
                item
                for item in self.stories[request["story"]]
                if item["operation"] in ("upload", "conflict")
                or (
                    item["operation"] == "store"
                    and is_eligible(item["image"])
                    and (item["image"]["uid"], item["image"]["patient"], item["image"]["accession"])
                    == tuple(request.get(key) for key in ("sop_instance_uid", "patient_id", "accession_number"))
                )
            ]
            request["sources"] = [item for item in submissions if may_take_effect(item, request["accepted_s"])]
            request["sources"] += self.list_resubmissions(request)
            request["seeds"] = {(item.get("scan") or item["image"])["pixel_seed"] for item in request["sources"]}
            for _, view in request["views"]:
                if "is_out_of_range" in view:
                    request["seeds"] = {
                        seed for seed in request["seeds"] if self.is_exact(view, request["version"], seed)
                    } or request["seeds"]

    def collect_undescribed_requests(self) -> None:
        """Collects the DICOM requests with a document that a restore has lost before a client got their description."""
        self.undescribed_requests: dict[str, Request] = {}
        for document in self.events["document"]:
            request_id, story = document.get("request_id", ""), get_story_number(document["study"])
            if request_id in self.requests or not (entries := self.access[request_id, "submit"]):
                continue
            images = [
                item["image"]
                for item in self.stories[story]
                if item["operation"] == "store"
                and is_eligible(item["image"])
                and (item["image"]["uid"], item["image"]["patient"]) == (document["source_uid"], document["patient"])
                and may_take_effect(item, entries[0]["time_s"])
            ]
            if images and self.is_restored(story, entries[0]["time_s"]):
                self.undescribed_requests[request_id] = Request(
                    id=request_id,
                    story=story,
                    model=document["model"],
                    version=document["version"],
                    accepted_s=entries[0]["time_s"],
                    patient_id=images[-1]["patient"],
                    accession_number=images[-1]["accession"],
                    sop_instance_uid=images[-1]["uid"],
                    seeds={image["pixel_seed"] for image in images},
                    is_lost=True,
                    documents=[],
                )

    def list_resubmissions(self, request: Request) -> list[Json]:
        """If the access log names the PACS as the request's sender, returns each retrieval of its image as a source."""
        entries = [entry for entry in self.access[request["id"], "submit"] if entry["client"].lower() == "pacs"]
        if not entries or entries[0]["outcome"] == "duplicate":
            return []
        sources = []
        for event in self.events["retrieval"]:
            if event["keys"].get("uid") != request["sop_instance_uid"] or not event["image_count"]:
                continue
            indexes = [item for item in self.indexes[event["keys"]["study"]] if item["time_s"] <= event["time_s"]]
            image = indexes[-1]["images"][request["sop_instance_uid"]]
            if (
                -CLOCK_TOLERANCE_S < request["accepted_s"] - event["time_s"] < STALL_LIMIT_S
                and is_eligible(image)
                and (image["patient"], image["accession"]) == (request["patient_id"], request["accession_number"])
            ):
                fields = {"gateway": entries[0]["gateway"], "start_s": event["time_s"], "status": None, "image": image}
                sources.append(event | fields | {"operation": "resubmission"})
        return sources

    def is_exact(self, result: Json, version: str, seed: int) -> bool:
        expected = self.references.get(version, {}).get(seed)
        return expected is not None and all(result.get(key) == expected[key] for key in RESULT_KEYS)

    def list_operations(self, story: int, *names: str) -> list[Json]:
        """Returns each operation's final exchange, with `first_start_s` and `attempt_count`."""
        operations: dict[int, Json] = {}
        for exchange in self.stories[story]:
            if exchange["operation"] in names:
                first = operations.get(
                    exchange["operation_number"], {"first_start_s": exchange["start_s"], "attempt_count": 0}
                )
                operations[exchange["operation_number"]] = exchange | {
                    "first_start_s": first["first_start_s"],
                    "attempt_count": first["attempt_count"] + 1,
                }
        return list(operations.values())

    def list_selected_requests(self, operation: Json, is_certain: bool) -> list[Request]:
        """Returns the requests that a `cancel` or `erase` must select, or that it may select."""
        ((key, value),) = operation["selector"].items()
        requests = self.story_requests[operation["story"]]
        if key == "request_id":
            return [request for request in requests if request["id"] == value]
        if not is_certain:
            return [request for request in requests if request["accepted_s"] <= operation["time_s"]]
        return [
            request
            for request in requests
            if request["views"][0][0]["time_s"] < operation["first_start_s"]
            and not (
                request.get("is_lost")
                and self.is_restored(request["story"], request["accepted_s"], operation["time_s"])
                and not self.is_restored(request["story"], operation["time_s"] + 0.5)
            )
            and (key == "study_instance_uid" or request.get(key) == value)
        ]

    def get_erasure_start_s(self, request: Request) -> float:
        return min(
            [
                operation["first_start_s"]
                for operation in self.list_operations(request["story"], "erase")
                if request in self.list_selected_requests(operation, False)
            ],
            default=INFINITY,
        )

    def is_erased(self, request: Request) -> bool:
        return (
            any(
                item["status"] == 404 and item.get("polled_id") == request["id"]
                for item in self.stories[request["story"]]
            )
            and self.get_erasure_start_s(request) < INFINITY
        )

    def list_stops(self, request: Request) -> list[tuple[float, float, str]]:
        """Returns (start, end, cause) of each interval in which no transmission of the request's report may begin."""
        stops, uid = [], request.get("sop_instance_uid")
        operations = [
            item
            for item in self.list_operations(request["story"], "store", "note", "cancel", "erase", "drop")
            if item["first_start_s"] > request["views"][0][0]["time_s"]
        ]
        for index, operation in enumerate(operations):
            name, image = operation["operation"], operation.get("image", {})
            resend_s = min(
                [
                    item["first_start_s"]
                    for item in operations[index + 1 :]
                    if item["operation"] == "store" and item["image"]["uid"] == uid
                ],
                default=INFINITY,
            )
            if (
                name in ("cancel", "erase")
                and operation["status"] == 200
                and request in self.list_selected_requests(operation, True)
            ) or (name == "drop" and operation["status"] == 200 and operation["target_id"] == request["id"]):
                stops.append((operation["time_s"], INFINITY, name))
            elif name == "note" and operation["status"] == "B006":
                stops.append((operation["time_s"], resend_s, name))
            elif (
                name == "store"
                and image["uid"] == uid
                and operation["status"] == "B006"
                and (image["patient"] == request["patient_id"] or request["seeds"] == {image["pixel_seed"]})
            ):
                if not is_eligible(image):
                    stops.append((operation["time_s"], resend_s, "refused correction"))
            elif name == "store" and image["uid"] == uid and operation["status"] == "0000":
                has_same_pixels, has_same_patient = (
                    image["pixel_seed"] in request["seeds"],
                    image["patient"] == request["patient_id"],
                )
                if (
                    has_same_patient and (not has_same_pixels or image["accession"] != request["accession_number"])
                ) or (not has_same_patient and request["seeds"] == {image["pixel_seed"]}):
                    stops.append((operation["time_s"], INFINITY, "correction"))
        return stops

    def list_transmissions(self, request_id: str, peer: str, action: str = "send_report") -> list[Json]:
        return [entry for entry in self.access[request_id, action] if entry["client"].lower() == peer]

    def list_successors(self, request: Request) -> list[Request]:
        successor = self.requests.get(request.get("superseded_by", ""))
        return [successor, *self.list_successors(successor)] if successor else []

    def list_replacing_messages(self, request: Request) -> list[Json]:
        return [
            item
            for successor in self.list_successors(request)
            for item in successor["documents"]
            if item["type"] == "message"
        ]
