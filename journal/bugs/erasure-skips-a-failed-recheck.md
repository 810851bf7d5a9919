# An erasure whose recheck failed lost a retraction

**Found by.** A repetition of the system tests on a loaded machine, as a rare failure of `test_erasure_first_retracts_a_result_whose_correction_has_no_message_yet`.

**How it showed.** A STAT result had left under the wrong patient, and the gateway had its correction. The erasure of that patient answered 200, and no retraction ever left.
A PACS that took 0.7 or 1.5 s to accept an association repeated it in 2 of 4 runs, and one that accepted none in each run.

**Cause.** The erasure ignored the error of its last recheck. With a slow PACS, the attempts of the correction's own report take the association from that recheck.
The output listed the request as unchecked, but its identifiers were gone.

An independent tester of the connectors (a model) saw the same loss when the gateway had a correction before the PACS.

**Fix.** An erasure answers 503 while a sent HL7 result is neither retracted nor cleared. The failed test is unchanged.

| The result's image | The wait ends |
|---|---|
| Is corrected to another patient, outdated, or absent within the tolerance | With a successful recheck. These requests are rechecked first |
| Has a correction whose message waits, unless it is erased too and has the same patient, study, accession number and pixels | With that message, or its drop |
| Has a refused correction in another study, and the PACS has the original | When the PACS adopts it, or the original is sent again |

The first version demanded a recheck after any correction, and stopped at an erased successor. A further tester (a model) showed that a patient with 24 results and a slow PACS
could then never be erased, and that three kinds of early correction were still missed. The second waited after any refused version. A third tester (a model) showed that this blocked the erasure until
the expiry if the PACS had that version and it contradicted no result, as after a change of the filter or the model. It also waited for results that had never left.

| Option | Why it lost |
|---|---|
| Retract without the PACS | A merge of two patients, or a correction that the PACS never adopts, would lose a right result |
| Refuse after any failed recheck | No patient could be erased during an outage of the PACS |

**Cost.** Such an erasure waits for the PACS, at most until its request expires.

**Left.** An erasure before the PACS has a refused correction within the study, or a correction of only the placer number, loses the retraction. A stored time of the correction would allow a bounded wait.

**Test.** `tests/test_erasure_recheck.py`.
