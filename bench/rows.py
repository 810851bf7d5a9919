"""The configurations that docs/performance.md reports."""

from dataclasses import dataclass, replace


@dataclass(frozen=True)
class Row:
    pair_count: int = 1
    server_core_count: int = 4
    dealer_count: int = 2
    dealer_core_count: int = 1
    other_core_count: int = 1  # For the link shapers and the load generator.
    round_trip_ms: float = 30
    bandwidth_mbit_s: float = 1000
    dealer_bandwidth_mbit_s: float = 0
    server_settings: tuple[str, ...] = ()
    environment: tuple[str, ...] = ()
    measures_idle_latency: bool = False
    rate_scans_per_s: float = 0
    duration_s: float = 180
    load_flags: tuple[str, ...] = ()

    def get_core_count(self) -> int:
        server_core_count = 2 * self.pair_count * self.server_core_count
        return server_core_count + self.dealer_count * self.dealer_core_count + self.other_core_count

    def add_settings(self, *settings: str) -> "Row":
        return replace(self, server_settings=self.server_settings + settings)

    def build_cluster_flags(self) -> list[object]:
        return [
            *("--pairs", self.pair_count, "--server-cores", self.server_core_count),
            *("--dealers", self.dealer_count, "--dealer-cores", self.dealer_core_count),
            *("--round-trip-ms", self.round_trip_ms, "--bandwidth-mbit-s", self.bandwidth_mbit_s),
            *("--dealer-bandwidth-mbit-s", self.dealer_bandwidth_mbit_s),
            *(f"--server-set={setting}" for setting in self.server_settings),
        ]


IDLE = Row(measures_idle_latency=True)
FRESH_MASKS = "scans_per_weight_mask=1"
FAST_LINK = Row(
    server_core_count=8,
    dealer_core_count=4,
    other_core_count=4,
    bandwidth_mbit_s=10_000,
    dealer_bandwidth_mbit_s=10_000,
)
# More load than the pair can carry, and no latency target that would limit the running scans.
SATURATED = replace(IDLE, rate_scans_per_s=9, duration_s=40, load_flags=("--deadline-s", "10")).add_settings(
    "latency_target_s=60", "max_running_scan_count=24"
)
SEQUENTIAL = SATURATED.add_settings("overlap=none", "max_batch_scan_count=1")

ROWS = {
    "target/latency": IDLE,
    "target/one_pair": Row(rate_scans_per_s=4.3),
    "target/slow_dealers": Row(rate_scans_per_s=2.5, dealer_bandwidth_mbit_s=1000),
    "target/four_pairs": Row(pair_count=4, server_core_count=2, dealer_core_count=2, rate_scans_per_s=20),
    "target/fast_link": replace(FAST_LINK, rate_scans_per_s=20),
    "target/fast_link_4_cores": replace(FAST_LINK, rate_scans_per_s=20, server_core_count=4),
    "target/fresh_masks": replace(IDLE, rate_scans_per_s=1.4).add_settings(FRESH_MASKS),
    "saturation/pipelined": SATURATED,
    "saturation/sequential": SEQUENTIAL,
    "overload/default": Row(rate_scans_per_s=9, duration_s=60),
}
