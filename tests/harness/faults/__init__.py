"""Injects faults into a local cluster under `twinfer load`, and checks results, ledgers and recorded traffic."""
