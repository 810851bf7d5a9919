# Faults under release 0.1.0

These figures are for release 0.1.0, with dealers and the admission policy that [one mechanism](scheduling.md) has since
replaced. They were not measured again. Run the commands at `422826b`. [Reliability](../docs/internals/reliability.md) describes the
promises and their checks.

## Simulation

`simulate --seed-count 100000` takes 36 core-minutes and finds no violation in 230,494 faults and 2,168,782 requests.
Recovery takes 0.3 s of simulated time in the median, 1.5 s at p99 and at most 6.7 s.

## Real processes

```
bench/faults/run_scenarios.py supply pause overload cut recovery random --onnx chest_resnet18.onnx --calibration SCANS \
    --output-directory faults --capacity 5       # for K = 1: --scans-per-weight-mask 1 --capacity 1.5
```

The figures are for ResNet-18 at 30 ms and 1 Gbit/s, with a 10 s deadline, on a virtual machine with 32 AMD EPYC cores
(Zen 5). One pair's capacity is taken as 5 scans/s, and as 1.5 with `scans_per_weight_mask = 1` (K = 1). Each figure is one
run, or for `overload` the worse of seeds 1 and 2. [Another entry](fault-runs.md) names each run's commit. No run
violated a promise. Bold figures miss their targets.

| Scenario | Measure | Target | Default | K = 1 |
|---|---|---|---|---|
| `supply`: 20 scans/s offered, 10 supplied | Results per second; the excess is refused | 10 | 10.0 | 10.2 |
| | Last refusal after dealers are added | Refusals end | 1.2 s | 3.7 s |
| `pause`: 1.5, 4 and 8 s | The partner's resident peak | 3,072 MiB | 1,107 MiB | 1,618 MiB |
| | Relative to the fault-free peak | 1.25 | 1.14 | 1.02 |
| `recovery`: each kind, 2 pairs | From the fault's end to readiness; to a new result | 10 s | 1.1; 3.5 s | 1.8; 7.5 s |
| | Longest request that failed over | 5 s | 4.1 s | 3.7 s |
| `overload`: 3 times the capacity | Results per second within 3 s | 4.5; 1.35 | 5.16 | 1.89 |
| | p99 of the hospitals that do not flood | 3 s | 2.78 s | 2.35 s |
| | Resident peak, second half against first | 1.1 | 1.01 | 0.83 |
| `cut`: 20 s at half of the capacity, with a deadline of 30 s | Requests that succeed | All | 374 of 374 | 116 of 116 |
| | p99 from 15 s after its end | 3 s | 1.77 s | 1.53 s |
| `random --no-taps`: 8 pairs at 60%, 72 faults in 600 s | Requests that succeed | 99.9% | All 14,459 | All 4,369 |
| | From the fault's end to readiness; to a new result | 10 s | 1.4; 3.0 s | 1.5; 4.2 s |
| | Retried requests above 5 s; the longest result | None | 0 of 194; 4.0 s | 0 of 77; 3.7 s |
| `random`, with taps | Requests that succeed | 99.9% | All 14,459 | All 4,369 |
| | Repeated fingerprints | None | 0 of 14.1 million | 0 of 7.9 million |
| | Retried requests above 5 s; the longest result | None | **18 of 330; 7.2 s** | **10 of 95; 7.4 s** |

25 of those 28 slow requests arrived within 10 s of a publish with an immediate activation. All pairs then fill new pools at
once, and the taps decrypt and encrypt every byte again, which probably exhausted the machine's cores.
[The fleet](fleet-figures.md#random-faults) has random faults on separate machines.

## Through gateways, with power loss

`bench/faults/promise_record.py` records what HTTP and DICOM clients send to gateways and get back, and `bench/faults/promise_check.py`
checks that record. 12 pairs, 12 dealers and 3 gateways ran on separate machines at 19.8 scans/s for 282 s, through power
losses, a partition, a rollout, a rollback and a replaced machine. All 5,574 scans got their correct result, and no bundle was
reused. The first result came 5.1 s after a power loss of all servers and gateways ended, and 3.9 s after the partition did.
The p50 was 3.08 s. The p99 was 55.8 s, because a synchronous client notices its gateway's power loss only by its own timeout.
[Another entry](promise-check.md) lists the promises, the faults and what the run left unchecked.

## Limits of that admission policy

- Clients measured a slow pair with real scans, which could be late. Once it was fast again, they could take 30 s to notice.
- A pair whose capacity fluctuated just below its load answered late rather than refusing.
