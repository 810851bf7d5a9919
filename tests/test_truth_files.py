"""`model compare --truth` gives the clean file's AUCs for each form of a label file, or names what is ambiguous."""

import json
import shutil

import numpy as np
import pytest
from compiler_fixtures import GraphBuilder, compute_float_logits, compute_softmax

pytest_plugins = ["compiler_fixtures"]

LABELS = ["lung_opacity", "pleural_effusion", "nodule"]
HEADER = ["image", *LABELS]
SCAN_COUNT = 8
ROWS = [[f"normal/scan_{index}.png", *(str(index >> bit & 1) for bit in range(3))] for index in range(SCAN_COUNT)]


def join_rows(rows, delimiter=","):
    return "".join(delimiter.join(row) + "\n" for row in rows)


def rename_images(name_format):
    return join_rows([HEADER, *([name_format.format(index), *row[1:]] for index, row in enumerate(ROWS))])


ACCEPTED_FORMS = {
    "other spelling and order": join_rows(
        [["Image", "NODULE", "Pleural Effusion", "Lung.Opacity"], *([row[0], *row[:0:-1]] for row in ROWS)]
    ),
    "numbered columns": join_rows([["file", "2", "1", "0"], *([row[0], *row[:0:-1]] for row in ROWS)]),
    "no header": join_rows(ROWS),
    "row per box": join_rows([HEADER, *ROWS, ROWS[1], [f"./{ROWS[1][0]}", *ROWS[1][1:]], ROWS[6]]),
    "concatenated files": "\ufeff" + join_rows([HEADER, *ROWS[:3]]) + "\ufeff" + join_rows([HEADER, *ROWS[3:]]),
    "booleans": join_rows([HEADER, *ROWS]).replace(",1", ",TRUE").replace(",0", ",False"),
    "decimal commas before the path": join_rows(
        [["age", *HEADER[::-1]], *(["41,5", *(f"{cell},0" for cell in row[:0:-1]), row[0]] for row in ROWS)], ";"
    ),
    "title and note": f"Test set\n\n{join_rows([HEADER, *ROWS])}\nExported from the RIS\n".replace("\n", "\r\n"),
    "windows paths": rename_images("D:\\export\\normal\\scan_{}.png"),
    "converted images": rename_images("normal/scan_{}.dcm"),
    "ids": rename_images("scan_{}"),
}
REFUSED_FORMS = {
    "none of the model's labels": join_rows([["image", "Knoten", "Erguss", "Verschattung"], *ROWS]),
    "both name the label 'nodule'": join_rows([[*HEADER, "Nodule"], *([*row, "0"] for row in ROWS)]),
    "give each image one row": join_rows([HEADER, *ROWS, [ROWS[0][0], "1", "0", "0"]]),
    "image 'effusion/scan_3.png' is neither": join_rows([HEADER, *ROWS, ["effusion/scan_3.png", "1", "1", "0"]]),
    "image 'old/normal/scan_7.png' or": join_rows([HEADER, *ROWS[:7], ["old/normal/scan_7.png", "1", "1", "0"]]),
    "image 'normal/scan_7.jpg' or": join_rows([HEADER, *ROWS[:7], ["normal/scan_7.jpg", "1", "1", "0"]]),
    "must end with the image's path relative to the scans' directory": rename_images("/export/images/scan_{}.png"),
    "image 'absent.png' is neither": join_rows([HEADER, *ROWS, ["absent.png", "", "", ""]]),
    "has '' for pleural_effusion": join_rows([HEADER, *ROWS[1:], [ROWS[0][0], "0", "", "0"]]),
    "has '-1.0' for nodule": join_rows([HEADER, *ROWS[1:], [ROWS[0][0], "0", "0", "-1.0"]]),
    "row 6: image 'image' is neither": join_rows([HEADER, *ROWS[:4], ["image", *LABELS[::-1]], *ROWS[4:]]),
    "header has only 4 columns": join_rows([HEADER, *([*row, "0"] for row in ROWS)]),
    "opening quote": join_rows([[*HEADER, "note"], *ROWS[:4], [*ROWS[4], '"5 cm'], *ROWS[5:]]),
    "name different images": join_rows([["prior", *HEADER], *([ROWS[0][0], *row] for row in ROWS)]),
}


@pytest.fixture
def scans(unseen_scans, tmp_path):
    (tmp_path / "scans/normal").mkdir(parents=True)
    return [shutil.copy(scan, tmp_path / "scans" / row[0]) for scan, row in zip(unseen_scans, ROWS, strict=False)]


@pytest.fixture
def onnx_path(compile_model, tmp_path):
    builder = GraphBuilder()
    path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(builder.add_stem()))
    compile_model(path, "--labels", ",".join(LABELS))
    return path


@pytest.fixture
def compare_with_truth(run_twinfer, onnx_path, scans, tmp_path):
    def run_command(text, *flags):
        (tmp_path / "truth.csv").write_text(text, newline="")
        paths = [tmp_path / "model.twm", onnx_path, scans[0].parents[1]]
        return run_twinfer("model", "compare", *paths, "--truth", tmp_path / "truth.csv", *flags, check=False)

    return run_command


def test_each_form_gives_the_aucs_of_onnx_runtime(compare_with_truth, onnx_path, scans):
    scores = compute_softmax(compute_float_logits(onnx_path, scans))
    truths = np.array([row[1:] for row in ROWS]) == "1"
    expected = [
        (np.sign(score[truth, None] - score[~truth]).mean() + 1) / 2
        for score, truth in zip(scores.T, truths.T, strict=True)
    ]
    for form, text in ACCEPTED_FORMS.items():
        process = compare_with_truth(text, "--json")
        assert process.returncode == 0, (form, process.stderr)
        result = json.loads(process.stdout)
        assert [result["labels"][label]["float_auc"] for label in LABELS] == pytest.approx(expected), form
        assert (result["scan_count"], result["files_without_truth"]) == (SCAN_COUNT, []), form


def test_ambiguous_file_is_refused_with_its_cause(compare_with_truth):
    for cause, text in REFUSED_FORMS.items():
        process = compare_with_truth(text)
        assert process.returncode != 0, cause
        assert cause in process.stderr


def test_omitted_images_and_labels_without_an_auc_are_named(compare_with_truth, scans):
    output = compare_with_truth(join_rows([HEADER, *ROWS[:4]])).stdout
    assert f"4 without a row in --truth, and so not compared\n  {scans[4]}\n" in output
    assert "no AUC of 0 positive and 4 negative scans" in output
