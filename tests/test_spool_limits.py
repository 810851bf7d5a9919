"""A small form of bench/gateway/spool_limits.py: no phase exceeds `memory_limit_mib`."""

import pytest
from test_fleet_scripts import run_script

LARGE_RESULTS = ["--result-count", 12, "--mask-size", 512, "--report-count", 0]
BACKLOG = ["--result-count", 0, "--report-count", 600, "--tombstone-count", 5000]


@pytest.mark.parametrize("database_flags", [[], ["--postgres"]], ids=["sqlite", "postgres"])
@pytest.mark.parametrize("size_flags", [LARGE_RESULTS, BACKLOG], ids=["large_results", "backlog"])
def test_gateway_stays_within_its_memory_limit(twinfer_binary, database_flags, size_flags):
    flags = ["--binary", twinfer_binary, "--memory-limit-mib", 1024, *database_flags, *size_flags]
    assert "expiry: " in run_script("gateway/spool_limits.py", *flags)
