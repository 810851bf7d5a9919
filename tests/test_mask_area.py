"""A report states a mask's area as a fraction of the image, whatever the model pads or crops."""

import io

import highdicom
import numpy as np
import pytest
from harness.dicom_files import create_image_dataset, encode_dataset
from mock_pacs import start_reporting_gateway
from onnx.helper import make_node
from spot_model import LINEAR_HEAD, compile_spot_model

MASK_HEAD = (
    *LINEAR_HEAD,
    make_node("Conv", ["features", "mask_weights", "mask_bias"], ["small_logits"]),
    make_node("Constant", [], ["scales"], value_floats=[1.0, 1.0, 2.0, 2.0]),
    make_node("Resize", ["small_logits", "", "scales"], ["mask_logits"], mode="nearest"),
    make_node("Sigmoid", ["mask_logits"], ["lesion"]),
)


@pytest.mark.parametrize(
    "flags", [["--resize", "letterbox", "--pad-level", "255"], ["--crop-fraction", "0.875"]], ids=["padding", "crop"]
)
def test_reported_area_is_a_fraction_of_the_image(run_twinfer, start_cluster, tmp_path, flags):
    """White padding is part of the mask. The second image is stored on its side."""
    model = compile_spot_model(
        run_twinfer, tmp_path, "--heat-maps", *flags, head=MASK_HEAD, outputs=("logits", "lesion")
    )
    rows, columns = np.mgrid[:512, :256]
    is_lesion = np.hypot(rows - 256, columns - 128) < 80
    pixels = np.where(is_lesion, 245, 100 + columns // 16).astype(np.uint8)
    scans = [
        create_image_dataset(samples, 8, WindowCenter=128, WindowWidth=256, PatientOrientation=orientation)
        for samples, orientation in ((pixels, ["L", "F"]), (pixels.T.copy(), ["F", "L"]))
    ]
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, [], model=model) as gateway:
        gateway.store_scans(scans)
        reports = [gateway.pacs.wait_for_report(scan) for scan in scans]
    for report in reports:
        groups = highdicom.sr.srread(io.BytesIO(encode_dataset(report))).content.get_image_measurement_groups()
        (area,) = [group.get_measurements()[0].value for group in groups if group.tracking_identifier == "lesion"]
        assert area == pytest.approx(is_lesion.mean(), rel=0.15)
