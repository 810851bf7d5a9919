# Identifiers that 0.2.0 stored no longer matched

**Found by.** An independent tester of the fixes (a model).

**Symptom.** After the upgrade, a request with a Latin-1 Patient ID refused its own replay and overlay, and `erase` missed it. A
study without an ID, or with a right-justified one, counted as two patients if it spanned the upgrade.

**Cause.** Two of our own fixes changed what is stored: every value is now converted to UTF-8, and some get a digest of the name.
Both compared new values with those of format 3.

**Fix.** A search reads a stored value that is not UTF-8 as Latin-1, like a new one. For a replay, an overlay or another image of the same
study, it matches a text if it is that text in any character set of the standard. A record now says whether its digest was computed, and
one without it belongs to the patient of its study.

**Failed attempt.** Searching in every character set. A tester (a model) then erased the Latin-1 patient `Ø12` with the Latin-2 ID `Ř12`.
Rewriting the records at the upgrade has the same problem, since they lack their character set.

**Cost.** An ID that 0.2.0 stored from Latin-9 or a single ISO 2022 term other than Latin-1 is found only by study, accession number or request id.

**Ruled out.** GBK and GB18030 IDs with a backslash as a second byte, and ISO_IR 13, are found. In the last, the byte of `~` is an
overline, as JIS X 0201 says.

**Test.** `RequestSearchTest.UnconvertedPatientId*` and
`RequestWithoutAPatientDigestBelongsToThePatientOfItsStudy`. On a stored spool, `test_latin_patient_id_of_0_2_0_has_its_replay_overlay_and_erasure`
and `test_study_that_spans_the_upgrade_has_one_patient`.
