# The removal of a vendor's CA freed its names

**Found by.** An independent tester of the model lifecycle (a model).

**Symptom.** Another vendor ended the restriction and activated the owner's version, and the owner was then refused.

**Cause.** The owner followed only from records that still verified.

**Fix.** Servers store it in `NAME.owner`, also for existing records at a start, and copy it. It applies only while no record
verifies, so the renaming of an organisation still works.

**Cost.** One more file per name.

**Test.** `test_a_name_keeps_its_owner_without_the_ca_of_its_records` in `tests/test_model_records.py`.
`WrongRoleAndWrongPartyAreRefused` lists a server's files, and now expects this one too.
