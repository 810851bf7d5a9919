# Waiting backfill throttled urgent scans, a failure named an outdated cause, and lateness ignored the target

**Found by** a review of the design (by a model), by reading.

| Symptom | Cause | Fix | Test of `DispatcherTest` |
|---|---|---|---|
| After backfill had found no capacity, only 4 of 12 urgent scans started | A failure throttled every priority of its version | It throttles only its own priority and lateness | `BackfillWithoutCapacityThrottlesNoUrgentScan` |
| With all servers stopped, a timeout named an earlier lack of capacity | Only a success cleared a version's cause | Without a pair, the message names that first | `TimeoutWithoutAPairNamesThatBeforeAnEarlierRefusal` |
| With a target of 20 s, a request of 3 s went behind newer ones | The spool used the default target | The dispatcher passes each pending version's target | `RequestIsLateOnlyAfterItsVersionsTarget` |

**Cost.** A version that fails for every priority wastes one round of attempts for each.
