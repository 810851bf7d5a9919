# JPEG frames were read in the wrong colour space

**Found by.** An independent tester of the compiler and the decoders (a model).

**How it showed.** Lossless `YBR_FULL`, and baseline `RGB` without an Adobe marker, were refused as coloured, or scored off
by up to 0.235.

**Cause.** The decoder assumed that libjpeg returns RGB, but the lossless build converts nothing, and without markers libjpeg
guesses YCbCr.

**Fix.** The reader gets the photometric interpretation, which counts unless the stream names its colour space or is
subsampled. It reports whether its result is still YCbCr. A lossless colour JPEG file with a JFIF marker has no such
attribute, and is refused.

**Test.** `test_jpeg_frame_has_the_declared_colour_space`.
