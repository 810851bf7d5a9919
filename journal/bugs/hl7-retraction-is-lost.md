# The first version of retractions lost some, and sent a wrong one

**Found by.** An independent tester of the HL7 fixes (a model).

| Symptom | Cause | Fix |
|---|---|---|
| None after two quick corrections (`second_correction_loses_retraction`), or after the PACS's update (`pacs_update_leaves_result_in_former_order`); one for a right result (`stale_accession_retracts_right_result`) | The acceptance compared the direct predecessor with the new image's header | The message's start compares every sent predecessor with the order that the PACS has confirmed |
| None for the order of an earlier attempt (`--retry`) | A retry overwrote the sent identifiers | A delivery keeps up to four, each with its own control ID |
| None after `CA` and `AE` (`late_refusal_loses_retraction`) | Its control ID found no request | It is queued again, with a growing delay |
| Other codes than the original's (`retraction_has_other_identifiers`) | They came from the present tables | A message's start stores its codes |
| A queued one was not listed, and expired (`queued_retraction_is_lost`) | It was only a flag | `/v1/reports` lists it, a drop ends it, and its request does not expire |
| An unanswered one delayed the correction by 28 s (`unanswered_retraction_delays_stat`) | It preceded the correction, and held the lease for 30 s | It is queued as the correction starts, and a first attempt has 10 s |

The tester also found that the new tests had lost four former assertions. They are back, and one showed that a result released without the query was no longer repeated.

Later fixes cover an [ineligible correction](result-stays-in-former-order.md) and an [erasure](erasure-drops-retraction.md). The messages of 0.3.0 are a [limit](limits-of-reports.md).

**Test.** The retractions of `tests/test_hl7_priority.py`, and `RequestWithAQueuedRetractionDoesNotExpire`.
