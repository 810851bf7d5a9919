# A black label under an overlay bit refused a valid file

**Found by.** An independent tester of the decoders (a model).

**Symptom.** "Bits Stored is 12, but the pixel values have more bits", for 131 of 150 radiographs with such a label.

**Cause.** The label's samples are 4,096. On a bright region that is smoother than 0, so the bit passed for a part of the value.

**Fix.** A sharp edge of a black sample with further bits counts against that reading. None of the 150 files is refused. Of 300 files
whose values do exceed 12 bits, 298 are refused, as before. The other two saturate at exactly 4,096, and have a label of that value too.

**Rejected options and cost.** Ignoring these samples would read a region that saturates at 4,096 as black. Its edges are smooth. A label on
pure white has smooth edges too, and is still refused. A file with further bits takes one more pass over its samples.

**Test.** `test_black_label_under_an_overlay_bit_is_no_saturation`.
