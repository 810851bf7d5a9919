"""Usage: clang_tidy.py SOURCE...

Runs clang-tidy on each SOURCE, unless it has passed with the same inputs before, in this or another clone. Each pass is
an empty file in $XDG_CACHE_HOME/twinfer/clang-tidy, which is safe to delete.
"""

import hashlib
import json
import os
import shlex
import subprocess
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path

BUILD_DIRECTORY = "build/incremental"
CLANG_TIDY = ["clang-tidy-22", "-p", BUILD_DIRECTORY, "--quiet", "--extra-arg=-fno-caret-diagnostics"]
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "twinfer/clang-tidy"


def expand_includes(entry: Mapping[str, str]) -> bytes:
    """Returns the source of the compile command `entry` with its headers inlined, keeping comments and macros."""
    # The last -o applies. clang-tidy defines __clang_analyzer__.
    command = [
        "clang++-22",
        *shlex.split(entry["command"])[1:],
        "-D__clang_analyzer__",
        "-w",
        "-E",
        "-frewrite-includes",
    ]
    return subprocess.check_output([*command, "-o", "-"], cwd=entry["directory"])


def compute_key(source: str, entries: Sequence[Mapping[str, str]], tool_version: bytes) -> str:
    """Hashes the tool, its options and configuration, and each compile command and expanded text of `source`."""
    parts = [
        tool_version,
        shlex.join(CLANG_TIDY).encode(),
        subprocess.check_output([*CLANG_TIDY, "--dump-config", source]),
    ]
    for entry in entries:
        parts += [entry["command"].encode(), expand_includes(entry)]
    digests = [hashlib.sha256(part.replace(os.getcwdb() + b"/", b"./")).digest() for part in parts]
    return hashlib.sha256(b"".join(digests)).hexdigest()


def lint_source(source: str, entries: Sequence[Mapping[str, str]], tool_version: bytes) -> bool:
    if not entries:
        print(f"{source}: missing in {BUILD_DIRECTORY}/compile_commands.json; add it to a target", flush=True)
        return False
    try:
        key = compute_key(source, entries, tool_version)
    except subprocess.CalledProcessError as error:
        print(f"{source}: {error}", flush=True)
        return False
    if (CACHE_DIRECTORY / key).exists():
        print(f"{source}: cached pass", flush=True)
        return True
    if subprocess.run([*CLANG_TIDY, source], check=False).returncode != 0:
        return False
    # If a file changed during the run, the pass may not apply to the text that `key` identifies.
    if compute_key(source, entries, tool_version) == key:
        CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
        (CACHE_DIRECTORY / key).touch()
    print(f"{source}: pass", flush=True)
    return True


def main() -> int:
    database = json.loads(Path(BUILD_DIRECTORY, "compile_commands.json").read_text())
    tool_version = subprocess.check_output(["dpkg-query", "--show", CLANG_TIDY[0]])
    failure_count = 0
    for source in sys.argv[1:]:
        entries = [entry for entry in database if entry["file"] == os.path.abspath(source)]
        failure_count += not lint_source(source, entries, tool_version)
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
