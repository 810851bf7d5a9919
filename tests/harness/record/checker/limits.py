"""The time limits of the promises, and the tolerances of a record."""

INFINITY = float("inf")
SWITCH_DELAY_S = 2  # V11 and O49.
CLOCK_TOLERANCE_S = 0.02
EXCHANGE_DELAY_S = 0.5  # Between a response and its event in the record.
RECOVERY_LIMIT_S = 10  # C16.
RETRY_TIMEOUT_S = 30  # For the answer to a repeated transmission (D18).
ACCESS_LOG_TIMEOUT_S = 2  # S29.
SHORT_FAULT_S = 3  # Well below session_timeout_s (C12).
STALL_LIMIT_S = 30  # C61.
FAILOVER_LIMIT_S = 15  # Five latency targets (C69), and above the takeover of S3.
