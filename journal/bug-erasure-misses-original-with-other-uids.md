# An erasure missed the original of a correction with new UIDs

**Found by.** An independent tester of the fixes (a model), as a lead.

**Symptom.** Erasing the right patient left the image's result under the wrong one, and said nothing.

**Cause.** The search followed only the requests of one instance.

**Fix.** It also compares the pictures of other patients' requests with the same acquisition time or input. An earlier one whose report a
person has dropped or cancelled is a match. Any other is kept and named.

**Rejected.** Erasing a held or delivered one too. The PACS may have kept the source, and the later copy may be the wrong one. Cancelling
that copy would then delete the right patient's only report, which cannot be undone.

**Open.** An ended report is indexed by its acquisition time, or without one by its input. The search misses it if the copy has lost that
time, or if neither has one and the pixels differ. A reviewer (a model) found that. Storing the held ids in the copy is still to be tried.
`test_search_names_the_delivered_original_of_a_recompressed_copy_without_a_time` shows it.

**Cost.** Up to three transactions for each matching image of a search.

**Test.** `ResendRuleTest.SearchKeepsTheHeldCopyOfAnotherPatient` and
`test_erasure_includes_a_dropped_original_with_other_uids_and_names_an_undecided_one`.
