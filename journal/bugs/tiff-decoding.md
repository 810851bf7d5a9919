# TIFF files with alpha or without a polarity were misread

**Found by.** An independent tester of the compiler and the decoders (a model).

**How it showed.** Gray with alpha, in tiles or separate planes, was off by up to 0.66. A 16-bit file without Photometric
Interpretation was inverted, and an 8-bit one was not. An Orientation or Resolution Unit of 0 was refused.

**Cause.** `TIFFReadRGBAImageOriented()` of libtiff 4.5 returns wrong pixels for those layouts. An absent tag read as 0,
which is WhiteIsZero. Every message of libtiff failed the file.

**Fix.** Every gray file takes the block reader that 16-bit files used. A palette with alpha in tiles takes the same path in
libtiff, and is refused. So is a file without a polarity, on which libtiff and Pillow disagree. The two tags keep their
defaults.

**Test.** The three tests of TIFF files in `tests/test_misread_images.py`.
