# The new view rules scored other views, and refused frontal images

**Found by.** An independent tester of the eligibility fixes (a model). Release 0.2.0 had none of these.

| Showed as | Cause | Fix |
|---|---|---|
| `Chest decubitus AP + grid` and `lateral arms in front` were scored | Any `AP and`, and any `front`, named a further frontal image | Neither counts after the qualifier, or in `in front` |
| A dose screen named `Thorax Dosis` was scored | A body part made it a radiograph | That does not suffice for a secondary image without a view |
| The PA image of a two-view series was refused in seven languages | Only their word for lateral was listed | Their words for PA and AP are listed |

**Cost.** None. The rules remain word lists.

**Test.** `tests/test_view_descriptions.py` has the cases of the tester's three scripts, each of which failed before the fix.
