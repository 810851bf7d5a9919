"""A pytest plugin that orders the tests by their recorded durations and distributes them among xdist's workers."""

import json
import os
import re
from collections import defaultdict

import pytest

from harness.programs import REPOSITORY

# Slow files with cheap fixtures. Each other file stays on one worker, which then sets up its fixtures once.
DIVIDED_FILES = re.compile("known_issues|faults|shared_spool|model_owners|random_graphs|runbook")
DEFAULT_DURATION_S = 5


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption(
        "--disjoint-cores", action="store_true", help="pin each xdist worker to its own share of the cores"
    )


def pytest_configure(config: pytest.Config) -> None:
    if config.getoption("disjoint_cores") and hasattr(config, "workerinput"):
        index, worker_count = int(config.workerinput["workerid"].removeprefix("gw")), config.workerinput["workercount"]
        cores = sorted(os.sched_getaffinity(0))
        share_size = len(cores) // worker_count
        # A worker that replaces a crashed one has an index of worker_count or more.
        os.sched_setaffinity(0, cores[index % worker_count * share_size :][:share_size])


def get_group(item: pytest.Item) -> str:
    """Returns a key that is equal for the tests that xdist sends to a worker together."""
    marker = item.get_closest_marker("xdist_group")
    return str(marker.args[0]) if marker else item.nodeid


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Moves the longest groups to the front, so that a parallel run does not end with one busy worker."""
    durations = json.loads((REPOSITORY / "tests/durations.json").read_text())
    group_durations: dict[tuple[str, bool], float] = defaultdict(float)
    keys = {}
    for item in items:
        if not DIVIDED_FILES.search(item.path.name):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))
        # The tests with this marker run in a separate session.
        keys[item] = (get_group(item), item.get_closest_marker("needs_free_cores") is not None)
        group_durations[keys[item]] += durations.get(f"{item.path.stem}::{item.name.split('[')[0]}", DEFAULT_DURATION_S)
    items.sort(key=lambda item: -group_durations[keys[item]])
