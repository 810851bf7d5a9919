# The check for swapped Rows and Columns missed shears, and refused stripes

**Found by.** Our measurement of [that check](contradicted-pixel-attributes.md), and an independent tester of the decoders (a model).
The tester's five refused files are lost, so we generated 84 patterns in several sizes.

**Symptom.** A swapped image whose sides differ by a few pixels was scored. Valid diagonal stripes were refused.

**Cause.** The check compared only adjacent rows. Noise hides a small shear there, and diagonal stripes are smoother when sheared.

**Fix.** An image is accepted if its declared rows end in discontinuities, as a picture's two sides cause. For nearly equal sides,
rows are compared up to a shift of an eighth of the width. Refused files, of 50 radiographs each:

| Radiographs | Valid | Swapped, before | Swapped, after |
|---|---|---|---|
| 223x224, with 2% noise | 0 | 0 | 50 |
| 224x222, with noise | 0 | 1 | 50 |
| Random crops whose sides differ by up to 3, with noise | 0 | 4 | 49 |
| Stored sideways, with noise | 0 | 0 | 50 |
| Stored sideways, with a black border | 0 | 14 | 50 |

**Failed attempts and cost.** The discontinuities alone found 90 of 310 noisy images. The variance of the columns' means found 23 of 310
sideways ones. A diagonal pattern or a checkerboard without visible row ends has two readings, and can still be refused if its sides
are nearly equal. A square image is never checked. A nearly square one takes two passes over about 65,536 pixels.

**Open.** A picture without vertical structure is equally smooth in both readings, so no test of smoothness can decide.

**Test.** `test_swapped_sides_of_a_nearly_square_noisy_image_are_refused`, `test_diagonal_stripes_are_no_swapped_dimensions` and
`test_swapped_dimensions_without_visible_row_ends_are_refused`, whose second case is an expected failure.

**Regression.** The shear test [refused tilted radiographs](tilted-radiograph.md).

**The diagonal grid has no fix.** The refused picture of `test_diagonal_grid_is_no_swapped_dimensions` has 210 rows of 211 samples, which depend on `(row + column) mod 7`. That is the sample's index modulo 7, since 7 divides 210.
So the file equals one of 211 rows of 210 with vertical stripes, whose Rows and Columns are swapped. Accepting the first scores the second. Anatomy tells them apart: of 240 radiographs in four non-square sizes,
with grids of 5 to 40 gray levels at 30 to 60 degrees, none was refused.
