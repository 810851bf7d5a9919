"""The configurations that bench/pair/run.py measures."""

from dataclasses import dataclass, replace

from harness.packet_link import LinkOptions


@dataclass(frozen=True)
class Row:
    pair_count: int = 1
    server_core_count: int = 4
    dealer_count: int = 2
    dealer_core_count: int = 1
    other_core_count: int = 1  # For the links and the load generator.
    round_trip_ms: float = 30
    bandwidth_mbit_s: float = 1000
    has_packet_link: bool = False  # In place of the shaper. Only that link has the loss and the queue.
    loss_percent: float = LinkOptions.loss_percent
    queue_ms: float = LinkOptions.queue_ms
    dealer_bandwidth_mbit_s: float = 0
    compile_flags: tuple[str, ...] = ()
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

    def multiply_size(self, factor: int) -> "Row":
        return replace(
            self,
            pair_count=factor * self.pair_count,
            dealer_count=factor * self.dealer_count,
            other_core_count=factor * self.other_core_count,
            rate_scans_per_s=factor * self.rate_scans_per_s,
        )

    def share_cores(self, core_count: int) -> "Row":
        return replace(self, server_core_count=0, dealer_core_count=0, other_core_count=core_count)

    def build_link_options(self, seed: int) -> LinkOptions:
        return LinkOptions(self.round_trip_ms, self.bandwidth_mbit_s, self.queue_ms, self.loss_percent, seed)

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
    dealer_count=4,
    dealer_core_count=2,
    other_core_count=6,
    bandwidth_mbit_s=10_000,
    dealer_bandwidth_mbit_s=10_000,
    rate_scans_per_s=20,
)
# More load than the pair can carry, and no latency target that would limit the running scans.
SATURATED = replace(IDLE, rate_scans_per_s=9, duration_s=30).add_settings("latency_target_s=60")
SEQUENTIAL = SATURATED.add_settings("overlap=none", "max_batch_scan_count=1")
NEAR_CAPACITY = replace(IDLE, rate_scans_per_s=4.5, duration_s=60)
HEADLINE = replace(IDLE, dealer_core_count=2, other_core_count=2, duration_s=60)


def list_overlap_rows() -> dict[str, Row]:
    rows = {}
    for overlap in ("none", "early_send", "tiling", "interleaving"):
        row = SATURATED.add_settings(f"overlap={overlap}", "max_batch_scan_count=1")
        rows[f"overlap/{overlap}"] = row
        rows[f"overlap/{overlap}_fresh_masks"] = row.add_settings(FRESH_MASKS)
    return rows | {"overlap/all": SATURATED, "overlap/all_fresh_masks": SATURATED.add_settings(FRESH_MASKS)}


def list_batch_rows() -> dict[str, Row]:
    row = replace(SATURATED, duration_s=60, load_flags=("--deadline-s", "30")).add_settings("overlap=none")
    return {
        f"sequential_batch/{size}": row.add_settings(f"max_batch_scan_count={size}", f"pool_bundle_count={2 * size}")
        for size in (4, 8, 16)
    }


ROWS = {
    "headline/two_party/packets": replace(HEADLINE, dealer_count=0, has_packet_link=True, rate_scans_per_s=0.5),
    "headline/two_party/shaper": replace(HEADLINE, dealer_count=0, rate_scans_per_s=0.8),
    "headline/dealers/packets": replace(HEADLINE, has_packet_link=True, rate_scans_per_s=3),
    "headline/dealers/shaper": replace(HEADLINE, rate_scans_per_s=4.3),
    "two_party/one_pair": replace(IDLE, dealer_count=0, rate_scans_per_s=1.2),
    # The shapers and the load generator share the servers' cores.
    "two_party/four_pairs": Row(pair_count=4, dealer_count=0, other_core_count=0, rate_scans_per_s=7),
    "two_party/fast_link": replace(FAST_LINK, dealer_count=0, server_core_count=12, rate_scans_per_s=6),
    "target/one_pair": replace(IDLE, rate_scans_per_s=4.3),
    "target/slow_dealers": Row(rate_scans_per_s=2.5, dealer_bandwidth_mbit_s=1000),
    "target/four_pairs": Row(
        pair_count=4, server_core_count=2, dealer_count=4, dealer_core_count=2, other_core_count=6, rate_scans_per_s=20
    ),
    "target/fast_link": FAST_LINK,
    "target/fast_link_4_cores": replace(FAST_LINK, server_core_count=4, other_core_count=4),
    "target/fresh_masks": replace(IDLE, rate_scans_per_s=1.4).add_settings(FRESH_MASKS),
    **list_overlap_rows(),
    **list_batch_rows(),
    "naive": replace(SEQUENTIAL, compile_flags=("--conversion", "adder")).add_settings(FRESH_MASKS),
    "overload": Row(rate_scans_per_s=9, duration_s=60),
    "load": Row(rate_scans_per_s=4, duration_s=60),
    **{f"tile/{size}": NEAR_CAPACITY.add_settings(f"tile_element_count={size}") for size in (16384, 32768, 65536)},
    **{f"batch/{size}": NEAR_CAPACITY.add_settings(f"max_batch_scan_count={size}") for size in (1, 16)},
    "latency/default": IDLE,
    "latency/200_mbit_s": replace(IDLE, bandwidth_mbit_s=200),
    "latency/80_ms": replace(IDLE, round_trip_ms=80),
    "latency/avx2": replace(IDLE, environment=("TWINFER_INSTRUCTION_SET=avx2",), rate_scans_per_s=4, duration_s=15),
}
