"""Texts and files with one JSON object per line."""

import json
from pathlib import Path
from typing import Any

Json = dict[str, Any]


def parse_json_lines(text: str) -> list[Json]:
    """Ignores a last line without a newline, which is still being written."""
    return [json.loads(line) for line in text.split("\n")[:-1]]


def append_line(path: Path, line: Json) -> None:
    """One write with O_APPEND is atomic, so threads need no lock."""
    with path.open("ab", buffering=0) as file:
        file.write(json.dumps(line).encode() + b"\n")
