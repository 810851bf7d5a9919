# Cross-table views and camel-case descriptions were scored

**Found by.** Independent testers of the clients and of earlier fixes (models).

**Symptom.** Lateral and decubitus images described as `CHEST XTABLE`, `ChestLatR`, `ChestDecubL` or `Rindkere külgvaade` got a score.

**Cause.** A joined word was split only if every part was listed, and the lists lacked these words.

**Fix.** A description is also read with a word boundary at each change of case, which needs no list. That reading counts if it
reveals a further view. `L` or `R` may be joined to a lateral, oblique or decubitus word. Cross-table views are lateral. The model-written lists have
more languages, whose new lateral words never overrule View Position.

**Failed attempts.** With `DECUBITUS` as a part of joined words, the supine `Thorax décubitus dorsal` was skipped. Splitting every change of case made
`BiLateral` lateral. A comparison of 760 generated files before and after showed that `FaceetProfil` had lost its frontal view.
An independent tester of the fix (a model) found that the new decubitus words skipped the PA image of `TORAX PA Y DECUBITO LATERAL` or `CHEST 2V WITH DECUBS`. After a
conjunction they now count only if AP or PA precedes it. `ThoraxDecubitusDorsalAP`, `ChestRLLpneumonia` and `ThoraxRXTable` were skipped too, and no longer are.

**Cost.** An image without View Position that is described as `ChestPAandLat` is now skipped, as one with `Chest PA and Lat` is.
So is a PA image described as `ThoraxStandardProfil`, as with spaces.

**Open.** [No list is complete](view-words.md). The expected failure had the Estonian description, which now passes, so it has a Swahili one.

**Test.** `test_further_words_keep_the_eligibility`.

**A further regression.** Another tester (a model) found that the PA image of `CHEST PA WITH BILATERAL DECUBS` was skipped. A synonym of decubitus that follows
a conjunction in any unlisted way is ignored again. `CHEST PA, DECUBS` stays skipped, since accepting it also scored `Thorax PA Linksseitenlage`. `FRONTAL_IMAGES_OF_DECUBITUS_SERIES` has the cases.
