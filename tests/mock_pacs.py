"""A scriptable PACS and a sender, on pynetdicom, with a gateway that serves a linear model between them."""

import contextlib
import copy
import json
import threading

import numpy as np
import pynetdicom
from conftest import wait_until
from gateway_client import Gateway
from harness.dicom_files import create_image_dataset
from harness.pacs_index import PENDING, UID_KEYWORDS, PacsIndex
from harness.resending import get_error_comment, resend_delayed_message
from pydicom import uid
from pynetdicom.sop_class import StudyRootQueryRetrieveInformationModelGet
from small_models import IMAGE_SIZE, compile_linear_model, generate_image

SUCCESS, OUT_OF_RESOURCES, CANNOT_UNDERSTAND = 0x0000, 0xA700, 0xC000
MEDIUM_PRIORITY, HIGH_PRIORITY, LOW_PRIORITY = 0, 1, 2
LIVE_TITLE, BACKFILL_TITLE, URGENT_TITLE = "STORESCU", "ARCHIVE", "EMERGENCY"


def create_scan(seed=0, **attributes):
    return create_image_dataset(np.asarray(generate_image(IMAGE_SIZE, IMAGE_SIZE, seed=seed)), 8, **attributes)


def request_association(entity, port, pacs=None, ae_title="TWINFER", **association_options):
    """The association only sends. pynetdicom's reactor thread, which polls for requests, could otherwise take a
    response before it has paused, and the sender would time out. `pacs` gets each image first."""
    association = entity.associate("127.0.0.1", port, ae_title=ae_title, **association_options)
    get_message = association.dimse.get_msg
    association.dimse.get_msg = lambda block: get_message(block) if block else (None, None)
    send_c_store = association.send_c_store

    def archive_and_send(instance, **options):
        if pacs is not None:
            pacs.index.receive_image(instance)
        return resend_delayed_message(lambda: send_c_store(instance, **options), get_error_comment)

    association.send_c_store = archive_and_send
    return association


class MockPacs:
    """Answers with `select_status(report)`, which may block on `is_released`. Answers queries from `index`.

    An attempt keeps the `select_status` of its IMAGE query. So if a test refuses reports, corrects an image, and then
    accepts reports, an attempt that has begun before the correction stores nothing.
    """

    def __init__(self, max_association_count, **options):
        self.offered_reports, self.stored_reports = [], []
        self.select_status = lambda _: SUCCESS
        self.index = PacsIndex()
        self.is_released = threading.Event()
        self.server = self.index.start_server(("127.0.0.1", 0), self.handle_store, max_association_count, **options)
        self.server.bind(pynetdicom.evt.EVT_C_FIND, self.handle_find)

    def allow_retrieval(self):
        """Serves C-GET for the instances that `index` gets from now on. `retrieval_status` can refuse it."""
        self.files, self.retrievals, self.retrieval_status = {}, [], SUCCESS
        add_instances = self.index.add_instances

        def add_files(*instances):
            self.files |= {instance.SOPInstanceUID: copy.deepcopy(instance) for instance in instances}
            add_instances(*instances)

        self.index.add_instances = add_files
        for context in self.server.contexts:
            context.scu_role = context.scp_role = True
        self.server.contexts.append(pynetdicom.build_context(StudyRootQueryRetrieveInformationModelGet))
        self.server.bind(pynetdicom.evt.EVT_C_GET, self.handle_get)

    def handle_get(self, event):
        self.retrievals.append(request := event.identifier)
        entries = [
            entry
            for entry in self.index.list_instances(request.StudyInstanceUID)
            if all(request.get(keyword) in (None, entry.get(keyword)) for keyword in UID_KEYWORDS)
        ]
        yield len(entries)
        for entry in entries:
            is_allowed = self.retrieval_status == SUCCESS
            yield (PENDING, self.files[entry.SOPInstanceUID]) if is_allowed else (self.retrieval_status, None)

    def handle_find(self, event):
        if event.identifier.QueryRetrieveLevel == "IMAGE":
            event.assoc.select_status = self.select_status
        return self.index.handle_find(event)

    def handle_store(self, event):
        event.dataset.file_meta = event.file_meta
        self.offered_reports.append(event.dataset)
        status = getattr(event.assoc, "select_status", self.select_status)(event.dataset)
        if status == SUCCESS:
            self.index.add_instances(event.dataset)
            self.stored_reports.append(event.dataset)
        return status

    def find_reports(self, scan):
        return [report for report in self.stored_reports if report.StudyInstanceUID == scan.StudyInstanceUID]

    def wait_for_report(self, scan, timeout_s=60):
        return wait_until(lambda: self.find_reports(scan), timeout_s)[0]


class ReportingGateway(Gateway):
    """`pacs` gets each image that this object sends, before the gateway. See PacsIndex.receive_image()."""

    def __init__(self, cluster, pacs, name="gateway0"):
        super().__init__(cluster, name)
        self.pacs, self.name = pacs, name
        self.port = cluster.get_node(name)["dicom_port"]

    def send_request(self, path, body=None, headers=None, method=None):
        if path.startswith("/dicomweb/studies") and body and self.pacs:
            self.pacs.index.receive_stow_body(body, (headers or {}).get("Content-Type", ""))
        return super().send_request(path, body, headers, method)

    @contextlib.contextmanager
    def open_association(self, ae_title=LIVE_TITLE, sop_class=uid.ComputedRadiographyImageStorage):
        entity = pynetdicom.AE(ae_title)
        entity.add_requested_context(sop_class, uid.ExplicitVRLittleEndian)
        association = request_association(entity, self.port, self.pacs)
        try:
            yield association
        finally:
            association.release()

    def store_scans(self, scans, ae_title=LIVE_TITLE, priority=MEDIUM_PRIORITY):
        with self.open_association(ae_title) as association:
            for scan in scans:
                response = association.send_c_store(scan, priority=priority)
                assert response.Status == SUCCESS, response

    def get_metric(self, name):
        return self.cluster.get_metric(self.name, f"twinfer_gateway_{name}")

    def wait_for_deferral(self, scan):
        """Returns why the PACS has not confirmed the image of a report in the study of `scan`.

        Fails if the PACS has stored a report or an overlay for that study and patient.
        """

        def find_cause():
            assert scan.PatientID not in [report.PatientID for report in self.pacs.find_reports(scan)]
            selector = json.dumps({"study_instance_uid": scan.StudyInstanceUID})
            requests = self.send_request("/v1/requests/find", selector).json["requests"]
            request_ids = [request["request_id"] for request in requests]
            for report in self.send_request("/v1/reports").json["reports"]:
                is_refused = (report["last_error"] or "").endswith(f"answered with status {OUT_OF_RESOURCES:04X}")
                if report["last_error"] and not is_refused and report["request_id"] in request_ids:
                    return report["last_error"]
            return None

        return wait_until(find_cause, 120)

    def wait_for_outcomes(self):
        wait_until(lambda: self.get_metric("pending_request_count") == 0, 120)


@contextlib.contextmanager
def start_reporting_gateway(run_twinfer, start_cluster, directory, settings=(), pacs_association_count=64, model=None):
    model = model or compile_linear_model(run_twinfer, directory, "chest")
    pacs = MockPacs(pacs_association_count)
    settings = [
        f"dicom.reports.address=127.0.0.1:{pacs.server.server_address[1]}",
        "dicom.reports.ae_title=PACS",
        f'dicom.backfill_ae_titles=["{BACKFILL_TITLE}"]',
        *settings,
    ]
    try:
        with start_cluster(gateways=1, dealers=2, round_trip_ms=0, bandwidth_mbit_s=0, gateway_set=settings) as cluster:
            cluster.publish_model(model)
            yield ReportingGateway(cluster, pacs)
    finally:
        pacs.is_released.set()
        pacs.server.shutdown()
