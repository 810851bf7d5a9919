# Audit of the closed list of wrong answers

The design study classified the 53 known issues of 0.2.1, and added six (U1 to U6). Class A gives a wrong answer or loses data, and has a fix. A model that wrote none of
those fixes looked for each row's test, and ran it on 7b60bd32. All pass, and none is an expected failure. It did not repeat the [comparison](growth-test-review.md) with the former tests.

## Class A

Rows are positions in the list of 0.2.1. Python names omit `test_`.

| Row | History | Test |
|---|---|---|
| 1 | A correction without a study time, for a request of 0.1.0 | `correction_without_a_study_time_stops_the_report_of_0_1_0` |
| 2 | An undecodable correction with new UIDs | `undecodable_correction_with_new_uids_and_another_time_stops_the_report` |
| 5 | The drawing time depends on the findings | `DrawingWorkTest.IsEqualForEveryResult` |
| 6 | A cropped and turned correction with new UIDs | `cropped_correction_with_new_uids_and_another_orientation_stops_the_report` |
| 7 | A slow first upload outlasts its correction | `slow_first_upload_gets_no_report_after_its_correction_with_new_uids` |
| 9 | A search misses the original of a Secondary Capture | `erasure_names_the_delivered_original_of_a_secondary_capture` |
| 10 | A duplicate releases an image of a long note | `duplicate_releases_no_image_of_a_long_list` |
| 11 | A duplicate follows a correction and its late note | `duplicate_after_a_correction_and_its_late_note_gets_no_report` |
| 13 | A restore undoes an erasure | `documented_steps_send_no_corrected_erased_or_cancelled_report`, `restored_spool_repeats_the_erasures_cancellations_and_drops`, `restored_spool_repeats_an_erasure_that_needed_two_commands` |
| 14 | A recent snapshot sends a withdrawn report | `recent_snapshot_of_the_volume_sends_no_withdrawn_report` |
| 17 | A recent copy sends a replayed report | `recent_copy_of_a_running_spool_sends_no_replayed_report` |
| 19 | A nearly empty map is imprecise | `barely_active_map_is_precise_or_has_no_cells`, `nearly_empty_sigmoid_map_is_precise_or_has_no_cells` |
| 20 | A clamped activation gives a wrong score | `unusual_scan_is_accurate_or_gets_no_score[clamping]` |
| 21 | Drawn wires miss the tolerance in a model of 0.1.0 | `drawn_wires_stay_within_the_tolerance_or_get_no_score` |
| 22 | A lateral view in an unlisted language | `lateral_view_in_an_unlisted_language_is_ineligible` |
| 25 | A further view with a frontal View Position | `further_words_keep_the_eligibility`, with `FURTHER_VIEWS_WITH_A_FRONTAL_VIEW_POSITION` |
| 35 | A change without a majority beats a confirmed one | `later_of_two_activations_without_a_majority_stays`, `restriction_without_a_majority_yields_to_a_confirmed_renewal` |
| 51 | The audit accepts a copy of an old export | `the_audit_fails_for_a_copy_of_an_old_export` |
| U1 | A correction that nobody sends to the gateway | `correction_that_only_the_pacs_knows_stops_the_report` |
| U2 | A series moves after the delivery | `report_of_a_moved_series_is_retracted_or_alerted` |
| U3 | `AP` with the protocol `Chest decubitus` | The cases of row 25 |
| U4 | An overlay shows the former Patient ID | `stored_overlay_shows_no_identifier_that_a_correction_could_change` |
| U5 | A model from 16 low-contrast images | `a_model_of_few_low_contrast_images_is_refused` |
| U6 | Anonymous HTTP on loopback | `gateway_of_a_remote_cluster_serves_no_anonymous_client` |

## Corrections in Orthanc

The study's script ran against Orthanc 1.10, with a recheck every 2 s. It waited for an empty queue, which a deferred report never gives, so a copy waited 15 s instead.

| Correction | Before the delivery | After it |
|---|---|---|
| None | Delivered | No alert |
| Patient, with new or the same UIDs | Waits | The report has moved with the image |
| Patient, new UIDs, source kept | Delivered beside the original | Each copy has a report |
| Patient, same UIDs, source kept | Waits | `several_patients` |
| Series moved | Waits | A rejection note, and `image_absent` |
| Rejection note | Delivered, since Orthanc still shows the image | The same |

Only the moved series leaves a report under a patient without its image, and that has the alert.

## The register's simulation

Nothing asserted that the seeds draw each kind of event, so the test now counts them. Its 100 seeds have 5,061 confirmed changes, 9,935 commands that start beside another,
4,373 killed commands, 4,112 restrictions, 63 revocations, 38 new pairs, 266 single lost disks, and 65 checks of one surviving pair among several.

## Two limits that got an expected failure

| Limit | Does a fix exist? |
|---|---|
| An undeclared snapshot includes the tombstone file, and precedes new pixels or a note that the PACS ignores | Not with C-FIND, whose answers equal those of a right history. Retrieving the image and the study's notes before each report would find both. It is not built: it needs C-GET or C-MOVE rights, and a second transfer and decoding of every image. Keeping the tombstone file out of the snapshot is enough, which the test's controls show |
| The PACS keeps the original beside a corrected copy with new UIDs | No. The PACS asserts both images, and no attribute links them or says which is right. Equal pixels, if the copy is forwarded at all, could only hold both reports |

## Erasures that only name a request

A review called these tests weaker, since 0.2.1 erased what they now only name. That stays: without equal UIDs or a correction through the gateway, the named request may be the right
patient's, and an erasure cannot be undone. But the tests stopped halfway through the documented procedure. Five of them now check that the named request has outlasted the first
command, erase it by its id, and check that it is gone.

## The hospital's cases

12 of the design study's 13 pass. The other is the [change of permissions](destinations.md#not-changed), which now has a known issue and an expected failure.
A study of 1,000 images from Orthanc, killed and resumed, has the rows of its files, with C-GET and with C-MOVE (`test_study_from_pacs.py` with `SCAN_COUNT = 1000`).

Summaries stay out. The [listing of a study](study-priority.md) suffices for a message, which is true when it leaves. A summary stays in the PACS, so it would also need a recheck of
all its images, a retraction and a successor, including after a restore.
