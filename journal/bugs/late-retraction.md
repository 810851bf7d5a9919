# A retraction followed a correction's message that was in flight

**Found by.** The record checker (seed 338, "Late W").

**Symptom.** An exclusion withdrew a correction's report during its transmission. The original's retraction then followed the acknowledged message. After a cancellation in its place, that hits a right result.

**Cause.** An acknowledgement was discarded once the report's lease had ended, so the correction counted as no replacement.

**Fix.** The acknowledgement is stored in the transaction that releases the study's lease, whatever has become of the report. The retraction needs that lease, so it sees it. A late refusal undoes it.

**Left.** If a crash or the connection loses the acknowledgement, and the correction is then cancelled or superseded, the retraction is sent. The spool equals that of a [crash before the write](lost-acknowledgement-omits-stat.md),
where omitting it would leave a wrong result. The alert `copy_orphaned` covers both.

**Cost.** None.

**Test.** `RetractionNeverFollowsAMessageWhoseReportHasEndedDuringItsTransmission`.
