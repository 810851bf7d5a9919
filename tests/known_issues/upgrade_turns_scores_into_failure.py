"""A scan that 0.1.0 has scored with a model without labels is reported as "not scored" after the upgrade.

Its report is undelivered at the upgrade. With --control, the model has labels.
"""

import json
import time

from operations_support import Gateway, create_scan, get_released_program, reserve_pacs, run_script, start_cluster
from operator_support import upgrade_with_administrator, wait_for_reports
from small_models import compile_linear_model


def check_promise(directory, is_control):
    def run_compiler(*arguments):
        def is_omitted(text):
            return text == "--colour" or (not is_control and text.startswith(("--labels", "finding_0")))

        return get_released_program().run_process(*(text for text in map(str, arguments) if not is_omitted(text)))

    with reserve_pacs() as pacs:
        settings, released = pacs.get_gateway_settings(), get_released_program()
        with start_cluster(directory, "--gateways", 1, gateway_settings=settings, program=released) as cluster:
            cluster.publish_model(compile_linear_model(run_compiler, directory, "chest"))
            gateway = Gateway(cluster)
            gateway.store_scans([create_scan(PatientID="PATIENT")])
            time.sleep(2)
            gateway.wait_for_outcomes()
            upgrade_with_administrator(gateway)
            pacs.start_server()
            wait_for_reports(gateway)
            matches = json.loads(gateway.run_requests_command("find", "--patient-id", "PATIENT", "--json").stdout)
            descriptions = [report.SeriesDescription for report in pacs.reports]
            return "Model failure: no scores" not in descriptions, (
                f"the request has {matches['requests'][0]['status']}, and the PACS has {descriptions}"
            )


run_script(check_promise)
