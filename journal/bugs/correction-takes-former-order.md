# A correction's result went to its former order

**Found by** an independent tester of the connectors (a model), with `early_correction_goes_to_former_order` and `repeated_original_retracts_corrected_order`.

**Symptom.** A correction of the accession number or the name reached the gateway 3 s before the PACS, and its report and message took the former value. And a repeated original retracted the
right result in the corrected placer order, and returned it to the former one.

**Cause.** The gateway's last version and the PACS's differed. Each other name or accession number counted as an update, and nothing compared the other order numbers.

**Fix.** For 30 s after its acceptance, a correction waits while an update from the PACS equals its predecessor's value. A correction of the order waits for as long as the PACS's file has
its predecessor's other order numbers, which a report cannot take from the PACS.

**Why the first wait ends.** A repeated original has the same evidence, and so has a PACS that keeps its own values. Their reports would otherwise need a person. If the PACS gets the correction
later, a recheck raises `copy_orphaned` for the accession number. A later name is like any other update after a delivery.

**Cost.** Those two cases wait for 30 s, also with a STAT result. The backoff first made that up to 59 s (`correction_waits_twice_its_limit`, by an independent tester, a model), so the wait's end now
bounds the delay (`CauseWithAnEndBoundsTheDelay`). The repeated original of a placer order becomes overdue, like one with other pixels. One more read per attempt of a correction.

The first version waited for any other number, so a PACS that assigns its own withheld each correction (`coerced_order_number_withholds_correction`, by an independent tester, a model).
Now the second of two repeated former versions is sent, since the PACS has neither its order nor its predecessor's. That stays open, with an expected failure. A fix would compare the
orders of all earlier versions, and was not tried.

**Tests.** The first four of `tests/test_archive_versions.py`.
