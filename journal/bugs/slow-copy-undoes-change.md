# A slow copy undid a rejection note, a cancellation or an erasure

**Found by.** An independent tester of the fixes (a model).

**Symptom.** An upload that began before a rejection note released its hold. One that began before a cancellation revived the report.
An abandoned copy of an erased scan was refused, but its exclusion stored the identifiers again. Reading showed the same for a drop,
for an erasure with a sender that still waits, for a study's first image, and for a delayed `release`.

**Cause.** A delayed message was compared only with later requests. These changes leave none.

**Fix.** Nothing that began before a confirmed change may undo it. The spool's state lists the last 32 changes for 10 minutes, each
with its event number and 16-bit tags of its patient, study, instance and key. A delayed or abandoned submission, exclusion or
release is refused if a later change has one of its tags. A change that has left the list matches everything. The parts of one
message do not refuse each other.

**The rules in release 0.4.0.** The gateway answers 503 or `A700`, and changes nothing, in these cases. For 5 s after a pause or a database outage, every message counts as received before it.

- A scan is over 2 s old, and since then another version of its image has arrived, or an erasure, cancellation, drop or note has concerned its patient, study, accession number, instance or key.
- A `cancel` or `erase` is over 2 s old, and a matching scan has arrived since. Likewise a `release`, if its report has had a cause for a hold since.
- The sender of such a command, a `drop`, a `lift` or a `readmit` has disconnected. For a scan, that applies if the spool has another version of its image, or any request was erased or cancelled since.

**Rejected.** One number for all changes would refuse every slow upload during each erasure. A mark in the request does
not survive its erasure. Whole digests would keep an erased patient's identifiers testable.

**Cost.** A delayed message of the same patient gets one 503 or `A700`, as does every delayed one that spans an erasure of over 32
requests. A sender that then repeats the image sends a new message, which counts.

**Test.** `ResendRuleTest.SlowCopy*`, `RejectionNoteOutdatesASlowFirstCopyAlsoAfterTheNoteIsForgotten`,
`DelayedReleaseUndoesNoLaterHold`, `RandomResendTest.RejectionNotesAndSlowCopiesLetNothingOutdatedLeave` and
`test_resumed_gateway_undoes_no_correction_erasure_or_later_scan`. They replace three scripts.
