# An unknown view code was skipped, and further descriptions were scored

**Found by.** An independent tester of the clients (a model), as leads.

| Symptom | Cause | Fix |
|---|---|---|
| A View Code Sequence with the meaning `Unknown` was skipped | Every unlisted code counted as another view | It counts as absent, as the same word in View Position does |
| `CHESTLL`, `CHEST DECUBS`, `Screen Shot` and `ChestPhantom` were scored | The lists lacked these forms | They have them |

**Cost.** A radiograph that is described as a screen capture is skipped.

**Test.** `test_default_is_a_frontal_chest_radiograph`.
