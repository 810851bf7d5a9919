"""Segmentation masks at the input's resolution, with and without scores, from a pair to the PACS."""

import contextlib
import io
import json
import re
import select
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import highdicom
import numpy as np
import pytest
import tritonclient.http as triton
from conftest import wait_until
from gateway_client import Gateway
from harness.dicom_files import create_image_dataset, encode_dataset, write_dataset
from mock_pacs import start_reporting_gateway
from PIL import Image
from spool_operations import restart_with_library
from spot_model import draw_spots

SIZE = 224
LABELS = ["lung", "heart"]
RESULT_KEYS = ["logits_fixed_point", "scores", "masks", "mask_areas", "mask_regions", "masks_fixed_point"]
SEED = 1


def select_keys(result):
    return {key: result[key] for key in RESULT_KEYS}


def draw_scan():
    return draw_spots(SIZE, SIZE, (0.3, 0.6), (0.7, 0.2))


@pytest.mark.parametrize(("kind", "dealer_count"), [("masks", 0), ("masks_with_scores", 2)])
def test_cluster_returns_the_reference_masks(run_twinfer, start_cluster, write_model, tmp_path, kind, dealer_count):
    model, scan = write_model(kind, SEED), tmp_path / "scan.png"
    Image.fromarray(draw_scan()).save(scan)
    expected = json.loads(run_twinfer("reference", model, scan, "--json").stdout)
    masks = np.array([expected["masks"][label] for label in LABELS])
    assert masks.shape == (2, SIZE, SIZE)
    assert list(expected["mask_areas"].values()) == list((masks >= 0.5).mean((1, 2)))
    assert np.array_equal(masks >= 0.5, np.reshape(expected["masks_fixed_point"], (SIZE, SIZE, 2)).T.mT >= 0)
    assert f"lung {expected['mask_areas']['lung']:.1%} of the area" in run_twinfer("reference", model, scan).stdout
    with start_cluster(gateways=1, dealers=dealer_count, round_trip_ms=0) as cluster:
        cluster.publish_model(model)
        arguments = ["--cluster", cluster.file, "--model", "segmentation", "--json", "--deadline-s", 120]
        assert select_keys(json.loads(run_twinfer("infer", scan, *arguments).stdout)) == select_keys(expected)
        gateway = Gateway(cluster)
        workload = ["--scans", scan, "--rate", 2, "--duration-s", 2, "--verify", model, "--gateway-url", gateway.url]
        summary = json.loads(run_twinfer("load", *arguments, *workload).stdout)
        assert summary["succeeded_count"] == summary["submitted_count"] > 0
        assert summary["mismatch_count"] == 0
        assert b"masks" not in gateway.send_request("/v1/status").body
        tensor = np.float32(draw_scan())[None, None] / 255
        with triton.InferenceServerClient(gateway.address, network_timeout=120) as client:
            image = triton.InferInput("input", tensor.shape, "FP32").set_data_from_numpy(tensor)
            result = client.infer("segmentation", [image])
        assert np.allclose(result.as_numpy("masks"), masks[None], atol=2e-4)
        assert (result.as_numpy("scores") is None) == (kind == "masks")


def test_no_scan_waits_for_the_printing_of_a_mask(twinfer_binary, start_cluster, write_model, tmp_path):
    """The first result exceeds the pipe's buffer, which is read only after every scan has reached the servers."""
    scans = [tmp_path / f"{index}.png" for index in range(3)]
    for scan in scans:
        Image.fromarray(draw_scan()).save(scan)
    with start_cluster(dealers=2, round_trip_ms=0) as cluster:
        cluster.publish_model(write_model("masks", SEED))
        options = [
            "--cluster",
            cluster.file,
            "--model",
            "segmentation",
            "--concurrency=1",
            "--deadline-s=120",
            "--json",
        ]
        with subprocess.Popen([twinfer_binary, "infer", *scans, *options], stdout=subprocess.PIPE) as process:
            try:
                wait_until(lambda: cluster.get_metric("pair0-party0", "twinfer_accepted_attempts_total") >= 3, 120)
            finally:
                lines = process.communicate()[0].splitlines()
    assert [json.loads(line)["status"] for line in lines] == ["succeeded"] * 3


def list_open_files(process_id):
    names = set()
    for path in Path(f"/proc/{process_id}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            names.add(str(path.readlink()))
    return names


def count_established_connections(process_id):
    socket_names = list_open_files(process_id)
    rows = map(str.split, Path(f"/proc/{process_id}/net/tcp").read_text().splitlines()[1:])
    return sum(row[3] == "01" and f"socket:[{row[9]}]" in socket_names for row in rows)


def test_connections_close_before_the_last_mask_is_printed(twinfer_binary, start_cluster, write_model, tmp_path):
    """The result exceeds the pipe's buffer, which is read only after the servers have seen the end of the run."""
    Image.fromarray(draw_scan()).save(scan := tmp_path / "scan.png")
    with start_cluster(dealers=2, round_trip_ms=0) as cluster:
        cluster.publish_model(write_model("masks", SEED))
        command = [twinfer_binary, "infer", scan, "--cluster", cluster.file, "--model", "segmentation"]
        with subprocess.Popen([*command, "--deadline-s=120", "--json"], stdout=subprocess.PIPE) as process:
            try:
                assert select.select([process.stdout], [], [], 300)[0]
                wait_until(lambda: count_established_connections(process.pid) == 0, 30)
                assert process.poll() is None
            finally:
                output = process.communicate()[0]
    assert (process.returncode, json.loads(output)["status"]) == (0, "succeeded")


@pytest.mark.parametrize("wrapper", [[], ["prlimit", "--fsize=4096"]], ids=["default", "file_size_limit"])
def test_no_scan_waits_behind_a_backlog_of_unprinted_masks(
    twinfer_binary, run_twinfer, start_cluster, write_model, tmp_path, wrapper
):
    """The output's size depends on the results, so a wait for its reader shows the servers something of them."""
    model, scans = write_model("masks", SEED), [tmp_path / f"{index}.png" for index in range(20)]
    for index, scan in enumerate(scans):
        Image.fromarray(draw_spots(SIZE, SIZE, (0.3, 0.6), (0.7, 0.2 + index / 40))).save(scan)
    with start_cluster(dealers=2, round_trip_ms=0) as cluster:
        cluster.publish_model(model)
        command = [*wrapper, twinfer_binary, "infer", *scans, "--cluster", cluster.file, "--model", "segmentation"]
        command += ["--concurrency=1", "--deadline-s=120", "--json"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            try:
                wait_until(lambda: cluster.get_metric("pair0-party0", "twinfer_accepted_attempts_total") >= 20, 300)
            finally:
                lines = process.communicate()[0].splitlines()
    expected_lines = run_twinfer("reference", model, *scans, "--json").stdout.splitlines()
    for line, expected_line in zip(lines, expected_lines, strict=True):
        assert select_keys(json.loads(line)) == select_keys(json.loads(expected_line))


def test_results_that_await_their_overlay_leave_the_memory(
    twinfer_binary, start_cluster, write_model, tmp_path, monkeypatch
):
    """No overlay is finished before the temporary file exists."""
    scans = [tmp_path / f"{index}.png" for index in range(20)]
    for scan in scans:
        Image.fromarray(draw_scan()).save(scan)
    monkeypatch.setenv("EXP_STALL_FILE", str(stall_file := tmp_path / "stall"))
    stall_file.touch()
    with start_cluster(dealers=2, round_trip_ms=0) as cluster:
        cluster.publish_model(write_model("masks", SEED))
        command = ["env", f"LD_PRELOAD={twinfer_binary.parent}/libexp_counter_shim.so", twinfer_binary, "infer", *scans]
        command += ["--cluster", cluster.file, "--model", "segmentation", "--deadline-s=120"]
        with subprocess.Popen(
            [*command, "--overlay-directory", tmp_path / "out"], stdout=subprocess.DEVNULL
        ) as process:
            try:
                wait_until(lambda: any("twinfer-results-" in name for name in list_open_files(process.pid)), 120)
            finally:
                stall_file.unlink()
    assert (process.returncode, len(list((tmp_path / "out").iterdir()))) == (0, 20)


def test_thread_that_submits_scans_computes_no_mask(twinfer_binary, start_cluster, write_model, tmp_path):
    """An out-of-range result has no sigmoids, so their time before the next scan would show a server that bit."""
    Image.fromarray(draw_scan()).save(scan := tmp_path / "scan.png")
    with start_cluster(dealers=2, round_trip_ms=0) as cluster:
        cluster.publish_model(write_model("masks", SEED))
        command = ["env", f"LD_PRELOAD={twinfer_binary.parent}/libexp_counter_shim.so", twinfer_binary, "infer", scan]
        command += ["--cluster", cluster.file, "--model", "segmentation", "--deadline-s=120", "--json"]
        stderr = subprocess.run(command, capture_output=True, text=True, check=True).stderr
    main_count, other_count = map(int, re.search(r"(\d+) on the main thread, (\d+) on others", stderr).groups())
    assert main_count < 224 * 224 <= other_count


@pytest.mark.parametrize("interface", ["infer", "poll", "tensor"])
def test_no_scan_waits_for_the_response_with_another_scans_mask(
    start_cluster, write_model, tmp_path, monkeypatch, interface
):
    """An out-of-range result has no sigmoids, so a delay of other senders' scans would show a server that bit."""
    Image.fromarray(draw_scan()).save(scan := tmp_path / "scan.png")
    monkeypatch.setenv("EXP_STALL_FILE", str(stall_file := tmp_path / "stall"))

    def fetch_masks():
        if interface == "tensor":
            (metadata,) = gateway.send_request("/v2/models/segmentation").json["inputs"]
            low, high = (metadata["parameters"][key] for key in ["black_value", "white_value"])
            values = (low + (high - low) * (draw_scan() / 255)).ravel().tolist()
            body = json.dumps({"inputs": [metadata | {"parameters": {}, "data": values}]})
            return gateway.send_request("/v2/models/segmentation/infer", body).body
        if interface == "infer":
            return gateway.send_request("/v1/models/segmentation/infer", scan.read_bytes()).body
        request_id = gateway.submit_scan(scan, model="segmentation").json["request_id"]
        return json.dumps(gateway.wait_for_result(request_id)).encode()

    def count_attempts():
        return cluster.get_metric("pair0-party0", "twinfer_accepted_attempts_total")

    settings = ["canary_fraction=0", "http.synchronous_timeout_s=120"]
    with start_cluster(gateways=1, dealers=2, gateway_set=settings) as cluster, ThreadPoolExecutor() as executor:
        cluster.publish_model(write_model("masks", SEED))
        restart_with_library(gateway := Gateway(cluster), "exp_counter_shim")
        wait_until(lambda: gateway.send_request("/v2/models/segmentation/ready").status == 200, 120)
        stall_file.touch()
        try:
            response = executor.submit(fetch_masks)
            wait_until(lambda: "exp() has stalled" in gateway.config_file.with_name("log").read_text(), 120)
            attempt_count = count_attempts()
            executor.submit(gateway.submit_scan, scan, model="segmentation")
            wait_until(lambda: count_attempts() > attempt_count, 60)
        finally:
            stall_file.unlink()
        assert b'"masks"' in response.result()


def test_pacs_gets_the_areas_and_the_tinted_masks(run_twinfer, start_cluster, write_model, tmp_path):
    model, scan = write_model("masks", SEED), create_image_dataset(draw_scan(), 8, WindowCenter=128, WindowWidth=256)
    expected = json.loads(run_twinfer("reference", model, write_dataset(scan, tmp_path / "scan"), "--json").stdout)
    settings = ["default_model=segmentation"]
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings, model=model) as gateway:
        gateway.store_scans([scan])
        wait_until(lambda: len({item.Modality for item in gateway.pacs.find_reports(scan)}) == 2, 120)
        instances = {item.Modality == "SR": item for item in gateway.pacs.find_reports(scan)}
    groups = highdicom.sr.srread(io.BytesIO(encode_dataset(instances[True]))).content.get_image_measurement_groups()
    assert {group.tracking_identifier: group.get_measurements()[0].value for group in groups} == expected["mask_areas"]
    picture = Image.fromarray(instances[False].pixel_array[:512, :512]).resize((SIZE, SIZE), Image.Resampling.NEAREST)
    red, _, blue = np.moveaxis(np.asarray(picture, int), 2, 0)
    lung, heart = (np.array(expected["masks"][label]) >= 0.5 for label in LABELS)
    assert 0.01 < (lung | heart).mean() < 0.99
    assert np.array_equal(red != blue, lung | heart)
