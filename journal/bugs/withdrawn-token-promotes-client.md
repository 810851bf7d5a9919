# Withdrawing a token made the next client an administrator

**Found by.** An independent tester of secrecy and guards (a model), with `withdrawn_token_promotes_next_client`.

**Symptom.** With unnamed tokens and `http.administrators = ["token-1"]`, deleting the first line let the second client erase a patient.

**Cause.** An unnamed token's name is its position, and the position granted a right.

**Fix.** The configuration is refused if an administrator's name is the position of an unnamed token.

**Rejected.** A name derived from the token's digest: it would change every access log's names, and nobody could read it.

**Cost.** Such a site must write the name before the token before it upgrades. `token-1 TOKEN` keeps the former name.

**Test.** `test_position_of_a_token_names_no_administrator`. The promise check's own token file now has a name, and so has that of the testers' scripts of the limits, whose gateways no longer started.
