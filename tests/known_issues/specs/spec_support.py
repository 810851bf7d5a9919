"""Shared set-up of the scripts in this directory. The working directory must be the project's root."""

import contextlib
import json
import os
import sys
import tempfile
import traceback
from pathlib import Path

from harness.cluster import Cluster
from harness.programs import DEFAULT_BINARY, Program
from small_models import compile_linear_model

PROGRAM = Program(Path(os.environ.get("TWINFER_BINARY", DEFAULT_BINARY)))
LABEL = "finding_0"


def require_condition(value, description):
    if not value:
        raise RuntimeError(f"expected that {description}")
    return value


def compile_model(directory):
    """Returns the model's path, a threshold for LABEL, and the seeds of a positive and of a negative scan."""
    path = compile_linear_model(PROGRAM.run_process, directory, "chest")
    lines = PROGRAM.run_command("reference", path, *sorted((directory / "calibration-chest-0").iterdir()), "--json")
    scores = [json.loads(line)["scores"][LABEL] for line in lines.splitlines()]
    return path, (min(scores) + max(scores)) / 2, scores.index(max(scores)), scores.index(min(scores))


@contextlib.contextmanager
def start_cluster(directory, gateway_settings):
    """Yields a cluster with one pair and one gateway. `gateway_settings` are values of --gateway-set."""
    cluster = Cluster(PROGRAM, Path(tempfile.mkdtemp(dir=directory)))
    flags = ["--gateways", 1, "--dealers", 2, "--round-trip-ms", 0, "--bandwidth-mbit-s", 0]
    flags += ["--server-set", "pool_bundle_count=16"]
    flags += [argument for setting in gateway_settings for argument in ("--gateway-set", setting)]
    with cluster.run_nodes(*flags):
        yield cluster


def run_check(check):
    """`check(directory, is_control)` returns whether the fault shows, and a summary. Exits with 1, 0 or 2."""
    try:
        with tempfile.TemporaryDirectory(prefix="twinfer-spec-") as directory:
            has_fault, summary = check(Path(directory), "--control" in sys.argv)
        exit_code, verdict = (1, f"FAULT: {summary}") if has_fault else (0, f"NO FAULT: {summary}")
    except Exception as error:
        traceback.print_exc()
        exit_code, verdict = 2, f"SET-UP FAILED: {(str(error) or type(error).__name__).splitlines()[0]}"
    sys.stderr.flush()
    print(verdict, flush=True)
    os._exit(exit_code)  # A mock's thread may still be blocked.
