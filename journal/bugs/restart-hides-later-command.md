# A stalled command undid a later change after a restart of all servers

**Found by** the author of [the commands' ages](delayed-listing-undoes-change.md) (a model), who left it open.

**Symptom.** A `restrict --all-hospitals` stalled before its first listing. A later restriction was confirmed, and all servers restarted. The first command then ended that restriction.

**Cause.** The servers' logs of the commands' starts are in memory, and a record without an entry counted as earlier. The eviction of a vendor's 257th entry had the same effect.

**Fix.** Each server reports how far back its log is complete. A confirmed command is in the logs of a majority, so it is listed if half of all servers have logged since this command's start.
Otherwise the command replaces only records that a log shows to be earlier. It reads the logs of all answers, not only of the first majority.

**Rejected.** Durable start times need the server's wall clock across the restart, and a lost or restored disk has none.

**Limit.** A command starts when its program is loaded. An independent tester (a model) suspended one in the 50 ms before that, with `command_stalled_in_loader_undoes_change`, and it undid a later change.
Linux keeps no time of an `execve`. The process's own start is that of the shell if the shell uses `exec`, so the last command of a script would yield to the script's earlier ones.

**Cost.** A command fails, and must be repeated, if over half of the servers start between its own start and its listing, or are unreachable. A server of 0.3.0 has no log and counts as complete,
so that an upgrade prevents no rollback.

**Test.** `ADelayedCommandUndoesNoLaterChangeAfterARestartOfAllServers`, `ADelayedCommandUndoesNoLaterChangeThatTheLogsHaveEvicted` and `ACommandNeedsTheLogsOfHalfOfTheServersToReplaceAnUnlistedRecord`.
