# An erasure misses the original of a refused correction

**Found by.** An independent tester of the clients (a model).

**Symptom.** A correction of the patient got `B006`. Erasing the right patient left the original's result, and did not name it.

**Cause.** A search follows the links of requests, and an exclusion has none.

**Fix.** Open. None has been tried. The exclusion should store the ids of the requests that it withdraws.

**Test.** `test_search_finds_the_original_of_a_refused_correction`, an expected failure.
