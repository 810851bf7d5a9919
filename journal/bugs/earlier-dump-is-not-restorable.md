# A dump from before an upgrade could not be restored

**Found by** an independent tester of the operator's tools (a model), with `earlier_dump_is_not_restorable`.

**Symptom.** After the documented restore of a dump of 0.2.1, no gateway started: `aggregate functions are not allowed in WHERE`.

**Cause.** A dump drops only its own tables. A later format's table stayed, and its existence was the only evidence that its migration had run.

**Fix.** The state's row is authenticated together with its format version. Before the migrations, a gateway drops every table that this version does not have. The names
come from the migrations' statements, so a new table needs no further step, as long as it comes with a new version.

**Rejected.** `DROP OWNED` in the guide's command: it would delete a user's other objects, and not help those who follow the earlier guide.

**Cost.** One round trip for each later table, once.

**Test.** `test_dump_of_an_earlier_format_replaces_the_present_spool` in `tests/test_spool_dump.py`, with dumps of 0.2.0, 0.2.1 and 0.3.0.
