# The dealer's gates and their alternatives

```
build/release/bin/compare_gates chest_resnet18.twm
```

printed these tables for ResNet-18 at 224x224, as 0.1.0 compiles it; the two default rows together are all gates of one
scan. For a [narrow pool](narrow-pool.md) the first table has only that form. Flights, MB and
ms are per scan, bits and ns per output element. Online figures are each way. The server's time is the mean of the two
parties. Times are CPU time on one AMD Zen 5 core with AVX-512. Each is the shortest of 8 runs of 9 repetitions on a
shared machine, where the slowest run took about twice as long. `protocol_benchmark` times single gates.

| Max pool and its requantize layer | Flights | Online MB | Dealer MB | Server ms | Dealer ms | Online bits | Dealer bits | Server ns | Dealer ns |
|---|---|---|---|---|---|---|---|---|---|
| Narrow tournament, widened at the last level | 15 | 6.37 | 26.7 | 5.4 | 4.7 | 254.0 | 1063 | 26.8 | 23.5 |
| Narrow tournament, then extend | 16 | 6.35 | 25.0 | 5.2 | 4.6 | 253.0 | 996 | 26.1 | 22.8 |
| Wide tournament | 15 | 6.47 | 43.7 | 6.4 | 5.3 | 258.0 | 1742 | 31.8 | 26.6 |
| Tournament before the requantize gate | 15 | 6.02 | 35.7 | 5.7 | 5.2 | 240.0 | 1424 | 28.3 | 25.9 |
| Three-way along the columns | 12 | 6.62 | 33.2 | 8.3 | 6.5 | 264.0 | 1323 | 41.3 | 32.6 |
| Three-way along the rows, then extend | 13 | 6.47 | 28.3 | 6.4 | 5.4 | 258.0 | 1127 | 32.1 | 26.8 |
| Three-way along both, then extend | 10 | 6.72 | 34.2 | 8.5 | 6.7 | 268.0 | 1363 | 42.4 | 33.1 |
| Adder | 38 | 39.66 | 48.2 | 26.5 | 9.7 | 1581.0 | 1922 | 132.0 | 48.3 |
| Truncate, tournament, clamp | 18 | 5.34 | 19.8 | 5.1 | 3.8 | 213.0 | 790 | 25.2 | 18.9 |
| Truncate, three-way along the rows, clamp (default) | 15 | 5.52 | 23.2 | 6.4 | 4.5 | 220.0 | 926 | 31.8 | 22.4 |
| Truncate, three-way along both, clamp | 12 | 5.87 | 30.1 | 8.5 | 5.9 | 234.0 | 1198 | 42.5 | 29.6 |

| The other requantize layers | Flights | Online MB | Dealer MB | Server ms | Dealer ms | Online bits | Dealer bits | Server ns | Dealer ns |
|---|---|---|---|---|---|---|---|---|---|
| Tables, online bit weight 4 | 48 | 7.71 | 48.2 | 6.1 | 5.6 | 41.0 | 256 | 4.0 | 3.7 |
| Tables, online bit weight 6 (default) | 48 | 7.51 | 49.3 | 6.1 | 5.7 | 39.9 | 262 | 4.1 | 3.8 |
| Tables, online bit weight 12 | 48 | 7.31 | 51.0 | 6.3 | 5.9 | 38.8 | 271 | 4.2 | 3.9 |
| Narrow output, then extend | 64 | 7.70 | 34.8 | 6.9 | 6.0 | 40.9 | 185 | 4.6 | 4.0 |
| AND tree on 4-bit digits | 64 | 7.90 | 48.2 | 6.1 | 5.6 | 42.0 | 256 | 4.1 | 3.7 |
| AND tree on 3-bit digits | 79 | 8.86 | 44.7 | 6.3 | 5.1 | 47.1 | 237 | 4.2 | 3.4 |
| AND tree on 2-bit digits | 80 | 10.99 | 42.9 | 7.0 | 5.0 | 58.4 | 228 | 4.6 | 3.3 |
| AND tree on 1-bit digits | 96 | 18.01 | 44.5 | 9.6 | 5.7 | 95.7 | 236 | 6.4 | 3.8 |
| Adder | 176 | 48.07 | 74.5 | 27.0 | 9.6 | 255.5 | 396 | 17.9 | 6.4 |
| Point functions | 32 | 5.53 | 725.3 | 375.5 | 382.4 | 29.4 | 3855 | 249.5 | 254.0 |

The *online bit weight* is the number of dealer bits that the choice of digits spends to save one online bit.
With `TWINFER_INSTRUCTION_SET=avx2`, the default rows together take 33 ms per server and 34 ms at the dealer.

These runs precede the [cost model](cost-model.md), which now chooses among the forms for each layer and link.

## Whole models

Before the cost model, MobileNetV2 with dealers took 210 flights, 56.3 MB each way and 218 MB from the dealer.

For eight programs of 67 to 497 flights, compiled by 0.1.0 and served with dealers at 30 ms and 1 Gbit/s, every latency that
`model inspect` predicted was within 5% of the median of 5 scans (`bench/pair/models.py`).
