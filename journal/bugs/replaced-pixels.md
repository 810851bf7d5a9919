# A result stays after only the PACS has replaced the image's pixels

**Found by** a review of the documented limits (a model).

**Symptom.** The PACS replaced an image's pixels, and kept its UIDs and every attribute. The former pixels' report left, and no recheck objected.

**Cause.** No C-FIND returns pixels or a digest of them, and only a changed attribute caused a retrieval.

**The report cannot be stopped while an uncorrected scan's report needs only C-FIND.** Take two histories that differ only in the PACS's pixels. The gateway receives the same instance in
both, and the same answer to every C-FIND. So until it retrieves the image it acts alike in both, and in the uncorrected one it must send the report without a retrieval. One before each
report would also [lower the rates](../image-evidence.md#cost), and put each STAT result behind the transfer and the decoding of a radiograph.

**A later retraction was built, and undone** (256d4334). The recheck after an hour, and each daily one, retrieved the image, and retracted the result if the model's input differed. It skipped that
while the schedule lagged, and passed its test. An independent tester of the change (a model) then showed that it retracted right STAT results (`saved_window_retracts_result`): a PACS that
saves or adds a window changes the model's input, and one that does so on import lost every result. That is worse and more common than the bug.
Its wait for a decoder also stopped all rechecks under a live load (`busy_decoders_block_retractions`).

The spool has only the checksum of the input, which cannot tell the two changes apart. An alert or a new request in place of the retraction would likewise hit each result of such a PACS.

**What a fix needs.** A digest of the stored pixel values, before any window, from the decoder and in each request. It would cost up to 8 transfers per request at the default retention.

**Test.** The expected failure `test_pixels_that_only_the_pacs_replaces_without_another_attribute_get_no_report`.
