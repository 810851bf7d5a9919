"""Checks a record of the exchanges between clients and gateways against the promises of docs/reliability.md."""

# Between two samples of a node.
SAMPLE_INTERVAL_S = 0.5
