# Two forms of a PNG file's orientation were ignored

**Found by.** An independent tester of the compiler and the decoders (a model).

**How it showed.** A file that Pillow turns upright was scored as stored, if its EXIF data was in a text chunk or its
directory lay beyond 64 KiB.

**Cause.** Only `eXIf` was read, and libexif ends at the size limit of JPEG.

**Fix.** The text chunk is read too, and the first directory is searched without that limit.

**Test.** `test_unusual_png_orientation`.
