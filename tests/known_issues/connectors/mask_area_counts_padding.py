"""The HL7 observation `LABEL/area` must be a mask's fraction of the image, without any padding.

A model with `--resize letterbox` segments a disc in an image of 320x256 pixels, and a model with `--crop-fraction
0.875` does the same. With --control, both use `--resize stretch`.
"""

import tempfile
from pathlib import Path

import numpy as np
from connector_site import PROGRAM, create_image_dataset, poll_condition, require_condition, run_check, run_site
from onnx.helper import make_node
from spot_model import LINEAR_HEAD, compile_spot_model

MASK_HEAD = (
    *LINEAR_HEAD,
    make_node("Conv", ["features", "mask_weights", "mask_bias"], ["small_logits"]),
    make_node("Constant", [], ["scales"], value_floats=[1.0, 1.0, 2.0, 2.0]),
    make_node("Resize", ["small_logits", "", "scales"], ["mask_logits"], mode="nearest"),
    make_node("Sigmoid", ["mask_logits"], ["lesion"]),
)
FLAGS_BY_MODEL = {"chest": ["--resize", "letterbox", "--pad-level", "110"], "crop": ["--crop-fraction", "0.875"]}


def check_promise(directory, is_control):
    models = {
        name: compile_spot_model(
            *(PROGRAM.run_process, Path(tempfile.mkdtemp(dir=directory)), "--heat-maps"),
            *([] if is_control else flags),
            name=name,
            head=MASK_HEAD,
            outputs=("logits", "lesion"),
        )
        for name, flags in FLAGS_BY_MODEL.items()
    }
    rows, columns = np.mgrid[:320, :256]
    is_lesion = np.hypot(rows - 160, columns - 128) < 80
    pixels = np.where(is_lesion, 245, 100 + columns // 16).astype(np.uint8)
    scan = create_image_dataset(pixels, 8, WindowCenter=128, WindowWidth=256)
    with run_site(directory, ['dicom.models=["chest", "crop"]'], models) as site:
        site.send_scan(scan)
        require_condition(poll_condition(lambda: len(site.receiver.messages) == 2, 60), "both models send a message")
        areas = {item.model_name: float(item.observations["lesion/area"][5]) for item in site.receiver.messages}
    is_kept = all(abs(area / is_lesion.mean() - 1) < 0.08 for area in areas.values())
    return is_kept, f"the lesion covers {is_lesion.mean():.3f} of the image, and the messages state {areas}"


run_check(check_promise)
