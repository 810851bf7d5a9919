# The revocation of a listed intermediate CA had no effect

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** `ca_certificate` was a dedicated intermediate CA, and the cluster file revoked its serial number. A client
that presented only its own certificate still got results.

**Cause.** The trust store searched the presented chain for revoked numbers, and the peer chooses that chain.

**Fix.** It also checks the trust anchor. A self-signed anchor with a short serial number is exempt, because a root that
counts from 1 can give its own number to its first certificate, whose revocation would then lock out the organisation.

**Cost.** A short number that an intermediate CA shares with one of its certificates revokes both, as it already did for
peers that presented the CA.

**Test.** `test_a_listed_intermediate_ca_is_revoked_although_the_chain_omits_it` in `tests/test_operator_commands.py`, which
fails on 0.2.0.
