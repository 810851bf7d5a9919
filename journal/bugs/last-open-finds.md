# The last testers' open finds

Two independent testers of 0.4.0's last fixes (models) showed each on real processes. **No fix was tried**, for lack of time to test one.

| Find | Cause | A fix to try | Expected failure |
|---|---|---|---|
| If the PACS adds a filler number, one repeated original returns the result to its former placer order, without an alert | `has_former_order()` compares a digest of all order attributes | Compare the file with the predecessor's sent numbers | `test_repeated_original_does_not_return_the_result_if_the_pacs_adds_an_order_number` |
| A retraction follows the message of a copy with a new UID, the same accession number and another placer number | The former placer order needs it | Send the copy's message again, or raise an alert | `test_retraction_follows_no_copy_of_its_accession_number` |
| A truncating PACS that refuses or ignores the key Modality loses a series, and `study` exits with 0 | A refusal confirms the listing | Check the matches' modality | Only that of the other truncated series |
| A series that arrives between two queries fails a complete study. It is a regression of 3e99780c, which stays, since the old bug omitted rows | The two listings differ | Repeat the first listing | None |
| With 1,000 dead units of bias -1,000 in a head, 1 of 800 scans has an error of 0.0115. With 100, none does | They dilute the [activation of rare units](inactive-unit-hides-errors.md) | | Only that of unusual scans |
| After `dicom.models` has replaced a model, a copy of its image into a second study makes each erasure answer 503 until the expiry, unless the PACS removes the original. It is a regression of [the erasure's wait](erasure-skips-a-failed-recheck.md), which stays, since the old bug lost retractions | Only an accepted resend ends that wait, and an unlisted model accepts none | Bound the wait | None |
| One correction of both the window and the placer order raises a needless `copy_orphaned` | By reading, an acknowledged retraction is queued again and counts as omitted | Count only an unsent one | None |
