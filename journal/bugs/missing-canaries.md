# A retired version had no canaries, and a restart erased their results

**Found by.** An independent tester of the model lifecycle (a model). A review of the documents' stated limits (by a model).

**Symptom.** In the backlog of a retired version, 210 to 307 of 900 results of a corrupt pair were delivered without a
verdict. A single pair that became wrong during its gateway's restart was never found.

**Cause.** The monitor dropped a version at its retirement, and kept its digests only in memory.

**Fix.** It keeps a retired version until 24 hours after its last scan. The spool stores the digest on which the pairs agree,
under a hash of the version and the canary's input, so a release with another input raises no false alarm.

**Cost.** One small document per version. The tester's script flipped a bit of `F`, which [no longer gives a
result](flipped-weight-bit.md), so
`test_a_gateway_drops_a_faulty_pair_during_the_backlog_of_a_retired_version` replaces it. The script now
fails in its set-up, since all results are right. The test flips a bit of each scan's messages, which no server can notice. It requires that exactly the faulty pair is dropped
within a backlog of 100 scans, where the script accepted any verdict within 900. With that fault, the script itself passes: the pair is dropped, and 0 of 900 results are wrong (one run).

**Test.** `ChecksTheBacklogOfARetiredVersion` in `src/client/canary_monitor_test.cc`;
`test_a_gateway_finds_a_single_pair_that_changed_during_its_restart` in `tests/faults/test_canaries.py`.
