# A correction with new UIDs missed an original that was being decoded

**Found by.** An independent tester of the clients (a model), and a review of the code (by a model).

**Symptom.** An image and its correction arrived 30 ms apart, or the correction during the original's decoding. Both patients got a report.

**Cause.** The comparison with other patients' pictures preceded the decoding, in a transaction of its own. Neither image saw the other.

**Fix.** The transaction that accepts an image compares it with the requests that were accepted since. A delayed image is then refused, as
for any later correction. Otherwise their order is unknown, and both reports are held.

**Cost.** One more query in that transaction. A person decides between two copies that arrive at once.

**Test.** `ResendRuleTest.ConcurrentCopiesWithOtherUidsHoldBothReports` and
`OriginalIsRefusedIfItsCorrectionWithNewUidsIsAcceptedDuringItsDecoding`.
