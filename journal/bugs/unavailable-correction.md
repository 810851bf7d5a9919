# A correction that was refused early left the wrong report

**Found by.** A review of the code and the journal (by a model). An independent tester of the clients (a model) found the second
case.

**Symptom.** The wrong patient's report left after a correction had met a draining gateway or an unresolved version, or had been
posted to the former study's URL.

**Cause.** These refusals skipped the step that applies a refused image, the former to avoid a second wait for a database that
is down.

**Fix.** The step is skipped only while the database is unreachable.

**Test.** `test_gateway_corrections.py`: `test_correction_that_is_refused_as_unavailable_withdraws_the_report` and
`test_correction_that_names_another_study_in_its_url_withdraws_the_report`.

**Not changed.** A correction that exceeds `max_buffered_mib` is refused unread, like one whose association is rejected, and the old
report may leave. It is not confirmed, and its repetition supersedes and names that report. Acting on the command's UID alone would
hold every undelivered report of a device that reuses one, at each overload.
