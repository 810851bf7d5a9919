# A stalled access log or spool disk left requests without an answer

**Found by.** An independent tester of the clients and connectors (a model).

**Symptom.** While a sync of `access_log_file` blocked, no scan got a response, and the gateway stayed ready. A poll that began
in the first 5 s of a stall of the spool's disk waited until its end.

**Cause.** Both waited for a mutex that the stalled call held.

**Fix.** One thread writes the access log. After 2 s, an entry goes to the process's log instead, as do later ones until that
write ends. A read of the spool checks for a stall once a second while it waits.

**Rejected.** Unreadiness for a stalled access log: the documents promise that a failing log stops no scan.

**Cost.** Two thread switches per entry. An entry that timed out can appear in both logs, and its erasure proceeds without a
synced entry.

**Tests.** `test_stalled_access_log_delays_no_scan_for_long_and_loses_no_entry` and
`test_poll_that_starts_early_in_a_stall_is_answered_during_it`.
