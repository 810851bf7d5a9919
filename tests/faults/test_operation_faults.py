"""Faults under load, with Splines, Products, Gathers and wide rings, which the model of test_faults.py lacks."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest
from harness.faults.checker import find_violations
from harness.faults.cluster import start_fault_cluster
from harness.faults.evidence import MODEL_NAME, Inputs, LoadRun, generate_trace
from harness.faults.injection import Injector
from harness.programs import run_program
from PIL import Image

IMAGE_SIZE = 32
SESSION_TIMEOUT_S = 5
# The activation is last, since the old disk lacks its share and no other pair has a copy.
FAULTS = [("kill", 0), ("short_pause", 1), ("old_disk", 1), ("activation", 0)]


@pytest.mark.parametrize("dealer_count", [0, 2])
def test_crashes_and_an_activation_keep_the_promises(twinfer_binary, tmp_path, dealer_count):
    inputs = Inputs([tmp_path / "1.twm", tmp_path / "2.twm"], tmp_path / "scan.png", 4 * IMAGE_SIZE**2)
    for model in inputs.models:
        run_program(twinfer_binary.parent / "write_test_model", "products", model.stem, model, "--name", MODEL_NAME)
    Image.fromarray(np.random.default_rng(1).integers(0, 256, (IMAGE_SIZE, IMAGE_SIZE), np.uint8)).save(inputs.scan)
    flags = ["--dealers", dealer_count, "--server-set", f"session_timeout_s={SESSION_TIMEOUT_S}"]
    (directory := tmp_path / "run").mkdir()
    with start_fault_cluster(twinfer_binary, directory, inputs.models[0], 1, flags) as cluster:
        injector = Injector(cluster, inputs, SESSION_TIMEOUT_S)
        load = LoadRun(cluster, inputs, generate_trace(3, 5, seed=1), deadline_s=120)
        with ThreadPoolExecutor(max_workers=1) as executor:
            futures = [executor.submit(injector.run_fault, kind, 0, party) for kind, party in FAULTS]
            while wait(futures, timeout=max(load.end_time_s - time.time(), 0)).not_done:
                load.submit_trace(generate_trace(3, 5, seed=1 + len(load.processes)))
            for future in futures:
                future.result()
        evidence = load.collect_evidence()
    assert find_violations(evidence) == {}
    assert sum(line["status"] == "succeeded" for line in evidence.history) >= len(FAULTS)
