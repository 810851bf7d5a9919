"""Outside a local cluster, a new model needs 100 distinct calibration images and passed --expected-scores."""

import json
import shutil

import numpy as np
import pytest
from compiler_fixtures import GraphBuilder, compute_float_logits, compute_softmax
from conftest import REPOSITORY
from harness.dicom_files import create_image_dataset, write_dataset
from PIL import Image
from small_models import write_scans

pytest_plugins = ["compiler_fixtures"]

CALIBRATION_ADVICE = "--calibration DIRECTORY: at least 100 distinct real scans"
SCORES_ADVICE = "--expected-scores FILE.csv"


@pytest.fixture
def cluster(start_cluster):
    with start_cluster(dealers=2, round_trip_ms=0, bandwidth_mbit_s=0) as running_cluster:
        yield running_cluster


@pytest.fixture
def publish_remotely(cluster, run_twinfer):
    """The host 127.1 reaches the same servers, but does not count as a loopback address."""
    path = cluster.file.with_name("remote.toml")
    path.write_text(cluster.file.read_text().replace("127.0.0.1:", "127.1:"))
    return lambda model, *flags: run_twinfer(
        "model", "publish", model, "--cluster", path, "--json", *flags, check=False
    )


@pytest.fixture
def onnx_path(tmp_path):
    builder = GraphBuilder()
    return builder.save_model(tmp_path / "model.onnx", builder.add_classifier(builder.add_stem()))


def write_expected_scores(onnx_path, scans, names=None):
    rows = zip(names or scans, compute_softmax(compute_float_logits(onnx_path, scans)), strict=True)
    path = onnx_path.with_name("scores.csv")
    path.write_text("".join(f"{name},{','.join(map(str, scores))}\n" for name, scores in rows))
    return ["--expected-scores", path]


def list_versions(cluster):
    return json.loads(cluster.run_twinfer("model", "list", "--cluster", cluster.file, "--json").stdout)["versions"]


def test_a_model_of_few_low_contrast_images_is_refused(cluster, publish_remotely, compile_model, onnx_path, tmp_path):
    """Its ranges are too narrow for ordinary scans. Copies of those images change nothing."""
    directory = write_scans(tmp_path / "scans", 16)
    for scan in sorted(directory.iterdir()):
        image = Image.open(scan).point(lambda level: 96 + level // 4)
        for path in [scan, *(scan.with_stem(f"{scan.stem}-{index}") for index in range(7))]:
            image.save(path)
    flags = write_expected_scores(onnx_path, sorted(directory.iterdir())[::8])
    assert CALIBRATION_ADVICE in compile_model(onnx_path, *flags, calibration=directory).stdout
    for _ in range(2):
        result = publish_remotely(tmp_path / "model.twm", "--activate")
        assert result.returncode == 1
        assert f"{CALIBRATION_ADVICE}; it had 16" in result.stderr
        assert SCORES_ADVICE not in result.stderr
    assert list_versions(cluster) == []


def test_the_advice_leads_to_a_publication(publish_remotely, compile_model, onnx_path, tmp_path):
    directory = write_scans(tmp_path / "scans", 100)
    scans = sorted(directory.iterdir())
    compile_model(onnx_path, calibration=directory)
    message = publish_remotely(tmp_path / "model.twm").stderr
    assert (SCORES_ADVICE in message, CALIBRATION_ADVICE in message) == (True, False)

    # A hospital would have to approve this file's view, which a vendor's own file does not need.
    dataset = create_image_dataset(
        np.asarray(Image.open(scans[0])), 8, ViewPosition="", WindowCenter=128, WindowWidth=256
    )
    flags = write_expected_scores(onnx_path, scans[:10], [write_dataset(dataset, tmp_path / "scan.dcm"), *scans[1:10]])
    assert "Not ready" not in compile_model(onnx_path, *flags, calibration=directory).stdout
    result = publish_remotely(tmp_path / "model.twm")
    assert result.returncode == 0, result.stderr

    scans[50].unlink()
    compile_model(onnx_path, *flags, calibration=directory)
    assert "it had 99" in publish_remotely(tmp_path / "model.twm").stderr


def test_a_stored_model_of_an_earlier_release_is_published_again(cluster, publish_remotely, tmp_path):
    model = shutil.copy(REPOSITORY / "tests/data/release_0_1_0/chest.twm", tmp_path)
    message = publish_remotely(model).stderr
    assert "the file is from an earlier release" in message
    assert SCORES_ADVICE in message

    version = cluster.publish_model(model)
    for name in ("pair0-party0", "pair0-party1"):
        cluster.kill_node(name)
        (cluster.get_node_directory(name) / f"data/models/{version}.share").unlink()
        cluster.restart_node(name)
    assert json.loads(publish_remotely(model).stdout)["model_version"] == version
    assert [entry["server_counts"] for entry in list_versions(cluster)] == [[1, 1]]
    assert json.loads(publish_remotely(model, "--new-version").stdout)["model_version"] != version
