# `spool recover` lost requests and exited with 0

**Found by.** An independent tester of the operator's tools (a model), and a reader of the journal (a model).

**Symptom.** After an interrupted conversion, 1,977 of 3,000 requests got 404. So did ended requests on a lost page, and rows
that a damaged cell count hid.

**Cause.** The command read only encrypted rows, trusted the header of a page that looked valid, and had no total to compare
with.

**Fix.** It converts rows of format 1, and searches the whole content area of every leaf. It adds up the bytes of what it found,
and compares them with the authenticated `used_bytes`, which also shows an outdated copy of a record. If bytes are missing, the
primary key's index gives the ids. Each lost id gets a row whose reading names the damage, and which a repeated recovery lists
again. If a loss can be neither listed nor ruled out, the command says so and fails.

**Rejected.** Reading the ids from index pages directly: an entry of an index of digests looks the same.

**Cost.** The recovery of a partly converted spool always exits with an error, since nothing counts its unconverted rows.
Results and attributes of format 1 have no checksum, as in the conversion.

**Tests.** `test_recovery_*` in `tests/test_spool_disk.py`, and `test_damaged_spool_of_format_1_*`. Most of them kill the
command at each sync, and repeat it.
