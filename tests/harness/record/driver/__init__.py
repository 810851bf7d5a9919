"""The clients, the vendor and the faults of a run."""
