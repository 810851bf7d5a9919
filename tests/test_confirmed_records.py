"""The vendor's commands restore the confirmed changes that a restore of all servers has lost."""

import contextlib
import json
import shutil
import signal

import pytest
from harness.cluster import get_server_names
from small_models import compile_linear_model, write_scans
from test_stale_servers import get_model_directory, infer_scan, publish_version, run_command

SERVER_NAMES = get_server_names(0)


@pytest.fixture(scope="module")
def model(run_twinfer, tmp_path_factory):
    return compile_linear_model(run_twinfer, tmp_path_factory.mktemp("models"), "chest", seed=0)


@pytest.fixture
def cluster(start_cluster):
    with start_cluster(dealers=2, round_trip_ms=0) as cluster:
        yield cluster


@contextlib.contextmanager
def lose_changes(cluster, backup_directory):
    """Restores all servers to their state before the block."""
    cluster.stop_nodes(SERVER_NAMES, signal.SIGKILL)
    for name in SERVER_NAMES:
        shutil.copytree(get_model_directory(cluster, name), backup_directory / name)
    cluster.restart_nodes(SERVER_NAMES)
    yield
    cluster.stop_nodes(SERVER_NAMES, signal.SIGKILL)
    for name in SERVER_NAMES:
        shutil.rmtree(get_model_directory(cluster, name))
        shutil.copytree(backup_directory / name, get_model_directory(cluster, name))
    cluster.restart_nodes(SERVER_NAMES)


@contextlib.contextmanager
def use_other_machine(cluster):
    directory = cluster.directory / "cluster.toml.records"
    hidden_directory = directory.rename(directory.with_suffix(".hidden"))
    yield
    shutil.rmtree(directory)
    hidden_directory.rename(directory)


def list_versions(cluster):
    """Returns each version's state and hospitals, and the warnings."""
    result = run_command(cluster, "model", "list", "--json")
    versions = json.loads(result.stdout)["versions"]
    return {version["model_version"]: (version["state"], version["hospitals"]) for version in versions}, result.stderr


def restrict_model(cluster, hospital):
    return run_command(cluster, "model", "restrict", "chest", "--hospitals", hospital)


def test_listing_restores_a_restriction_an_activation_and_a_retirement(cluster, model, tmp_path):
    scan = next(write_scans(tmp_path / "scans", 1).iterdir())
    version, faulty_version = publish_version(cluster, model), publish_version(cluster, model)
    with lose_changes(cluster, tmp_path):
        run_command(cluster, "model", "activate", version)
        run_command(cluster, "model", "retire", faulty_version, "--force")
        restrict_model(cluster, "hospital1")
        restrict_model(cluster, "hospital0")
    versions, warnings = list_versions(cluster)
    assert versions == {version: ("active", ["hospital0"]), faulty_version: ("retired", ["hospital0"])}
    assert warnings.count("it is in force again") == 3
    assert list_versions(cluster) == (versions, "")
    assert json.loads(infer_scan(cluster, scan, "hospital0", "--json").stdout)["model_version"] == version
    assert infer_scan(cluster, scan, "hospital1", "--deadline-s", 5).returncode != 0


def test_command_replaces_the_record_that_it_has_restored(cluster, model, tmp_path):
    version = publish_version(cluster, model)
    with lose_changes(cluster, tmp_path):
        restrict_model(cluster, "hospital0")
    assert "it is in force again" in restrict_model(cluster, "hospital1").stderr
    assert list_versions(cluster) == ({version: ("active", ["hospital1"])}, "")


def test_restoration_undoes_no_later_change_of_another_machine(cluster, model, tmp_path):
    first_version, second_version = publish_version(cluster, model), publish_version(cluster, model)
    with lose_changes(cluster, tmp_path):
        run_command(cluster, "model", "retire", first_version, "--force")
        restrict_model(cluster, "hospital0")
    with use_other_machine(cluster):
        run_command(cluster, "model", "activate", first_version)
        restrict_model(cluster, "hospital1")
    versions, warnings = list_versions(cluster)
    assert versions == {first_version: ("active", ["hospital1"]), second_version: ("published", ["hospital1"])}
    assert f"retirement of model chest version {first_version}; it is not restored" in warnings


def test_replaced_version_is_not_served_while_its_successor_has_no_share(cluster, model, tmp_path):
    replaced_version = publish_version(cluster, model)
    with lose_changes(cluster, tmp_path):
        version = publish_version(cluster, model)
    versions, warnings = list_versions(cluster)
    assert versions == {replaced_version: ("published", None), version: ("active", None)}
    assert "publish it again" in warnings
    result = json.loads(run_command(cluster, "model", "publish", model, "--json").stdout)
    assert (result["model_version"], result["state"]) == (version, "active")
