# A result stayed after only the PACS had replaced the image's pixels

**Found by** a review of the documented limits (a model).

**Symptom.** The PACS replaced an image's pixels, and kept its UIDs and every attribute. The former pixels' report left, and no recheck objected.

**Cause.** No C-FIND returns pixels or a digest of them, and only a changed attribute caused a retrieval.

**The report cannot be stopped while an uncorrected scan's report needs only C-FIND.** Take two histories that differ only in the PACS's pixels. The gateway receives the same instance in
both, and the same answer to every C-FIND. So until it retrieves the image it acts alike in both, and in the uncorrected one it must send the report without a retrieval. One before each
report would also [lower the rates](../image-evidence.md#cost), and put each STAT result behind the transfer and the decoding of a radiograph.

**Fix of the rest.** The recheck after an hour, and each daily one, retrieves the image after its queries. Other lossless pixels mark the request as contradicted, and the ordinary recheck then
retracts the result. A failed retrieval changes nothing, and the next day repeats it.

**Rejected.** A retrieval in the first recheck: it would follow each report of a backlog at once. A single later one: it misses each replacement after it.

**Cost.** At the default retention, up to 8 transfers and decodings per request, on the rechecks' one association and at the lowest priority. Each has a timeout of 4 s, and none starts while the
schedule lags by over 10 s, so a large backfill or a slow PACS gets fewer comparisons, and no later queries than that. No real radiograph's transfer was timed. A PACS that changes a lossless
file so that the model's input changes, as by another window, now causes a retraction, as it already did with a changed attribute.

**Tests.** `test_pixels_that_only_the_pacs_replaces_retract_the_result`. `test_pixels_that_only_the_pacs_replaces_without_another_attribute_get_no_report` remains the expected failure of the limit.
