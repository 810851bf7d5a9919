"""Checks a record of clients' exchanges with gateways against the promises of docs/internals/reliability.md."""

# Between two samples of a node.
SAMPLE_INTERVAL_S = 0.5
