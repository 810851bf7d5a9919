# Values above Bits Stored and signed values were misread

**Found by.** An independent tester of the compiler and the decoders (a model).

**How it showed.** 14-bit values with Bits Stored 12 were scored, off by up to 0.96, if they were signed or in a lossy
transfer syntax. Signed values with a wrong High Bit were 16 times too dark. Signed values in a narrower unsigned codestream
wrapped around.

**Cause.** `reconcile_sample_format()` returned early for signed and for lossy images, and the latter were clamped however
far they exceeded the range.

**Fix.** A lossy image is refused if 1% of it exceeds the range by over 1/32. High Bit is corrected for signed values too. A
signed image is refused if neighbours jump between the ends of the range more than twice as often as with all bits.

**Rejected options and cost.** The roughness test of unsigned images does not carry over: in a valid file without sign
extension, a black border beside a bright region is smoother in the wrong reading. So the extremes do not count as jumps.

**Test.** `test_lossy_frame_above_bits_stored_is_refused` and the three tests of signed values in
`tests/test_misread_images.py`.
