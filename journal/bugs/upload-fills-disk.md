# A failed upload filled the disk and stopped the ledger

**Found by.** An independent tester of the model lifecycle (a model).

**Symptom.** After a publication that did not fit, 100 of 100 scans of the active version failed.

**Cause.** Nothing checked the free space, and a failed write left the partial file.

**Fix.** An upload must leave as many bytes free as it takes, and a failed write removes the partial file. A fixed reserve
would refuse small models on small disks.

**Cost.** A share needs twice its size in free space.

**Test.** `AnUploadLeavesDiskSpace…` in `tests/model_lifecycle_test.cc`.
