# Tilted and periodic radiographs were refused as having swapped dimensions

**Found by.** An independent tester of [the earlier fix](swapped-dimensions.md) (a model), which caused it.

**Symptom.** A valid radiograph of 500 x 501 pixels, tilted by 35 degrees, was refused.

**Cause.** With nearly equal sides, the other row length is a shear, which can straighten a tilted picture or a diagonal grid.

**Fix.** Unless the rows visibly end at the other length, two further signs confirm the declared one. Its row ends lie in a border, with under a quarter of
the other ends' variance. Or its columns are smoother once a box filter of 16 pixels has removed the grid.

Refused files with a third as that limit, of 104 radiographs each, 400 pixels wide, whose sides mostly differ by 1 to 3:

| Radiographs | Valid, before | Valid, after | Swapped, before and after |
|---|---|---|---|
| Upright or sideways, with or without a border | 0 | 0 | 98 to 104 |
| Tilted by 20 to 60 degrees in a wide border | 8 | 0 | 88 |
| With a diagonal grid of 5 to 40 gray levels | 9 | 0 | 99 |
| With that grid and a border | 15 | 1 | 94 |

**Failed attempts.** In a NumPy prototype, the squared step across the row ends let up to 57 of 310 swapped files pass. Counting discontinuities in groups of 8 rows
saved none of 25 tilted files.

With a third, an independent tester of the fix (a model) got a score for a swapped file that was refused before. Its ratio is 0.28.

**Cost.** Two passes over the row ends, and two filtered passes before a refusal.

**Open.** A diagonal pattern that outweighs the anatomy can still be refused. Diagonal stripes alone are the same bytes as vertical stripes with swapped sides.

**Test.** `test_tilted_radiographs_have_no_swapped_dimensions` and `test_diagonal_grid_is_no_swapped_dimensions`, whose last case is an expected failure.
