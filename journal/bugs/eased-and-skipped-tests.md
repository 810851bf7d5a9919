# Tests that were eased or skipped, or accepted any failure

**Found by** independent reviews of the tests (by models).

| Test | Before | Now |
|---|---|---|
| The C++ expected failures | `WILL_FAIL` accepted a crash or a failed set-up | `tests/expect_failure.py` requires the exit code 1, and that every failed assertion matches the test's pattern |
| The upgrade tests | They skipped without a binary of an earlier release | `scripts/test` builds 0.1.0, 0.2.0 and 0.3.0 from the history, and caches them. A rolling upgrade from 0.3.0 and its abandonment are new |
| `test_a_pair_drains_and_returns_without_a_failure` | It waited 120 s | 30 s again. A penalty lasts at most 20 s, since the backoff of up to 160 s is gone |
| The product model under random faults | 12 seeds | Its first 24 |
| `test_inference.py` | A pool of 16 | The default pool in the module's cluster |

**Cost.** The first build of the three releases took 22, 23 and 30 core-minutes on a busy machine. 0.1.0 needs two more Debian packages.

**Left.** Some Python expected failures still accept any `AssertionError`. `DropOfADestinationSurvivesARestore` still skips on PostgreSQL.

**Test.** `test_an_expected_failure_accepts_only_its_own_failure`.
