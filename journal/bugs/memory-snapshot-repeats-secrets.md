# A node that was restored from a memory snapshot repeated its bundles, OT state and nonces

**Found by.** A review of the documents' stated limits (by a model). It was derived, and no hypervisor was run.

**Symptom.** The original and the restored process would send different values under one mask or one AES-GCM nonce.

**Cause.** Single use rests on the process's memory and its ledger, and a snapshot restores both. Only a warning guarded that.

**Fix.** Each process maps the hypervisor's VMClock page, `/dev/vmclock0`, and reads its generation counter before each write to a node or client and before each step of a handshake. After a change it exits
with 1, and its restart is that from a restored disk. If the hypervisor has no such counter, the disruption marker is used, so a live migration restarts the node too. A node logs at its start if it cannot map the page.

The check follows the encryption. So a snapshot between the check and the write repeats only the ciphertext that the original sends, and no race remains for messages. A snapshot within a step of a handshake can
complete that step, which carries no message.

| Source | Verdict |
|---|---|
| The VM generation id | The kernel reseeds from it, but does not show it to processes. Its log line needs a privilege, and comes after the process has run again |
| A step of the wall clock | It comes only with the next NTP update, and also without a restore |
| The boot id, the ledger, or a file | The snapshot restores them too |
| A challenge to the partner | It may be restored too, and the nonces of the challenge itself would repeat |
| **The VMClock page** | It changes before the machine runs, and a check is one load from memory |

**Cost.** That load for each write, which was not measured.

**Left.**

- Without the device, nothing is detected: on a hypervisor or kernel without VMClock, in a container that does not get it, and for a checkpoint of only the process, as by CRIU. The restored process then has exactly the original's evidence.
- The restarted process relies on the kernel having reseeded `getrandom`, which needs the VM generation id.
- A gateway's HTTPS, DICOM, HL7 and PostgreSQL connections have no check of their own, and can write until its next write to a server.
- The tests replace the page by a file. Neither a real hypervisor nor the unit's two lines for the device were run.

**Test.** `test_restored_nodes_exit_and_serve_after_a_restart` in `tests/test_memory_snapshot.py`, with and without dealers, and `SnapshotDetectorTest`.
