"""Shared code of the scripts about backups and the runbook."""

import contextlib
import shutil
import time

from operations_support import (
    Gateway,
    reserve_pacs,
    run_twinfer,
    start_cluster,
    stop_node,
)
from small_models import compile_linear_model


@contextlib.contextmanager
def start_hospital(directory, *flags, settings=()):
    """Yields a cluster with the model `chest`, its gateway, and a stopped PACS."""
    with reserve_pacs() as pacs:
        settings = [*pacs.get_gateway_settings(), *settings]
        with start_cluster(directory, "--dealers", 1, "--gateways", 1, *flags, gateway_settings=settings) as cluster:
            cluster.active_version = cluster.publish_model(compile_linear_model(run_twinfer, directory, "chest"))
            yield cluster, Gateway(cluster), pacs


def back_up_spool(gateway, backup_directory, restarts_gateway=True):
    """docs/guides/spool.md: "stop the gateway and copy the whole directory"."""
    stop_node(gateway.cluster, gateway.name)
    shutil.copytree(gateway.data_directory, backup_directory)
    if restarts_gateway:
        gateway.cluster.restart_node(gateway.name)


def restore_spool(gateway, backup_directory):
    """Steps 1 to 3 of "Restore a backup". The gateway stays stopped."""
    stop_node(gateway.cluster, gateway.name)
    shutil.rmtree(gateway.data_directory)
    shutil.copytree(backup_directory, gateway.data_directory)
    run_twinfer("spool", "mark-restored", "--config", gateway.config_file)


def restore_or_stop(gateway, backup_directory, is_control):
    stop_node(gateway.cluster, gateway.name) if is_control else restore_spool(gateway, backup_directory)


def wait_for_reports(gateway, timeout_s=40):
    time.sleep(1)
    gateway.wait_for_outcomes()
    gateway.wait_for_deliveries(timeout_s)
