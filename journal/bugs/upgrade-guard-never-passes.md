# The upgrade's guard never passed on a fleet of 0.1.0

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** With the new package installed, `status --min-serving-pairs` counted 0 of 3 serving pairs.

**Cause.** The two releases share no client protocol.

**Fix.** A monitor also offers protocol 5, whose `NodeStatus` is a subset of the present one. It names no models, so such a
pair counts if it is ready and its leader holds a bundle.

**Cost.** For a pair of 0.1.0, the guard shows that it serves a model, and not that it serves each.

**Test.** `test_status_counts_a_pair_of_the_first_release_if_it_has_a_bundle` in `tests/test_operator_commands.py`, which
fails on 0.2.0. The tester's script passes against real servers of 0.1.0.
