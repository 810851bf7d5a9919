"""The phases of a run."""

import random
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from harness.programs import Program
from harness.record.deployment.models import MODEL_NAMES, REVISION_COUNT, compile_model
from harness.record.deployment.nodes import Deployment
from harness.record.driver.direct_clients import run_infer_clients, run_load_client
from harness.record.driver.fault_injector import FaultInjector
from harness.record.driver.final_state import record_audits, record_final_state, wait_at_most, wait_for_gateways
from harness.record.driver.race_story import RaceStory
from harness.record.driver.recorder import Recorder
from harness.record.driver.story import Story
from harness.record.driver.study_story import StudyStory
from harness.record.driver.upload_story import UploadStory
from harness.record.driver.vendor import Vendor
from harness.record.options import RECHECK_INTERVAL_S, RunOptions

MAX_OPEN_STORY_COUNT = 400
STORY_TYPES: list[Callable[[Recorder, int], Story]] = [StudyStory, UploadStory, RaceStory]


def supervise_node(recorder: Recorder, name: str) -> None:
    """Samples the node's readiness, and restarts it after an exit, as systemd does."""
    process = recorder.deployment.processes[name]
    while not recorder.has_ended.wait(0.5):
        if (child := process.child).poll() is not None and process.is_expected_to_run and child is process.child:
            recorder.record_event(
                "exit",
                name=name,
                exit_code=child.returncode,
                log=process.log_path.read_text(errors="replace")[-900:],
            )
            time.sleep(0.5)
            if process.is_expected_to_run and child is process.child:
                process.start_process()
        recorder.record_event(
            "sample", name=name, is_ready=recorder.deployment.is_ready(name), peak_mib=process.read_peak_memory_mib()
        )


def prepare_load(recorder: Recorder, vendor: Vendor, injector: FaultInjector) -> None:
    """Publishes the models, and copies each server's disk for a later rollback."""
    options, deployment = recorder.options, recorder.deployment
    deployment.control_peers(allows_retrieval=options.retrieval)
    recorder.record_event(
        "options",
        allows_retrieval=options.retrieval,
        recheck_interval_s=RECHECK_INTERVAL_S,
        spool=deployment.spool,
        dealer_count=options.dealers,
        seed=options.seed,
        live_timeout_s=options.live_timeout_s,
        canary_fraction=deployment.configurations["gateway0"]["canary_fraction"],
        memory_limit_mib=options.memory_limit_mib,
        hospitals={name: deployment.get_hospital(name) for name in deployment.gateway_names},
    )
    for model in MODEL_NAMES:
        for revision in range(REVISION_COUNT):
            compile_model(deployment.program, deployment.directory / "models", model, revision)
        vendor.publish_version(model)
        deployment.wait_for_model(model)
    for name in deployment.server_names:
        for _ in injector.pause_processes([name]):
            time.sleep(0.05)
            injector.copy_disk(name)


def run_load(recorder: Recorder, vendor: Vendor, injector: FaultInjector) -> None:
    options, stories, generator = recorder.options, injector.stories, random.Random(recorder.options.seed)
    recorder.record_event("load_start")
    threads = [
        recorder.start_thread(function)
        for function in (vendor.run_changes, partial(run_infer_clients, recorder), partial(run_load_client, recorder))
    ]
    fault_threads = [recorder.start_thread(injector.run_faults) for _ in range(options.simultaneous_fault_count)]
    start_s, offset_s = time.time(), 0.0
    while offset_s < options.duration_s:
        is_burst = 8 <= offset_s % 20 < 12
        offset_s += generator.expovariate(options.rate * (3 if is_burst else 0.5))
        time.sleep(max(start_s + offset_s - time.time(), 0))
        if len(threads := [thread for thread in threads if thread.is_alive()]) < MAX_OPEN_STORY_COUNT:
            stories.append(
                generator.choices(
                    STORY_TYPES, [*options.story_weights[:2], options.story_weights[2] * (not options.restores)]
                )[0](recorder, len(stories) + 1)
            )
            threads.append(recorder.start_thread(stories[-1].run_story))
    recorder.has_load_ended.set()
    for thread in fault_threads:
        thread.join(120)
    recorder.record_event("faults_end")
    wait_at_most(lambda: not any(thread.is_alive() for thread in threads), 150)


def write_record(program: Program, directory: Path, options: RunOptions) -> None:
    """The seed fixes the scans and the faults, but not their interleaving."""
    with Deployment(program, directory, options) as deployment:
        recorder = Recorder(deployment)
        stories: list[Story] = []
        vendor, injector = Vendor(recorder), FaultInjector(recorder, stories)
        prepare_load(recorder, vendor, injector)
        supervisors = [recorder.start_thread(supervise_node, recorder, name) for name in deployment.configurations]
        try:
            run_load(recorder, vendor, injector)
            wait_for_gateways(recorder)
            recorder.has_given_up.set()
            record_final_state(recorder, stories)
        finally:
            for event in (recorder.has_load_ended, recorder.has_given_up, recorder.has_ended):
                event.set()
            for thread in supervisors:
                thread.join()
        record_audits(recorder)
