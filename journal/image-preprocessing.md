# Image preprocessing

**Problem.** The reference, the client and calibration must turn a file into the same tensor on every CPU, or results
differ although the protocol is exact. The tensor should also be the one that the vendor trained on.

**Resize.** Options considered:

1. Floating-point filtering at the file's full bit depth. It is the most precise, but the order of additions must be
   frozen for all SIMD widths, and an 8-bit file and its 16-bit copy give different tensors.
2. Reduce to 8 bits, then use Pillow's fixed-point arithmetic (22-bit coefficients, rounding after each pass).

We chose 2, and did not build 1. Integer sums do not depend on their order. Training pipelines use Pillow, so tests can
demand equality with it rather than a tolerance. The cost is at most half a gray level of 255 on deep images. The
coefficients use doubles, so the module is compiled with `-ffp-contract=off`. JPEG's reduced-size decoding would be
faster on large files, but gives other pixels than Pillow, so it is not used.

We assumed that Pillow always runs the horizontal pass first. A 7x90 test image showed otherwise: Pillow 13.1 runs the
vertical pass first on tall images (900x1600 to 224x224, but not 900x1500). Our order stays fixed, since published
results must not follow a library's version. The test calls Pillow once per pass, and still demands equality.

From a 3000x3000 gray file to the 224x224 tensor on one core of a busy machine, three runs each: JPEG 19 to 29 ms, 8-bit
PNG 82 to 90 ms, 16-bit PNG 119 to 161 ms. The resize is thus below 19 ms, and libpng dominates, so it has no SIMD code.

**16-bit PNG.** Pillow's `convert("L")` clips 16-bit values at 255, which makes a radiograph white. Dividing by 257 makes
unscaled 12-bit data nearly black (at most 16 of 255). Both give a confident wrong score with no error. Stretching from
minimum to maximum makes a 16-bit copy differ from its 8-bit original.

| Rule | Unscaled 12-bit data | Dark true 16-bit image |
|---|---|---|
| The standard's: white is 65535 | Nearly black, no error | Right |
| The narrowest of 8, 10, 12, 14 and 16 bits that holds every sample (our first rule) | Right, unless it is dark | Up to 257 times too bright, no error |
| sBIT if present; otherwise the standard's, but refuse an image that stays below a quarter of white (current) | Right with sBIT, else an error | Right with sBIT, else an error |

The first rule also made the reading depend on one pixel: a burned-in marker changed the whole image's brightness
fourfold. The two kinds of file can be equal byte for byte, so no guess is right for both, and a wrong guess gives a
plausible score. A radiograph below a quarter of white is rare, so the refusal costs little. An 8-bit image that was
scaled up is recognised by its low byte, and is accepted however dark it is. Some writers set sBIT but do not scale. We
tell them from a dark conforming file by the low bits, which a scaled image derives from the high ones. Unscaled 15-bit
data still gets the standard's reading, half as bright.

**12-bit and lossless JPEG.** Debian 12's libjpeg-turbo 2.1 reads only 8-bit DCT streams. DCMTK wraps its own builds of
libjpeg in a class that only logs warnings, so a corrupt stream would decode to made-up pixels. GDCM installs the headers
of its builds, with renamed symbols. So one strict reader is compiled three times: against libjpeg-turbo, GDCM's 12-bit
build, and its 16-bit build, which reads lossless streams of every precision.

**JPEG warnings.** libjpeg treats truncation and bad entropy data as warnings, and fills in gray. We make each warning an
error, except for an unknown JFIF version, unusual scan parameters, and stray bytes in the header.

**Mean and deviation per channel.** Folding the mean into the first bias is wrong at padded borders. An affine node
before the first convolution is right, but costs a linear flight and a three-flight gate on the whole image. We let the
client normalise instead: the manifest holds black and white for each channel, and the program's input spans their
union. Gray levels then fall between the integers, so the integers are made 8 times as dense, which costs 3 bits in the
first layer. A mean and deviation that are equal for all channels only move the input range, and cost nothing.
