# A follower's resident memory is twice its limit

**Found by** an independent tester (a model), who saw a peak of 93 MiB under a limit of 48 MiB.

**Symptom.** On real processes with that limit, a follower without any model had 49 MiB resident, of which 34 were mapped files. It peaked at 71 MiB
with the publication of a 7 MiB share. After a restart with shares that it had stored under a higher limit, it peaked at 89 MiB.

**Cause.** The code is outside the account. Above the idle process, all these peaks are within the limit, so they show no fault of the account. The
advice to give a server a third more was wrong for small limits, and now adds 50 MiB.

**Still open.** A server loads every stored version at its start, whatever its limit, and refuses scans with the needed size. Loading only some would
be a feature, since the catalog, the catch-up and the copies between servers assume that a stored version is in memory. An account for a dealer's tensors, and for a
share that is being checked, would be one too.

**Test.** `StoredVersionsStayWithinALoweredMemoryLimit` is an expected failure.
