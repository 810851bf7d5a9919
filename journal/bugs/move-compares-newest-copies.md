# A move missed a corrected copy behind 16 newer images

**Found by.** A tester of the spool (a model) as a lead, and reproduced by a developer (a model).

**Symptom.** A device gives all its images one acquisition time. One side of a move had an undelivered report, and the other its correction,
with new UIDs and mirrored. With 16 later images in the database, both patients got a report.

**Cause.** The move loaded only the newest 16 requests of a time, to bound its transactions.

**Fix.** It also keeps the target's sketches in memory, and compares every pair of a time in which one side has an undelivered report. It does
that between its transactions, and then loads the nearly equal ones, up to 16 for an image.

**Rejected.** Removing the limit: gateways wait for each batch, and PostgreSQL ends a transaction that is idle for 2 s.

**Cost.** A sketch of 384 bytes in the command's memory for each DICOM request of the target.

**Test.** `test_move_finds_a_corrected_copy_behind_many_images_with_its_acquisition_time`.
