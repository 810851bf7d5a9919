# Process tests that could fail without a fault of the product

**Found by** a review of the new process tests (a model), and by repeated runs of the suite under load.

**Method.** A temporary pytest plugin forced interleavings: it delayed the test's thread before each line, the mock PACS's and the HL7 receiver's handlers, and Orthanc's queries, and it applied each
change of the mock PACS between two queries of one recheck. No limit, workload or seed of a test has changed.

| Test | Cause | Forced by | Repair |
|---|---|---|---|
| `test_refusal_after_the_commit_is_listed_and_a_resend_gets_another_message` | The previous test stopped the shared receiver between a message and its acknowledgement. The repeated message then got this test's refusal | An acknowledgement after 0.4 s, and the scan after 1.5 s | It first waits for an empty queue |
| `test_open_connection_serves_no_request_after_its_certificate_has_expired` | pynetdicom's reactor thread took the C-ECHO's response, so the sender timed out | A delay of the reactor after its checkpoint | It uses `request_association()`, as the other senders do |
| `test_gateway_delivers_while_no_thread_can_be_created` | It expected the HL7 message once the PACS had the report, which another thread sends | Delays of the mock PACS's answers | It waits for each message while the fault lasts |
| Four tests of `test_hl7_priority.py` that expect a rejection note | They corrected or removed the image once its HL7 message had left. If its report had not yet started, the PACS had nothing to reject | A delay of the report's query by 1.2 s, which failed three of them | They first wait for the report |
| Two tests there in which a moved study retracts nothing | The report arrived after the move, so it stayed in the former study, and its result was rightly retracted | A delay of the report's C-STORE by 0.8 s, which failed one of them | The same |
| `test_an_upgrade_in_halves_to_another_client_protocol_loses_no_request[0.2.0]` | On an overloaded machine one scan became late. Three other senders left the pair of 0.2.0 no spare capacity, so that scan got 202 after 50 s | Pauses of a server for 1.5 s. This release served every scan within 11 s under them | The marker `needs_free_cores`, since that release's binary cannot change |

**Left.** `test_reimported_study_gets_a_new_report` counts a third request if a recheck follows both the deletion and the import, over 1 s after the delivery. That took delays of 1.3 s after each step.

One further failure was the product's: [a database outage could discard finished results](outage-discards-results.md).
