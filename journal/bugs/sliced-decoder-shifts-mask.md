# A decoder that slices its transposed convolutions had a shifted mask

**Found by.** An independent tester of the clients (a model), with `sliced_decoder_shifts_mask.py`. No release had this bug.

**Symptom.** With a 3x3 ConvTranspose and a Slice of its surplus row at four levels, a mask lay 12% up and left. The equal graph with `pads` covered the whole input.

**Cause.** The [coverage](../output-kinds.md#the-position) took that Slice for a crop of the image.

**Fix.** A crop that leaves exactly the stride times a ConvTranspose's input covers what that input covers, as `pads` does. The first version followed only nodes with one input, so another tester (a model)
found the shift again behind a LeakyRelu or an InstanceNormalization. Each node's geometry now carries that size and coverage through merges, also of two ConvTransposes, which a third tester (a model) had summed.

**Test.** `test_slice_of_a_transposed_convolutions_surplus_equals_its_pads`.
