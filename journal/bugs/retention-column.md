# A flipped bit expired a result early

**Found by.** A reader of the code and the journal (a model).

**Symptom.** A request whose column `retention_start_us` was damaged was deleted silently, even a pending one.

**Cause.** The column is not authenticated, and alone decided the deletion.

**Fix.** The sealed record holds the same time, and must confirm the expiry. Otherwise the column is repaired. An older record
gets its time from its sealed end times.

**Cost.** 10 bytes per record, and one decryption per expiry.

**Test.** `SpoolTest.DamagedRetentionStartDeletesNothingEarly`.
