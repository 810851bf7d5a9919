# The sanitizers' reports in Fontconfig and GLib

**Problem.** Once a C++ test drew an overlay's text, LeakSanitizer and ThreadSanitizer reported Fontconfig and GLib. Both libraries were
suppressed as a whole, and nobody had checked that the reports are false.

## Threads

Pango documents that a font map belongs to one thread at a time: its default map is per thread for that reason. twinfer has one map,
and makes every Pango and Cairo call under one mutex. But Pango 1.50 starts threads of its own, `FcInit`, `FcFontSetMatch` and
`FcFontSetSort`, and every report involves one of those.

| Experiment under ThreadSanitizer | Result |
|---|---|
| No suppression, 10 runs | 35 reports, at 4 locations |
| A preloaded library that announces `g_mutex_lock`, `g_mutex_unlock` and `g_cond_wait`, which are futexes | 11 reports, at 1 location |
| The machine code of that location | A list whose entries are published by `lock cmpxchg`, which an uninstrumented library does not announce |
| **`called_from_lib:libfontconfig.so` only** | No report in 300 runs |
| The same without twinfer's mutex | 5 of 5 runs fail: 4 hang, and 1 has a report |

So the reports are false. The new suppression ignores only the libc calls that Fontconfig itself makes. GLib is checked again.
`TextPanelTest.ConcurrentThreadsDrawTheSamePixels` draws from 16 threads.

## Memory

| Experiment | Result |
|---|---|
| LeakSanitizer without the suppression, after 1 and after 30 repetitions of the tests | 80,700 and 80,846 bytes |
| A gateway's resident memory after each 1,000 of 5,000 overlays, drawn for 6 clients at once, with random names in 9 scripts | 89.5, 91.1, 91.5, 91.7 and 91.6 MiB, with constant thread and descriptor counts |
| LeakSanitizer, with the font map freed at the exit | 288 bytes in 2 blocks |

The reported blocks are the font map's cached patterns, whose links are offsets. The suppression cannot be narrower: Debian's library has no
frame pointers and no symbols for these functions. It matches only blocks that Fontconfig allocates, and twinfer calls no function of it.
