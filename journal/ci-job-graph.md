# CI as one job graph

`.ci/run` took 40 to 62 minutes on 32 cores, and no step recorded its time. The target is 25 minutes in a fresh clone, with every test and every lint check.
The figures are from a loaded machine with Intel's family 6 model 207, one run each unless stated. [The earlier measurements](test-time.md) are from Zen 5.

## Where the time goes

| Step, with empty caches | CPU s |
|---|---|
| Release build with the mutants | About 2,700: 1,510 for the first half, and 1,590 for the rest, of which some was built twice |
| ASan, fuzz and TSan builds | 3,220, 1,890 and 1,250 |
| Lint | 2,300 |
| The modules' C++ tests | 220 |
| Multi-process tests, except the throughput tests | At least 3,080, since detached nodes are not counted. Their durations add up to 7,760 s |
| ASan tests, fuzz targets and TSan tests | 3,000, 580 and 1,490 |
| Throughput tests | 646 s of wall time, one at a time |

Without the simulator, that is about 10 minutes of 32 cores. So most of the time went to idle cores: the throughput tests ran one at a time, each of four test phases
ended with its longest test, and the lint and the sanitizers' builds waited for all of them.

At a16096f, a full run took 1,126 s and 14,817 CPU s: 137 s of builds, 268 s of throughput tests, and 721 s for the rest. Its compiler and lint caches were mostly warm, and
other tests used up to 10 cores. A fresh clone has not been timed.

## The scheduler

| Option | Result |
|---|---|
| Background processes in the shell, as before | No core or memory counts, no order by duration, and the first failure hid the other results |
| Ninja pools | Not built. A pool counts jobs, so one pytest session with 20 workers would weigh as much as one unit test |
| One nested CTest per preset | Not built. Each has a fixed share of the cores, which idle once it ends |
| Builds and tests in one CTest run | Not built. CTest lists a test's command only after the build, and the throughput tests need a barrier anyway |
| **Phases, each one CTest run of generated jobs** | Chosen: configure, build, throughput tests, the other multi-process tests, and everything else |

At first the multi-process tests shared their phase with the sanitizers, which kept all 32 cores busy. Two runs then failed in one test each, on commits that had
passed before. In the second, a gateway needed 3.5 s to restart. Both tests were wrong, but 3,200 tests with real timeouts
will have more such errors. So CI gives them their own phase, and we [search for those errors](timing-in-tests.md) under a heavier load than CI's.

`scripts/jobs` reads each preset's tests from CTest, and writes them into one test file with `PROCESSORS`, a memory resource, and `COST` from `tests/durations.json`.
pytest, the fuzz targets and the linters are further jobs there. `harness/scheduling.py` orders pytest's own tests by the same file.

A wrapper records each job's CPU time. GNU `time` would have weakened the tests: it turns a signal into an exit code, which CTest accepts for an expected failure or a mutant.
The wrapper raises a signal instead, and `test_job_graph.py` checks that.

## Each change's own gain

| Change | Gain |
|---|---|
| Three throughput workers, each on 10 cores | 646 s became 268 s, with nine more tests. The basis is the earlier measurement of 2.3 to 3.1 cores per fault test, where five at once failed on 18 cores |
| ccache's `base_dir` and `hash_dir` in the presets, `-fmacro-prefix-map` for unity sources, and no source path as a macro, which no test read | A clone in another directory gets hits, also for unity sources. These hit only after preprocessing, since CMake 3.25 writes absolute paths into them |
| A cache of clang-tidy's passes. The key has the tool's package version, its options and configuration, the compile command, and the source with all headers inlined and comments kept | `scripts/check gateway` takes 54 CPU s with a full cache, and took 492 s after a change of widely included headers |
| Each sanitizer builds only the executables of its tests | Not measured alone. TSan builds 22 executables, and takes 1,250 CPU s |
| 20 pytest workers instead of 12, longest group first | Not measured alone. The tests' durations allow 390 s instead of 650 s, and the longest file takes 379 s |

## Rejected

| Change | Measurement | Reason |
|---|---|---|
| A precompiled header of 21 standard, Abseil and fmt headers, with GCC | 9.8 to 8.9 and 9.5 to 9.0 CPU s for a unity source; 5.7 to 4.7, 3.0 to 2.1 and 1.4 to 1.0 for single ones. It takes 3.6 to 5.5 s to build, for each set of flags | About 0.7 s per object, so an estimated 20 s of a run on 32 cores. It hides missing includes, and ccache needs looser checks for it |
| The same for clang-tidy | 4.8 to 4.1, 6.1 to 5.7 and 2.3 to 1.9 CPU s | Likewise about 10 s of a run. The lint is the only CI step that parses each source alone, and so finds missing includes |
| A cache of the tests' compiled models and scans | A model takes 0.23 to 0.52 CPU s, and 100 scans 0.02 s | Too little for shared state between tests |
| More shards of the modules' tests | The longest, `gateway_test`, takes 24 s | It is not on the critical path |

## Wrong guesses

- We expected a third or more from precompiled headers, because parsing is two thirds of a source's time. Most of that is probably template instantiation, which they do not save.
- We expected 11 s of lint per source, from two samples. The mean is under 4 s.
- Three of the four upgrade scripts that CI skipped needed no port: `test_former_requests.py` already made their assertions on stored spools.
- The port of the fourth first waited for the stored requests' scores. A publication under other CAs gets another version id, so they stay pending.
