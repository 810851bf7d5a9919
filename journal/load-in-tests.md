# A test's load lasts as long as the test

## Problem

`test_a_pair_drains_and_returns_without_a_failure` failed once on a busy machine: the pair that had returned got no scan. The test ran a load
of 12 s, and expected 5 scans on that pair within the 8 s that remained.

## Cause

One slow scan gives a pair a penalty, which decays within 20 s. Until then a client rightly prefers an idle pair without one.

| Injected before the drain | Load of 12 s | Load until the test's end |
|---|---|---|
| One pause of the follower for 0.6 s (the first guess) | 3 of 3 passed: a pause is an interruption, which sets no penalty | 3 of 3 passed |
| Pauses of 0.12, 0.2 and 0.35 s for 1.5 s | 2 of 3 failed, with the original message | 3 of 3 passed, in 16 to 25 s |

## Decision

The router is right, and the test's assumption was wrong. SIGINT now ends the arrivals of `twinfer load`, which still verifies and reports what it has
submitted. The reload tests end their load that way. A longer fixed load lost: it would slow every run, and only make the failure rarer.

The first version of that had a bug, which only a busy machine showed. The command reset its exit timeout to zero for the verification, and that
timeout counted from the SIGINT that had ended the arrivals. A verification of over 0.1 s thus ended with status 1 and no message.
`test_an_interrupted_load_completes_a_slow_verification` blocks the verification on a full pipe.
