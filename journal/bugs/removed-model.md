# A correction missed the report of a model that had left the list

**Found by.** An independent tester who followed the leads of others (a model).

**Symptom.** The wrong patient got that model's report and overlay.

**Cause.** Only the configured models were tried.

**Fix.** An instance also acts, like a refused one, on every other model that has a request for it.

**Cost.** One more transaction per instance, which on PostgreSQL is a commit.

**Test.** `test_gateway_corrections.py`: `test_correction_withdraws_the_report_of_a_model_that_is_no_longer_listed`.
