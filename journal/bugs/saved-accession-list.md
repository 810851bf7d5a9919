# An accession list that a spreadsheet had saved found no study

**Found by.** An independent tester with inputs from public bug reports (a model), with the case `quoted_accession_numbers`.

**Symptom.** Each `"A0000"` was queried with its quotes, and reported as unknown.

**Cause.** Each line was taken as a number.

**Fix.** The file is read as one column: quotes, empty columns, a header, `="007"` and no-break spaces give the clean list's result. Of a table, the column whose
title names accession numbers is read. UTF-16, several columns without that title, a number in exponent notation and an empty list are refused with that cause.

**Test.** `AccessionFileTest`.

**Further forms.** A developer (a model) ran 96 generated variants of three lists through the command. None was misread, but a title, notes or `sep=,` above the header failed. The header is now sought in the first 100 rows,
may be abbreviated or repeated, and may follow an unnamed index column. A short cell with a digit above it is still queried, since a sorted list has numbers there. A first number such as `ACCESSION1` was dropped
as a header, and no longer is. 83 variants of a `--truth` and an `--expected-scores` file were all read rightly or refused with their cause.
