# The nearest filter differed from Pillow

**Found by.** An independent tester of the compiler and the decoders (a model).

**How it showed.** From 1,024 to 224 pixels, 25 rows and columns differed, which moved a score by up to 0.025.

**Cause.** We multiplied the index by the scale. Pillow adds the scale once per pixel, and so rounds the other way where the
position is an integer.

**Fix.** The position is accumulated as in Pillow.

**Test.** `test_nearest_filter_breaks_ties_like_pillow`.
