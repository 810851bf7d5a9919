# Converted requests were compared wrongly with later images

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** After an upgrade from 0.1.0, one image erased three other patients' reports that had its instance UID. And the
correction of a pending scan whose decoding had changed left the wrong patient's report.

**Cause.** An ended request of format 1 has no input, and its digest matched every image. A pending one has the input that 0.1.0
decoded, and a difference counted as proof of another scan.

**Fix.** The resend rule takes neither as proof, and holds the report.

**Cost.** A true correction of such a report holds it, instead of withdrawing it.

**Test.** `test_other_input_under_a_converted_instance_neither_erases_nor_delivers_its_report`.
