"""Checks a short record of bench/faults/run_record.py, and plants violations in it."""

import copy

import pytest
from harness.programs import Program
from harness.record.checker.loading import load_record
from harness.record.driver.run import write_record
from harness.record.options import RunOptions
from harness.record.planting import PlantingTest, list_planters
from harness.record.verdict import apply_rules

pytestmark = pytest.mark.needs_free_cores

OPTIONS = RunOptions(
    seed=2,
    duration_s=25,
    spool="sqlite",
    dealers=2,
    retrieval=True,
    fault_pattern="^(kill|pause|drain)_(server|gateway|dealer)$|^cut_pair_link$|^(pacs|hl7)_(down|abort)$",
    fault_durations_s=(1, 2.5, 4),
    fault_gap_s=2,
)
# These depend on the machine's speed, so only the benchmark applies them.
TIME_TARGET_TITLES = {
    "a drain takes too long",
    "a live request outlasts live_timeout_s",
    "a live request waits although a pair and a gateway are spare",
    "a node is unready without a fault",
    "a report waits although a gateway can deliver it",
    "a request stalls without a fault",
    "a running gateway gives no answer in time",
    "a temporary refusal without a fault",
    "a vendor's command fails without a fault",
    "an accepted attempt fails without a fault that ends its session",
}
# A limit of docs/known_issues.md, which only some interleavings show.
KNOWN_ISSUE_TITLES = {"a retraction follows its correction's message"}
# Each has a planter that applies to any interleaving of the seed's stories.
PLANTED_TITLES = [
    "`audit` fails after the last fault",
    "a V2 result differs from the reference",
    "a bundle serves two requests",
    "a confirmation without the standby",
    "a confirmed change of a model is lost",
    "a confirmed image has no current request",
    "a confirmed request is lost",
    "a delivery has no access entry",
    "a destination gets a result that it does not select",
    "a document has an unknown request",
    "a document has another version",
    "a document is sent without the PACS's confirmation",
    "a document names another patient or image",
    "a document's identifier does not follow from its request",
    "a document's scores or findings differ from the reference",
    "a log has an identifier",
    "a message has neither only S nor only min-priority",
    "a message understates its own result's priority",
    "a new request gets a retired version",
    "a node exits by itself",
    "a read has no access entry",
    "a report counts as delivered without a confirmation",
    "a request fails without a documented cause",
    "a request has no version without an outage",
    "a request never ends",
    "a request's version changes",
    "a result differs from the reference",
    "a transmission has no access entry",
    "an accepted scan has no access entry",
    "an erased request is returned",
    "an excluded hospital gets a result",
    "an outcome changes",
    "an overlay precedes its report",
    "findings contradict the thresholds",
    "the list of lost requests contradicts a poll",
    "usage counts too few requests or attempts",
    "usage counts too many requests",
    "410 without a restore that has lost the request",
]


class KnownIssueError(Exception):
    pass


@pytest.fixture(scope="module")
def record(twinfer_binary, tmp_path_factory):
    program, directory = Program(twinfer_binary.resolve()), tmp_path_factory.mktemp("record")
    write_record(program, directory, OPTIONS)
    return load_record(program, directory)


@pytest.fixture(scope="module")
def planting_test(record):
    return PlantingTest(record)


@pytest.fixture(scope="module")
def history(record):
    return apply_rules(copy.deepcopy(record))


def test_a_record_under_faults_keeps_the_promises(history):
    excluded_titles = TIME_TARGET_TITLES | KNOWN_ISSUE_TITLES
    assert [violation for violation in history.violations if violation["title"] not in excluded_titles] == []
    assert history.faults
    for name in ("results checked", "priorities checked", "orphaned results checked", "infer scans", "load scans"):
        assert history.counts[name] > 0


@pytest.mark.xfail(
    raises=KnownIssueError,
    strict=False,
    reason="a crash can lose the acknowledgement of a correction whose report then ends",
)
def test_a_record_has_no_late_retraction(history):
    if violations := [violation for violation in history.violations if violation["title"] in KNOWN_ISSUE_TITLES]:
        raise KnownIssueError(violations)


@pytest.mark.parametrize("title", PLANTED_TITLES)
def test_the_rules_find_a_planted_violation(planting_test, title):
    outcomes = [planting_test.run_planter(title, planter) for name, planter in list_planters() if name == title]
    assert "found" in outcomes
