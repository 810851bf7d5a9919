"""`GET /v1/statistics` counts the ineligible images by cause, device and view.

Five lateral and five frontal DICOM files are uploaded to /v1/models/chest/infer, which is also how `twinfer
study` sends them. With --control, they are sent by STOW-RS.
"""

import collections
import time

from connector_site import create_scan, encode_dataset, require_condition, run_check, run_site


def check_promise(directory, is_control):
    with run_site(directory, has_receiver=False) as site:
        path = "/dicomweb/studies" if is_control else "/v1/models/chest/infer"
        for index, view in enumerate(["PA", "LL"] * 5):
            site.archive_instance(scan := create_scan("R", index, ViewPosition=view, StationName="ROOM1"))
            status, body = site.gateway.send_request(path, encode_dataset(scan), {"Content-Type": "application/dicom"})
            require_condition(
                status == 200 if view == "PA" else "ineligible (view)" in str(body), f"{view} gets {status}"
            )
        time.sleep(5)
        counts = collections.Counter()
        for group in site.gateway.send_request("/v1/statistics")[1]["groups"]:
            counts.update(group["outcomes"] | {f"skipped ({cause})": count for cause, count in group["skips"].items()})
        return counts == {"scored": 5, "skipped (view)": 5}, f"5 scored and 5 ineligible images gave {dict(counts)}"


run_check(check_promise)
