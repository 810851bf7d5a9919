# The baseline

Later work is measured against the tag `baseline`, commit `806deededfc54532c648f23380ff61798fbb4e62`: the first that
classifies real scans exactly on a pipelined pair. It has direct convolution only, the system allocator, and untuned
tiles, queues and gates.

ResNet-18 at 1x224x224 on a local cluster with default settings (30 ms, 1 Gbit/s, two dealers), on a 32-core Zen 5
machine that was also compiling and running tests. One run each.

| | |
|---|---|
| Flights; payload each way; from the dealer | 81; 20.70 MB; 74.82 MB |
| Masked weights, each way per mask | 38.98 MB |
| One scan on an idle pair | 1.57, 1.56, 1.59 s |
| `load --rate 2.2 --duration-s 120` | 260 of 260 exact, 2.15 scans/s, p50 1.76 s, p99 2.05 s |
| Pool level in that run, sampled every 5 s | 14 to 16 of 16 |
| 310 test scans through the pair | All logits equal `twinfer reference` |
| Largest probability error against ONNX Runtime on them | 0.0032 |

The modules were written in parallel against headers that were fixed first, and the first real scan was exact. The one
defect that integration found was in the scheduler: see [the scheduler's entry](pipeline-scheduler.md).
