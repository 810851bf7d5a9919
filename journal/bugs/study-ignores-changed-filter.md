# A study's rows did not follow the gateway's filter

**Found by.** An independent tester of the connectors (a model), with `study_keeps_scores_of_ineligible_images`, and by reading for the exclusions.

**Symptom.** After the withdrawal of an approval, a study into a new file scored all 4 images that the gateway now refused. A resumed study kept its exclusions after
a wider filter, a lifted erasure or a larger `http.max_body_mib`.

**Cause.** The gateway replays a key before it checks the file. Only the exclusions that an approval could end were sent again.

**Fix.** A study sends `Cache-Control: no-cache`, with which the gateway checks the attributes before a replay. Every exclusion that depends on the site is sent again.

**Rejected.** The filter's digest in the key: each new approval would evaluate the whole archive again. The check for every replay: a client that repeats a
lost upload would be told that its accepted request was refused.

**Cost.** A replayed DICOM file has its attributes decoded. A scored row stays in a resumed file, since a check would retrieve every image again.

**Test.** `test_rows_follow_the_current_filter_and_approvals`.
