# An accession list that a spreadsheet had saved found no study

**Found by.** An independent tester with inputs from public bug reports (a model), with the case `quoted_accession_numbers`.

**Symptom.** Each `"A0000"` was queried with its quotes, and reported as unknown.

**Cause.** Each line was taken as a number.

**Fix.** The file is read as one column: quotes, empty columns, a header, `="007"` and no-break spaces give the clean list's result. Of a table, the column whose
title names accession numbers is read. UTF-16, several columns without that title, a number in exponent notation and an empty list are refused with that cause.

**Test.** `AccessionFileTest`.
