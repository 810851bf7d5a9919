# `status` of 0.3.0 called healthy servers faulty during an upgrade

**Found by** an independent tester of the core (a model), with `previous_status_reports_faulty_build`. No release had it.

**Symptom.** For some seconds after one server's upgrade, the other operator's `status` exited with 1, and said that both servers compute another function.

**Cause.** A version that [awaited its plan](planning-delays-restart.md) had an empty digest, which 0.3.0 compares like any other.

**Fix.** Such versions have a field of their own.

**Cost.** Meanwhile, 0.3.0's `status` lists those inactive versions as missing on that server.

**Test.** `StartingServerReportsNoDigestForAnUnplannedVersion`, and the script.
