# An overlay's drawing time depended on the findings

**Found by.** A review of the code (by a model).

**Symptom.** Each positive finding lengthened the drawing, and so could shift later scans, which servers see. A PNG overlay had 173,440
bytes without a finding, and 184,248 with two.

**Cause.** Only positive findings had a layer, only tinted pixels were blended, and the tints compress less.

**Fix.** Each result of a model has the same number of layers and the same notes. Layers without a finding are invisible. Every pixel is
blended, and a PNG file is not compressed.

**Open.** The text's glyphs, weights and line breaks still depend on the result. Hiding that needs a fixed schedule for overlays, on cores
that scans do not use, which is a new scheduler.

**Cost.** Each overlay blends up to 5 layers. That PNG file has 1,211,779 bytes.

**Test.** `test_gateway_isolation.py`: `test_overlay_size_and_notes_do_not_depend_on_the_findings`.
`test_drawing_time_does_not_depend_on_the_findings` stays an expected failure.
