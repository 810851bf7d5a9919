"""`model compile --expected-scores` against a vendor's pipeline of Pillow and ONNX Runtime."""

import re
import shutil

import numpy as np
import pytest
from compiler_fixtures import SIZE, GraphBuilder, compute_softmax, create_session, generate_scans
from PIL import Image, ImageOps

pytest_plugins = ["compiler_fixtures"]

LABELS = ("--labels", "normal,bacterial,viral")
HEADER = "image,normal,bacterial,viral"


@pytest.fixture(scope="module")
def scans(tmp_path_factory):
    paths = generate_scans(tmp_path_factory.mktemp("scans") / "nested", 12, 96, seed=4)
    for path in paths:
        Image.open(path).resize((70, 96)).save(path)
    return paths


@pytest.fixture(scope="module")
def model_path(tmp_path_factory):
    builder = GraphBuilder(3)
    features = builder.add_node("Flatten", builder.add_stem())
    output = builder.add_node("Gemm", features, builder.add_weights(3, 8 * SIZE * SIZE), transB=1)
    return builder.save_model(tmp_path_factory.mktemp("model") / "model.onnx", output)


def resize_image(image, resample=Image.BILINEAR):
    return image.resize((SIZE, SIZE), resample)


def normalize_for_imagenet(pixels):
    return (pixels - [0.485, 0.456, 0.406]) / [0.229, 0.224, 0.225]


def compute_sigmoid(logits):
    return 1 / (1 + np.exp(-logits))


@pytest.fixture
def create_rows(model_path, scans):
    def run_pipeline(resize=resize_image, scale=np.asarray, activate=compute_softmax, number_format=".6f"):
        session = create_session(model_path)
        rows = []
        for path in scans:
            tensor = scale(np.asarray(resize(Image.open(path).convert("RGB"))) / 255).transpose(2, 0, 1)
            scores = activate(session.run(None, {"image": tensor[None].astype(np.float32)})[0])[0]
            rows.append([path.name, *(format(score, number_format) for score in scores)])
        return rows

    return run_pipeline


@pytest.fixture
def check_file(compile_model, model_path, scans, tmp_path):
    def run_compile(text, *arguments, encoding="utf-8"):
        (tmp_path / "scores.csv").write_text(text, encoding, newline="")
        flags = [*LABELS, "--expected-scores", tmp_path / "scores.csv", *arguments]
        result = compile_model(model_path, *flags, calibration=scans[0].parents[1], check=False)
        assert (tmp_path / "model.twm").exists() == (result.returncode == 0)
        return result

    return run_compile


def join_rows(rows, header=HEADER, delimiter=","):
    return "".join(f"{line}\n" for line in [header, *map(delimiter.join, rows)])


FILE_FORMS = {
    "plain": join_rows,
    "no_header": lambda rows: join_rows(rows, "").strip(),
    "other_header": lambda rows: join_rows(rows, "file,0,1,2"),
    "european_spreadsheet": lambda rows: (
        "\ufeffScores;;;\r\n;;;\r\n"
        + re.sub(r"(\d)\.(\d)", r"\1,\2", join_rows(rows, HEADER.replace(",", ";"), ";")).replace("\n", "\r\n")
        + ";;;\r\n"
    ),
    "tabs": lambda rows: join_rows(rows, HEADER.replace(",", "\t"), "\t"),
    "quoted_windows_paths": lambda rows: join_rows([[f'"C:\\scans, old\\{row[0]}"', *row[1:]] for row in rows]),
    "percentages": lambda rows: join_rows([[row[0], *(f"{float(cell):.2%}" for cell in row[1:])] for row in rows]),
    "named_columns": lambda rows: join_rows(
        [[str(index), *row[::-1], "1"] for index, row in enumerate(rows)], ",Viral,Bacterial,Normal,path,truth"
    ),
}


@pytest.mark.parametrize("form", FILE_FORMS)
def test_matching_pipeline_compiles(form, check_file, create_rows):
    result = check_file(FILE_FORMS[form](create_rows()))
    assert "Matches --expected-scores on 12 images" in result.stdout, result.stderr


@pytest.mark.parametrize(
    ("pipeline", "expected"),
    [
        ({"activate": compute_sigmoid}, "--output-activation sigmoid"),
        ({"activate": np.asarray}, "--output-activation none"),
        ({"scale": lambda pixels: 2 * pixels - 1}, "--input-range=-1,1 --mean 0 --deviation 1"),
        ({"scale": normalize_for_imagenet}, "--input-range=0,1 --mean 0.485,0.456,0.406 --deviation 0.229,0.224,0.225"),
        ({"scale": lambda pixels: (pixels - pixels.mean()) / pixels.std()}, "--normalize standardize"),
        ({"resize": lambda image: resize_image(image, Image.NEAREST)}, "--resize-filter pillow-nearest"),
        ({"resize": lambda image: resize_image(ImageOps.equalize(image))}, "--equalize pillow"),
        ({"resize": lambda image: resize_image(image.crop((0, 13, 70, 83)))}, "--resize center-crop"),
        (
            {"scale": lambda pixels: 2 * pixels - 1, "activate": compute_sigmoid},
            "--output-activation sigmoid and --input-range=-1,1 --mean 0 --deviation 1",
        ),
    ],
)
def test_suggested_flags_reproduce_the_pipeline(pipeline, expected, check_file, create_rows):
    text = join_rows(create_rows(**pipeline))
    assert f"Likely cause: your pipeline uses {expected}." in check_file(text).stderr
    result = check_file(text, *expected.replace(" and ", " ").replace("=", " ").split())
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize(
    ("pipeline", "expected"),
    [
        ({"activate": lambda logits: compute_softmax(logits)[:, [1, 2, 0]]}, "which match viral,normal,bacterial"),
        ({"activate": lambda logits: 100 * compute_softmax(logits)}, "has percentages"),
        ({"activate": lambda logits: np.log(compute_softmax(logits))}, "has logarithms"),
        ({"number_format": ".1f"}, "too few decimals"),
        ({"scale": lambda pixels: 1 - pixels}, "black and white exchanged"),
        ({"scale": lambda pixels: pixels[::-1]}, "No common setting explains it"),
    ],
)
def test_other_differences_name_their_cause(pipeline, expected, check_file, create_rows):
    assert expected in check_file(join_rows(create_rows(**pipeline))).stderr


@pytest.mark.parametrize(
    "preamble",
    [
        f"Chest model, release two, float32, on CPU, final\n{HEADER}",
        f"{HEADER}\nname,probability,probability,probability",
    ],
    ids=["long_title", "units"],
)
def test_header_beside_other_rows_reveals_exchanged_labels(preamble, check_file, create_rows):
    text = join_rows(create_rows(), preamble.replace("normal,bacterial", "bacterial,normal"))
    assert "which match bacterial,normal,viral" in check_file(text).stderr


def test_image_name_may_be_a_number(check_file, create_rows, scans, tmp_path):
    rows = [
        [shutil.copy(scans[index], tmp_path / f"{index:08}").name, *row[1:]] for index, row in enumerate(create_rows())
    ]
    assert "Matches --expected-scores on 12 images" in check_file(join_rows(rows)).stdout


def test_one_wrong_score_fails(check_file, create_rows):
    rows = create_rows()
    rows[7][2] = f"{float(rows[7][2]) + 0.02:.6f}"
    message = check_file(join_rows(rows)).stderr
    assert "1 of 12 images" in message
    assert f"{rows[7][0]} has bacterial" in message


def test_bad_file_names_its_cause(check_file, create_rows, scans, tmp_path):
    rows = create_rows()
    missing_row = ["missing.png", *rows[0][1:]]
    for text, expected in [
        (HEADER, "no row has the name of an image"),
        (join_rows([missing_row, *rows]), "row 2: image 'missing.png' is neither"),
        (join_rows([missing_row, [], *rows]), "row 2: image 'missing.png' is neither"),
        (join_rows([*rows, missing_row]), "row 14: image 'missing.png' is neither"),
        (join_rows([rows[0], rows[1][:3]]), "row 3: column 4 is '', expected a number"),
        (join_rows([rows[0], [*rows[1][:3], "nan"]]), "row 3: column 4 is 'nan'"),
        (join_rows([row[:3] for row in rows], "image,a,b"), "2 numbers follow the image name"),
        (join_rows(rows, "image,normal,bacterial,virus"), "some of the labels, but not 'viral'"),
        (join_rows(rows, "image,p_viral,p_normal,p_bacterial"), "none of the model's labels"),
        (join_rows(rows * 1000), "more than 10000 rows"),
    ]:
        assert expected in check_file(text).stderr
    assert "CSV UTF-8" in check_file(join_rows(rows), encoding="utf-16").stderr
    (tmp_path / "nested").mkdir()
    shutil.copy(scans[1], tmp_path / "nested" / scans[0].name)
    assert "give its absolute path" in check_file(join_rows([[f"nested/{rows[0][0]}", *rows[0][1:]]])).stderr


def test_image_that_a_hospital_cannot_score_fails(check_file, model_path, tmp_path):
    Image.new("L", (SIZE, SIZE)).save(tmp_path / "black.png")
    scores = compute_softmax(create_session(model_path).run(None, {"image": np.zeros((1, 3, SIZE, SIZE), "f")})[0])[0]
    message = check_file(join_rows([["black.png", *map(str, scores)]])).stderr
    assert "black.png" in message
    assert "contrast" in message
