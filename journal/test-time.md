# The time of `scripts/test`

The target is 10 minutes on 15 cores from a fresh clone, and a pass on 2 cores. **Both are missed.** Each figure is one run on a shared
Zen 5 machine.

| Step of a fresh clone on 15 cores, with Debian's packages installed and an empty ccache | Seconds |
|---|---|
| Services and Python packages | 65 |
| Build, with the mutants | 170 |
| The modules' C++ tests | 25 |
| pytest with 10 workers, beside the simulator and the mutants (322 s) | 429 |
| Total | 689 |

Since that run, the four long fault tests run before the others, which takes 100 s on 18 cores, and two more files are divided among the workers.

| Change | Gain |
|---|---|
| Unity builds, except in modules with kernels | 2,300 core-s. Separate sources took at least 4,800 s of wall time in sum, on a busier machine. Parsing was 3.8 of a typical source's 5.6 s |
| `absl::flat_hash_set` in the simulator's checker | Inserting into `std::unordered_set` was 46% of a profile of the random scenarios |
| Dividing slow files among the workers | `test_faults.py` was a seventh of pytest's time, on one worker |
| Rejected: `-O1 -g0` for tests | 9.2 instead of 13.1 s for one source, but inline product code would be tested at another level |

## The fault tests and the CPU

A run of `test_every_kind_of_fault_keeps_the_promises` takes 2.3 to 3.1 cores, of which the taps and shapers take 1.1.

- Linux divides the CPU among sessions. Each node has its own, but all taps shared pytest's, and got 15% of a core each. They now have their own.
- On 2 cores, 125 simultaneous handshakes delayed the heartbeats until the session ended, and each new session repeated that for 60 s. That
  was the product's fault. A leader now dials 32 at a time, and missing connections time out only when no more arrive.
- On 2 cores, three of the four runs still have refusals, because the cluster serves less than the test's rate.

## One generating pair is below the test's rate

Without dealers the test offers 5 scans/s. With 3 scans per weight mask, the pair without faults generates 3.6 to 3.8 bundles/s (4.0 at e0e9441), and about
2.7 beside the other pairs. The fleet then serves about 4.2 scans/s until the faults end after 45 s. New scans take every bundle, so the
late ones expire at 30 s, although the whole deficit is about 25 scans.

| Tried | Result |
|---|---|
| Four open orders for small bundles | No gain, probably because pad jobs run one at a time |
| Weight masks for only the next three orders, instead of the whole pool | Still 23 and 27 expired requests, on a busy machine |
| A second pair without faults, on an overloaded machine, where each made 2 bundles/s | Still 3 and 4 expired requests. The pools stayed at their reserve for live scans |

At 452c1e0 a run on 18 cores with a warm ccache took 10 min 41 s. The long fault tests have since [run in turn](bugs/overloaded-fault-test.md), which adds to that.

## Tests that need a minimum throughput

On a virtual machine whose host withheld 30 to 60% of the CPU time (the steal time in samples of `vmstat` and `top`), five cases failed beside the other tests. They now run alone, with
unchanged workloads, limits and assertions, and so does the forced retirement, which shares its set-up with the second row.

| Test | Cause |
|---|---|
| A short and a long pause, without dealers | One pair must generate 118 bundles in 44 s, and served 70 scans |
| A retirement during a backlog | 21 requests were pending, and the test requires over 50. The uploads were probably too slow |
| Unanswered reports of a backfill | A report's timeout passed before the test's last scan had its report |
| The runbook's pair replacement and model update | A slow supply triggered [a bug](bugs/late-gateway-request-starves.md) |

The fault test with three pairs and 3 scans per mask failed there too. By its clients' histories, each pair served 1.5 scans/s, so even three could
not carry its 5 scans/s, and 84 of 494 requests expired. No new scan overtook them. That test is unchanged. The simulator's tests ran beside it at the
lowest priority, which does not protect it from a host's limit, so they now start after it.

An independent reviewer (a model) agreed that running the five cases alone weakens none.

Eight more cases then failed in the first minutes beside the simulator's tests, where a generating pair served 0.6 scans/s of the small model. The simulator's tests now run after all Python tests.

| Test | Cause | Change |
|---|---|---|
| Two tests of `twinfer load`, and the overload in flat memory | Too few results before the deadline | They run alone |
| The promise check with crashes | The first result after an outage took 12.8 s, and the limit is 10 s | It runs alone |
| The promise check with a promotion | The test stopped the primary while the restarted gateway was still starting, so that gateway exited with an error | It runs alone, and waits until that gateway is ready |
| Three planted violations | They changed the history's last lines, which were refusals | They change the last results |

## The lint

clang-tidy 14 took 23 to 31 CPU seconds for each of three sources, mostly in system headers. Version 22 skips those, and took 11 and 12 s for two of them. There are 589.
Every check that version 14 ran is still on. Twelve newer ones are off: eleven object to the code's style, and `bugprone-unchecked-optional-access` was not tried.
