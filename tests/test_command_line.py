"""Help texts, and class labels as users type and save them."""

import json
import re

import pytest
from compiler_fixtures import REPOSITORY, generate_scans


def test_every_command_has_an_example(run_twinfer):
    commands = [[]]
    for command in commands:
        text = run_twinfer(*command, "--help").stdout
        assert re.search(r"Examples?:\n +twinfer " + " ".join(command), text), command
        subcommands = text.partition("Subcommands:\n")[2].split("\n\n")[0]
        commands += [[*command, name] for name in re.findall(r"^  ([a-z-]+)", subcommands, re.MULTILINE)]
    assert ["model", "compile"] in commands


@pytest.mark.parametrize(("arguments", "expected_name"), [([], "infer"), (["modle"], "infer"), (["model"], "retire")])
def test_a_missing_or_mistyped_subcommand_lists_the_subcommands(run_twinfer, arguments, expected_name):
    result = run_twinfer(*arguments, check=False)
    assert result.returncode != 0
    assert f"\n  {expected_name} " in result.stderr


@pytest.fixture
def compile_with_labels(run_twinfer, tmp_path):
    """compile_with_labels(*flags) returns the compiled model's labels, or the compiler's error."""
    generate_scans(tmp_path / "scans", 16, 128, seed=0)
    model = tmp_path / "chest.twm"
    arguments = [REPOSITORY / "models/chest_small.onnx", "--name", "chest", "--calibration", tmp_path / "scans"]

    def compile_model(*flags):
        result = run_twinfer("model", "compile", *arguments, "--output", model, *flags, check=False)
        if result.returncode != 0:
            return result.stderr
        line = run_twinfer("reference", model, tmp_path / "scans", "--json").stdout.splitlines()[0]
        return list(json.loads(line)["scores"])

    return compile_model


def test_spaces_around_labels_are_removed(compile_with_labels):
    assert compile_with_labels("--labels", "no finding, bacterial , viral") == ["no finding", "bacterial", "viral"]
    assert "--labels-file" in compile_with_labels("--labels", "labels.txt")


def test_a_label_file_may_come_from_windows(compile_with_labels, tmp_path):
    path = tmp_path / "labels.txt"
    text = "normal \r\npneumonie, bactérienne\r\nviral\r\n\r\n"
    path.write_bytes(text.encode("utf-8-sig"))
    assert compile_with_labels("--labels-file", path) == ["normal", "pneumonie, bactérienne", "viral"]
    for encoding in ("utf-16", "cp1252"):
        path.write_bytes(text.encode(encoding))
        assert "UTF-8" in compile_with_labels("--labels-file", path)
    path.write_text("\n")
    assert "is empty" in compile_with_labels("--labels-file", path)


def test_nan_is_outside_every_range(run_twinfer):
    for command, flag in (("audit", "--max-unmatched-fraction"), ("plan", "--peak-rate")):
        assert f"{flag}: Value nan not in range" in run_twinfer(command, "file", flag, "nan", check=False).stderr
