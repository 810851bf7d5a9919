# A runbook block continued after a failed check

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** With a mistyped cluster file, the blocks overwrote the installed file and stopped a server that could not
start again.

**Cause.** The tests ran each block with `bash -e`, and an operator's shell has no such option.

**Fix.** Each block of several commands is a subshell with `set -e`. The blocks that drain or revoke also fail if their
pattern matches no line.

**Cost.** Two more lines per block.

**Test.** `test_each_block_stops_at_its_first_failed_command_and_keeps_the_shell` in `tests/test_runbook.py`.
