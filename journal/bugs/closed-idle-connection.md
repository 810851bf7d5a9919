# A connection that PostgreSQL had closed refused a scan

**Found by** an independent tester of the specifications (a model), with `closed_idle_connection_refuses_scan`.

**Symptom.** With `idle_session_timeout`, uploads after a pause got 503 from a healthy database.

**Cause.** The pool reused a connection without looking at it, and an operation runs at most once.

**Fix.** A transaction first replaces a connection that is readable, since an idle server sends only the error that ends a session. Each session also disables the timeout, which could
otherwise strike between that check and `BEGIN`.

**Cost.** One `poll` per transaction.

**Test.** `tests/test_idle_connections.py`, which replaces the script.
