# The open issues of servers and clients: what is proved, and what is only left

A developer (a model) went through the [known issues](../docs/known_issues.md) and the testers' remaining leads for 0.4.0. No cryptography, format or protocol could change any more.

## Wrong answers, losses and leaks

| Issue | Proved | Tried | Only left |
|---|---|---|---|
| A scan of a cut keeps a version with other inputs or outputs | If the active version refuses the image, no result of it exists. The gateway must then refuse scans in the cut, fail a confirmed one, or use the former version | [Late binding](bugs/outage-binds-replaced-version.md), which fixed equal interfaces | For an image that the active version takes, storing the file would work. It needs a spool format, and would store identifiers. Binding a version with an equal input and other outputs needs the acceptance's checks again. Neither was built |
| `attempts` are lost if both servers crash while their usage files stall or fail | A single pair must withhold the result or lose the count, since no usage file takes it | [A sync before each output](bugs/attempts-lost-in-a-crash.md), for up to 1 s | Withholding the result would fix it, and would stop a pair for a damaged file of statistics. The hospital's name in the ledger would too, in a new format. Neither was built. `requests`, the bill, is unaffected |
| Seeds have no salt | A fingerprint cannot have a salt per session, since the audit finds a repeated seed by equal fingerprints. Only wider seeds would help there | **Nothing** | A salt for masks and shares is possible. It changes every mask, the evaluation's version and both protocols. With 2^40 targets, finding any one takes 2^88 guesses |
| A bit flips within a task | [No program excludes every flip](bugs/flipped-plan-bit.md): a value is used after its last check | Checksums of what waits between tasks | Repeating each task would find most such flips, at twice the CPU time. It was not built or measured |
| A single pair is wrong from its first canary, with a model of 0.3.0 | Such a version has no commitment, and a hospital has no weights. A pair that is always wrong then answers as a correct pair with other weights would | [The commitment](bugs/pair-wrong-from-first-canary.md), for new models | A separate signed commitment for an existing version would work if the vendor runs a command. Compiling again has the same effect, so it was not built |
| A memory snapshot without VMClock | A process that is restored with its disks and its partner has exactly the original's evidence | [VMClock](bugs/memory-snapshot-repeats-secrets.md), with a file in place of a hypervisor | A partner that was not restored could be challenged before each batch, with fresh randomness from the kernel. That needs a protocol change, and was not built |
| A program awaits each mask | The wait is in the hospital's program, and the result is its input | [Padding](bugs/infer-waits-for-its-output.md), which left 32 against 4 ms of parsing | A gateway could start scans only at fixed times, which hides a wait below that period and delays every scan. It was not built |
| An export of 0.3.0 excuses missing records | It has no time, so a new export equals a repeated one if nothing was added | Nothing | One with new records could count as newer. It was not built, since an upgrade ends the issue |

## Leads

| Lead | Outcome |
|---|---|
| A repeated `sign-pairs`; a drain's message; no copy of a ledger, and its export; a renewal after a restore | Reproduced and fixed: [1](bugs/repeated-signing-removes-signature.md), [2](bugs/drain-reports-shutdown.md), [3](bugs/ledger-has-no-copy-in-an-outage.md), [4](bugs/renewal-outranks-lost-change.md) |
| An upload waits over 60 s for plans | The wait is reproduced, and open. A repeated command succeeds once the plans are built |
| A former owner's retirement fails each `publish` | Refuted by reading: since [that fix](bugs/republication-omits-active-version.md), a version that any server reports as retired is skipped |
| A server misses a transfer that only servers of 0.3.0 commit | Refuted by reading: it now records the listed owner at that owner's record from any source (`ARestoredServerRecordsTheListedOwnerAtItsPartnersRecord`) |
| A first share waits 120 s without a new check of the restriction | True, but the other server checks the second share when it has arrived, and a scan needs both. By reading |
| The pacing takes a queue's delay for the route's | It does, and the next shorter round trip corrects it. By reading |
| A full server copies and refuses a share every 3 s, and stores an active one at each start | The former is [fixed](bugs/refused-share-is-copied-repeatedly.md). The latter is left, and can stop the pair's other models until the plans are built |
| A short cut ends the session if only the follower's retransmission buffer has overflowed | By reading, true. The clients retry. Not run, and left |
| A routing pass visits each waiting request for each pair | Not measured, and left |
| A batch expires on 1 to 2 Mbit/s to 4 pairs | Refuted in the simulator: 20 and 40 scans of 256 KiB all succeed (`ABatchOnAnUplinkOfOneOrTwoMegabitsToFourPairsLosesNoScan`) |

Writing the test of a long download showed one more effect. A name's first resolution waits behind that download too, so that scan failed after 6 s with "no pair is available".

## Issues without an expected failure

| Issue | Why |
|---|---|
| A flood saturates an interface | [Seen once](bugs/flood-holds-other-hospitals.md), before a fix. `FloodThatSaturatesAnInterfaceLeavesOtherHospitalsTimely` simulates it, and passes |
| An overload lowers the rate by a fifth to a third | The fleet model has no cores. With 4 pairs at 1 to 2 times their capacity, it lost at most 12%, and we did not find why |
| `plan` is off for a pair that its cores limit | It needs a measurement on idle cores |
| An empty disk beside a large ledger; pools and buffers outside the memory limit | Their rows' tests show only slow generation and the dealer's tensors |
