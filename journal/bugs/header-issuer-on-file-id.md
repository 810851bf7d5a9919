# An upload's patient got the ID of its file and the issuer of its headers

**Found by.** An independent tester of the connectors (a model), by reading.

**Symptom.** A DICOM file without an issuer, sent with another `Patient-ID` and an `Issuer-Of-Patient-ID`, was stored as a patient of that issuer. A search or an erasure
could then select it for another person.

**Cause.** The headers and the file were merged field by field.

**Fix.** An ID and its issuer come from one source, unless both sources have the same ID.

**Test.** `test_issuer_of_a_header_does_not_qualify_the_id_of_a_file`.
