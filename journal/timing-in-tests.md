# Timing in the tests of real processes

## Problem

Two CI runs in a row each failed in one of about 3,300 tests, at a commit that had passed before. The first is in
[load-in-tests.md](load-in-tests.md). In the second, a request with `live_timeout_s = 5` had to succeed across two restarts, and one restart took 3.5 s.

## Method

1. A reading of the tests for short configured timeouts, sleeps before assertions, reads of asynchronous state, and bounds on wall time.
2. The suite with 16 to 20 workers on 8 cores (Intel family 6), beside compilers.
3. The same, while a supervisor stopped the whole process tree for 1.5 to 2.5 s, every 6 to 25 s. This exposes each margin below 2 s.

## Classes

| Class | Fix |
|---|---|
| A gateway that has stalled for 2 s refuses a delayed message, and the test's sender did not repeat it | `harness/resending.py` repeats exactly those refusals, as the manual requires of a sender |
| A step had to succeed under a short configured timeout | The timeout applies only to the step that tests it |
| An attempt's query passed, the test corrected the image and let the mock PACS accept reports, and that attempt was stored | An attempt keeps the mock's behaviour from its query |
| A sleep stood for a condition | The test waits for the condition: the stored record, or the stop of every thread |
| The metrics port closed a connection without a request after 1 s | The product waits 5 s |
