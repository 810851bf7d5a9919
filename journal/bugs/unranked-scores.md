# Scores without an activation were not ranked

**Found by.** An independent tester of the clients (a model).

**How it showed.** The report listed them in the labels' order, and the overlay tinted the map of the first, which was the
lowest.

**Cause.** `rank_labels()` gave all of them one key, to keep an age behind the probabilities.

**Fix.** They still follow the probabilities, by falling score.

**Test.** `test_highest_score_without_an_activation_is_tinted`.
