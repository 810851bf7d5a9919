"""Fixtures for tests that run the twinfer binary. TWINFER_BINARY selects a build other than the release build."""

import contextlib
import itertools
import os
import re
import subprocess
from pathlib import Path

import pytest
from harness.cluster import Cluster
from harness.json_lines import parse_json_lines
from harness.loopback import fetch_text, reserve_address
from harness.polling import wait_until
from harness.postgres import start_postgres
from harness.programs import DEFAULT_BINARY, REPOSITORY, Program
from selenium import webdriver

__all__ = ["REPOSITORY", "fetch_text", "parse_json_lines", "reserve_address", "wait_until"]

pytest.register_assert_rewrite("compiler_fixtures")

# scripts/test unpacks Orthanc, PostgreSQL and Prometheus here.
os.environ["PATH"] = os.pathsep.join([*map(str, REPOSITORY.glob("build/services/*/usr/*bin")), os.environ["PATH"]])
# For the scripts of bench/ that tests run.
os.environ["PYTHONPATH"] = str(REPOSITORY / "tests")


def edit_file(path, pattern, replacement):
    text, count = re.subn(pattern, replacement, path.read_text(), count=1)
    assert count == 1
    path.write_text(text)


def parse_logits(text):
    """Returns `logits_fixed_point`, or None, for each line of `infer --json` or `reference --json`."""
    return [line.get("logits_fixed_point") for line in parse_json_lines(text)]


def get_release_binary(version):
    """Skips the test unless scripts/test has built that earlier release."""
    path = REPOSITORY / f"build/releases/{version}/twinfer"
    if not path.is_file():
        pytest.skip(f"{path} does not exist")
    return path


@pytest.fixture(scope="session")
def twinfer_binary():
    path = Path(os.environ.get("TWINFER_BINARY", DEFAULT_BINARY))
    assert path.is_file(), f"{path} does not exist; run scripts/build"
    return path


@pytest.fixture(scope="session")
def run_twinfer(twinfer_binary):
    """run_twinfer(*arguments, check=True, timeout_s=600) returns a CompletedProcess with text output."""
    return Program(twinfer_binary).run_process


@pytest.fixture(scope="session")
def start_cluster(twinfer_binary, tmp_path_factory):
    """`with start_cluster(pairs=2, round_trip_ms=0, server_set=["pool_bundle_count=4"]) as cluster:`

    Each keyword is a flag of `twinfer cluster up`; a list repeats the flag. By default the pool has 16
    bundles, since filling the deep default pool of a pair without dealers would take CPU time from the other tests.
    """

    @contextlib.contextmanager
    def run_cluster(has_default_pool=False, **flags):
        cluster = Cluster(Program(twinfer_binary), tmp_path_factory.mktemp("cluster"))
        arguments = [
            ("--" + name.replace("_", "-"), value)
            for name, values in flags.items()
            for value in (values if isinstance(values, list) else [values])
        ]
        pool_flags = [] if has_default_pool else ["--server-set", "pool_bundle_count=16"]
        try:
            with cluster.run_nodes(*pool_flags, *itertools.chain.from_iterable(arguments)):
                yield cluster
        finally:
            cluster.print_logs()

    return run_cluster


@pytest.fixture(scope="session")
def shared_data():
    """The directory of real scans and trained models, which is not part of the repository."""
    if "TWINFER_TEST_DATA" not in os.environ:
        pytest.skip("TWINFER_TEST_DATA is not set, so the tests on real scans and models cannot run")
    return Path(os.environ["TWINFER_TEST_DATA"]).resolve(strict=True)


@pytest.fixture
def write_model(twinfer_binary, tmp_path):
    """write_model("tiny" | "residual" | "random", seed) writes a seeded test model and returns its path."""

    def write_file(kind, seed, *flags):
        path = tmp_path / "model.twm"
        subprocess.run([twinfer_binary.parent / "write_test_model", kind, str(seed), path, *flags], check=True)
        return path

    return write_file


@pytest.fixture(scope="module")
def replicated_postgres():
    with start_postgres(has_standby=True) as primary:
        yield primary


@pytest.fixture(params=["sqlite", "postgres"])
def start_cluster_on_each_spool(request, start_cluster):
    """As start_cluster, once with each kind of spool. The cluster's `database_url` is None with SQLite."""

    @contextlib.contextmanager
    def run_cluster(gateway_set=(), **flags):
        settings = [gateway_set] if isinstance(gateway_set, str) else list(gateway_set)
        url = request.getfixturevalue("replicated_postgres").create_database() if request.param == "postgres" else None
        with start_cluster(gateway_set=[*settings, *([f"database_url={url}"] if url else [])], **flags) as cluster:
            cluster.database_url = url
            yield cluster

    return run_cluster


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = "/usr/bin/chromium"
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    # Chromium's sandbox does not start as root. The resolver rule confines the browser to the test's own servers.
    for flag in ["headless", "no-sandbox", "no-proxy-server", "disable-dev-shm-usage", "window-size=1280,1100"]:
        options.add_argument(f"--{flag}")
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    with webdriver.Chrome(options, webdriver.ChromeService("/usr/bin/chromedriver")) as driver:
        yield driver
