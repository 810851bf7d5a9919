# A failed C-GET hid a rejection note

**Found by.** An independent tester of the connectors (a model), with `failed_retrieval_hides_note`.

**Symptom.** While the PACS could not read a note's file, the rejected image got its report.

**Cause.** Failed sub-operations counted as a refusal of C-GET, since an image in a transfer syntax without a context gives the same status.

**Fix.** For a Key Object Selection whose class the association has accepted, they defer the report.

**Cost.** A selection that stays unreadable makes its study's reports overdue.

**Test.** `test_failed_retrieval_of_a_note_defers_the_report`.

The same tester saw that the status `C000` for the search of notes or copies counted as an empty answer. Every SCP must support those queries, so it now defers the report too
(`test_failed_search_for_notes_defers_the_report`).

That first included the search for a copy's study. A tester of the change (a model) showed that a PACS which forbids queries without a patient or study then got no report at all
(`refused_open_query_withholds_reports`). That query's `C000` then counted as a refusal again, so a transient one gave the former patient a report
(`failed_open_query_hides_copy`, by an independent tester of the connectors, a model). It now defers the report until all such searches, or those for its study's time, have failed for 30 s.
No status tells a longer fault from a refusal. The cost is that delay for the first reports after each start, in a PACS that forbids the search.
See `test_failed_search_for_a_copy_defers_the_report_until_it_counts_as_refused` and `SearchFailuresTest`.
