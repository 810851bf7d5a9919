# A study omitted images of a PACS, and exited with 0

**Found by.** Independent testers of the connectors and of other systems' behaviour (models), with `study_omits_truncated_day`,
`study_with_dotted_date_is_omitted` and `refused_day_is_not_split`, and a reviewer of the manual (a model).

**Symptom.** A PACS that truncated silently and ignored Study Time gave 20 rows for 50 images. A truncation that cut off only untimed or simultaneous
studies was not seen. A study dated `2024.03.01` was skipped. A day that the PACS refused before any match could not be listed.

**Cause.** An answer counted as complete unless a split showed more studies. Dates were compared as text, and only returned times could split a day.

**Fix.** An answer is complete once the PACS has returned a larger one in this run. For the largest day so far, the search asks for the week, and then for all
earlier and later dates, until an answer is larger, or a query for all dates is shown to lack known studies. A day at that limit is truncated. A match
outside the requested times fails a day that may be truncated. Dates are compared without separators, and a refused range is split at its middle.

**Rejected.** One query for all dates at the start: it loads a large archive although almost every week has a larger answer than its days.

**Cost.** Up to four more queries for each day that is the largest so far, and one query instead of three for every other day. A day with exactly the limit's
number of studies now needs `--assume-study-times`. If the archive has only one day, its limit still cannot be measured. The other listings have
[their own check](study-omits-series.md).

**Tests.** `PacsSearchTest`. `CompleteDayTakesOneQueryOnceALargerAnswerIsKnown` replaces `CompleteDayTakesThreeQueries`, and is as exact.
The mock of `test_failed_or_wrong_retrieval_is_named_and_gets_no_row` now matches dates and times: one that returns the same studies for every query
cannot be told from a truncating PACS.
