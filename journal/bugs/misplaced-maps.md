# A mask or heat map was in the wrong position

**Found by.** Two independent testers, of the compiler and of the connectors (models).

**How it showed.** A mask of a cropped input was 13 of 128 pixels off, a heat map after a Resize with `align_corners` or `asymmetric` up to 6, and a decoder's mask at a quarter of the resolution 15.5 of 224.
The map of two summed halves showed a lesion between the lungs. An overlay repeated a mask's border over the part that the graph crops.

**Cause.** A mask of the input's size always covered the input, every Resize had the geometry of `half_pixel`, and any other map took the centre of its deepest path.
Branches counted as separate only if their receptive fields did not overlap. The overlay clamped its cell indices.

**Fix.** The compiler [tracks each tensor's coverage](../output-kinds.md#the-position), and a Resize takes its offset and step from its coordinates. The overlay tints at most one cell beyond the region.

**Cost.** A decoder's heat map gets another region when it is compiled again.

**Test.** `test_mask_covers_what_the_graph_reads`, `test_heat_map_region_follows_the_resize`, `test_decoder_is_aligned_with_the_image_at_any_resolution`,
`test_heat_map_of_two_halves_is_refused_at_any_depth` and `test_overlay_has_no_tint_where_the_graph_crops`.
