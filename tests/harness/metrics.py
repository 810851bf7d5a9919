"""Reads a node's Prometheus metrics."""

from collections import defaultdict

from prometheus_client.parser import text_string_to_metric_families
from prometheus_client.samples import Sample

from harness.loopback import fetch_text


def parse_samples(page: str) -> list[Sample]:
    return [sample for family in text_string_to_metric_families(page) for sample in family.samples]


def select_samples(page: str, selector: str) -> list[Sample]:
    """`selector` is a full name, optionally with some of its labels: twinfer_name{key="value"}."""
    (pattern,) = parse_samples(f"{selector} 0")
    samples = (sample for sample in parse_samples(page) if sample.name == pattern.name)
    return [sample for sample in samples if pattern.labels.items() <= sample.labels.items()]


def read_metrics(url: str, timeout_s: float = 10) -> dict[str, float]:
    """Returns each metric's sum over its labels, by its name without `twinfer_`. An absent metric reads as 0."""
    metrics: dict[str, float] = defaultdict(float)
    for sample in parse_samples(fetch_text(url, timeout_s)):
        metrics[sample.name.removeprefix("twinfer_")] += sample.value
    return metrics
