"""A confirmed DICOM image has one current request per model, also after concurrent operations."""

from typing import Any

from harness.json_lines import Json
from harness.record.checker.expectations import PRIORITIES, is_eligible
from harness.record.checker.history import History
from harness.record.checker.limits import INFINITY
from harness.record.deployment.models import DICOM_MODEL_NAMES, REPORTED_MODEL_NAMES


def get_following_find(history: History, operation: Json) -> Json | None:
    return next(
        (
            item
            for item in history.stories[operation["story"]]
            if item["operation_number"] == operation["operation_number"] + 1 and item["status"] == 200
        ),
        None,
    )


def check_stores(history: History) -> None:
    for story in history.stories.keys() - {event["story"] for event in history.events["race"]}:
        erased_images: set[tuple[Any, ...]] = set()
        possibly_erased_images: set[tuple[Any, ...]] = set()
        previous_heads: dict[tuple[str, str], tuple[Json, Json]] = {}
        for operation in history.list_operations(story, "store", "erase", "lift", "cancel", "drop", "note"):
            interval, detail = (
                (operation["first_start_s"], operation["time_s"]),
                f"story {story}, operation {operation['operation_number']}",
            )
            if operation["operation"] == "erase" and operation["status"] == 200:
                erased_images |= {
                    (request.get("patient_id"), request.get("sop_instance_uid"))
                    for request in history.list_selected_requests(operation, True)
                    if not any(
                        item["status"] == 200
                        and item["time_s"] < operation["first_start_s"]
                        and request in history.list_selected_requests(item, False)
                        for item in history.list_operations(story, "erase")
                    )
                }
                possibly_erased_images |= {
                    (item["image"]["patient"], item["image"]["uid"])
                    for item in history.stories[story]
                    if "image" in item and item["start_s"] < operation["time_s"]
                }
            elif operation["operation"] == "lift":
                for images in (erased_images, possibly_erased_images):
                    images.discard(tuple(operation["selector"].values()))
            if (
                operation["operation"] != "store"
                or not (find := get_following_find(history, operation))
                or any(
                    operation["first_start_s"] < event["time_s"] < find["time_s"] for event in history.events["restore"]
                )
            ):
                previous_heads.clear()
                continue
            image, key = operation["image"], (operation["image"]["patient"], operation["image"]["uid"])
            if operation["status"] == "0000" and (key in erased_images or not is_eligible(image)):
                history.add_violation("S32 I3", "an erased or ineligible image is accepted", detail, *interval)
            if operation["status"] == "B006" and is_eligible(image) and key not in possibly_erased_images:
                history.add_violation(
                    "D2", "an eligible image is skipped", f"{detail}: {operation['error']}", *interval
                )
            if operation["status"] == "B006" and key not in possibly_erased_images and not find["body"]["exclusions"]:
                history.add_violation("S22", "a skipped image has no exclusion", detail, *interval)
            for model in DICOM_MODEL_NAMES:
                previous_image, previous_view = previous_heads.pop((image["uid"], model), (None, None))
                if operation["status"] != "0000":
                    continue
                heads = [
                    view
                    for view in find["body"]["requests"]
                    if (view["sop_instance_uid"], view["model"]) == (image["uid"], model)
                    and "superseded_by" not in view
                ]
                heads = [
                    view
                    for view in heads
                    if (view["patient_id"], view["accession_number"]) == (image["patient"], image["accession"])
                    and image["pixel_seed"] in history.requests[view["request_id"]]["seeds"]
                ]
                if not heads:
                    history.add_violation(
                        "B3 D1 D3 D9 D11 S21",
                        "a confirmed image has no current request",
                        f"{detail}, {model}",
                        operation["first_start_s"],
                        find["time_s"],
                    )
                    continue
                view = heads[-1]
                previous_heads[image["uid"], model] = image, view
                if view["status"] == "pending" and PRIORITIES.index(view["priority"]) > PRIORITIES.index(
                    operation["priority"]
                ):
                    history.add_violation("D6 G11", "a pending request keeps a lower priority", detail, *interval)
                destinations = (
                    {"pacs", "hl7"} | ({"viewer"} if operation["sender"] == "EMERGENCY" and model == "chest" else set())
                    if model in REPORTED_MODEL_NAMES
                    else set()
                )
                if not destinations <= set(view.get("destinations", {})):
                    history.add_violation("D26 G12", "a request lacks a destination", f"{detail}, {model}", *interval)
                if previous_view and previous_view["request_id"] != view["request_id"]:
                    previous = history.requests[previous_view["request_id"]]
                    if not set(previous_view.get("destinations", {})) <= set(
                        view.get("destinations", {})
                    ) and not history.is_restored(story, previous["accepted_s"]):
                        history.add_violation(
                            "D26",
                            "a correction omits a destination of its original",
                            f"{detail}, {model}",
                            *interval,
                        )
                    is_retracted = any(document["type"] == "note" for document in history.documents[image["study"]])
                    if (
                        previous_image == image
                        and previous.get("status") != "failed"
                        and destinations <= set(previous_view.get("destinations", {}))
                        and not is_retracted
                        and not history.is_restored(story, previous["accepted_s"], INFINITY)
                    ):
                        history.add_violation(
                            "G11", "an equal resend creates a second request", f"{detail}, {model}", *interval
                        )


def check_races(history: History) -> None:
    """The final state must be that of some order of the concurrent operations."""
    for event in history.events["race"]:
        story, race = event["story"], event["race"]
        finds = [item for item in history.stories[story] if item["operation"] == "final_find" and item["status"] == 200]
        if not finds:
            continue
        body, detail = finds[-1]["body"], f"story {story}, {race}"
        interval = (
            event["time_s"],
            max(item["time_s"] for item in history.stories[story] if not item["operation"].startswith("final")),
        )
        heads = [view for view in body["requests"] if "superseded_by" not in view]
        if race == "erase":
            if body["requests"] or body["exclusions"]:
                history.add_violation(
                    "S26 S32",
                    "an image or its exclusion survives a concurrent erasure",
                    f"{detail}: {len(body['requests'])} requests, {len(body['exclusions'])} exclusions",
                    *interval,
                )
        elif sorted(view["model"] for view in heads) != sorted(DICOM_MODEL_NAMES):
            history.add_violation(
                "G11 D3 D9", "concurrent resends leave no single request per model", detail, *interval
            )
        elif not set.intersection(*(history.requests[view["request_id"]]["seeds"] for view in heads)):
            history.add_violation(
                "D3 D9", "concurrent corrections leave different images for the models", detail, *interval
            )
        elif race == "patients" and any(not view["patient_id"].endswith("B") for view in heads):
            history.add_violation("D9", "a confirmed correction is lost", detail, *interval)
