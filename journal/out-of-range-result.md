# What a hospital gets for a scan that is out of range

**Problem.** A clamped activation is the one error without a bound: a matched filter gave 0.026 for 0.252, and models of 0.1.0 missed by up to 0.39
([bug-unusual-scans.md](bugs/unusual-scans.md)). Only `twinfer reference` could tell. That entry rejected a flag, because a server that deviates can
set it to a bit of its choice, such as the diagnosis, and watch for the repetition. The design study found the way out: the request *succeeds*.

**Invariant.** No score is shown if an activation reached a limit that the float model lacks, and no server can observe that bit.

## Decisions

| Question | Chosen | Lost, and why |
|---|---|---|
| The outcome | `succeeded` with `is_out_of_range`, exit code 0, and a text that says not to repeat the scan | A failure is retried by senders, counted by metrics and alerts, and has another resend rule. Each is a channel to a server |
| The upper limit | A quotient at the limit counts | The reference counted only those above it, but the gates get "at least" for less. One definition, `get_range_checks()`, serves both |
| What the client keeps | The bit, and a digest of logits and bit | The two sums' difference is uniform, and useless. Logits beside a flag would be shown by any consumer that forgets the flag; without them it fails |
| The stored record | Zeros in place of the logits, and a flag that is always present | Without the logits, the spool's size metric shows the bit |
| Results of earlier releases | The scores, with a null flag and a notice | We first read the absent flag as false: a tester got 0.017 for 0.252 from a spool of 0.2.1, declared in range. Withholding them loses stored results, and their inputs are gone |
| Canaries | The digest covers the dropped logits too | With only the bit, a model whose canary is out of range would have no check |
| Stored canary digests | Their key changed, so they are ignored, and the first canaries after the upgrade are compared only between pairs | Hashing the bit only if it is set keeps most digests, but condemns every pair of a model whose canary is out of range. Converting a digest at the first result lets that one pair choose the bit for all |
| Old clients | Client protocol 10 only | A client that ignores the bit shows the wrong score |
| Old monitors | `status` counts only the pairs of its own protocol | It read servers of 0.1.0 too. But during this upgrade a pair is useful only to the hospitals of its release, so a joint count would allow the restart of their last pair |
| Models of 0.1.0 | The bit withholds their scores too, and three places advise to compile again | The cryptographic review proposed a warning beside the scores, since such a model's Clip sets the bit. A warning does not fix a wrong result |
| `study` | The existing `error` column | With a new column, no earlier file could be resumed |
| The report's summary | `Failed`, with the advice | A program can read `Succeeded` without a finding as a normal scan |
| A held-out image is out of range, but accurate | The compiler tries wider ranges, and keeps the accurate model if none helps | We first only counted such images. One existing test's held-out image then lost its score |
| `--expected-scores` has such an image | It is compared in float32, and counted | A refusal would block a vendor whose pipeline is right |
| The input | Every new model reduces it exactly | With pixels from -256 to 510, about 1,140 bits gave all or part of a first-layer kernel in the review, with a cosine above 0.9997 in 8 of 8 runs. Later layers stay exposed to valid pixels |

## Measurements

Both ResNet-18s, compiled on 128 paediatric scans:

| Out of range | Calibration and held-out | Perturbed copies | Test scans | Full-size scans |
|---|---|---|---|---|
| Chest | 0 of 128 | 0 of 96 | 0 of 310 | 0 of 6 |
| Fine-tuned | 0 of 128 | 0 of 96 | 0 of 310 | 0 of 6 |

So the bit catches little with today's compiler. The design study saw 3 clamped scans in 2,385 evaluations, all within the tolerance. For models
of 0.1.0 it finds all 5 misses on radiographs, and withholds 226 right results of 2,952.

## What we had not expected

The seeded test models clamp on purpose, so nearly every test would have compared two empty results, and passed. Those that run through a client now
declare Clips, and the simulator compares the digest, which covers the logits of its random models too. And in layers of few bits, rounding alone
reached the limits: see [guard-bits.md](bugs/rounding-out-of-range.md).

## Limits

- A person who repeats the X-ray still reveals the bit.
- A report without measurements is smaller, and the PACS stores it sooner. Servers do not see that connection.
- Rounding errors of a scan that stays in range are not detected: the design study's interval bound on an error's gain is 2^74 and 2^96 for the two ResNet-18s.

**Tests.** Four planted bugs each failed their test: a shorter record, the old baseline key, a digest without the logits, and a message after the bit.
`tests/test_out_of_range.py`, `wrong_result_test.cc` with the bit set and clear, the NumPy oracle, `SizeOfARecordIsIndependentOfItsResult`,
three tests of `CanaryMonitorTest`, and `test_an_upgrade_in_halves_to_another_client_protocol_loses_no_request`.
