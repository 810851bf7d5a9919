# An erasure left a description, a running scan or a resend

**Found by.** Independent testers of the spool and of a record of requests, and a reviewer of the manual (models).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `/v1/status` kept a skipped image's Series Description, with the patient's name | The counts are only in memory | Each erasure clears them, at every gateway | `test_erasure_clears_the_descriptions_of_the_status_page` |
| An erased scan was evaluated and billed over 10 s later | The poll ignored a running request without a row | The dispatcher withdraws it | `ErasedRequestIsWithdrawn` |
| A sender's retry brought an erased PNG or tensor back | Only a SOP instance UID had a tombstone | With a Patient ID, the input's checksum takes its role | `test_erased_picture_is_refused_under_its_patient_id_until_its_lift` |

**Rejected.** Refusing every scan of the Patient ID, which would also refuse a returning patient's new one.

**Cost.** An erasure also clears other patients' descriptions. A version with another preprocessing gives another checksum, and accepts the scan.

## Still open

- **A copy under a former patient and other UIDs stays.** "Wrong, then corrected to the erased patient" and "right, then copied by mistake to the
  erased patient" give the same requests. The PACS tells them apart only if it has deleted the first, and a late arrival there looks the same. An erasure
  is final, so the command names the request and a person decides. An error exit would delete nothing more.
  `test_erasure_includes_the_image_under_a_former_patient_and_other_uids` shows it.
- **PostgreSQL's dead rows and logs can be decrypted with the spool's key.** A key per request must be as durable as the request and shared by all
  gateways, so it would be in the same rows and logs.
- **A snapshot that includes every tombstone file undoes an erasure.** The gateway's whole state then equals a correct earlier one. Only another
  machine can know better, as a second gateway of the spool does. The servers must not learn of erasures.
  `test_erasure_outlasts_a_snapshot_that_includes_the_only_tombstone_file` shows it.
