# Parallel publications evicted each other's uploads

**Found by** an independent tester (a model), with `parallel_publications_fail`.

**Symptom.** Some of six simultaneous publications failed on a healthy cluster.

**Cause.** A server accepts 16 connections from vendors, but a fifth upload always evicted another.

**Fix.** An upload that was active within 5 minutes is evicted only beyond 17, which is one for each connection and one copy. Abandoned files are still limited to 4.

**Test.** `ParallelUploadTest`, and the script.
