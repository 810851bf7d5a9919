# An expired CA's certificates kept their open connections

**Found by.** An independent tester of the fix of [expired certificates](expired-certificate-keeps-connection.md) (a model).

**How it showed.** A gateway got results 30 s after its hospital's listed CA had expired, while a new client was refused.

**Cause.** A connection verified its peer again only after an expiry in the presented chain, which need not hold the listed CA.

**Fix.** It also does so once any listed CA has expired. Verifying at every tick would close connections after a step of the
clock to before a certificate's start.

**Cost.** While an expired CA stays in the cluster file, each connection verifies a chain every 30 s.

**Test.** `TlsNetworkTest.ClosesAConnectionOnceItsPeersListedAuthorityHasExpired`.
