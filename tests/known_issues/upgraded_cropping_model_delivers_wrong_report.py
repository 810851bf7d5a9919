"""0.2.0 accepts images during an outage. After the upgrade, each is corrected with new UIDs and another window.

The model crops, and overlays are off. The control's model does not crop.
"""

import signal

import numpy as np
from gateway_support import select_previous_release
from harness.cluster import Cluster
from harness.dicom_files import create_image_dataset
from hospital_site import (
    PROGRAM,
    compile_model,
    format_report_settings,
    poll_condition,
    require_condition,
    run_check,
    run_gateway,
)

SCAN_COUNT = 12


def create_textured_scan(index, **attributes):
    samples = np.random.default_rng(index).integers(20, 230, (32, 32), np.uint8).repeat(8, 0).repeat(8, 1)
    defaults = {"PatientID": f"P{index}", "StudyTime": f"08{index:02}17", "WindowCenter": 128, "WindowWidth": 256}
    return create_image_dataset(samples, 8, **defaults | attributes)


def check_promise(directory, pacs, is_control):
    select_previous_release()
    model = compile_model(directory, *([] if is_control else ["--crop-fraction", "0.875"]))
    settings = [*format_report_settings(pacs.port), "dicom.reports.overlays=false"]
    with run_gateway(directory, model, settings) as gateway:
        cluster = gateway.cluster
        other_names = ["pair0-party0", "pair0-party1", *cluster.get_dealer_names()]
        cluster.stop_nodes(other_names, signal.SIGTERM)
        scans = [
            create_textured_scan(index, AcquisitionDateTime=f"2026010209{index:02}00") for index in range(SCAN_COUNT)
        ]
        for scan in scans:
            gateway.store_accepted_instance(scan)
        cluster.stop_nodes([gateway.name], signal.SIGKILL)
        upgraded_cluster = Cluster(PROGRAM, cluster.directory)
        upgraded_cluster.restart_nodes([*reversed(other_names), gateway.name])
        for index in range(20, 40):
            gateway.store_accepted_instance(create_textured_scan(index))
        require_condition(not gateway.list_reports("/held"), "unrelated images hold no report")
        for index in range(SCAN_COUNT):
            gateway.store_accepted_instance(
                create_textured_scan(index, PatientID=f"RIGHT{index}", StudyTime=f"18{index:02}17", WindowWidth=260)
            )
        held_count = len(gateway.list_reports("/held"))
        pacs.start_server()
        poll_condition(lambda: len(gateway.list_reports()) <= held_count and pacs.stored_instances, 40)
        wrong_count = sum(bool(pacs.find_instances(scan)) for scan in scans)
        return (
            held_count == SCAN_COUNT,
            f"{held_count} of {SCAN_COUNT} held; {wrong_count} delivered under the wrong patient",
        )


run_check(check_promise)
