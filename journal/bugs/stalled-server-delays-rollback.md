# One stalled disk delayed a rollback by minutes

**Found by.** An independent tester of the core (a model).

**Symptom.** With one of six servers on a stalled disk, a gateway kept the replaced version for minutes after `model activate`.

**Cause.** The command lists twice before it sends the record, and each listing waited 60 s for that server.

**Fix.** A listing ends 10 s after a majority of the servers have answered, which shows every confirmed record. The rollback then
applied after 21 s.

**Cost.** A healthy server that is 10 s slower than the majority is missing from that listing, with a warning. The command itself still
waits 60 s for the stalled server to store the record.

**Test.** `AServerThatAnswersNoRequestDelaysARollback…` in `tests/model_lifecycle_test.cc`.
