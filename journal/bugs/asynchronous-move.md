# A study got no images from a PACS that moves asynchronously

**Found by.** An independent tester with inputs from public bug reports (a model), with the case `asynchronous_move`.

**Symptom.** Orthanc with `SynchronousCMove: false` gave few or none of 12 rows. An archive that stores under another AE title than the called one was rejected.

**Cause.** A retrieval ended at the C-MOVE's final response, and the listener took only the title of `--pacs`.

**Fix.** After a Success without an instance, the study waits for it for 60 s, or for `--outage-timeout-s` if that is less. The listener takes any calling title, but only
an instance with the awaited UID, so a late one is refused and does not displace the next. A title never authenticated its sender, and TLS still does.

**Cost.** An image that a PACS confirms and never sends delays the study by that timeout.

**Test.** `test_instance_may_follow_its_move_and_come_from_another_title`.
