# One patient's unanswered reports delayed every other

**Found by.** A review of the documented limits (a model).

**Symptom.** While the PACS left 14 reports of a locked patient unanswered, other live reports waited 10 s.

**Cause.** Live reports may use 14 of the 16 associations, and each keeps its own until the timeout.

**Fix.** Once all of those have been unanswered for 1 s, half of the urgent reports' reserve also serves first attempts of other patients than the one with the most.

**Rejected.** A limit per patient: it would slow a large study's reports in a healthy PACS. Aborting a store early: the PACS may be slow and still accept it.

**Cost.** In that state, urgent reports may have one free association instead of two. Unanswered reports of 15 patients still occupy all but that one.

**Test.** `test_many_unanswered_reports_delay_no_other`. As an expected failure it allowed 3 s. It now requires that no attempt has timed out, which does not depend on the
machine's speed.
