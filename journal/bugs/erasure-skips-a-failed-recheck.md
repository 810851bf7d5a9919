# An erasure whose recheck failed lost a retraction

**Found by.** A repetition of the system tests on a loaded machine, as a rare failure of `test_erasure_first_retracts_a_result_whose_correction_has_no_message_yet`.

**How it showed.** A STAT result had left under the wrong patient, and the gateway had its correction. The erasure of that patient answered 200, and no retraction ever left.
A PACS that took 0.7 or 1.5 s to accept an association repeated it in 2 of 4 runs, and one that accepted none in each run.

**Cause.** The erasure ignored the error of its last recheck. With a slow PACS, the attempts of the correction's own report take the association from that recheck.
The output listed the request as unchecked, but its identifiers were gone.

**Fix.** If a request has a sent HL7 message, is corrected or orphaned, and is not yet retracted, a failed recheck fails the erasure with 503. The failed test is unchanged.
An independent tester of the connectors (a model) saw the same loss when the gateway had a correction before the PACS. The erasure now also fails while that correction's message
waits, unless it erases the correction too. A drop of that report ends the wait.

| Option | Why it lost |
|---|---|
| Retract without the PACS | A merge of two patients, or a correction that the PACS never adopts, would lose a right result |
| Refuse after any failed recheck | No patient could be erased during an outage of the PACS |

**Cost.** Such an erasure waits for the PACS, at most until its request expires.

**Test.** `test_erasure_of_a_corrected_result_waits_for_the_pacs` and `test_erasure_waits_for_a_correction_that_the_pacs_lacks`.
