# An erasure missed the original of a correction with new UIDs

**Found by.** An independent tester of the fixes (a model), as a lead.

**Symptom.** Erasing the right patient left the image's result under the wrong one, and said nothing.

**Cause.** The search followed only the requests of one instance.

**Fix.** It also compares the pictures of other patients' requests with a compatible acquisition time. An earlier one whose report a
person has dropped or cancelled is a match. Any other is kept and named.

**Rejected.** Erasing a held or delivered one too. The PACS may have kept the source, and the later copy may be the wrong one. Cancelling
that copy would then delete the right patient's only report, which cannot be undone.

**Corrected after a review.** A reviewer (a model) found that the index by time or input missed a copy that had lost its time, or had none and
other pixels. A match without a time is now compared with every request, and the former limit of 256 is gone.
Storing the held ids in the copy would miss an original whose report had already left.

**A copy that adds a time and changes the pixels** missed a delivered original, which was indexed by its input. One index value for all ended requests
without a time failed `SqliteErasureTest`, which searches the file for each digest of an erased request. Only a request with a sketch can match other pixels, so only
those now share that value. It depends on no patient or image. Each search reads all of them. See `test_search_names_the_delivered_original_of_a_recompressed_copy_with_an_added_time`.

**Cost.** For a match without an acquisition time, as each one of 0.2.0 is, a search reads all requests, in batches of 256. That was not timed.

**Test.** `ResendRuleTest.Search*`, `test_search_names_the_delivered_original_of_a_recompressed_copy_without_a_time` and
`test_erasure_includes_a_dropped_original_with_other_uids_and_names_an_undecided_one`.
