# The report of a request that a restore had lost was never retracted

**Found by** an independent tester of the operator's tools (a model), with `lost_request_keeps_wrong_report`.

**Symptom.** An image that had arrived after the backup got a second report in the restore. A later correction retracted only that one, and nothing listed the first.

**Cause.** A report's UID follows from its request's id, and a lost request has no row.

**Fix.** If a result is wrong and the spool was ever restored, the recheck lists the series of that model's reports in the study. The alert `copy_orphaned` names each one whose request the spool
lacks. It gets no note, since it may be another image's, and C-FIND does not show a report's image.

**Left.** If the image is not sent again as it was scored, no request is wrong, and the lost one's report stays unchecked. The request log has no UIDs, since it is not encrypted, and no erasure reaches it.
An independent check of a record (a model) met that in 2 of 3 restores. An alert for every unknown report would hit each repeated image, and telling them apart needs a retrieval of the report,
which was not tried. `test_report_of_a_lost_request_is_alerted_if_only_its_correction_is_sent_again` is the expected failure.

**Cost.** One query and two reads per recheck of a wrong result.

**Test.** `test_report_of_a_lost_request_is_alerted_with_its_wrong_repetition`.
