# Shifted branches moved a mask, or were refused

**Found by.** An independent tester of scores and maps (a model), with `shifted_branches_misplace_mask.py` and `shifted_branches_are_refused.py`. No release had this bug.

**Symptom.** A mix of shifted slices, as in shift MLPs, moved a mask's region by one coarse cell. With shifts of -2 to 2 cells, the mask had "no position on the image".

**Cause.** Among equally fine branches, the first operand's [coverage](../output-kinds.md#the-position) won. Every other branch was measured against it, and a conflict outlasted a finer skip connection.

**Fix.** The tracker keeps the extremes of the finest paths' coverages. A map covers the whole input if that lies between them, as the equivalent convolution does, and otherwise their midpoint.
A conflict is a gap between adjacent branches, and only the finest paths pass it on.

**Rejected.** The midpoint alone moves `Add(x, shifted)` by half a cell. A distance from the midpoint doubles the limit for two branches, and so admits the two halves of an image at the stride 32.

**Cost.** A translation of the whole image that is smaller than the branches' shifts goes unnoticed.

**Test.** `test_shifted_branches_do_not_move_a_mask`.
