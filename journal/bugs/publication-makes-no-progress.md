# A publication to many pairs made no progress on a slow uplink

**Found by** an independent tester (a model), with `publication_to_many_pairs_makes_no_progress`.

**Symptom.** With 10 Mbit/s and 64 pairs, no server had a chunk after two attempts.

**Cause.** All 128 uploads shared the link, and each chunk of 1 MiB had to arrive within 60 s.

**Fix.** [Only as many uploads run as the link carries](../large-shares.md#a-vendors-link), and delivered bytes restart the timeout.

**Test.** `ModelUploadTest`, and the script.
