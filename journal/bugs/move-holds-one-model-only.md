# A move between models held only the moved report

**Found by.** An independent reviewer (a model).

**Symptom.** The database had a wrong patient's undelivered report under one model, and the moved spool had that image's correction under
another. The move held the right report, and the wrong one left.

**Cause.** The comparison between models assumed that the database has the later version.

**Fix.** It holds both reports, as the comparison within a model does.

**Failed attempt.** The rule for equal acquisition times had begun to hold both, which failed the former test. Exempting equal UIDs from that
rule passed the test and delivered the wrong report in the opposite direction, so the reviewer rejected it.

**Cost.** The right report needs a release too.

**Test.** `test_move_holds_a_report_whose_image_another_model_got_in_a_corrected_version`. As the reviewer asked, it now expects both holds,
in both directions, and without an acquisition time.
