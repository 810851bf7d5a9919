# Stalled uploads excluded other hospitals

**Found by** a developer (a model), by reading, beside the [same bug of downloads](silent-clients-exclude-other-hospitals.md). A simulated pair reproduced it.

**Symptom.** Ten clients that stopped inside an input share of 4 MiB held the input budget of a server with 512 MiB. The idle pair refused every other large input.

**Cause.** A share keeps its reservation from its first byte on, until the timeout for silence inside a message (30 to 60 s).

**Fix.** One rule now covers both directions: for 120 s after a budget has refused a share, the server closes each connection whose transfer under that budget has not moved for 10 s.

**Cost.** A client that is paused for 10 s in that period repeats its upload.

**Tests.** `InputBudgetTest.FullBudgetClosesStalledUploadsAndKeepsSlowOnes`, which fails without the fix, and `StalledUploadResumesIfNoShareWasRefused`.
