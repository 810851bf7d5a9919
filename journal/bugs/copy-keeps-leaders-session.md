# A second copy of a leader kept the pair's session

**Found by.** A review of the documents' stated limits (by a model).

**Symptom.** A copy at another address got the session while the real leader was down. The pair then served nothing, since clients reach only the listed address.

**Cause.** Both have one certificate, so the follower kept whichever came first.

**Fix.** When it refuses a second process, the follower dials the leader's listed address. The process there answers with the random id that is also in its hellos, and its
next hello replaces the session.

**Cost.** One connection per refusal. If a firewall keeps the follower from the port at which hospitals reach the leader, the copy keeps the session as before.

**Test.** `test_a_leader_gets_its_session_back_from_a_copy` in `tests/test_recovery.py`.
An independent reviewer (a model) agreed that the answer reveals nothing.
