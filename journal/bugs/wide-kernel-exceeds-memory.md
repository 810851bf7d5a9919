# A wide padded kernel exceeds the memory limit

**Found by** an independent tester of the secure computation (a model). Another showed it on a dealer.

**Symptom.** A depthwise 49x49 kernel took servers with a limit of 256 MiB to over 820 MiB.

**Cause.** Each task built the segments of all its pixel classes at once, about 13.5 bytes times the square of the taps.

**Fix.** A task builds classes until they have 4,096 segments, computes them and frees them. Kernels up to 7x7 still have one
batch. Wider ones read their weights once per batch, a cost that was not measured.

**Test.** `ConvolutionTest.WidePaddedKernelMatchesNaiveLoopInLittleMemory`.
