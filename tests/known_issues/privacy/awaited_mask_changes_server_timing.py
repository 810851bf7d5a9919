"""A hospital's program parses each mask's JSON before it sends its next scan. A server times that next scan."""

import runpy
import sys
from pathlib import Path

sys.argv[1:] = ["awaiting_program"]
runpy.run_path(str(Path(__file__).with_name("result_changes_server_timing.py")), run_name="__main__")
