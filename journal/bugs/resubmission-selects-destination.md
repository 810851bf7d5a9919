# A resubmission reached a destination that excludes its sender

**Found by.** An independent tester of the connectors (a model), with `resubmission_reaches_unselected_receiver`.

**Symptom.** A recheck resubmitted a backfill image, and the RIS, which takes only the PACS's images, got its message.

**Cause.** The PACS's AE title selected the destinations.

**Fix.** A resubmission has no sender for that choice, so it gets the unrestricted destinations and those of its predecessor.

**Cost.** None.

**Test.** `test_resubmission_keeps_the_destinations_of_its_sender`.
