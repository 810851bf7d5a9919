# A study of a model with large masks wrote no row

**Found by.** An independent tester of the connectors (a model), with `study_stops_at_large_masks`.

**Symptom.** With 14 masks of 512x512, the study retried until its outage timeout, and failed with "body limit exceeded".

**Cause.** It downloaded every cell, although a row has only scores, and its client takes 32 MiB.

**Fix.** It sends `Prefer: return=minimal`, with which the gateway omits maps and masks.

**Rejected.** A higher limit: 32 concurrent results would each be formatted, sent and parsed for nothing.

**Test.** `test_minimal_result_has_the_scores_without_the_maps`.
