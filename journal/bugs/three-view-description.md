# Frontal images were skipped for a third view or a numbered profile

**Found by.** Independent testers of the clients (models).

| Symptom | Cause | Fix |
|---|---|---|
| The PA image of `CHEST PA, LATERAL AND OBLIQUE` or `CHEST PA/LAT + OBL` was skipped | Only punctuation separated [a list's views](two-view-description.md) | `and`, `with`, `w`, `&` and `+` do too |
| `Chest PA Profile 2` without View Position was skipped | [`profile`](profile-is-no-view.md) named a second view | A final numbered profile directly after `AP` or `PA` is a setting |

The first form of that fix scored `AP left lateral with horizontal beam decubitus`, as a further tester (a model) showed. Before
`decubitus`, an item with two view words now ends the list.

**Rejected options and cost.** `Chest Profile 2` and `PA/profile 2` may describe a lateral image, and still need another attribute.

**Open.** `CHEST PA, LATERAL, DECUBITUS` may be three views or one lateral decubitus image, whose View Position is `PA` too. An earlier
attempt to accept it scored such images, so it stays refused.

**Test.** `test_further_words_keep_the_eligibility`. `test_frontal_image_of_three_views_with_commas_is_eligible` is an expected failure.
