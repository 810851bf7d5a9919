# One pool of threads for sockets, the event loop and the arithmetic

## Problem

A server used 0.31 s of CPU time per scan, and 41% of its profile was its own code. A frame woke up to six threads: I/O,
loop, worker, loop, I/O, loop. That made 1,800 voluntary context switches per scan. In a VM each needs an interrupt
between processors and a halt, and the two kernel symbols that absorb those were 23% of the profile: about 50 µs per
switch, or as much as a tile task. The hand-offs also left a saturated server's cores 17 to 25% idle.

## Options

| Option | Verdict |
|---|---|
| Spin before sleeping | Not built. Frames are hundreds of microseconds apart, so it spends what it saves |
| Workers run the loop's tasks; I/O threads stay | Not built. Leaves two or three wake-ups per frame, and ties each connection to one thread |
| One `asio::io_context` run by all threads | Not built. Asio wakes another thread whenever a handler or the poll is pending, and has no priorities |
| **`ReactorPool`: Asio's reactor and strands, with our own rule for waking** | Chosen |

A thread that is awake does the work that it creates: it decrypts a frame, runs the loop, computes the tile, runs the loop
again and sends the answer. It polls the sockets between tasks, so while one thread works, no other waits in `epoll` and
an arriving packet wakes none. `EventLoop` and `Executor` did not change, so the simulator runs the same state machines.

- A backlog that lasts 500 µs wakes one more thread. 250 µs cost 0.277 s per scan and 1,000 µs 0.257 s, in one run each on
  a machine whose noise was as large. Idle latency did not differ.
- A monitor wakes a thread when every awake one has been inside a task for 16 ms, so tasks need no cost estimate. One
  more thread exists than may compute, so a long task cannot silence the heartbeats. The first value, 4 ms, cost a dealer
  about 100 wake-ups per bundle.
- I/O goes first, but gets only half of a thread's time while compute tasks wait.
- The first version left the loop's timers on the main thread. Paced refills then cost a dealer two wake-ups per chunk:
  330 voluntary and 125 forced switches per bundle. With the timers in the poll and the slower monitor: 97 and 9.

## Results

The pool alone, at 4.3 scans/s for 14 s with 3 cores per server, on a busy machine:

| | Voluntary switches per scan | Server; dealer CPU, s | p99, s |
|---|---|---|---|
| Separate threads, two runs | 1,810 to 1,840 | 0.30 to 0.32; 0.13 to 0.15 | 2.46, 2.81 |
| One pool, two runs | 320 to 380 | 0.26 to 0.28; 0.13 to 0.14 | 2.12, 2.19 |

A dealer on one core gained nothing: its switches were between threads on the same core, which are cheap.

On an idle 32-core VM, one run each, with 20 s of arrivals (`--seed 1`), or 25 s (`--seed 2`) in the last column. The
second column also has the buffer cache, one product per convolution and paced refills. The last adds the timers,
[direct encryption](tls-copies.md) and smaller gains in the gates.

| Row | | 3f711b0 | da83542 | a16e718 |
|---|---|---|---|---|
| `target/one_pair` | Server; dealer CPU, s | 0.307; 0.159 | 0.208; 0.171 | 0.196; 0.140 |
| | Idle; p99, s | 1.42; 2.29 | 1.42; 2.42 | 1.41; 2.46 |
| `target/fast_link` | Scans/s; p99, s | 17.9; 11 misses | 20.6; 1.78 | 20.1; 1.76 |
| `target/fast_link@27` | | | 27.7; 2.84 (`--seed 2`) | 27.9; 3.37 |
| `target/fast_link_4_cores` | | 11.8; 135 misses | 16.5; 37 misses | 19.5; 5.77 |
| `target/four_pairs` | | 17.6; 9.71 | 20.6; 2.27 | |

We suspected the shaper on the fast link: it uses 0.17 s per scan at 1 Gbit/s, nearly as much as a server. Its cores were
still over a third idle at 20 scans/s, so it is unchanged. At 27.5 scans/s they are 11% idle, the servers' 18%, and the
pool touches zero. With 4 cores the servers are 93% busy at 20 scans/s, which is too close to saturation for a p99 of 3 s.

What remains of a server's time: 50% its own code, 28% kernel (19% in `read` and `write`), 12% copies, wiping and
`malloc`, and 9% TLS.
