# An added issuer hid a correction of the patient

**Found by.** An independent tester of the clients (a model).

**Symptom.** A correction with new UIDs kept the ID, added an issuer, and had another name and birth date. Both patients got a report.

**Cause.** An issuer that one image lacks was ignored, since a PACS adds its own to a device's images.

**Fix.** In that case the name and the birth date decide, without their case and separators. An absent one decides nothing, and neither does a
request of an earlier release, which lacks both.

**Cost.** The encrypted identifiers have 16 bits of a digest of each.

**Test.** `test_name_and_birth_date_decide_if_a_copy_with_new_uids_adds_an_issuer`.
