"""Derives the times of faults, outages and unreadiness from the samples of bench/faults/promise_node.py."""

import itertools
from collections.abc import Sequence
from typing import Any

import numpy as np
import numpy.typing as npt

from harness.promises import SAMPLE_INTERVAL_S

# Exceeds the sum of one sample's timeouts, so that a node that hangs does not count as an injected fault.
MAX_SAMPLE_GAP_S = 2.5
RESOLUTION_S = 0.05

Interval = tuple[float, float]
Mask = npt.NDArray[np.bool_]


class Timeline:
    """Each mask has one element for each of `times_s`."""

    def __init__(self, samples: dict[str, list[dict[str, Any]]], pairs: list[list[str]], run: Interval) -> None:
        self.pairs = pairs
        self.times_s = np.arange(*run, RESOLUTION_S)
        self.is_faulty: dict[str, Mask] = {}  # By node name. The node is killed, paused or partitioned.
        self.is_ready: dict[str, Mask] = {}
        for name in set(samples).union(*pairs):
            self.add_node(name, [sample for sample in samples.get(name, []) if not sample["is_partitioned"]])
        self.is_outage: Mask = np.logical_and.reduce([self.compute_fault_mask(pair) for pair in pairs])

    def add_node(self, name: str, samples: list[dict[str, Any]]) -> None:
        self.is_faulty[name], self.is_ready[name] = np.ones(len(self.times_s), bool), np.zeros(len(self.times_s), bool)
        for first, second in itertools.pairwise(sorted(samples, key=lambda sample: sample["time_s"])):
            if first["pid"] == second["pid"] and second["time_s"] - first["time_s"] < MAX_SAMPLE_GAP_S:
                indices = slice(*np.searchsorted(self.times_s, [first["time_s"], second["time_s"]]))
                self.is_faulty[name][indices], self.is_ready[name][indices] = False, first["is_ready"]

    def compute_fault_mask(self, names: list[str]) -> Mask:
        return np.asarray(np.logical_or.reduce([self.is_faulty[name] for name in names]))

    def list_intervals(self, mask: Mask) -> list[Interval]:
        edges = np.flatnonzero(np.diff(mask, prepend=False, append=False)).reshape(-1, 2)
        return [(float(self.times_s[start]), float(self.times_s[end - 1])) for start, end in edges]

    def list_outages(self) -> list[Interval]:
        """Returns the intervals in which every pair had a fault, less the sampling error at both ends."""
        intervals = self.list_intervals(self.is_outage)
        outages = [(start_s + SAMPLE_INTERVAL_S, end_s - SAMPLE_INTERVAL_S) for start_s, end_s in intervals]
        return [(round(start_s, 2), round(end_s, 2)) for start_s, end_s in outages if start_s < end_s]

    def list_unready_intervals(self, name: str, exempt_intervals: Sequence[Interval] = ()) -> list[Interval]:
        """Returns the intervals in which the node was unready without an outage, or a fault of it or its partner."""
        names = next((pair for pair in self.pairs if name in pair), [name])
        is_expected = self.is_ready[name] | self.compute_fault_mask(names) | self.is_outage
        for start_s, end_s in exempt_intervals:
            is_expected |= (start_s <= self.times_s) & (self.times_s <= end_s)
        return self.list_intervals(~is_expected)
