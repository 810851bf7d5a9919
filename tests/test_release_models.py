"""Models that release 0.1.0 compiled, which write_release_models.py wrote."""

import json
import shutil
from pathlib import Path

import numpy as np
import pytest
from compiler_fixtures import TOLERANCE, compute_float_logits, compute_softmax
from conftest import REPOSITORY, parse_json_lines, parse_logits
from small_models import compile_linear_model, write_scans
from test_accuracy import create_smooth_levels, draw_wires, save_edge_detector, write_images

MODEL_DIRECTORY = REPOSITORY / "tests/data/models_0_1_0"


@pytest.mark.parametrize("dealer_count", [1, 0])
def test_only_a_model_with_an_ambiguous_window_is_refused(run_twinfer, start_cluster, tmp_path, dealer_count):
    """The servers clamp the input of `shortcut`, whose normalised range is no power of two."""
    models, scans = shutil.copytree(MODEL_DIRECTORY, tmp_path / "models"), write_scans(tmp_path / "scans", 6)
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
        expected = parse_logits(run_twinfer("reference", models / "shortcut.twm", scans, "--json").stdout)
        assert parse_logits(actual) == expected
        assert 0 < expected.count(None) <= len(expected) - 2  # Those are out of range.


def test_drawn_wires_stay_within_the_tolerance_or_get_no_score(run_twinfer, tmp_path):
    generator, images = np.random.default_rng(0), create_smooth_levels(8, 1)
    scans = write_images(tmp_path / "wires", [*(draw_wires(levels, generator) for levels in images), *images])
    expected = compute_softmax(compute_float_logits(save_edge_detector(tmp_path / "model.onnx", 0), scans))
    results = parse_json_lines(run_twinfer("reference", MODEL_DIRECTORY / "edge_detector.twm", *scans, "--json").stdout)
    assert {result["is_out_of_range"] for result in results} == {False, True}
    for result, expected_scores in zip(results, expected, strict=True):
        if result["is_out_of_range"]:
            assert "scores" not in result
            assert "compile this model again" in result["notice"]
        else:
            assert abs(list(result["scores"].values()) - expected_scores).max() <= TOLERANCE


def test_inspect_and_list_advise_to_compile_only_the_old_model_again(run_twinfer, start_cluster, tmp_path):
    old_model = Path(shutil.copy(MODEL_DIRECTORY / "edge_detector.twm", tmp_path))
    with start_cluster(round_trip_ms=0) as cluster:
        for model, expected_count in ((compile_linear_model(run_twinfer, tmp_path, "linear"), 0), (old_model, 1)):
            inspection = run_twinfer("model", "inspect", model, "--json")
            assert json.loads(inspection.stdout)["needs_compilation"] == bool(expected_count)
            assert inspection.stderr.count("compile this model again") == expected_count
            cluster.publish_model(model)
            listing = run_twinfer("model", "list", "--cluster", cluster.file, "--json")
            assert sum(entry["needs_compilation"] for entry in json.loads(listing.stdout)["versions"]) == expected_count
            assert listing.stderr.count("warning: compile version") == expected_count
