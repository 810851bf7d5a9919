# A group normalization took gigabytes to compile

**Found by.** An independent tester of the compiler (a model).

**How it showed.** Three layers with one group at 128x128 pixels took 2.6 GiB.

**Cause.** The sensitivity had a number per scan and channel, and a grouped tensor's channels are all of a group's elements.

**Fix.** Such a tensor has one range, and so gets one number per scan.

**Test.** `SensitivityTest.KeepsOneColumnForAGroupedTensor`.
