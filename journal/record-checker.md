# The record checker, and why the earlier promise check stays

Independent testers (models) found bugs with a driver and a checker of their own, while the project's
[promise check](promise-check.md) passed: it has no HL7, rejection notes, restores or PACS faults, and injects no fault itself.
Their code is now `tests/harness/record`, with `run_record.py` and `check_record.py` in `bench/faults`.
Other entries have the [promises by id](record-promises.md) and the [runs](record-runs.md).

## Changes from the testers' version

The rules and the 81 planters were moved by a script, which only turned methods into functions. Both versions gave the same counts and verdict on one record (seed 3).

| Change | Reason |
|---|---|
| A pending or failed request may have a null version, if a fault may have cut its gateway from all servers at its acceptance. Its version must then have been active between its submission and the first answer with a version. Two new planters | Late binding is newer than the testers' checker, which reported each null as a change of version. Any other request keeps the former interval, which ends at its acceptance |
| A cancelled request may be pending again, if a client saw it succeed before the cancellation and a restore has undone that success | The manual keeps that outcome, by evaluating it again. Seed 331 reported it. Its reports must still stay cancelled |
| A V2 request that "had failed before a restore" may have reached its timeout of 20 s | The rule knew only `live_timeout_s`. In seed 337, the client had seen that timeout |
| A document without Algorithm Version has the version null | The failure report of a request without a version names none. It must still equal the request's |
| A successful answer without `is_out_of_range` is a violation | It was not compared with the reference |
| A failed drain and a slow one have separate titles | Only the second is a time target |
| Retries have their own random generator, and bursts follow the run's clock | The seed now fixes the stories. It gives other stories than in the testers' version |
| Reference results are not cached | A check during a run left an incomplete cache |
| Certificates and node files, PostgreSQL, images, metrics, ports and polling come from `tests/harness` | They were copies |

The driver keeps its own processes, since it needs their exit codes, and its own PACS and HL7 receiver, whose sockets it cuts and filters.
The testers' scenarios of upgrades and moves were not taken over.

## Independent review

A model that wrote none of the product judged these rules by the promises and the manual.

**A priority without a stored outcome (6d54b1d4).** The old rule was wrong: it allowed `S` only after a message that the receiver had stored. The
[proof](bugs/lost-acknowledgement-omits-stat.md) is sound for the manual, which demands `S` after an acknowledgement: a crash directly after that leaves the same spool, and no
`deliver_report` entry, as a crash before the write. The commit's claim that the checker's own two bounds conflict is too strong, since its lower bound needs that entry beside a fault.
The new rule was too wide, because any gateway's fault after the result sufficed. The fault must now concern the request's own spool, follow a query that has confirmed the image,
and begin before the report has been stopped for longer than a transmission lasts. The commit's null version is right, but crashed the checker for a lost request without a version.

| Suspected gap | Verdict | Rule | Planters |
|---|---|---|---|
| The rechecks and retractions skip lost requests | Right. 0.3.0 stated that limit, but the manual no longer does | A lost request's wrong report or message needs a note, a later message for its image and order, or an alert for its study and model. Separate titles say whether the replay has repeated it | `exclude_image_of_lost_request` |
| A recheck's resubmission has no submission | Right. The manual describes it | A retrieval is its source, if the access log names the PACS as the sender, and an earlier result of that image may have been wrong. All other rules apply to it | `resubmit_right_image` |
| A store that was answered `A700` has an unknown request | Right, if a restore has lost it before any search. Other models may have accepted the image | It needs a `submit` entry during a store of that image in the lost interval. Its documents are compared with the reference | `add_undescribed_request_without_restore` |
| A refused correction retracts the former order | The product is right: the gateway has got the correction, and the PACS confirms its order | The retraction needs a successor, or a refused or lost store with the PACS's new order. Before, any restore sufficed. A message for another order than the PACS's may have an alert, if it has no successor | `retract_merged_order`, `add_alert` |
| A held report's result is retracted after a restore | The rule was wrong. It took a hold as final, but a release ends it, and the manual then demands the retraction. No promise forbids it | A report must have been undelivered in the backup. One that was superseded, withdrawn, cancelled or dropped before is still a violation | `retract_message_that_ended_before_backup` |
| Found in this review: a crash between a start's commit and its access entry | The later retraction is right, by the proof above | The same fault as for a priority excuses the missing entry | `remove_transmissions` |

The [proof for held reports](bugs/unsent-result-is-retracted.md) holds only for what the manual says survives a restore. A synced record of each release would avoid that retraction,
so it is rightly a known issue, and not a limit.

These stay violations:

- A retraction that follows a correction's message whose answer was lost, although that message is retracted next. The manual says "never".
- A lost request's wrong result, if the replay has only the corrected image. The guide allows that replay, and the driver keeps it.
- Attempts that `usage` lacks after a pair has lost both disks.

The rule for lost requests accepts an alert that does not name the report, and skips a story with an erasure. No rule demands the retraction after a refused correction.

## What only the earlier check has

**Nothing of it was deleted.** It is the only driver that runs on separate machines, where power losses and real partitions are injected. The new one starts
every node itself on loopback, and its rules need the faults that it has recorded. So even a rule that the new checker covers is still needed for the earlier driver's records.

**Workload and faults.** Only the earlier driver has HTTPS, tokens, DCMTK's `storescu`, pynetdicom's PACS, the user's own model and scans, priority by attribute, truncated files, `/v1/status`,
the overlay endpoint, a flood, a poll at every gateway, and a resend of every scan after the load. The faults of its two tests (a killed gateway and server during a rollout, a lost gateway, and a promotion) are all among the new driver's.

| Earlier rule | In the new checker | What the new one lacks |
|---|---|---|
| `one_version`, `request_options` | `versions` | |
| `no_crash` | `processes` | |
| `access_log` | `logs`, `documents`, `deliveries` | |
| `usage` | `accounting` | |
| `report_study` | `documents` | It compares only the start of the name |
| `active_version` | `versions`, with 2 s instead of 5 s | |
| `exact` | `results`, `documents` | `logits`, `heat_maps`, `heat_map_regions` and `empty_heat_maps` (it has the fixed-point values); V2 outputs other than the scores, and their range bit; a report's comment on the range |
| `answered` | `outcomes`, `deliveries` | Success of every scan before any final resend: it accepts failures with a documented cause |
| `statuses` | `statuses` | 400 for a truncated file, 401, and the overlay endpoint |
| `stable_outcome` | `results` | Equality of the whole body: it compares status, error and result |
| `idempotency` | `uploads`, `stores` | One id for two scans; STOW-RS's id; no second report after a final resend |
| `corrections` | `stores`, `deliveries` | The exact values of `supersedes` and `superseded_by` |
| `priorities` | `uploads`, `stores` | A priority that is too high, or that of an ended request |
| `queried_first` | `documents` | A query of its own for each copy: one since the result suffices |
| `overlays` | `documents`, `deliveries` | The pixels, the stated scores, and equal pixels in all copies |
| `flood` | `direct_clients` | Overload: `twinfer load` sends 0.5 scans/s |
| `single_use` | `accounting`, `direct_clients` | At least one consumed bundle per result. It reads the audit's exit code, and not its counts |
| `durable_ledgers` | `accounting` | Equal rows on both servers, and no loss of an earlier row |
| `fail_closed` | `attempts` | The client's own times: it trusts the gateway's list of attempts |
| `recovery`, `takeover` | `latencies`, `outcomes` | The limit of 10 s for a result or a report: it has 15 s beside a spare, and 30 s otherwise |
| `node_recovery` | `processes` | Any fault excuses any node's unreadiness |
| `database_recovery` | `statuses` | A confirmation by each gateway within 10 s: it only forbids later refusals |
| `replicated_first` | `statuses` | No result, status page or report during the outage: it checks confirmations |
| `prompt_refusal` | `statuses` | A closed connection during the outage passes, and only a timeout does not |
| `bounded_memory` | `processes` | It allows the documented further 50 MiB |
| `private_logs` | `logs` | The metrics page, and hexadecimal forms |
| `erasure` | `commands` | A 404 from every gateway |
| `private_storage` | | Identifiers and inputs in an idle spool, and file modes |
| `coverage` | | Distinct results, a result of each version, and an outage |

**Planted violations.** The earlier tests have 64.

- No new rule finds these 21: `set_tensor_range_bit`, `set_reported_range_bit`, `store_overlay_without_query`, `report_only_after_repetition`, `accept_stow_instance_twice`,
  `report_repeated_submission`, `serve_without_ledger_record`, `skip_catch_up`, `lose_record_on_both_servers`, `recover_late`, `keep_patient_id`, `keep_input`, `expose_spool`,
  `omit_storage_search`, `expect_no_logits`, `swap_overlay_pixels`, `change_overlay_scores`, `report_late_after_takeover`, `delay_report_until_its_correction`, `report_during_outage`
  and `show_status_during_outage`.
- By reading, a new rule finds these 21, but no new planter tests it: `set_range_bit`, `clear_range_bit`, `omit_range_bit`, `accept_conflicting_contents`, `lose_idempotency_key`,
  `serve_during_outage`, `time_out_tensor_early`, `ignore_pinned_version`, `stay_unready`, `exceed_memory_limit`, `supersede_correction`, `omit_predecessor`, `ignore_priority`,
  `ignore_raised_priority`, `change_heat_map`, `invert_reported_finding`, `drop_overlay`, `change_overlay_copy`, `ignore_flood_scan`, `hang_during_outage` and `miss_promotion_on_one_gateway`.
- The other 22 have a new planter of the same kind.

## The test in CI

`tests/test_record_check.py` runs seed 2 for 25 s, on SQLite with dealers, and plants the violations of 38 titles whose planters need no particular interleaving.
It applies every rule except ten time targets, which it lists. The rule of a late retraction is in a separate expected failure. That is not strict, because only
some interleavings show it, and it would also accept another cause of that violation.

Its faults are kills, pauses and drains of single nodes, a cut within a pair, and a PACS or HL7 receiver that is down or aborts. The first candidate drew from all faults, and
failed in 2 of 3 runs: a pair that loses both disks at once loses its last second of attempt counts. That rule is unchanged, and the benchmark reports it.
Restores and cuts of a gateway from all servers had [violations](record-runs.md) that depend on the interleaving, so only the benchmark has those too.
