# A study never excluded an oversized file on a slow link

**Found by.** An independent tester of the spool (a model).

**How it showed.** A file of 200 MiB at 100 Mbit/s was sent until the outage timeout, and got no row.

**Cause.** The gateway answers 413 at once and closes after 5 s. The client read only after it had written the whole body.

**Fix.** The HTTP client reads while it writes, and ends the upload at the response.

**Test.** `test_refusal_before_the_end_of_the_upload_excludes_the_file`.
