# A late release of the only association delayed reports

**Found by.** An expected failure of release 0.3.0.

**Symptom.** With `max_association_count = 1`, a PACS that answered a release late delayed the next report by up to 30 s.

**Cause.** A release had the timeout of a negotiation.

**Fix.** The gateway aborts after 1 s. No operation is outstanding then, so nothing is lost.

**Not fixed.** 14 unanswered live reports still delay other live ones (`test_many_unanswered_reports_delay_no_other`). Lending them the urgent reports' associations would only move the limit to 15.
Aborting the oldest attempt would repeat every report of a PACS that is merely slow. A reserve for patients without a stalled report would help only if few patients stall, and was not built.

**Cost.** A slow PACS logs an abort.

**Test.** `test_slow_releases_delay_no_report[1]`.
