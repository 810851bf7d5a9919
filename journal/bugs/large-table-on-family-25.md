# The default LPN table is slow on AMD family 25

**Found by.** The [runs on separate machines](../fleet-release.md#a-regression-on-older-processors), by a model.

**Symptom.** Pairs without dealers served fewer scans than an earlier build did, and the rest expired.

**Cause.** Probably the [large table](../ot-kernels.md#zen-3), which every processor with AVX-512 selects.

**Why it is open.** A better default is speed work, and needs that processor to confirm the cause. `small_lpn_table` overrides it.

**Test.** None, since the test machines have other processors.
