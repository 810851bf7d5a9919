# A result stayed in a former order without a retraction or an alert

**Found by.** Independent testers of the clients and of the operator's tools (models).

| Script | Cause | Fix | Test |
|---|---|---|---|
| `ineligible_correction_with_accession_keeps_result` | The former study was gone, which may be a merge, and the accession number was equal | An ineligible correction that the PACS has in another study retracts the result, whatever its order | `test_result_is_retracted_after_an_ineligible_correction_into_another_study_of_its_order` |
| `unsent_correction_keeps_placer_order` | Only a correction's message compared the placer order number, which C-FIND does not return | Without that message, a recheck compares the retrieved file's, and retracts. Without C-GET the correction may be an outdated copy, so it alerts | `test_result_is_retracted_or_alerted_if_its_correction_of_the_placer_order_has_no_message` |
| `retry_hides_former_order` | The alert tested only the last attempt's order | It tests each attempt's | `test_order_of_an_earlier_attempt_raises_an_alert` |
| `restore_loses_order_numbers` | A message that left after the backup had no stored order numbers | A restore stores them for each undelivered message | `test_message_that_has_left_after_the_backup_is_retracted_with_its_order_numbers` |
| `correction_during_restore_keeps_result` | A replayed request counted as never sent, although the lost one had been | It gets `copy_orphaned` if it is corrected without a message, and the restore has lost requests. No retraction can name the lost request | `test_replayed_correction_of_a_lost_request_raises_an_alert` |
| `upgrade_retracts_only_result` | 0.3.0 may have sent the correction for the former order too, and did not store that | The retraction comes with `copy_orphaned` | `SummaryShowsASuccessorWithoutAStoredOrder` |

**Cost.** One more read in the recheck of each corrected request. A restore rewrites the record of each undelivered message. An alert can concern an attempt that the receiver has refused, or a scan that
was new during the restore.

**Corrected after a test.** An independent tester of these fixes (a model) got a right result retracted, after a move with a view that only the site's filter excludes (`filtered_merge_retracts_result`). The
recheck now verifies the image in its new study as it would in the former one. See `test_correction_into_another_study_that_only_the_filter_excludes_retracts_nothing`.

**Left.** If the PACS has another accession number than a restored, undelivered message's image, the alert names an order that may never have been sent (`restore_alerts_unsent_order`). The message may have left
with it before the PACS's update, and [nothing shows whether it has](unsent-result-is-retracted.md).
