# A gateway bound the scans of a long cut to a replaced version

**Found by** an independent tester of the promises (a model). It is the rest of [an earlier bug](resolved-name-never-expires.md).

**Symptom.** A gateway that had reached no server for over 6 s accepted scans under the version that it knew last, however long ago a rollback had been confirmed.

**Cause.** The acceptance bound the version, although the gateway could not know it, and could evaluate nothing before a server answered anyway.

**Fix.** Such a request is stored as unbound, and its `model_version` is null. Before its first attempt, the dispatcher resolves the name, and commits the binding. So the request still has exactly one
version at each pair's admission and in every response that names one. It keeps the former version if the active one has another input, eligibility, labels or outputs, if the name has no version,
or if the name is unavailable in the last 30 s of its timeout. So no change of the model fails it. A restore that loses both its binding and its result fails it, since a second binding could change the result.

| Rejected | Why |
|---|---|
| Confirm the former version, and replace it later | A client would see two versions |
| Replace it only if the activation preceded the acceptance | That compares the vendor's clock with the gateway's, and a later renewal or activation hides the first |
| Store the file, and decode it again | The spool never stores a file, and the new version may refuse a confirmed scan |

**Left.** A request keeps the replaced version if the interfaces differ, with a warning in the log.

**Cost.** Programs must accept a null `model_version` in a request that is pending, or that failed before its binding. A tester (a model) had found the replaced version in the latter. Its [failure report](failure-report-names-former-version.md) names none either. An unbound request takes one more transaction, and may get a version that was activated after its acceptance.

**Test.** `test_a_scan_of_an_outage_gets_the_version_that_the_gateway_has_missed`, and in `dispatcher_test.cc` `AScanLateInACutGetsTheVersionOfAConfirmedActivation`. It replaces the resolver's expected failure
of that name, which demanded a version that no message had carried. The promise checker now accepts a null version until a response names one.
