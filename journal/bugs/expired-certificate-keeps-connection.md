# An expired certificate kept its open connections

**Found by.** A reviewer of the journal and the manual's limits (a model).

**How it showed.** A peer kept its rights for as long as it kept a connection open. Operators rarely revoke a certificate
that has expired.

**Cause.** Validity periods were checked only in the handshake, on purpose, so that a session outlived a renewal.

**Fix.** The timer that finds stalled messages also verifies the peer again once its chain has expired. The peer's renewal
cannot count, since TLS 1.3 gives the accepting side no way to present a new certificate.

**Cost.** A connection that outlives its certificate is opened again. For a pair that is a new session, whose running scans
are retried. The manual had promised that such connections continue, and now says to restart in turn if many certificates
expire together.

**Test.** `TlsNetworkTest.ClosesAConnectionOnceItsPeersCertificateHasExpired`, which fails without the timer's call.
