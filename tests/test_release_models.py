"""Models that release 0.1.0 compiled, which write_release_models.py wrote."""

import shutil

import numpy as np
import pytest
from compiler_fixtures import TOLERANCE, compute_float_logits, compute_softmax
from conftest import REPOSITORY, parse_json_lines, parse_logits
from small_models import write_scans
from test_accuracy import create_smooth_levels, draw_wires, save_edge_detector, write_images

MODEL_DIRECTORY = REPOSITORY / "tests/data/models_0_1_0"


@pytest.mark.parametrize("dealer_count", [1, 0])
def test_only_a_model_with_an_ambiguous_window_is_refused(run_twinfer, start_cluster, tmp_path, dealer_count):
    """The servers clamp the input of `shortcut`, whose normalised range is no power of two."""
    models, scans = shutil.copytree(MODEL_DIRECTORY, tmp_path / "models"), write_scans(tmp_path / "scans", 2)
    with start_cluster(dealers=dealer_count, round_trip_ms=0) as cluster:
        for name in ("pool", "dilation", "convolution"):
            model = models / f"ambiguous_{name}.twm"
            run_twinfer("model", "inspect", model)
            for command in (["reference", model, scans], ["model", "publish", model, "--cluster", cluster.file]):
                result = run_twinfer(*command, check=False)
                assert result.returncode == 1
                assert "must compile model chest again" in result.stdout + result.stderr
        cluster.publish_model(models / "shortcut.twm")
        actual = run_twinfer("infer", scans, "--cluster", cluster.file, "--model", "chest", "--json").stdout
        assert parse_logits(actual) == parse_logits(
            run_twinfer("reference", models / "shortcut.twm", scans, "--json").stdout
        )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ranges of release 0.1.0 clamp scans with wires")
def test_drawn_wires_stay_within_the_tolerance(run_twinfer, tmp_path):
    generator = np.random.default_rng(0)
    scans = write_images(tmp_path / "wires", [draw_wires(levels, generator) for levels in create_smooth_levels(8, 1)])
    expected = compute_softmax(compute_float_logits(save_edge_detector(tmp_path / "model.onnx", 0), scans))
    output = run_twinfer("reference", MODEL_DIRECTORY / "edge_detector.twm", *scans, "--json").stdout
    assert abs([list(result["scores"].values()) for result in parse_json_lines(output)] - expected).max() <= TOLERANCE
