# Repeating `sign-pairs` removed the other operator's signature

**Found by** an independent tester of earlier fixes (a model), by reading. [The fix for a wrong removal](withheld-pair-update.md) caused it, and no release had it.

**Symptom.** An operator repeated the command on a file that both had signed. It exited with 0, and the file then had only that operator's signature, so no hospital would get its pairs.

**Cause.** A complete file that was signed again counted as a return to former pairs, which needs a new serial number. A repetition and a return have the same bytes.

**Fix.** The operator says which it is. A repetition keeps the number and the other signature, as in 0.3.0, and warns that a return needs `--new-serial-number`. An omitted server's `status` names that flag too.

A tester of this fix (a model) found that the flag was ignored in a file with one signature. It now always gives a new number, so only the first operator passes it.

**Cost.** One flag. The test of the return now passes it.

**Test.** `ARepeatedSignatureKeepsTheOtherSignatureAndTheSerialNumber`, which fails without the fix, and `test_a_pair_serves_again_after_its_former_file_is_signed_again`.
