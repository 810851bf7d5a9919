# An existing file of scores stayed readable by others

**Found by.** An independent tester who followed other testers' leads (a model).

**How it showed.** `load --history` wrote scores to an existing file of mode 0644. `study --output` did the same with
patients' names.

**Cause.** The mode was set only at creation.

**Fix.** Both commands set the mode of an existing file before they write.

**Test.** `test_existing_history_becomes_private` and `test_changed_scan_gets_no_second_row`.
