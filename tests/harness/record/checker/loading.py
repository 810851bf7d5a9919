"""Reads a run's directory, and computes the reference results of its scans."""

import contextlib
import datetime
import json
import re
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.json_lines import Json, parse_json_lines
from harness.programs import Program
from harness.record.deployment.models import compute_references
from harness.record.deployment.scan_files import get_story_number

RESULT_KEYS = ("is_out_of_range", "logits_fixed_point", "scores", "heat_maps_fixed_point")


def parse_time(text: str) -> float:
    return datetime.datetime.fromisoformat(text).timestamp()


def read_intact_lines(path: Path) -> list[Json]:
    """Skips each line that is not JSON, such as the partial line of a killed writer."""
    lines = []
    for line in path.read_text(errors="replace").splitlines():
        with contextlib.suppress(ValueError):
            lines.append(json.loads(line))
    return lines


def load_record(program: Program, directory: Path) -> Json:
    record: Json = {
        "events": parse_json_lines((directory / "record.jsonl").read_text()),
        "peers": read_intact_lines(directory / "peers.jsonl"),
        "access": [],
        "logs": {},
    }
    for path in directory.glob("gateway*.access.jsonl"):
        record["access"] += [
            entry | {"time_s": parse_time(entry["time"]), "gateway": path.name.split(".")[0]}
            for entry in read_intact_lines(path)
        ]
    for path in (directory / "logs").glob("*.log"):
        if re.match(r"gateway|pair|dealer", path.name):
            record["logs"][path.stem] = path.read_text(errors="replace")
            for entry in read_intact_lines(path):  # S29: entries go to the process's log if a write is slow.
                if entry.get("message", "").startswith("access {"):
                    entry = json.loads(entry["message"].removeprefix("access "))
                    record["access"].append(entry | {"time_s": parse_time(entry["time"]), "gateway": path.stem})
    record["references"] = load_references(program, directory, record)
    return record


def load_references(program: Program, directory: Path, record: Json) -> dict[str, dict[int, Json]]:
    """Returns `twinfer reference`'s results by version and pixel seed, for each scan that a client has sent."""
    files = {
        event["version"]: directory / "models" / event["file"]
        for event in record["events"]
        if event.get("action") == "publish" and event["exit_code"] == 0
    }
    story_seeds: dict[int, set[int]] = defaultdict(set)
    story_versions: dict[int, set[str]] = defaultdict(set)
    seeds: dict[Path, set[int]] = defaultdict(set)
    for number, event in enumerate(record["events"]):
        story, body = event.get("story", -number), event.get("body", {})
        story_seeds[story] |= {event[key]["pixel_seed"] for key in ("scan", "image") if key in event} | set(
            event.get("pixel_seeds", [])
        )
        story_versions[story] |= {
            view.get("model_version") for view in [body, *body.get("requests", []), *event.get("lines", [])]
        } & files.keys()
    for event in (event for event in record["peers"] if "version" in event):
        story_versions[get_story_number(event["study"])] |= {event["version"]} & files.keys()
    for story, versions in story_versions.items():
        for version in versions:
            seeds[files[version]] |= story_seeds[story]

    def load_results(path: Path) -> dict[int, Json]:
        references = compute_references(program, path, sorted(seeds[path]), directory / f"scans-{path.stem}")
        return {seed: {key: line.get(key) for key in RESULT_KEYS} for seed, line in references.items()}

    with ThreadPoolExecutor(4) as pool:
        results = dict(zip(paths := sorted(set(files.values())), pool.map(load_results, paths), strict=True))
    return {version: results[path] for version, path in files.items()}
