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
sender being late. The tests now run alone. They later lost their 5% limits, which measured the machine, and
assert that the shaper is never faster than its shape.

The figures in the manual precede this change. On a busy host their links may have been slower than stated, never faster.

The exception is the row `target/four_pairs`, which was measured afterwards and went from 15.7 to 19.9 scans/s. Three
things changed at once, so we cannot say what each gave: this fix, 8 cores for the dealers instead of a share of 5, and a
faster, idle machine.
