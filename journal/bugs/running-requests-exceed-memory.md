# A gateway with a limit of 512 MiB took 3,305

**Found by** an independent tester of the limits (a model), with `gateway_exceeds_memory_limit`.

**Symptom.** A backlog of 600 scans for a 1024x1024 model, with 8 pairs, took six times `memory_limit_mib`.

**Cause.** The dispatcher's slots counted requests, and each holds its input and a share.

**Fix.** Running requests get half of the limit, by an estimate from the model's input and output sizes. A version takes seven eighths of what is free, and late and
backfill requests stop at half of that budget. A version without a running request still gets one slot for each priority, so that no size starves.

**A second cause.** The script's peak fell only to 979 MiB. The process's mappings showed about 70 of glibc's arenas with about 12 MiB each: every HTTP thread had its own, and kept an
upload's freed buffers below the gateway's trim threshold of 16 MiB. The number of arenas now follows the limit, so that they retain at most an eighth of it: 4 at 512 MiB, and 24 by default. The peak is
335 and 345 MiB (two runs). The effect of shared arenas on the upload rate is not measured.

**Cost.** With large inputs, fewer scans are in flight: at the default limit, about 170 of 1024x1024. For 224x224, the slots remain the bound.

**Test.** `SlotTableTest.LargeRequestsStayWithinTheMemoryAndLeaveSomeToTheOthers`, and the script.
