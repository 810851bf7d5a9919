# Padded frames and windows that are not finite were refused

**Found by.** An independent tester of the compiler and the decoders (a model). The window was on the list of known bugs.

**How it showed.** JPEG-LS and some JPEG frames with a zero before the end marker got no score, and neither did an image
whose window is `NaN`.

**Cause.** Both codecs report the byte as excess data. The window failed as a malformed number, although a width of 0 counted
as absent.

**Fix.** Exactly one zero before the end marker is padding; more excess data still means damage. A window that is NaN or
infinite counts as absent.

**Test.** `test_zero_before_the_end_marker_is_padding` and `test_window_that_is_not_finite_is_absent`.
