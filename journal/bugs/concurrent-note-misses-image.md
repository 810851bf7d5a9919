# A rejection note missed an image that arrived with it

**Found by.** An independent tester of the clients (a model).

**Symptom.** 13 of 150 images that were sent together with their notes got reports.

**Cause.** The note first held its study, and then stored its list. An image between the two transactions met neither.

**Fix.** The list is stored first.

**Cost.** None.

**Test.** `test_note_holds_the_reports_of_concurrent_images`.
