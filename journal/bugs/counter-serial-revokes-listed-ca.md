# Revoking a certificate also revoked its CA, if both had the same serial number

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** A root and its intermediate both counted from 1000. Revoking the intermediate's first certificate took the
vendor's model out of service, although `config check` had passed.

**Cause.** The [fix for a revoked listed CA](revoked-listed-ca.md) applied every number to that CA. A serial number is
unique only per issuer.

**Fix.** Either reading can do harm: an outage, or a stolen CA that stays trusted. So such a file is refused until
`revokes_listed_ca` says which is meant. Nodes of 0.2.0 ignore that key, but their `config check` needs `--allow-unknown-keys`.

**Cost.** One more key, which only such files need, and an upgrade step for them.

**Test.** `test_a_listed_intermediate_ca_is_revoked_although_the_chain_omits_it` in `tests/test_operator_commands.py`.
