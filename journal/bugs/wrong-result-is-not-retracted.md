# A wrong result stayed at its destinations

**Found by.** A model's reading of the manual, and an independent tester of the connectors (a model), with `late_rejection_note_raises_no_alert`.

**Symptom.** After a correction of the pixels, the former report stayed in the PACS without a note or an alert. Further DICOM destinations never got a note.
A note that reached the gateway after the delivery had no effect with a PACS that ignores notes.

**Cause.** A recheck retracted only the report of an absent image, and only in the source PACS.

**Fix.** A result is wrong if its study lacks the image, or the image is excluded, rejected or has other pixels. The recheck then sets `is_retracted`, which
queues the HL7 retraction, and sends each DICOM destination a note. A successor's recheck includes its predecessors. A note or a refused correction makes a recheck due.

**Rejected.** Retracting whenever the spool has a successor with another input: a delayed copy is such a successor, and would retract the right report. So the
retrieved pixels decide. A study that has moved or is gone retracts nothing by itself, since a merge of Patient IDs looks the same. It keeps `copy_orphaned`.

**Cost.** With a PACS that ignores notes, a correction of the pixels now raises `image_absent` until a person deletes the former report. A further destination's note lists
the overlay even if none was stored there. A note whose list is too long to store names no image, and retracts nothing. A tester (a model) found that it raised no alert either
(`long_note_leaves_delivered_report`). If the PACS has it, the study's sent results now get `copy_orphaned`, which a person can end (`test_note_with_a_long_list_raises_an_alert_that_a_person_ends`).

**Test.** `test_correction_retracts_the_former_report_and_a_delayed_copy_gets_none` and
`test_note_that_only_the_gateway_gets_after_the_delivery_retracts_the_result`.
