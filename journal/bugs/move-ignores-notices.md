# `spool move` ignored rejection notes and some corrections, and dropped the exclusions

**Found by.** An independent tester of the spool (a model). The last three cases by a reader of the code (a model).

**Symptom.** The wrong patient's moved report left although the database had got, before the move, a rejection note, a
correction under the former study's URL, a refused correction that another image of its study followed, or a correction for
another model. `spool move` and `spool recover` also dropped the exclusions.

**Cause.** The move compared only with the same model's requests and with the last image of each exclusion. The first two cases
left no row at all.

**Fix.** Both now store an exclusion before they are answered, and an exclusion keeps its last 32 other images. The move
compares by SOP instance UID across models, and by study for a note. It then copies its own exclusions, under a cursor. A
recovery keeps them too.

A correction with new UIDs is found by its acquisition time and its sketch, among the newest 16 requests of that time. For that the
move first reads every record of the target, since the index omits delivered reports. A rotated copy with new UIDs is missed.

**Rejected.** An index row for every refused image: a PACS that forwards all its CT slices would add millions.

**Cost.** One more transaction for a note or a wrong URL, which get `A700` while the spool is unhealthy. The refusal of an image
is forgotten after 32 later images of its study with the same cause.

**Tests.** `test_move_holds_the_reports_that_a_note_*`, `test_move_holds_a_report_whose_image_another_model_*` and
`test_recovery_and_move_keep_the_exclusions`.
