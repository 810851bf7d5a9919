# A server whose workers had stalled reported ready

**Found by** a reader of the manual (a model).

**Symptom.** `/readyz` and the load reports said ready for 30 s while no worker ran a task, and for good if the pair had no scan or job.

**Cause.** Readiness did not depend on the workers. Only running scans and jobs had a timeout.

**Fix.** The pair's [ping](../slow-hosts.md) already passes through a worker of each server. A server whose ping has waited there for `session_timeout_s` is unready, and so is its partner.

**Rejected.** A watchdog that restarts the process: the stalls that have been seen come from a starved host, where a restart only discards the pool.

**Cost.** None on a healthy pair. Beside a partner of 0.3.0, which knows no pings, nothing changes.

**Test.** `StalledWorkersMakeBothServersUnreadyUntilTheyContinue`, which fails without the fix.
