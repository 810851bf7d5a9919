# A crop or a second branch shifted the heat map

**Found by.** An independent tester of the compiler and the decoders (a model). The branches were known from the journal.

**How it showed.** After a crop to the right half, a block at column 164 was reported at column 100. With two branches, the
region was that of the first.

**Cause.** A crop is a window whose first tap has the weight 0, and the region took the middle of each window, along each
node's first input.

**Fix.** A sampling node records its offset, and the region is the middle of the pixels that all paths read. A map is refused
if its branches differ in scale or lie more than two cells apart.

**Rejected options and cost.** Deriving the region from the taps that are not 0 would put a property of trained weights into
the public manifest.

**Test.** `test_region_is_centred_on_the_pixels_that_the_cells_read` and `test_map_of_separate_image_parts_is_refused`.
