# The shaper lost link time on a busy machine

The shaper reserves link time for each segment and lets a reader run at most 1 ms ahead, so that data waits in the
sender, which can still reorder it. Its rate tests passed on a quiet machine and failed by 7% to 90% on a busy one.

One failure was 0.2 s long, so we first guessed a retransmission timeout: a 64 KiB receive buffer holds only one loopback
segment. That was wrong. Runs outside 5%, of 24 each, side by side at a load average of 60 on 32 cores:

| Unchanged | 128 KiB buffer | 16 KiB segments | Both |
|---|---|---|---|
| 14 | 13 | 13 | 17 |

The cause was the scheduler. A reader that woke more than 1 ms late found the link idle, and that time was lost although
data had been waiting. A plain token bucket would return it, but would also let every flight of an idle scan pass in a
free burst and so understate latency. Now only bytes that were already waiting may use lost time, up to 100 ms, and the
full delay still follows. Failures fell from 13 to 3 of 20 at a load average of 68. The rest is probably the test's own
sender being late. The tests then ran alone, and their 5% limits still measured the machine. The forwarder now takes the
time as an argument, so `shaping_forwarder_test.cc` holds it to 0.1% on a virtual clock, and the tests on real threads assert
only that the shaper is never faster than its shape. No test shows any longer that the threads are fast enough; the
benchmark's `link_idle` does.

The figures in the manual precede this change. On a busy host their links may have been slower than stated, never faster.

The exception is the row `target/four_pairs`, which was measured afterwards and went from 15.7 to 19.9 scans/s. Three
things changed at once, so we cannot say what each gave: this fix, 8 cores for the dealers instead of a share of 5, and a
faster, idle machine.

## CPU time

The shaper used as much CPU time per scan as a server, which starved the 8-pair fault runs. Each direction of a connection
had two threads, which woke for every 250 µs segment, and Asio's reactor woke for every packet. Context switches and
wake-ups were half of the profile, and copies 6%.

| Option | CPU per scan at 0.4 scans/s, s | Context switches per scan | Median latency, s |
|---|---|---|---|
| Before | 0.201, 0.173 | 4,130 | 1.402, 1.384 |
| One thread with `ppoll` | 0.160, 0.149 | 2,000 | 1.398, 1.390 |
| **The same, with 200 µs of timer slack within a burst** | 0.138, 0.130 | 1,600 | 1.399, 1.389 |
| With 500 µs | 0.131, 0.118 | 1,400 | 1.405, 1.396 |

These ran side by side, twice. In other runs 500 µs added about 25 ms, and a plain minimum sleep of 200 µs added 20 ms,
since it also delays a flight's last segment. Segments of 1 ms were not built: a small frame would wait up to 5 ms behind
four connections instead of 2 ms.

Wake-ups are shared better under load. At 5 scans/s, alternated, the shaper took 0.065 and 0.067 s per scan instead of
0.132 and 0.154 s, at the same median latency. There is one thread per 1.25 Gbit/s; with 500 µs of slack, a link of
10 Gbit/s carried 9.89 to 9.94 each way. That variant also failed the 5% tests in two of three runs on a contended host,
and then passed six of six alternated with the old shaper.

An idle pair uses 4% of a core: 1.8% in the leader, 1.3% in the follower and 0.7% in the shaper. Its 25 ms timers stay.
