"""Runs `twinfer infer` and `twinfer load`, which reach the servers without a gateway."""

import random
import time

from harness.json_lines import parse_json_lines
from harness.record.deployment.models import MODEL_NAMES, REVISION_COUNT
from harness.record.deployment.scan_files import encode_png
from harness.record.driver.recorder import Recorder

INFER_HOSPITALS = ["hospital2", "hospital3"]


def run_infer_clients(recorder: Recorder) -> None:
    generator, number = random.Random(f"infer {recorder.options.seed}"), 0
    (directory := recorder.deployment.directory / "scans").mkdir(exist_ok=True)
    while not recorder.has_load_ended.wait(generator.uniform(0.5, 3)):
        seeds = [10**8 + (number := number + 1) for _ in range(generator.randint(1, 8))]
        for seed in seeds:
            (directory / f"{seed}.png").write_bytes(encode_png(seed))
        model, hospital, start_s = generator.choice(MODEL_NAMES), generator.choice(INFER_HOSPITALS), time.time()
        flags = [
            "--model",
            model,
            "--priority",
            generator.choice(["urgent", "live", "backfill"]),
            "--cluster",
            recorder.deployment.cluster.file,
            "--json",
        ]
        result = recorder.deployment.program.run_process(
            "infer",
            *[directory / f"{seed}.png" for seed in seeds],
            *flags,
            *recorder.deployment.get_credential_flags(hospital),
            check=False,
            timeout_s=300,
        )
        lines = [
            {key: value for key, value in line.items() if key not in ("heat_maps", "heat_map_regions")}
            for line in parse_json_lines(result.stdout)
        ]
        recorder.record_event(
            "infer",
            model=model,
            hospital=hospital,
            pixel_seeds=seeds,
            start_s=start_s,
            exit_code=result.returncode,
            lines=lines,
            stderr=result.stderr[-500:],
        )


def run_load_client(recorder: Recorder) -> None:
    """`twinfer load` names the bundle of each result."""
    paths = [recorder.deployment.directory / "models" / f"chest{revision}.twm" for revision in range(REVISION_COUNT)]
    history = recorder.deployment.directory / "history.jsonl"
    result = recorder.deployment.program.run_process(
        "load",
        "--cluster",
        recorder.deployment.cluster.file,
        "--scans",
        recorder.deployment.directory / "models" / "calibration",
        "--verify",
        *paths,
        "--model",
        "chest",
        "--rate",
        0.5,
        "--duration-s",
        recorder.options.duration_s,
        "--deadline-s",
        60,
        "--history",
        history,
        "--json",
        *recorder.deployment.get_credential_flags("hospital4"),
        check=False,
        timeout_s=recorder.options.duration_s + 300,
    )
    recorder.record_event(
        "load",
        exit_code=result.returncode,
        stdout=result.stdout,
        stderr=result.stderr[-500:],
        lines=parse_json_lines(history.read_text()) if history.exists() else [],
    )
