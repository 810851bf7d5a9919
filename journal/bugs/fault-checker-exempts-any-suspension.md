# The fault checker exempted the refusals of any suspension

**Found by.** An independent reviewer of the tests (a model).

**How it showed.** By reading: a server that suspended its session without a fault could compute a refused attempt's scan, and pass `check_fail_closed`.

**Cause.** The exemption for a resumed session looked only at the refusal's text.

**Fix.** It also demands a pause within that pair that outlasted the session timeout. The product is unchanged.

**Test.** The planted violation `compute_after_needless_suspension` in `tests/faults/test_faults.py`.
