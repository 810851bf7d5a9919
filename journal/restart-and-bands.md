# Restarts, row bands, and the search for bit widths

## Restarts

The first result after a restart of both servers took 4.7 s for ResNet-18 and 16 to 18 s for DenseNet-121, on 14 Zen 3 cores and 5 Gbit/s
([kernels for short fractions](short-fraction-kernels.md)). A `perf` timeline of the leader (Intel family 6, loaded) has only 7.7 and about 25 core-s up to that result,
or 0.6 and 1.8 s on 14 cores. So most of the time passes in steps that wait for each other.

| Step | Change |
|---|---|
| The follower began to read its share when the leader had built its tile graphs: 0.2 s of one thread for ResNet-18, and 0.4 for DenseNet-121 | Both load at once. If only the follower succeeds, the leader tells it to unload |
| The digests of at most 8 panels were in progress, each a chain of tasks, so 6 of 14 workers had none | 16 panels, for 8 MB more per weight mask |
| A job's credit window of 8 MiB carries at most 2.2 Gbit/s at 30 ms. DenseNet-121's mask has 482 MB | Two round trips of `[link]`, from 8 to 64 MiB. The default link keeps 8 |

Not built:

- Ordering pads while the digests run. It overlaps two phases that both fill the cores, and an order's timeout would have to cover the digests.
- Keeping the weights of the first read at startup: 0.2 s, for memory that no session has reserved yet.
- Pads just ahead of their layer. A scan would then depend on generation after its admission, which [the deep pool](deep-pool.md) avoids.

## Row bands

A convolution with over 200,000 weights was split only by channels, so it waited for its whole input, and the next gate for all of it. Now every convolution has bands of at least 56
pixels and 4,096 elements. `measure_scan` gives ResNet-18's convolutions 1 to 3 ms more, of 35 with AVX-512 and 47 with AVX2.

The first figures are from a scaled pair: 8 times the round trip and an eighth of 5 Gbit/s, on 3 shared and loaded cores. They are single scans, divided by 8.

| ResNet-50 | s |
|---|---|
| Before | 3.10 |
| **Bands of 56 pixels** | 2.95 |
| Bands of 28 pixels | 3.09 |
| Bands of 56 pixels, and tiles of 64 KiB instead of 128 | 2.83 |

## Measured

An otherwise idle Zen 3 VM (family 25), 14 cores per server, 5 Gbit/s and 30 ms, without dealers. Every result equalled the reference. ResNet-50 and DenseNet-121 had their
real programs and zero weights. ResNet-50 and the 512-pixel model had a pool of 2, and the others the default. The column *Before* lacks the changes of this entry and the [carry networks](carry-networks.md).

| Seconds | Before | After | Target |
|---|---|---|---|
| ResNet-18, an idle scan | 1.23, 1.19 | 1.54, 1.52 | 1.85 |
| At 512 pixels | | 1.47, 1.41, 1.41 | 2 |
| ResNet-50, an idle scan | | 3.15, 3.25, 3.19 | 3, **missed** |
| The same with tiles of 64 KiB | | 3.20, 3.23, 3.28 | |
| ResNet-18, the first result after a restart | 4.57, 4.68 | 4.75, 4.47 | 4, **missed** |
| DenseNet-121, the same | 16.3 to 17.9, on an earlier build | Between 13.0 and 13.8, once | 14 |

- Smaller tiles gained nothing here, against the scaled pair's single scan, so they stay at 128 KiB. The bands' own gain was not measured on this machine.
- ResNet-18's restart gains about the 0.3 s that its longer gates cost. Its timeline: 0.9 s until the LPN tables are timed, the session at 1.3 s, the first digests at 2.6, and the first bundle at about 3.4.
  **The next step is the 1.3 s between the session's start and the digests**, in which about one core is busy with the bootstrap and the load.
- DenseNet-121 published and served under the default memory limit of that machine, which has 128 GiB. Its run hit the benchmark's timeout before it printed the idle latencies, so its restart is known only from samples
  0.8 s apart. On the scaled pair an idle scan took 6.4 s, which **misses** the target of 6.

## Two flights per layer

DenseNet-121 has 374 flights on 5 Gbit/s, which take 5.6 s by themselves. Neither form of a gate with two flights was built. Garbling needs unhashed OTs and AES in the gates' interpreter.
Formulas on ring elements need neither, but take about 300 corrections of 26 bits per element, and three OTs for each bit's pads. At 5 Gbit/s they would save 12 ms in each of 16 layers and
5 ms in each of 40, or 0.4 s, for 140 MB more each way (formula).

## A smaller step in the search for bit widths

A briefly trained ResNet-50 sent 253 MB, as much as release 0.2.1's compilation of the same file, although short fractions save 24. Its first allocation measured 1.77 times the predicted
error where it had assumed 1.2. The search then assumed 1.86, which 32-bit rings cannot hold, so the compiler discarded the narrow stem and added weight residuals. But the ratio
belongs to one rounding of the weights: seven allocations of this model measured 0.91 to 2.03.

Where the next step would be discarded, the search now takes the geometric mean of the failed and the next factor, until the rings suffice. It assumed 1.34 and measured 0.98. The criterion for acceptance is unchanged.

| One compilation each | MB each way | Flights | Predicted miss rate | Largest error on 32 held-out images; on 96 copies |
|---|---|---|---|---|
| Release 0.2.1 | 252.8 | 195 | 9e-6 | 0.0030; 0.0031 |
| Before | 253.0 | 212 | 8e-5 | 0.0022; 0.0015 |
| Without stem classes | 245.1 | 210 | 2e-5 | |
| **With the smaller step** | **241.3** | 203 | 1e-5 | 0.0022; 0.0021 |

That is 0.95 of release 0.2.1, where the target was 0.92. The out-of-range bit, which that release lacks, costs this model about 10 MB. The wrong guess was a common offset of all scans' logits, which a
bias could cancel: it explains at most 1% of their squared error.

## Thresholds on a dealer's tables

With dealers, DenseNet-121 sends 138 MB online, against 118 in release 0.2.1, and its dealer 381 against 536. A form on the dealer's tables was derived and not built. Open `x - t + 2^value_bits * flip`
in `value_bits + 2` bits. Its bit `value_bits` is the complement of the selector, and the widening rectify gate's second bit becomes `[high difference is 1 or 2]`. That saves about 30 MB online (counted), but the
wider input would add an extension to a million elements without dealers, since rings do not depend on the mode.
