"""`spool recover` says that a pending request of a shadow model "has lost its report", although it never had one.

The spool is intact. The command exits with 1 and asks for scans again, without their UIDs. With --control, the
PACS is a destination of the model.
"""

from mock_pacs import ReportingGateway, create_scan
from operator_support import run_script, run_twinfer, start_cluster, start_pacs, stop_nodes, wait_for_deliveries
from small_models import compile_linear_model


def check_promise(directory, is_control):
    with start_pacs() as pacs:
        settings = [*pacs.gateway_settings, 'dicom.models=["chest", "shadow"]']
        settings += [] if is_control else ['dicom.reports.models=["chest"]']
        with start_cluster(directory, "--dealers", 2, "--gateways", 1, gateway_settings=settings) as cluster:
            for name in ("chest", "shadow"):
                cluster.publish_model(compile_linear_model(run_twinfer, directory, name))
            gateway = ReportingGateway(cluster, pacs)
            gateway.store_scans([create_scan()])
            wait_for_deliveries(gateway)
            stop_nodes(cluster, "pair0-party0")
            gateway.store_scans([create_scan(seed) for seed in (1, 2, 3)])
            stop_nodes(cluster, gateway.name)
            recovery = run_twinfer("spool", "recover", "--config", gateway.config_file, check=False)
    print(recovery.stdout, end="")
    loss_count = recovery.stdout.count("has lost its")
    return (
        recovery.returncode == 0,
        f"the recovery of an intact spool exits with {recovery.returncode}, and lists {loss_count} losses",
    )


run_script(check_promise)
