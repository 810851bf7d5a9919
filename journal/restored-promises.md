# Promises that had become weaker

A model that wrote none of the code compared the manual of 0.3.0 with those of `c8690a8` and `7dd6bfc`, and listed each promise that had become weaker or had vanished.
Another model then read the code or the test behind each, and stated it again where 0.4.0 keeps it. It took no new measurement. *Not restored* means that no proof excludes a fix.

## Restored

| Promise | Evidence |
|---|---|
| A pair recovers within 10 s, also with a share to copy. Each client has the latest version within 30 s | [At most 6.9 s](bugs/copied-share-delays-recovery.md); the recovery check of `tests/simulation/simulation.cc`. Slow generation and a large ledger stay known issues |
| A replaced version does not return | The checker of `tests/harness/faults`. A restore of all servers is a [limit](bugs/restore-of-all-servers-loses-a-change.md) |
| A slow pair is tried again after 20 s | `kProfileLifetime` no longer doubles |
| Lost disks lower no `requests`. `usage` fails for a silent server, and its archive counts nothing twice | `tests/test_usage.py` |
| A pause of 3 s with 200 tiles in flight needs at most 1.25 times the memory | `ShortPauseResumesWithinTheFaultFreeMemory` |
| A short supply wastes no bundle, and memory is flat under overload | `ShortSupplyTest`, `ThreeTimesTheSupplyIsDelayedOrRefusedInFlatMemory` |
| The follower enforces `scans_per_weight_mask` | `src/server/session/follower.cc` |
| Frames may be reordered | `RandomJobsCompleteAtTheSmallestWindowWithReorderedFrames` |
| A server locks its data directory | `test_a_second_server_cannot_open_a_data_directory` |
| The pacing rate returns within 20 s | `FollowsASlowerPathAndRecoversAfterIt` |
| A dealer allows 512 open orders, and a reader 5 s | `src/dealer/dealer.cc` |
| A bad share leaves its connection open, and each refusal has its cause | `BadInputTest` |
| A configuration's error names the file, line and key | `src/config/table_reader.h` |
| A command fails if stdout does | `src/cli/main.cc` |
| `certificate issue` checks the role and the name | `src/cli/certificate_command.cc` |
| A vendor's records win over a thief's numbers | `TheBallotsOfAnInvalidCertificateUseUpNoNumbers`, `ReturnsToALowerSequenceOnlyWhenTheSignerIsRevoked` |
| The metrics port is bounded | `src/node/node_http_server.cc`. The bounds are now 64 connections and 5 s, instead of 4 and 1 s |
| An outcome does not change in a restore | It answers 410 instead: `tests/test_lost_requests.py` |
| A briefly absent image keeps its report | `test_briefly_absent_image_keeps_its_report`, for 5 minutes. A longer absence looks like a deletion |
| The statuses of HTTP and STOW-RS, and the overlay's 403 | `src/gateway/http/response.cc`, `stow_response.cc`, `tests/test_heat_maps.py` |
| A gateway checks every page at its start, and a damaged header or index loses nothing | `checks_pages` of the spool's format; `SpoolRecoveryTest` |
| Access entries appear at every `log_level` | `write_to_process_log()` |
| `--gateway-url` needs `https://` outside loopback | `src/cli/gateway_client.cc` |
| `infer` prints in the files' order; `study --outage-timeout-s` | `src/cli/infer_command.cc`, `study_command.cc` |
| A quantized graph's weights and saturation are exact | `src/compiler/onnx_quantization_operators.cc` |

## Restored in part

| Former promise | Now | What remains |
|---|---|---|
| No flood and no slow pair starves another hospital | [A slow model yields](preemptible-supply.md), and a model whose pairs are slow gets another | Not restored: some scans [are late](tail-figures.md#one-machine) |
| A nearly equal picture under another patient holds the report, and is erased with it | [Equal pixels of one exposure do](image-evidence.md) | Not restored for other pixels. The [estimates](gateway-decisions.md#what-replaces-each-estimate) were deleted, since each of their fixes had caused another bug |
| A restore ends no canary verdict | [Two copies outlast it](bugs/verdict-copy-restored-with-spool.md) | The loss of all copies leaves no evidence |
| The gateway adds at most 200 ms at p99 | The manual states the goal again | It is not measured for 0.4.0, and its [last run](report-delivery.md) missed it on PostgreSQL |
| A pair meets its latency at 0.1% loss | The manual still states it | Its [measurement](real-network.md#final-figures) was not repeated |

## Not restored

| Former promise | Why |
|---|---|
| 64 pairs hold 3 s at 20 scans/s under faults, and at 70 without | They had 2.78 s before the loss of a third and 3.74 s after it, on [contended Zen 4 hosts](tail-figures.md#sixty-four-pairs). The former runs were on Zen 5, and 70 scans/s were not run again |
| An idle ResNet-18 takes 1.59 s | It takes 1.64 s, since its gates [spend flights to save bytes](deep-latency.md). A lower `[link]` target buys flights back |
| A snapshot is recognised without `mark-restored`, by a witness or 600 s of downtime | The [witness was deleted](gateway-decisions.md#what-replaces-each-estimate), and no replacement was built. The PACS and the tombstones stop most outdated reports. It is a known issue |
| A pause of 20 s frees the session's memory | That now takes 5 minutes, so that [a pool outlasts a cut](session-resumption.md). The memory stays within the limit |
| A server verifies every share at its start | It does so before a share's use, and otherwise in the background. Waiting for up to 256 shares would break the recovery within 10 s |
| A retirement works on a full disk | A vote must be synced first. Reserving disk space for it was not tried |
| The manifest has no weight norms or activation tables | [Short fractions](short-fractions.md) and [splines](spline-gate.md) need them in public. Secret forms were not built |

## Incompatible with a right answer

| Former promise | What it would break |
|---|---|
| A model's change takes effect on any server that it reaches, or on exactly half | Two such changes can contradict each other. The [model checker](lifecycle-register.md) found a violation for each design with less than a majority |
| A replaced version serves only for a short time | A cut-off pair cannot tell a change from the loss of all other pairs, after which it must serve |
| Retired shares are deleted by themselves | No server can know that [a gateway that is down](bugs/retirement-fails-accepted-requests.md) has no accepted request |
| Every eligible scan gets scores, and no bit shows an activation's range | An [out-of-range score](out-of-range-result.md) can be wrong by any amount. Withholding it tells the hospital that bit |
| Connections outlast their certificate, and `mismatch` stops no honest pair | [An expired certificate](bugs/expired-certificate-keeps-connection.md) would stay in use. With two differing results, [either pair](bugs/mismatched-pair-stays-in-use.md) may be the wrong one |
| A report follows every `0000` | Only [the PACS](pacs-query.md) knows whether the image was corrected since |
| Nothing of an erased request stays | A restore would undo the erasure without its [tombstone](tombstones.md). The drift counts name no patient |
| An image without a view is eligible | [Lateral images](view-evidence.md) got scores |
| Every map has rows, also of a stored version | A map [below its floor](heat-map-floor.md) is rounding noise, and some [stored maps](output-kinds.md#stored-versions) are wrong |
| Any compiled model can be published | A wrong contract gives [confident wrong scores](publication-evidence.md) |

## Contradictions

Twenty were listed. The manual now has one statement for each, and these needed a look at the code:

- ConvNeXt-T's 840 MB were of an earlier compilation than the measured 739. The manual's table now has the later counts.
- Burned In Annotation is `YES` although the PACS's overlay draws no identifier, since the scan itself may show some.
- Only a report's instance UID hashes its request id. Its series UID is an unkeyed hash of the model's name, the study and the patient.
- An erasure outlasts a restore only if one tombstone file does, and a lost outcome answers 410.

## The manual's length

The same pass took about 3,800 words out of the manual, which is shorter than in 0.3.0 again. About half of them were mechanisms' constants and byte layouts, which moved to
their entries, under *Details as of 0.4.0*. The rest repeated another page, a journal entry or a program's own output.
