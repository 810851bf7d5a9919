# A decoder that slices its transposed convolutions had a shifted mask

**Found by.** An independent tester of the clients (a model), with `sliced_decoder_shifts_mask.py`. No release had this bug.

**Symptom.** With a 3x3 ConvTranspose and a Slice of its surplus row at four levels, a mask lay 12% up and left. The equal graph with `pads` covered the whole input.

**Cause.** The [coverage](../output-kinds.md#the-position) took that Slice for a crop of the image.

**Fix.** A crop that leaves exactly the stride times a ConvTranspose's input covers what that input covers, as `pads` does. The first version followed only nodes with one input, so another tester (a model)
found the shift again behind a LeakyRelu or an InstanceNormalization. Each node's geometry now carries that size and coverage through merges, also of two ConvTransposes, which a third tester (a model) had summed.

**Test.** `test_slice_of_a_transposed_convolutions_surplus_equals_its_pads`.

## One final crop or Resize

An independent tester of the compiler (a model) removed four levels' surplus with one Slice, or with a Resize, and split each ConvTranspose by axis. The mask lay 12% up and left, or was 23% too large, and 0.3.0 had been right.
The fix above knows only the last level's surplus. An encoder's padded window with a Slice, an earlier tester's lead, and a size that the strides do not divide moved a mask too.

Each path now also carries its coverage before the first such node, and the sum of their surplus in pixels. If the final coverage is within that surplus of the former and no smaller, the mask gets the former.
It gets the whole input if that was read, and its cells have the input's extent. A crop of the image before those nodes still counts exactly, and so does a crop of more than the surplus.

**Test.** `test_surplus_of_windows_does_not_move_a_mask`.
