# Joined words hid a view

**Found by.** Independent testers of the clients and of earlier fixes (models).

**Symptom.** Without View Position, lateral images described as `TORAXLAT`, `ChestLtLat`, `ChestLateralErect` or `ChestLatL` were
scored. The PA image of `CHEST_PA_LAT_AND_OBL` was skipped.

**Cause.** A word is split only if all its parts are listed, and the list lacked sides, postures and two names of the chest.
A list of views needed spaces around `AND`.

**Fix.** The list has these parts, and synonyms apply to parts too, so that `TORAXABDOMEN` includes the chest. In a list of views,
an underscore is a space.

The first form always took the longest part, so `ChestLatLeft` became `LATL` and `EFT`, and was scored. An independent tester of the fix (a model)
found that. A part now counts only if the rest can be split too.

**Cost.** None known.

Later fixes cover [further joined words](camel-case-views.md) and [the word `report`](report-in-description.md).

**Test.** `test_further_words_keep_the_eligibility`.
