"""`twinfer study`: interruptions, versions, and the text in its CSV file."""

import contextlib
import csv
import http.server
import io
import json
import shutil
import signal
import subprocess
import threading
import time
import types

import pytest
from conftest import wait_until
from gateway_client import compile_chest_model, compute_references
from harness.dicom_files import write_dataset
from mock_pacs import create_scan, start_reporting_gateway
from small_models import compile_linear_model, write_scans

SCAN_COUNT = 310
SERVER = "pair0-party0"


def list_arguments(gateway, scans, output, *flags):
    return ["study", scans, "--model", "chest", "--output", output, "--gateway-url", gateway.url, *flags]


def read_rows(path):
    with path.open(encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file, strict=True))


def select_scores(row):
    return {name.removeprefix("score_"): float(value) for name, value in row.items() if name.startswith("score_")}


def check_interrupted_study(run_twinfer, twinfer_binary, gateway, model, scans, directory):
    """Kills the command twice and the gateway once, and activates another version meanwhile. Returns the rows."""
    cluster, output = gateway.cluster, directory / "study.csv"
    version = cluster.publish_model(model)
    arguments = list_arguments(gateway, scans, output, "--concurrency", "8")
    for row_count in [40, 120]:
        with subprocess.Popen([twinfer_binary, *arguments]) as study:
            try:
                wait_until(lambda count=row_count: output.exists() and output.read_bytes().count(b"\n") > count, 600)
            finally:
                study.kill()
        assert study.returncode == -signal.SIGKILL
        output.write_bytes(output.read_bytes()[:-700])  # As after a power loss.
    wait_until(
        lambda: (
            gateway.get_metric("ended_requests_total") == gateway.get_metric('submissions_total{outcome="accepted"}')
        ),
        120,
    )
    cluster.kill_node("gateway0")
    assert "Connection refused" in run_twinfer(*arguments, check=False).stderr
    cluster.publish_model(compile_linear_model(run_twinfer, directory, "chest", seed=2))
    cluster.restart_node("gateway0")
    run_twinfer(*arguments)
    assert f"{SCAN_COUNT} already in" in run_twinfer(*arguments).stdout

    rows = read_rows(output)
    references = compute_references(run_twinfer, model, [scans])
    assert len(rows) == SCAN_COUNT
    assert {row["scan"]: select_scores(row) for row in rows} == {
        str(path): result["scores"] for path, result in references.items()
    }
    assert {row["model_version"] for row in rows} == {version}
    assert cluster.get_metric(SERVER, "twinfer_accepted_attempts_total") == SCAN_COUNT
    assert {gateway.wait_for_result(row["request_id"])["priority"] for row in rows} == {"backfill"}
    assert (gateway.pacs.offered_reports, gateway.get_metric("undelivered_result_count")) == ([], 0)
    return rows


def test_interrupted_study_repeats_no_scan(run_twinfer, twinfer_binary, start_cluster_on_each_spool, tmp_path):
    (tmp_path / "scans").mkdir()
    datasets = [create_scan(seed, PatientID=f"{seed:05}") for seed in range(SCAN_COUNT)]
    for dataset in datasets:
        write_dataset(dataset, tmp_path / "scans" / dataset.PatientID)
    model = compile_linear_model(run_twinfer, tmp_path, "chest", seed=1)

    def start_slow_cluster(**flags):
        return start_cluster_on_each_spool(**flags | {"round_trip_ms": 40})

    with start_reporting_gateway(run_twinfer, start_slow_cluster, tmp_path, ["canary_fraction=0"]) as gateway:
        rows = check_interrupted_study(run_twinfer, twinfer_binary, gateway, model, tmp_path / "scans", tmp_path)
    assert {
        (row["scan"][-5:], row["patient_id"], row["study_instance_uid"], row["sop_instance_uid"]) for row in rows
    } == {
        (dataset.PatientID, dataset.PatientID, dataset.StudyInstanceUID, dataset.SOPInstanceUID) for dataset in datasets
    }


def test_interrupted_study_of_the_real_scans(
    run_twinfer, twinfer_binary, start_cluster_on_each_spool, shared_data, tmp_path
):
    model, _ = compile_chest_model(run_twinfer, tmp_path, 16)
    with start_reporting_gateway(run_twinfer, start_cluster_on_each_spool, tmp_path, ["canary_fraction=0"]) as gateway:
        check_interrupted_study(run_twinfer, twinfer_binary, gateway, model, shared_data / "scans/test", tmp_path)


@pytest.fixture(scope="module")
def gateway(run_twinfer, start_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("study")
    settings = ["canary_fraction=0", "http.max_body_mib=1"]
    with start_reporting_gateway(run_twinfer, start_cluster, directory, settings) as running_gateway:
        yield running_gateway


@pytest.mark.filterwarnings("ignore:Invalid value for VR")
def test_patient_text_stays_text_and_bad_files_get_their_cause(run_twinfer, gateway, tmp_path):
    cases = [  # The character set, the name, and its cell if that differs.
        ("ISO_IR 100", 'Müller, "Jo"^O\'Neil', None),
        ("ISO_IR 144", "Иванов^Иван", None),
        (["", "ISO 2022 IR 87"], "Yamada^Tarou=山田^太郎", None),
        ("GB18030", "王^小东", None),
        ("ISO_IR 192", "=1+1", "'=1+1"),
        ("ISO_IR 192", "@SUM(1);-2", "'@SUM(1);'-2"),
        ("ISO_IR 192", "a\r\n=b", "a\\x0d\\x0a=b"),
    ]
    for index, (character_set, name, _) in enumerate(cases):
        write_dataset(create_scan(index, SpecificCharacterSet=character_set, PatientName=name), tmp_path / str(index))
    write_dataset(create_scan(ViewPosition="LL", PatientID="+49"), tmp_path / "a_lateral")
    for name, contents in [("b_empty", b""), ("c_large", bytes(20 << 20)), ("d_text", b"notes")]:
        (tmp_path / name).write_bytes(contents)
    arguments = list_arguments(gateway, tmp_path, tmp_path / "study.csv")
    assert "7 succeeded, 4 excluded" in run_twinfer(*arguments).stdout
    assert "11 scans" in run_twinfer(*arguments).stdout
    *rows, lateral, empty, large, text = sorted(read_rows(tmp_path / "study.csv"), key=lambda row: row["scan"])
    assert [row["patient_name"] for row in rows] == [cell or name for _, name, cell in cases]
    assert (lateral["status"], lateral["patient_id"], lateral["score_finding_0"]) == ("excluded", "'+49", "")
    for row, cause in [(lateral, "ineligible (view)"), (empty, "empty"), (large, "max_body_mib"), (text, "PNG")]:
        assert cause in row["error"]
    assert (tmp_path / "study.csv").stat().st_mode & 0o077 == 0


def test_file_that_was_saved_again_resumes_or_is_refused_unchanged(run_twinfer, gateway, tmp_path):
    scans, output = write_scans(tmp_path / "scans", 4), tmp_path / "study.csv"
    shutil.copy(scans / "000.png", scans / "copy.png")
    run_twinfer(*list_arguments(gateway, scans, output))
    rows = read_rows(output)
    attempt_count = gateway.cluster.get_metric(SERVER, "twinfer_accepted_attempts_total")
    arguments = list_arguments(gateway, scans.rename(tmp_path / "moved"), output)

    def save_rows(saved_rows, encoding="utf-8", **dialect):
        text = io.StringIO()
        csv.writer(text, **dialect).writerows([rows[0].keys(), *(row.values() for row in saved_rows)])
        output.write_bytes(text.getvalue().rstrip().encode(encoding))

    save_rows(reversed(rows[1:]), quoting=csv.QUOTE_ALL, lineterminator="\n")
    assert "4 already in" in run_twinfer(*arguments).stdout
    assert sorted(row["request_id"] for row in read_rows(output)) == sorted(row["request_id"] for row in rows)
    for changed_rows, options, message in [
        ([rows[0] | {"score_finding_0": "0.1"}, *rows[1:]], {}, "line 2 does not match"),
        (rows, {"delimiter": ";"}, "comma-separated header"),
        (rows, {"encoding": "utf-16"}, "comma-separated header"),
    ]:
        save_rows(changed_rows, **options)
        contents = output.read_bytes()
        assert message in run_twinfer(*arguments, check=False).stderr
        assert output.read_bytes() == contents
    output.unlink()
    assert "5 succeeded" in run_twinfer(*arguments).stdout
    assert gateway.cluster.get_metric(SERVER, "twinfer_accepted_attempts_total") == attempt_count


def test_running_study_outlasts_a_restart_and_resumes_a_cancelled_scan(run_twinfer, twinfer_binary, gateway, tmp_path):
    for seed in range(3):
        write_dataset(create_scan(seed, PatientID=f"RESTART{seed}"), tmp_path / str(seed))
    arguments = list_arguments(gateway, tmp_path, tmp_path / "study.csv")
    assert gateway.send_request("/v2/models/chest").status == 200
    gateway.cluster.kill_node(SERVER)
    with subprocess.Popen([twinfer_binary, *arguments], stderr=subprocess.PIPE, text=True) as study:
        try:
            wait_until(lambda: gateway.get_metric("pending_request_count") == 3)
            gateway.run_requests_command("cancel", "--patient-id", "RESTART1")
            gateway.cluster.kill_node("gateway0")
            gateway.cluster.restart_nodes([SERVER, "gateway0"])
            error = study.communicate(timeout=120)[1]
        finally:
            study.kill()
    assert all(text in error for text in [f"{tmp_path}/1: cancelled by anonymous", "1 scans have no row"])
    assert "2 already in" in run_twinfer(*arguments).stdout
    assert len(read_rows(tmp_path / "study.csv")) == 3


def test_study_of_a_replaced_version_has_its_scores_and_findings(run_twinfer, gateway, tmp_path):
    scans, output = write_scans(tmp_path / "scans", 8), tmp_path / "study.csv"
    flags = ["--thresholds", "none,0.001,0.999" + ",none" * 5]
    models = [compile_linear_model(run_twinfer, tmp_path, "chest", seed=seed, flags=flags) for seed in (1, 2)]
    replaced_version, active_version = map(gateway.cluster.publish_model, models)
    run_twinfer(*list_arguments(gateway, scans, output, "--version", replaced_version))
    references = compute_references(run_twinfer, models[0], [scans])
    rows = sorted(read_rows(output), key=lambda row: row["scan"])
    assert list(map(select_scores, rows)) == [reference["scores"] for reference in references.values()]
    findings = [{name: value for name, value in row.items() if name.startswith("finding_")} for row in rows]
    assert findings == [{"finding_finding_1": "1", "finding_finding_2": "0"}] * len(rows)
    result = run_twinfer(*list_arguments(gateway, scans, output, "--version", active_version), check=False)
    assert f"belongs to version {replaced_version}" in result.stderr
    wait_until(lambda: gateway.send_request("/v2/models/chest").json["versions"] == [active_version])


def test_changed_scan_gets_no_second_row(run_twinfer, gateway, tmp_path):
    scan, output = tmp_path / "scan.dcm", tmp_path / "study.csv"
    output.touch()
    output.chmod(0o644)
    arguments = list_arguments(gateway, write_dataset(create_scan(PatientID="WRONG"), scan), output)
    run_twinfer(*arguments)
    assert output.stat().st_mode & 0o077 == 0
    contents = output.read_bytes()
    write_dataset(create_scan(PatientID="RIGHT"), scan)
    result = run_twinfer(*arguments, check=False)
    assert (result.returncode, output.read_bytes()) == (1, contents)
    assert f"{scan}: the file has changed" in result.stderr
    output.write_bytes(contents.splitlines(keepends=True)[0])
    run_twinfer(*arguments)
    assert [row["patient_id"] for row in read_rows(output)] == ["RIGHT"]


@pytest.mark.parametrize("is_moved", [False, True])
def test_changed_scan_is_found_under_another_path(is_moved, run_twinfer, gateway, tmp_path):
    directory, output, scan = tmp_path / "scans", tmp_path / "study.csv", create_scan(PatientID="WRONG")
    directory.mkdir()
    write_dataset(scan, directory / "scan.dcm")
    run_twinfer(*list_arguments(gateway, directory, output))
    scan.PatientID = "RIGHT"
    write_dataset(scan, directory / "scan.dcm")
    other_path = directory.rename(tmp_path / "moved") if is_moved else f"{directory}/../scans"
    result = run_twinfer(*list_arguments(gateway, other_path, output), check=False)
    assert (result.returncode, len(read_rows(output))) == (1, 1)
    assert "scan.dcm: the file has changed" in result.stderr


@pytest.mark.parametrize("keeps_former_file", [False, True])
def test_corrected_scan_is_found_under_another_name(keeps_former_file, run_twinfer, gateway, tmp_path):
    former_path, output, scan = tmp_path / "WRONG.dcm", tmp_path / "study.csv", create_scan(PatientID="WRONG")
    run_twinfer(*list_arguments(gateway, write_dataset(scan, former_path), output))
    if not keeps_former_file:
        former_path.unlink()
    scan.PatientID = "RIGHT"
    result = run_twinfer(*list_arguments(gateway, write_dataset(scan, tmp_path / "RIGHT.dcm"), output), check=False)
    assert (result.returncode, len(read_rows(output))) == (1, 1)
    assert f"RIGHT.dcm: the file has changed since its SOP Instance UID got the row of {former_path}" in result.stderr


def test_moved_archive_with_a_repeated_uid_resumes(run_twinfer, gateway, tmp_path):
    directory, output = tmp_path / "scans", tmp_path / "study.csv"
    directory.mkdir()
    for seed in range(3):
        write_dataset(create_scan(seed, PatientID=f"P{seed}", SOPInstanceUID="1.2.3"), directory / f"{seed}.dcm")
    run_twinfer(*list_arguments(gateway, directory / "0.dcm", output))
    run_twinfer(*list_arguments(gateway, directory.rename(tmp_path / "moved"), output))
    assert sorted(row["patient_id"] for row in read_rows(output)) == ["P0", "P1", "P2"]


def test_correction_of_an_instance_with_two_files_is_found(run_twinfer, gateway, tmp_path):
    output, scan = tmp_path / "study.csv", create_scan(PatientID="WRONG")
    for name in ("first", "second"):
        scan.ImageComments = name
        run_twinfer(*list_arguments(gateway, write_dataset(scan, tmp_path / f"{name}.dcm"), output))
    scan.PatientID = "RIGHT"
    result = run_twinfer(*list_arguments(gateway, write_dataset(scan, tmp_path / "RIGHT.dcm"), output), check=False)
    assert (result.returncode, len(read_rows(output))) == (1, 2)
    assert "RIGHT.dcm: the file has changed since its SOP Instance UID got the row of" in result.stderr


def test_reused_directory_confuses_no_two_patients(run_twinfer, gateway, tmp_path, monkeypatch):
    directory, output = tmp_path / "incoming", tmp_path / "study.csv"
    directory.mkdir()
    monkeypatch.chdir(directory)
    for seed, path in enumerate([".", directory]):
        write_dataset(create_scan(seed, PatientID=f"P{seed}"), directory / "IM1.dcm")
        run_twinfer(*list_arguments(gateway, path, output))
    assert [row["patient_id"] for row in read_rows(output)] == ["P0", "P1"]


def test_a_changed_working_directory_confuses_no_two_files(run_twinfer, gateway, tmp_path, monkeypatch):
    output = tmp_path / "study.csv"
    for name, path in (("first", "scans"), ("second", tmp_path / "second/scans")):
        (tmp_path / name / "scans").mkdir(parents=True)
        (tmp_path / name / "scans/000.png").write_text(name)
        monkeypatch.chdir(tmp_path / name)
        run_twinfer(*list_arguments(gateway, path, output))
    assert [row["status"] for row in read_rows(output)] == ["excluded"] * 2


@pytest.mark.parametrize("directory_name", ["scans", "link"])
def test_changed_files_without_a_uid_are_found_under_an_absolute_path(
    directory_name, run_twinfer, gateway, tmp_path, monkeypatch
):
    scans, output = write_scans(tmp_path / "scans", 2), tmp_path / "study.csv"
    (tmp_path / "link").symlink_to("scans")
    contents = (scans / "001.png").read_bytes()
    (scans / "001.png").write_bytes(b"")
    monkeypatch.chdir(tmp_path)
    run_twinfer(*list_arguments(gateway, "scans", output))
    for scan in scans.iterdir():
        scan.write_bytes(contents)
    result = run_twinfer(*list_arguments(gateway, tmp_path / directory_name, output), check=False)
    assert (result.returncode, [row["status"] for row in read_rows(output)]) == (1, ["succeeded"] * 2)
    assert "000.png: the file has changed since it got its row" in result.stderr


def test_repaired_file_without_a_uid_is_found_without_its_symlink(run_twinfer, gateway, tmp_path):
    scans, output = write_scans(tmp_path / "scans", 2), tmp_path / "study.csv"
    (tmp_path / "link").symlink_to("scans")
    contents = (scans / "001.png").read_bytes()
    (scans / "001.png").write_bytes(b"")
    run_twinfer(*list_arguments(gateway, tmp_path / "link", output))
    (scans / "001.png").write_bytes(contents)
    run_twinfer(*list_arguments(gateway, scans, output))
    assert [row["status"] for row in read_rows(output)] == ["succeeded"] * 2


def test_a_repointed_symlink_confuses_no_two_files(run_twinfer, gateway, tmp_path):
    output, link = tmp_path / "study.csv", tmp_path / "latest"
    for month in ("jan", "feb"):
        (tmp_path / month).mkdir()
        for index in (1, 2):
            write_dataset(create_scan(PatientID=f"{month}{index}"), tmp_path / month / f"IM{index}")
    (tmp_path / "jan/IM2").write_bytes(b"")
    link.symlink_to("jan")
    run_twinfer(*list_arguments(gateway, link, output))
    link.unlink()
    link.symlink_to("feb")
    run_twinfer(*list_arguments(gateway, tmp_path / "feb", output))
    assert sorted(row["patient_id"] for row in read_rows(output)) == ["", "feb1", "feb2", "jan1"]


def test_repaired_file_gets_a_row_instead_of_its_exclusion(run_twinfer, gateway, tmp_path):
    scans, output = [tmp_path / f"scans/{name}.dcm" for name in ("broken", "repaired", "valid")], tmp_path / "link.csv"
    output.symlink_to(tmp_path / "study.csv")
    scans[0].parent.mkdir()
    contents = write_dataset(dataset := create_scan(), scans[2]).read_bytes()
    for scan in scans[:2]:
        scan.write_bytes(contents[:-100])
    arguments = list_arguments(gateway, scans[0].parent, output)
    run_twinfer(*arguments)
    unchanged_rows = [row for row in read_rows(output) if row["scan"] != str(scans[1])]
    dataset.PatientID = "REPAIRED"
    write_dataset(dataset, scans[1])
    assert "2 already in" in run_twinfer(*arguments).stdout
    *rows, last_row = read_rows(tmp_path / "study.csv")
    assert (rows, last_row["status"], last_row["patient_id"]) == (unchanged_rows, "succeeded", "REPAIRED")
    assert "3 already in" in run_twinfer(*arguments).stdout


@pytest.mark.parametrize("kept_byte_count", [0, -100], ids=["without_uid", "with_uid"])
@pytest.mark.parametrize("is_same_archive", [True, False])
def test_exclusion_is_replaced_after_a_move_of_its_own_archive(
    kept_byte_count, is_same_archive, run_twinfer, gateway, tmp_path
):
    def write_archive(name, datasets):
        for index, dataset in enumerate(datasets):
            (tmp_path / name / str(index)).mkdir(parents=True)
            write_dataset(dataset, tmp_path / name / str(index) / "IM1")
        return tmp_path / name

    datasets, output = [create_scan(seed) for seed in range(4)], tmp_path / "study.csv"
    archive = write_archive("old", datasets[:2])
    (archive / "0/IM1").write_bytes((archive / "0/IM1").read_bytes()[:kept_byte_count])
    assert "1 succeeded, 1 excluded" in run_twinfer(*list_arguments(gateway, archive, output)).stdout
    shutil.rmtree(archive)
    arguments = list_arguments(gateway, write_archive("new", datasets[:2] if is_same_archive else datasets[2:]), output)
    run_twinfer(*arguments)
    assert "2 already in" in run_twinfer(*arguments).stdout
    expected = ["succeeded"] * 2 if is_same_archive else ["excluded", *["succeeded"] * 3]
    assert sorted(row["status"] for row in read_rows(output)) == expected


def test_another_instance_keeps_the_exclusion_at_its_path(run_twinfer, gateway, tmp_path):
    scan, output = tmp_path / "scan.dcm", tmp_path / "study.csv"
    run_twinfer(*list_arguments(gateway, write_dataset(create_scan(PatientID="A", ViewPosition="LL"), scan), output))
    result = run_twinfer(*list_arguments(gateway, write_dataset(create_scan(PatientID="B"), scan), output), check=False)
    assert (result.returncode, [(row["patient_id"], row["status"]) for row in read_rows(output)]) == (
        1,
        [("A", "excluded")],
    )


class MetadataHandler(http.server.BaseHTTPRequestHandler):
    def send_json(self, status, document):
        body = json.dumps(document).encode()
        self.wfile.write(b"HTTP/1.1 %d -\r\nContent-Length: %d\r\n\r\n%s" % (status, len(body), body))

    def do_GET(self):
        self.send_json(200, {"labels": ["finding"], "versions": ["0" * 32]})


@contextlib.contextmanager
def serve_requests(handler):
    with http.server.HTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield types.SimpleNamespace(url=f"http://127.0.0.1:{server.server_port}")
        finally:
            server.shutdown()


def test_refusal_before_the_end_of_the_upload_excludes_the_file(run_twinfer, tmp_path):
    class RefusingGateway(MetadataHandler):
        def do_POST(self):
            self.send_json(413, {"error": "above max_body_mib"})

    scan, output = tmp_path / "large", tmp_path / "study.csv"
    with scan.open("wb") as file:
        file.truncate(64 << 20)
    with serve_requests(RefusingGateway) as gateway:
        run_twinfer(*list_arguments(gateway, scan, output, "--outage-timeout-s", 5))
    assert [(row["status"], row["error"]) for row in read_rows(output)] == [("excluded", "above max_body_mib")]


def test_stored_result_without_a_range_check_is_evaluated_again(run_twinfer, tmp_path):
    keys = []

    class UpgradedGateway(MetadataHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            keys.append(self.headers["Idempotency-Key"])
            stored_result = {"is_out_of_range": None, "scores": {"finding": 0.017}}
            result = stored_result if keys[-1] == keys[0] else {"is_out_of_range": True}
            self.send_json(202, {"request_id": "1" * 32, "status": "succeeded", **result})

    (scan := tmp_path / "scan").write_text("scan")
    with serve_requests(UpgradedGateway) as gateway:
        run_twinfer(*list_arguments(gateway, scan, tmp_path / "study.csv"))
    (row,) = read_rows(tmp_path / "study.csv")
    assert row["score_finding"] == "" and row["error"].startswith("is_out_of_range")


def test_silent_gateway_ends_the_study_after_one_response_timeout(run_twinfer, tmp_path):
    class SilentGateway(MetadataHandler):
        def do_POST(self):
            self.rfile.read()

    (tmp_path / "scan").write_text("scan")
    with serve_requests(SilentGateway) as gateway:
        start_time_s = time.monotonic()
        arguments = list_arguments(gateway, tmp_path / "scan", tmp_path / "study.csv", "--outage-timeout-s", 5)
        assert "timeout" in run_twinfer(*arguments, check=False).stderr
    assert time.monotonic() - start_time_s < 60
