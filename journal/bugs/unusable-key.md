# A reload accepted a key that TLS 1.3 cannot use

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** After a renewal with a brainpoolP256r1 key, `config check` and the reload passed, and the ready server
took no new connection.

**Cause.** Only the key's strength was checked, and OpenSSL loads keys for which TLS 1.3 has no signature scheme.

**Fix.** Each new TLS context completes a handshake with itself in memory, and `config check` creates one. A list of allowed
types would have missed what the system's OpenSSL configuration forbids.

**Cost.** One handshake per start, reload and client identity. The manual names key types instead of 112 bits.

**Test.** `test_config_check_refuses_a_key_that_tls_cannot_use` in `tests/test_operator_commands.py`, which fails on 0.2.0.
