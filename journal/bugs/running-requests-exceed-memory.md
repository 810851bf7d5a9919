# A gateway with a limit of 512 MiB took 3,305

**Found by** an independent tester of the limits (a model), with `gateway_exceeds_memory_limit`.

**Symptom.** A backlog of 600 scans for a 1024x1024 model, with 8 pairs, took six times `memory_limit_mib`.

**Cause.** The dispatcher's slots counted requests, and each holds its input and a share.

**Fix.** Running requests get half of the limit, by an estimate from the model's input and output sizes. A version takes seven eighths of what is free, and late and
backfill requests stop at half of that budget. A version without a running request still gets one slot for each priority, so that no size starves.

**Still open.** The script's peak fell only to 979 MiB (one run), which still exceeds the limit. The remainder is not analysed. The estimate omits the buffer cache, the
uploads in progress, and the copies of up to 32 inputs in one claim.

**Cost.** With large inputs, fewer scans are in flight: at the default limit, about 170 of 1024x1024. For 224x224, the slots remain the bound.

**Test.** `SlotTableTest.LargeRequestsStayWithinTheMemoryAndLeaveSomeToTheOthers`.
