"""The statistics by device, their flags, and their plots in headless Chromium."""

import csv
import datetime
import io
import signal
import types
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from conftest import wait_until
from gateway_client import Gateway
from harness.dicom_files import create_image_dataset, encode_dataset, write_dataset
from harness.metrics import fetch_text
from mock_pacs import create_scan, start_reporting_gateway
from selenium.webdriver.common.by import By
from small_models import IMAGE_SIZE, compile_linear_model, generate_image
from test_gateway_page import read_texts

CHANGED_DEVICE, UNCHANGED_DEVICE = "=1+1;<img src=x>", "ROOM1"
SCAN_COUNT = 80


def create_device_scan(device, seed, gamma=1.0):
    pixels = np.asarray(generate_image(IMAGE_SIZE, IMAGE_SIZE, seed=seed))
    return create_image_dataset(np.round(255 * (pixels / 255) ** gamma), 8, StationName=device)


def read_statistics(gateway, query=""):
    return gateway.send_request(f"/v1/statistics{query}").json


def count_scored_scans(gateway):
    return sum(group["outcomes"].get("scored", 0) for group in read_statistics(gateway)["groups"])


@pytest.fixture(scope="module")
def site(run_twinfer, start_cluster, tmp_path_factory):
    """Each device has a baseline from a study, and then live scans."""
    directory = tmp_path_factory.mktemp("site")
    (directory / "archive").mkdir()
    devices = {UNCHANGED_DEVICE: 1.0, CHANGED_DEVICE: 3.0}
    seeds = iter(range(100, 10_000))
    for device in devices:
        for seed in [next(seeds) for _ in range(SCAN_COUNT)]:
            write_dataset(create_device_scan(device, seed), directory / f"archive/{seed}.dcm")
    scans = [create_device_scan(name, next(seeds), gamma) for name, gamma in devices.items() for _ in range(SCAN_COUNT)]
    settings = ["findings.chest.finding_0.threshold=0.1"]
    with start_cluster(gateways=1, dealers=2, round_trip_ms=0, bandwidth_mbit_s=0, gateway_set=settings) as cluster:
        cluster.publish_model(compile_linear_model(run_twinfer, directory, "chest"))
        gateway = Gateway(cluster)
        options = ["--model", "chest", "--output", directory / "study.csv", "--gateway-url", gateway.url]
        run_twinfer("study", directory / "archive", *options)

        def score_scan(scan):
            request = gateway.send_request("/v1/models/chest/requests", encode_dataset(scan)).json
            return gateway.wait_for_result(request["request_id"])

        with ThreadPoolExecutor(8) as executor:
            results = list(executor.map(score_scan, scans))
        wait_until(lambda: count_scored_scans(gateway) == 4 * SCAN_COUNT, 120)
        pixel_arrays = [scan.pixel_array for scan in scans[:SCAN_COUNT]]
        yield types.SimpleNamespace(gateway=gateway, results=results[:SCAN_COUNT], pixel_arrays=pixel_arrays)


def test_only_the_device_with_another_gamma_is_flagged_also_after_a_crash(site):
    site.gateway.cluster.kill_node("gateway0")
    site.gateway.cluster.restart_node("gateway0")
    comparisons = read_statistics(site.gateway)["comparisons"]
    assert {item["device"] for item in comparisons if item["is_shifted"]} == {CHANGED_DEVICE}
    assert {bool(item["label"]) for item in comparisons if item["is_shifted"]} == {True, False}  # And the brightness.
    assert {round(item["max_distance"], 3) for item in comparisons} == {0.419}
    assert all(item["is_shifted"] == (item["distance"] > item["max_distance"]) for item in comparisons)
    assert {(item["device"], sum(item["baseline_scores"])) for item in comparisons} == {
        (CHANGED_DEVICE, SCAN_COUNT),
        (UNCHANGED_DEVICE, SCAN_COUNT),
    }


def test_csv_has_the_counts_of_the_results_and_no_formula(site):
    edges = [0, *read_statistics(site.gateway)["score_edges"]]
    text = site.gateway.send_request("/v1/statistics?format=csv").body.decode("utf-8-sig")
    rows = list(csv.DictReader(io.StringIO(text, newline=""), strict=True))
    assert {row["device"] for row in rows} == {UNCHANGED_DEVICE, f"'{CHANGED_DEVICE}"}

    def sum_counts(measure, name, label="finding_0"):
        key = (UNCHANGED_DEVICE, "0", "PA", label, measure, str(name))
        columns = ("device", "is_backfill", "view", "label", "measure", "bin")
        return sum(int(row["count"]) for row in rows if tuple(map(row.get, columns)) == key)

    scores = [result["scores"]["finding_0"] for result in site.results]
    assert [sum_counts("score", edge) for edge in edges] == list(np.histogram(scores, [*edges, 1])[0])
    assert sum_counts("finding", "positive") == sum(result["findings"]["finding_0"] for result in site.results)
    # The gateway stretches an image without a window to the whole range.
    means = [(pixels.mean() - pixels.min()) / np.ptp(pixels) for pixels in site.pixel_arrays]
    edges = [0, *read_statistics(site.gateway)["brightness_edges"]]
    counts = [sum_counts("brightness", edge, "") for edge in edges]
    assert np.abs(counts - np.histogram(means, [*edges, 1])[0]).sum() <= 4  # It also rounds them.
    assert "TESTID" not in text and "Testpatient" not in text


def test_page_shows_the_flag_and_the_plots(site, browser, tmp_path):
    browser.get(site.gateway.url)
    flags = wait_until(lambda: read_texts(browser, "#drift-flags li"), 60)
    assert all(flag.startswith(f"{CHANGED_DEVICE}, PA: ") for flag in flags)
    assert "the images' brightness differs" in flags[-1]
    assert CHANGED_DEVICE in browser.find_element(By.ID, "statistics-source").get_attribute("value")
    for selector in ("#score-plot rect.primary", "#score-plot rect.secondary", "#positive-plot rect"):
        assert read_texts(browser, selector)
    assert not read_texts(browser, "img[src=x]")
    assert browser.get_log("browser") == []
    assert browser.find_element(By.ID, "statistics").screenshot(str(tmp_path / "drift.png"))


def test_metrics_and_spool_show_no_device_or_label(site):
    metrics = fetch_text(site.gateway.cluster.get_page_url("gateway0")).encode()
    for contents in [metrics, *(path.read_bytes() for path in site.gateway.data_directory.iterdir())]:
        assert UNCHANGED_DEVICE.encode() not in contents
    assert b"finding_0" not in metrics


def test_skips_and_turnaround_are_counted_and_only_administrators_read_them(run_twinfer, start_cluster, tmp_path):
    tokens = {"physicist": "p" * 16, "ris": "r" * 16}
    (tmp_path / "tokens").write_text("".join(f"{name} {token}\n" for name, token in tokens.items()))
    settings = [f"http.token_file={tmp_path / 'tokens'}", 'http.administrators=["physicist"]']
    acquisition_time = datetime.datetime.now(datetime.timezone(datetime.timedelta(hours=-5)))
    acquisition_time -= datetime.timedelta(hours=2)
    device = {"StationName": "ROOM1", "ManufacturerModelName": "X100", "TimezoneOffsetFromUTC": "-0500"}
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings) as gateway:

        def send_query(name):
            return gateway.send_request("/v1/statistics", headers={"Authorization": f"Bearer {tokens[name]}"})

        def find_group(key):
            return next((group for group in send_query("physicist").json["groups"] if group[key]), None)

        with gateway.open_association() as association:
            for view in ("PA", "LL"):
                scan = create_scan(ViewPosition=view, AcquisitionDateTime=f"{acquisition_time:%Y%m%d%H%M%S}", **device)
                association.send_c_store(scan)
        skipped, delivered = (wait_until(lambda key=key: find_group(key), 120) for key in ("skips", "turnaround"))
        assert send_query("ris").status == 403
    assert (skipped["device"], skipped["view"], skipped["skips"]) == ("ROOM1 / X100", "LL", {"view": 1})
    assert delivered["turnaround"] == [0] * 8 + [1, 0]


def test_ineligible_upload_is_counted_by_cause_device_and_view(run_twinfer, start_cluster, tmp_path):
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path) as gateway:
        lateral = encode_dataset(create_scan(ViewPosition="LL", StationName=UNCHANGED_DEVICE))
        for path in ("infer", "requests"):
            assert b"ineligible (view)" in gateway.send_request(f"/v1/models/chest/{path}", lateral).body
        gateway.cluster.stop_nodes(["gateway0"], signal.SIGTERM)  # It stores its counts.
        gateway.cluster.restart_node("gateway0")
        (group,) = read_statistics(gateway)["groups"]
    assert (group["skips"], group["device"], group["view"]) == ({"view": 2}, UNCHANGED_DEVICE, "LL")
