"""Runs pairs without dealers through a failure at the peak, or with a slow model beside a fast one. Needs root.

  lost_third    a third of the pairs lose power: their packets are dropped, and their servers are killed
  region_cut    every packet to or from the second operator is dropped for --cut-s
  slow_model    live scans of --model and --slow-model, and in the second half a further hospital's flood of the latter

Studies have one to three scans, from 40 Zipf hospitals, and `twinfer load` verifies every result. The default rates
suit pairs that saturate at 2.5 scans/s. For other pairs, give the result of pair/capacity.py as --saturated-rate.
Example: scripts/bench fleet/run_scenario.py lost_third --model chest.twm --scans test/
"""

import argparse
import contextlib
import json
import math
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from create_trace import HOSPITAL_COUNT, draw_arrivals
from harness.cluster import Cluster, get_server_names
from harness.json_lines import Json, parse_json_lines
from harness.loopback import parse_port
from harness.packet_link import enter_private_network
from harness.polling import wait_until
from harness.programs import DEFAULT_BINARY, Program
from summarize_run import format_requests, print_cut, print_loss, select_period

REFERENCE_SATURATED_RATE = 2.5
# In scans/s, at the reference's saturated rate.
SURVIVING_PAIR_RATE = 1.75
CUT_PAIR_RATE = 1.4
FAST_MODEL_PAIR_RATE = 2.25 / 2
SLOW_MODEL_PAIR_RATE = 0.14 / 2
FLOOD_PAIR_RATE = 0.5

SLOW_MODEL_TARGET_S = 20
FLOOD_HOSPITAL = HOSPITAL_COUNT - 1
POOL_TIMEOUT_S = 600
SAMPLE_INTERVAL_S = 2
SAMPLE_METRIC_NAMES = ("pool_bundle_count", "pool_triple_count", "running_scan_count", "backlog_seconds")


@contextlib.contextmanager
def drop_packets(ports: Sequence[int]) -> Iterator[None]:
    """Routes the packets from or to `ports` to a device that nobody reads. Requires enter_private_network()."""

    def run_batch(*lines: str) -> None:
        subprocess.run(["ip", "-batch", "-"], input="\n".join([*lines, "route flush cache\n"]), text=True, check=True)

    rules = [f"pref 10 ipproto tcp {end} {port} lookup 50" for port in ports for end in ("sport", "dport")]
    run_batch(
        *("tuntap add dev sink mode tun", "link set sink up", "route add default dev sink src 127.0.0.1 table 50"),
        *("rule add pref 100 lookup local", "rule del pref 0", *(f"rule add {rule}" for rule in rules)),
    )
    try:
        yield
    finally:
        run_batch(*(f"rule del {rule}" for rule in rules), "rule add pref 0 lookup local", "link del sink")


class ScenarioRun:
    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        self.cluster = cluster
        self.options = options
        self.generator = random.Random(options.seed)
        self.models: dict[str, Path] = {}
        self.trace: list[Json] = []
        self.pairs = range(options.pairs)  # Those that are sampled.
        self.samples: list[Json] = []
        self.start_time_s = 0.0

    def publish_model(self, source: Path) -> str:
        """Publishes a copy, since the command writes a record beside the file. Returns the model's name."""
        name = str(self.cluster.program.run_json_command("model", "inspect", source)["name"])
        self.models[name] = Path(shutil.copy(source, self.cluster.directory / f"{name}.twm"))
        self.cluster.publish_model(self.models[name])
        return name

    def add_arrivals(
        self, model_name: str, reference_rate: float, start_s: float = 0, hospitals: Sequence[int] = ()
    ) -> None:
        rate = reference_rate * self.options.saturated_rate / REFERENCE_SATURATED_RATE
        print(f"{model_name}: {rate:.2f} scans/s from {start_s:.0f} s")
        period = argparse.Namespace(duration_s=self.options.duration_s - start_s, max_study_scan_count=3)
        arrivals = draw_arrivals(self.generator, rate, start_s, period, list(hospitals or range(FLOOD_HOSPITAL)))
        for time_s, hospital in arrivals:
            self.trace.append(
                {"time_s": time_s, "hospital": hospital, "scan_index": len(self.trace), "model": model_name}
            )

    def take_sample(self) -> None:
        names = [get_server_names(pair)[0] for pair in self.pairs]
        leaders = [self.cluster.read_metrics(name) for name in names]
        sample = {name: round(sum(leader[name] for leader in leaders) / len(names), 2) for name in SAMPLE_METRIC_NAMES}
        resident_mib = max(map(self.cluster.read_memory_mib, names))
        self.samples.append(sample | {"time_s": time.time() - self.start_time_s, "resident_mib": resident_mib})

    def sample_until(self, time_s: float) -> float:
        """`time_s` is relative to the first arrival. Returns the Unix time."""
        while (remaining_s := self.start_time_s + time_s - time.time()) > 0:
            self.take_sample()
            time.sleep(min(remaining_s, SAMPLE_INTERVAL_S))
        return time.time()

    def wait_for_pools(self) -> None:
        """Waits until each pool holds --min-pool-bundle-count bundles."""

        def are_filled() -> bool:
            leaders = (self.cluster.read_metrics(get_server_names(pair)[0]) for pair in self.pairs)
            return all(leader["pool_bundle_count"] >= self.options.min_pool_bundle_count for leader in leaders)

        wait_until(are_filled, POOL_TIMEOUT_S, "the pools are filled")

    @contextlib.contextmanager
    def run_load(self, deadline_s: float) -> Iterator[list[Json]]:
        """The list has the requests' history once the context has ended."""
        self.wait_for_pools()
        trace_path, history_path = self.cluster.directory / "trace.jsonl", self.cluster.directory / "history.jsonl"
        trace_path.write_text("".join(json.dumps(line) + "\n" for line in self.trace))
        command = self.cluster.program.build_command(
            *("load", "--cluster", self.cluster.file, "--scans", self.options.scans, "--deadline-s", deadline_s),
            *("--trace", trace_path, "--history", history_path, "--verify", *self.models.values()),
        )
        history: list[Json] = []
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as load:
            assert load.stderr is not None
            any(line.startswith("submitting") for line in load.stderr)
            self.start_time_s = time.time()
            yield history
            self.sample_until(self.options.duration_s)
            errors = load.communicate()[1]
        # The command fails on a result that differs from the reference, and on a request without an answer.
        if load.returncode != 0:
            raise RuntimeError(f"twinfer load failed: {errors[-500:]}")
        history += parse_json_lines(history_path.read_text())
        if self.options.output:
            self.options.output.write_text(json.dumps({"history": history, "samples": self.samples}))

    def list_follower_ports(self, pair: int) -> list[int]:
        """Includes that of the pair's shaper."""
        leader, follower = get_server_names(pair)
        shaper_address = self.cluster.read_node_file(leader)["address_overrides"][follower]
        return [self.cluster.get_listen_port(follower), parse_port(shaper_address)]

    def print_levels(self) -> None:
        step = math.ceil(len(self.samples) / 10)
        for name in ("time_s", *SAMPLE_METRIC_NAMES[:2]):
            print(f"{name}: {[round(sample[name]) for sample in self.samples[step - 1 :: step]]}")


def run_lost_third(run: ScenarioRun) -> None:
    options, cluster = run.options, run.cluster
    lost_pairs = range(options.pairs - options.pairs // 3, options.pairs)
    run.add_arrivals(run.publish_model(options.model), SURVIVING_PAIR_RATE * lost_pairs.start)
    ports = [port for pair in lost_pairs for port in run.list_follower_ports(pair)]
    ports += [cluster.get_listen_port(get_server_names(pair)[0]) for pair in lost_pairs]
    with contextlib.ExitStack() as stack, run.run_load(deadline_s=30) as history:
        loss_time_s = run.sample_until(options.failure_s)
        stack.enter_context(drop_packets(ports))
        cluster.send_signal([name for pair in lost_pairs for name in get_server_names(pair)], signal.SIGKILL)
        run.pairs = range(lost_pairs.start)
    print_loss(history, loss_time_s)


def run_region_cut(run: ScenarioRun) -> None:
    options = run.options
    run.add_arrivals(run.publish_model(options.model), CUT_PAIR_RATE * options.pairs)
    with run.run_load(deadline_s=200) as history:
        start_s = run.sample_until(options.failure_s)
        with drop_packets([port for pair in run.pairs for port in run.list_follower_ports(pair)]):
            end_s = run.sample_until(options.failure_s + options.cut_s)
    print_cut(history, start_s, end_s)
    before_mib = max(sample["resident_mib"] for sample in run.samples if sample["time_s"] < options.failure_s)
    after_mib = max(sample["resident_mib"] for sample in run.samples if sample["time_s"] >= options.failure_s)
    print(f"a leader's peak resident MiB: {before_mib:.0f} before the cut, {after_mib:.0f} from then on")


def run_slow_model(run: ScenarioRun) -> None:
    options = run.options
    fast_name, slow_name = run.publish_model(options.model), run.publish_model(options.slow_model)
    flood_duration_s = options.duration_s / 2
    run.add_arrivals(fast_name, FAST_MODEL_PAIR_RATE * options.pairs)
    run.add_arrivals(slow_name, SLOW_MODEL_PAIR_RATE * options.pairs)
    run.add_arrivals(slow_name, FLOOD_PAIR_RATE * options.pairs, flood_duration_s, [FLOOD_HOSPITAL])
    with run.run_load(deadline_s=30) as history:
        flood_start_s = run.start_time_s + flood_duration_s
    live = [request for request in history if request["hospital"] != FLOOD_HOSPITAL]
    for title, period in (("without", (0, flood_start_s)), ("with", (flood_start_s, math.inf))):
        for name, target_s in ((fast_name, 3), (slow_name, SLOW_MODEL_TARGET_S)):
            requests = [request for request in select_period(live, *period) if request["model"] == name]
            print(f"{name} {title} the flood: {format_requests(requests, target_s)}")
    flood_result_count = sum(
        request["hospital"] == FLOOD_HOSPITAL
        and request["status"] == "succeeded"
        and request["completion_unix_time_s"] < flood_start_s + flood_duration_s
        for request in history
    )
    print(f"the flood: {flood_result_count / flood_duration_s:.3f} results/s")


# The function, the number of pairs and the duration in seconds.
SCENARIOS = {
    "lost_third": (run_lost_third, 3, 180),
    "region_cut": (run_region_cut, 3, 240),
    "slow_model": (run_slow_model, 2, 240),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--model", type=Path, required=True, help="a .twm file")
    parser.add_argument("--slow-model", type=Path, help=f"a .twm file; its target is {SLOW_MODEL_TARGET_S} s")
    parser.add_argument("--scans", type=Path, required=True, help="a directory of PNG files")
    parser.add_argument("--saturated-rate", type=float, default=REFERENCE_SATURATED_RATE, help="scans/s of one pair")
    parser.add_argument("--pairs", type=int)
    parser.add_argument("--server-cores", type=int, default=4, help="the remaining cores run the links and the load")
    parser.add_argument("--memory-limit-mib", type=int, default=16384 * 2 // 3, help="default: that of 16 GiB")
    parser.add_argument("--min-pool-bundle-count", type=int, default=40, help="the load starts at this level")
    parser.add_argument("--duration-s", type=float, help="of the arrivals")
    parser.add_argument("--failure-s", type=float, default=40)
    parser.add_argument("--cut-s", type=float, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output", type=Path, help="writes every request and sample to this JSON file")
    options = parser.parse_args()
    if options.scenario == "slow_model" and options.slow_model is None:
        parser.error("slow_model requires --slow-model")
    _, pair_count, duration_s = SCENARIOS[options.scenario]
    options.pairs, options.duration_s = options.pairs or pair_count, options.duration_s or duration_s
    return options


def main() -> None:
    options = parse_arguments()
    program = Program(options.binary.resolve(), sorted(os.sched_getaffinity(0)))
    flags = ["--pairs", options.pairs, "--server-cores", options.server_cores]
    flags += ["--server-set", f"memory_limit_mib={options.memory_limit_mib}"]
    if options.slow_model:
        name = program.run_json_command("model", "inspect", options.slow_model)["name"]
        flags += ["--server-set", f"model_latency_targets_s.{name}={SLOW_MODEL_TARGET_S}"]
    with (
        enter_private_network(),
        tempfile.TemporaryDirectory(prefix="twinfer-bench-") as directory,
        Cluster(program, Path(directory)).run_nodes(*flags) as cluster,
    ):
        run = ScenarioRun(cluster, options)
        SCENARIOS[options.scenario][0](run)
        run.print_levels()


if __name__ == "__main__":
    main()
