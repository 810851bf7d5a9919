# A pinned gateway refused scans beside a server with an empty disk

**Found by** an independent tester of the servers (a model), with `pinned_gateway_refuses_scans_in_outage`.

**Symptom.** A gateway was pinned to an inactive version. After an outage, one server returned with an empty disk, and every scan got the permanent error 404.

**Cause.** [The expiry of resolved names](resolved-name-never-expires.md) kept the expired version only if no server had denied it, and a missing share counted as a denial.

**Fix.** A missing share no longer ends an expired version. A retirement or a restriction still does, also if another server's missing share follows it.

**Rejected.** Requiring more answers as proof of absence: all servers of a pair can lose a share that the vendor then publishes again.

**Cost.** While the reachable servers lack the share, a scan can wait up to 6 s before it is accepted.

**Test.** `AMissingShareEndsNoExpiredPinnedVersionButARestrictionOrARetirementDoes`.
