# Cuts of 2.5 s failed accepted attempts

**Found by** a developer (a model), while checking [another fix](small-segments-disable-connections.md) on busy cores.

**Symptom.** 16 cuts failed 53 accepted attempts, although `session_timeout_s` is 5.

**Cause.** TCP doubles its retransmission timeout during a cut, so a connection stays silent for up to twice the cut's length, and longer if it starts from an earlier backoff. One silent control connection ended the session.

**Fix.** After a quarter of that timeout, the leader dials. If a new connection opens while the old one is still silent, the session [continues on new connections](../session-resumption.md).

**Cost.** A server whose event loop stalls for over 1.25 s, while its other threads complete a TLS handshake, has its connections replaced without need.

**Test.** `ResumedSessionTest.ShortCutFailsNoAttempt` and `ResumptionTest.ShortCutsFailNoAcceptedAttemptAlthoughTheConnectionsStaySilent`. The first fails with the mutant `no_early_dial`.
