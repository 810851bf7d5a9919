# A gateway accepted scans under a replaced version after a pause or a cut

**Found by** an independent tester of the promises (a model), with `replaced_version_after_pause_or_cut`.

**Symptom.** 4 s after a confirmed activation, a gateway that was cut off or had been paused bound new scans to the replaced version. After a
restriction it accepted scans that then failed.

**Cause.** A resolved name stayed valid however long its polls went unanswered.

**Fix.** It expires 2 s after the last answered query was *sent*. The answer echoes that time, as every earlier server does with an unknown field. The next request,
or the next answer, then starts a resolution with all servers. If none answers within 6 s, the client uses the expired version without further waits.

| Rejected | Why |
|---|---|
| The time of the answer's arrival | An answer that waited in the socket during a pause would validate the entry |
| One answered poll ends the expiry | That server may have missed the change in the same outage |
| Starting the resolution at the expiry | Its 6 s would pass without a request, and the first scan of an idle gateway would not wait at all |
| A timeout for each name | Built first. An image for five models, which are resolved in turn, would wait 30 s |
| Refusing scans during an outage | The spool exists to accept them |

Scans that a gateway accepts after those 6 s are [bound later](outage-binds-replaced-version.md).

**Cost.** The requests of the first 6 s of demand in an outage wait for the end of that time.

**Test.** `ARequestDuringACutWaitsForTheServers`, `AnAnswerFromBeforeAPauseValidatesNothing` and `ARestrictionDuringACutAppliesToTheNextRequest` in
`src/client/model_resolver_test.cc`.
