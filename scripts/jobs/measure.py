"""Usage: measure.py LOG_FILE COMMAND...

Runs COMMAND, writes its output to LOG_FILE and then to the standard output, and writes its resource usage to a JSON
file beside LOG_FILE.
"""

import json
import resource
import signal
import subprocess
import sys
from pathlib import Path


def main() -> int:
    log_file = Path(sys.argv[1])
    log_file.parent.mkdir(parents=True, exist_ok=True)
    with log_file.open("wb") as log:
        exit_code = subprocess.run(sys.argv[2:], stdout=log, stderr=log, check=False).returncode
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    record = {"cpu_time_s": usage.ru_utime + usage.ru_stime, "max_rss_mib": usage.ru_maxrss // 1024}
    log_file.with_suffix(".json").write_text(json.dumps(record))
    sys.stdout.buffer.write(log_file.read_bytes())
    sys.stdout.flush()
    return exit_code


if __name__ == "__main__":
    try:
        status = main()
    except OSError as error:
        print(error, flush=True)
        status = -signal.SIGKILL
    if status < 0:
        # With WILL_FAIL or PASS_REGULAR_EXPRESSION, CTest would accept a nonzero exit code, but no signal.
        print(f"terminated by signal {-status}", flush=True)
        signal.raise_signal(signal.SIGKILL)
    sys.exit(status)
