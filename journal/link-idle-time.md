# Why a saturated pair's link and cores were both idle

## Problem

Three small pairs saturated with their cores and their links each [about 80% busy](capacity-figures.md#which-limit-binds). We had guessed that
jobs waited for each other's flights or credits.

## Evidence

An 8 s trace of both servers (`/trace`) under overload: ResNet-18, 4 Zen 5 cores per server on a machine whose other 22 cores were busy, 1 Gbit/s,
30 ms and the 8 MiB table. Replaying the sent frames at the link's rate divides the link's time:

| Percent of the time | Leader | Follower |
|---|---|---|
| Sending | 82.2 | 83.4 |
| Idle, and no frame is ready | 0.0 | 2.6 |
| **Idle, although a frame is ready** | 17.9 | 14.1 |
| of which in gaps of 0.5 to 4 ms | 14.4 | 12.5 |

So the guess was wrong: the supply had work for the link at all times. The pacer may run only 0.5 to 1 ms ahead of the link, so that a path's
queue of 2 ms does not overflow. Its timer is polled by the [pool's threads](shared-threads.md) between their tasks. A segment of OTs, which we
had assumed to take 1 ms, took 2.8 ms (p99 5 ms), and a task of the triples 1.0 ms (p99 3 ms). Whenever all four workers were inside such tasks,
the link ran dry. Its lost time cannot be made up, so the cores later waited for it.

## Options

One run of 16 to 20 s each, as above:

| Option | Scans/s | Link idle, % | Cores idle, % |
|---|---|---|---|
| Before, two runs | 2.34, 2.23 | 13, 17 | 29, 22 |
| A fifth thread waits in `epoll`, and the kernel preempts a worker for it | 2.30 | 15 | 28 |
| Yield points in generation tasks run the I/O and the event loop | 2.57 | 2.7 | 6 |
| **They also run the scans' tasks** | 2.56 | 4.1 | 12 |

The kernel lets a running thread of equal weight finish its time slice, which is as long as the task. The last two differ in latency. With
2.38 scans/s offered for 40 s, on the same arrivals and with a small pool, in s:

| | A scan's mean wait for a worker | p50 | Slowest |
|---|---|---|---|
| Before | 0.071 | 2.11 | 7.11 |
| Yield points run the I/O | 0.121 | 2.06 | 5.55 |
| **They also run the scans' tasks** | 0.058 | 1.99 | 4.52 |

| Not built | Why |
|---|---|
| A longer lead of the pacer | The queue only moves into the network, where an urgent frame cannot overtake |
| Segments of a quarter of the size | Four times the tasks and frames, a change of the protocol, and no help for the triples |
| Threads with `SCHED_IDLE` for generation | Any other process on the cores would starve the supply, and a preempted thread may hold a lock of the pool or the allocator |

## The change's own gain

`8d5ae15f` and `3a56853d` alternated three times on that machine, both with `lpn_table_mib=8`, under 20 s of overload. The figures are of the last 15 s:

| | Scans/s | Link idle, % | Cores idle, % | Core-s per server and scan |
|---|---|---|---|---|
| Before | 2.14, 2.38, 2.22 | 19, 10, 17 | 15, 30, 18 | 1.59, 1.17, 1.49 |
| After | 2.73, 2.63, 2.63 | 3, 2, 5 | 3, 10, 6 | 1.42, 1.37, 1.43 |

The medians differ by 18%. The link's limit is 2.69 scans/s, and a window holds only 40 scans, so one more or less is 2.5%. The other cores' load moved
the CPU time of one build between 1.0 and 1.6 core-s, so these runs do not show what yielding costs. In two profiles, the kernel had 9.05% before and after.

## What it costs a large pair

One pair with 14 cores and 5 Gbit/s on a Zen 3 VM (family 25), which its cores limit. `323b03e8` alternated with the same commit without the call of the yield handler, under 18 s of overload:

| | Scans/s | Cores idle, % | Core-s per scan | The virtual CPUs' wait for the host, s |
|---|---|---|---|---|
| Without yield points | 5.00, 5.57, 7.98 | 40, 29, 5 | 1.69, 1.77, 1.67 | 218, 181, 1 |
| With them | 3.92, 7.54, 6.94 | 52, 9, 9 | 1.71, 1.69, 1.84 | 201, 22, 5 |

The host spoiled three of the six runs, so the rates prove nothing. But the cores' idle time is consistent over four VMs: 4 to 6% in every undisturbed run without yield points, and 8 to 11% in all five
with them ([the others](capacity-figures.md)). **So they probably cost a large, CPU-bound pair about 4% of its rate, and the last round alone shows 13%.** Our guess is that a thread which yields delays its segment, while other workers
wait for the iteration's end. The remedy to try is to return from the yield at once while a worker is free. On the small pair that variant was equal (2.46 against 2.42 scans/s over lossy packets, one run each), so we
dropped it. We had not timed it on a large pair.

`0722cd32` has that remedy. The test is one atomic load, so a yield beside a free worker also takes no lock and does not read the clock.

## The mechanism

`yield_to_urgent_tasks()` follows each group of trees and each step of a lattice task. At most every 0.2 ms it polls the sockets and timers, and
then runs I/O tasks and the scans' tasks for up to 1 ms, on the same thread and without a context switch. Tasks of priority 0, such as loading a model,
never run there, because the other workers would wait for the interrupted segment. The time is subtracted from `generation_seconds_total`. The
simulator has no handler, so it is unchanged.
