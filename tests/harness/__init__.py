"""What tests and benchmarks share: local clusters, their metrics, their peers, and faults."""
