# A stalled DICOM peer outlasted the timeouts

**Found by.** An independent tester of the DICOM connector (a model).

**Symptom.** SIGTERM took 121 s while a PACS had stopped reading. Half an association request stayed open for 61 s.

**Cause.** DCMTK's timeouts cover only the wait for a PDU's header, and a cancellation woke no blocked write.

**Fix.** A timer shuts the socket down, `TCP_USER_TIMEOUT` ends a stalled transmission, and a cancellation closes both
directions. The same scripts then took 0.1 s and 10 s. One deadline for the whole C-STORE would fail large overlays on a slow
link.

**Cost.** A short-lived thread per negotiation and per outgoing C-STORE.

**Test.** `test_dicom_peers.py`: `test_stalled_peers_outlast_no_timeout`.
