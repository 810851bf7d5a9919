# CI skipped the tests on real scans, and two checks had wide exemptions

**Found by.** A reviewer of the tests' history (a model).

**How it showed.** Eight tests were skipped in every CI run. TSan's exclusions matched any name with an excluded prefix. The
promise checker exempted corrected scans from `takeover`.

**Cause.** Nothing set `TWINFER_TEST_DATA`, and the other two were widened to get a pass.

**Fix.** `.ci/run` sets the variable if the data is there. TSan's pattern is anchored, with a reason per exclusion. A
corrected scan's report is due until its correction is first sent. Two exemptions stay. `answered` lets a corrected scan show
its result only at the final poll, because a correction [withdraws its report](../../docs/reference/dicom.md). `stable_outcome` accepts
`pending` only from a poll that began before the first outcome arrived, so the two are concurrent. `test_pytorch_exporters`
needed PyTorch, whose installation takes 6 GB. It now compiles the two files that the exporters of PyTorch 2.16 wrote for its
network, and `tests/write_pytorch_exports.py` writes them again.
An independent tester (a model) agreed to both exemptions and to TSan's reasons, and noted that the first exemption also waives
the result's deadline.

**Cost.** CI takes longer.

**Test.** The planted violation `delay_report_until_its_correction` in `tests/test_promise_check.py`.
