"""The status page in headless Chromium."""

import base64
import http.server
import os
import shutil
import signal
import threading

import pytest
from conftest import wait_until
from gateway_client import Gateway, compile_chest_model, compute_references
from harness.dicom_files import create_image_dataset, write_dataset
from image_fixtures import create_samples
from mock_pacs import CANNOT_UNDERSTAND, HIGH_PRIORITY, create_scan, start_reporting_gateway
from selenium.webdriver.common.by import By

MARKUP = "<img src=x onerror=document.title=1>"
DROP_SCRIPT = """
    const transfer = new DataTransfer();
    transfer.items.add(new File([Uint8Array.from(atob(arguments[0]), (text) => text.charCodeAt(0))], arguments[1]));
    document.getElementById("drop-zone").dispatchEvent(new DragEvent("drop", {dataTransfer: transfer, bubbles: true}));
"""


@pytest.fixture(scope="module")
def compiled(run_twinfer, tmp_path_factory):
    return compile_chest_model(run_twinfer, tmp_path_factory.mktemp("model"), 8, ["normal", "bacterial", MARKUP])


@pytest.fixture(scope="module")
def cluster(run_twinfer, start_cluster, compiled):
    with start_cluster(gateways=1, pairs=2, round_trip_ms=0, gateway_set="default_model=chest") as running_cluster:
        running_cluster.publish_model(compiled[0])
        yield running_cluster


def read_texts(browser, selector):
    script = "return Array.from(document.querySelectorAll(arguments[0]), (element) => element.textContent)"
    return browser.execute_script(script, selector)


def open_page(browser, cluster):
    browser.get(Gateway(cluster).url)
    wait_until(lambda: read_texts(browser, "#readiness") == ["Ready"])


def test_dropped_scan_shows_its_scores_and_text_stays_text(run_twinfer, browser, cluster, compiled, tmp_path):
    model, (scan, *_) = compiled
    open_page(browser, cluster)
    browser.execute_script(DROP_SCRIPT, base64.b64encode(scan.read_bytes()).decode(), MARKUP + ".png")
    scores = compute_references(run_twinfer, model, [scan])[scan]["scores"]
    expected_rows = [f"{label}{scores[label]:.3f}" for label in sorted(scores, key=scores.get, reverse=True)]
    assert wait_until(lambda: read_texts(browser, ".score"), 60) == expected_rows
    assert read_texts(browser, ".file-name") == [MARKUP + ".png"]
    wait_until(lambda: read_texts(browser, "#requests .badge")[:1] == ["succeeded"])
    wait_until(lambda: read_texts(browser, "#throughput-plot rect") and read_texts(browser, "#latency-plot circle"))
    assert not read_texts(browser, "img[src=x]")
    assert browser.title == "twinfer gateway"
    assert browser.get_log("browser") == []
    resources = browser.execute_script("return performance.getEntriesByType('resource').map((entry) => entry.name)")
    assert all(name.startswith(Gateway(cluster).url) and "onerror" not in name for name in resources)
    assert browser.save_screenshot(str(tmp_path / "page.png"))


def test_bad_file_fails_alone(browser, cluster, compiled, tmp_path):
    (tmp_path / "notes.txt").write_text("not an image")
    shutil.copy(compiled[1][1], tmp_path / "scan")
    open_page(browser, cluster)
    browser.find_element(By.ID, "file-input").send_keys(f"{tmp_path}/notes.txt\n{tmp_path}/scan")
    wait_until(lambda: len(read_texts(browser, ".score")) == 3 and read_texts(browser, ".upload .error"), 60)
    assert read_texts(browser, ".upload .badge.failed") == ["failed"]


def test_no_upload_waits_for_an_overlay(browser, cluster, compiled):
    open_page(browser, cluster)
    browser.execute_script("fetchOverlay = () => new Promise(() => {})")
    browser.find_element(By.ID, "file-input").send_keys("\n".join(map(str, compiled[1])))
    assert len(compiled[1]) > browser.execute_script("return UPLOAD_CONCURRENCY")
    wait_until(lambda: len(read_texts(browser, ".upload .badge.succeeded")) == len(compiled[1]), 60)


def test_accepted_upload_outlasts_an_unavailable_spool(browser, cluster, compiled):
    open_page(browser, cluster)
    script = """
        const [status, done] = arguments;
        window.fetch = async () => new Response('{"error": "cause"}', {status});
        pollRequest({request_id: "1", status: "pending"}).then((request) => done(request.status), () => done("failed"));
    """
    assert [browser.execute_async_script(script, status) for status in (503, 404)] == ["pending", "failed"]


def test_page_of_another_origin_cannot_submit(browser, cluster, compiled):
    gateway = Gateway(cluster)
    previous_requests = [
        request["request_id"] for request in gateway.send_request("/v1/status").json["recent_requests"]
    ]
    script = """
        const body = Uint8Array.from(atob(arguments[1]), (text) => text.charCodeAt(0));
        fetch(arguments[0], {method: "POST", mode: "no-cors", body}).catch(() => {}).then(() => arguments[2]());
    """

    class BlankPage(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Type: text/html\r\n\r\n<title>other</title>")

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), BlankPage) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        browser.get(f"http://127.0.0.1:{server.server_port}/")
        contents = base64.b64encode(compiled[1][0].read_bytes()).decode()
        browser.execute_async_script(script, f"{gateway.url}/v1/models/chest/requests", contents)
        server.shutdown()
    requests = gateway.send_request("/v1/status").json["recent_requests"]
    assert [request["request_id"] for request in requests] == previous_requests
    wait_until(lambda: cluster.get_metric("gateway0", 'twinfer_gateway_http_responses_total{code="403"}') == 1)


def test_ineligible_scan_shows_its_cause_and_is_counted(browser, cluster, tmp_path):
    path = write_dataset(create_image_dataset(create_samples(12), 12, Modality="CT"), tmp_path / "scan.dcm")
    open_page(browser, cluster)
    browser.execute_script(DROP_SCRIPT, base64.b64encode(path.read_bytes()).decode(), path.name)
    wait_until(lambda: "ineligible (modality)" in read_texts(browser, "#uploads")[0])
    wait_until(lambda: read_texts(browser, "#skipped li > *") == ["Other modality", "1"])


def test_page_shows_the_pairs_that_failed_a_canary(browser, cluster):
    """faults/test_canaries.py checks that /v1/status has the verdicts."""
    open_page(browser, cluster)
    status = Gateway(cluster).send_request("/v1/status").json
    assert status["canary_verdicts"] == []
    status["canary_verdicts"] = [
        {"pair_id": pair_id, "verdict": verdict, "model_version": "ab" * 16}
        for pair_id, verdict in [(1, "mismatch"), (7, "dropped")]
    ]
    browser.execute_script("window.fetch = async () => Response.json(arguments[0])", status)
    wait_until(lambda: read_texts(browser, "#verdicts .badge") == ["mismatch", "dropped"])
    assert read_texts(browser, "#verdicts strong") == ["Pair 1", "Pair 7"]


def test_page_shows_a_failed_pair_and_an_unreachable_gateway(browser, cluster):
    open_page(browser, cluster)
    wait_until(lambda: read_texts(browser, "#pairs .badge") == ["ready", "ready"])
    os.kill(cluster.get_node("pair1-party0")["pid"], signal.SIGKILL)
    wait_until(lambda: read_texts(browser, "#pairs .badge") == ["ready", "unavailable"])
    os.kill(cluster.get_node("gateway0")["pid"], signal.SIGKILL)
    wait_until(lambda: read_texts(browser, "#readiness") == ["Unreachable"])
    cluster.restart_node("gateway0")
    wait_until(lambda: read_texts(browser, "#readiness") == ["Ready"])


def test_page_shows_reports_that_the_pacs_keeps_refusing(run_twinfer, start_cluster, browser, tmp_path):
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path) as gateway:
        open_page(browser, gateway.cluster)
        notice = browser.find_element(By.ID, "refused-reports")
        assert not notice.is_displayed()
        gateway.pacs.select_status = lambda _: CANNOT_UNDERSTAND
        scan = create_scan()
        for patient_id in ["INCORRECT", "CORRECT"]:
            scan.PatientID = patient_id
            gateway.store_scans([scan], priority=HIGH_PRIORITY)
        wait_until(notice.is_displayed, 120)
        assert "keeps refusing: 1." in notice.text
        newer, older = read_texts(browser, "#requests tr")
        assert ("urgent" in newer, "superseded" in newer, "superseded" in older) == (True, False, True)
        browser.save_screenshot(tmp_path / "page.png")
