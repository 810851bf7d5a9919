# An upgrade or new addresses made a gateway follow a stale pair

**Found by.** Independent testers of the fixes (models).

**Symptom.** A gateway that had followed a rollback scored with the rolled-back version, if it reached only a stale pair after
its upgrade from 0.2.0, or after all leaders' addresses had changed in a file without a `cluster_id`.

**Cause.** [An earlier fix](records-of-another-cluster.md) ignored each stored record that did not provably come from the
present cluster. It treated "unknown" like "another cluster", and then overwrote the record with the stale one.

**Fix.** Such a record is unconfirmed. It selects no version and goes to no server, and the scans whose version it would change
are refused with that reason. It applies once any server sends it. It is deleted once a majority of all servers have answered
without it, since a confirmed change is on a majority; the client connects to every pair for that. A tester (a model) showed that the
first version, which counted only the pool's servers, let 5 stale pairs of 11 delete a rollback. Different cluster ids still drop a record at once.

**Rejected.** Applying the record until it is refuted would give a moved gateway the trial's version. One stale pair and one pair
of another cluster send the same answers, so nothing less than a majority can decide.

**Cost.** Until then, a gateway with such a record refuses the model while half of its servers are unreachable.

**Not a bug.** A third script claimed that an upgraded gateway refuses scans while no server runs. So does its control, a plain
restart of 0.2.0 (`A700`), as that release's `docs/dicom.md` states for a scan whose version no server names. The script is deleted.

**Test.** `RecordStorageTest`, which replaces the two scripts (both hold, also with `--control`), and `…Unconfirmed…` in
`src/client/model_resolver_test.cc`.
