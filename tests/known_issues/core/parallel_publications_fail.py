"""Publications that run at the same time evict each other's uploads, and fail on a healthy cluster.

A vendor publishes 6 models at once, well within the documented 16 connections from vendors. The promise is broken
if a command fails. With --control, the same commands run 4 at a time.
"""

import concurrent.futures
import re

from compiler_fixtures import GraphBuilder
from core_support import PROGRAM, HospitalLink, compile_onnx_model, copy_scans, run_cluster, run_script


def add_arguments(parser):
    parser.add_argument("--model-count", type=int, default=6)


def compile_wide_classifier(directory, scans, name):
    """A share of this network has about 8 MiB."""
    builder = GraphBuilder(input_shape=[1, 1, 64, 64])
    features = builder.add_node("Relu", builder.add_convolution("image", 512, 1, 64, 64))
    path = builder.save_model(directory / f"{name}.onnx", builder.add_classifier(features, 512))
    return compile_onnx_model(path, name, scans, "--input-range", "0,1", "--output-activation", "softmax")


def check_promise(directory, arguments):
    scans = copy_scans(directory, 8)
    models = [compile_wide_classifier(directory, scans, f"model{index}") for index in range(arguments.model_count)]
    flags = ["--dealers", 1, "--dealer-set", "memory_limit_mib=1024"]
    with run_cluster(directory, *flags, memory_limit_mib=1024) as cluster, HospitalLink(cluster, 100, 100) as link:

        def publish_model(model):
            return PROGRAM.run_process(
                "model", "publish", model, "--cluster", link.cluster_file, check=False, timeout_s=200
            )

        with concurrent.futures.ThreadPoolExecutor(4 if arguments.control else len(models)) as executor:
            failures = [process for process in executor.map(publish_model, models) if process.returncode != 0]
    causes = {
        re.sub("[0-9a-f]{32}", "VERSION", process.stderr.splitlines()[-1].split(": ", 1)[-1]) for process in failures
    }
    cause = f": {sorted(causes)}" if failures else ""
    return not failures, f"{len(failures)} of {len(models)} publications failed{cause}"


run_script(check_promise, add_arguments)
