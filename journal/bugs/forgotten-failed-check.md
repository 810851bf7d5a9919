# A failed OT check is forgotten

**Found by** [the review of the dealer-free mode](../two-party-review.md) (a model).

**Symptom.** A power loss with a full disk lost the record of a failed check, so the partner got one more guess.

**Cause.** The file had a line of text, which needs a free data block.

**Fix.** The file is empty. The simulated disk now creates an empty file when it is full, as ext4 and tmpfs do. So
`NoSessionStartsWhileAFailedCheckIsNotDurable` uses a failing disk instead of a full one, with the same assertions.

**Still open.**

- A crash while the disk refuses every write leaves the same disk as a crash without a failure. Only a marker before each check could count
  it, and that would count ordinary crashes too, of which three stop the pair. `k` forgotten failures give a partner about log2 `k` bits.
- An empty disk has no count, and the partner cannot be asked for it. The operator's other servers [now keep copies](lost-failed-checks.md), so both cases need a server that reaches none.
- A salt in `ring::Prg` changes every mask, gate and stored share. It gains log2 of the number of targets, of 128 bits.

**Test.** `FailedCheckSurvivesACrashWithAFullDisk`. `FailedCheckSurvivesACrashWithAFailingDisk` is an expected failure.
