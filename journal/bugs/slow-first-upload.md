# A slow first upload undid a refused correction or a cancellation

**Found by.** Independent testers of the clients and of the fixes (models).

**Symptom.** While an image's first upload was slow, its correction got `B006`, or its study was cancelled. The upload was then accepted,
and its report left.

**Cause.** Both changes were dated only in the requests that they matched, and there was none yet.

**Fix.** `cancel` and `erase` record their selector as a [recent change](slow-copy-undoes-change.md), whose tags now include the accession
number. A delayed image is also compared with the exclusions since its receipt, by the rule of `spool move`. An exclusion has no
picture, so that needs the same SOP instance UID.

**Rejected.** A recent change for each refused image. One forwarded CT study would displace all others, and so refuse every slow upload.

**Cost.** One commit for each such command. A device with one UID for all images gets one 503 or `A700` for a slow image that spans a refused one.

**Test.** `test_delayed_messages.py`: `test_slow_first_upload_does_not_undo_a_refused_correction` and
`test_change_without_a_match_refuses_a_slow_first_upload`.
