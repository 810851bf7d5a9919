# The end of `infer` showed the servers whether a scan was out of range

**Found by** an independent tester of the servers (a model), with `infer_exit_reveals_out_of_range`.

**Symptom.** For one scan with two masks of 512 x 512, a server saw the usage flush and the close about 240 ms after its output share, but after about 20 ms if the scan was out of range.

**Cause.** `infer` flushed and closed only after it had printed the last result and drawn the last overlay. An out-of-range result has no masks to print.

**Fix.** It flushes and destroys its client once every scan has a response, and then waits for the output.

**Rejected.** An earlier flush alone: the close is the same signal.

**Cost.** None. The printer still shares the cores with the flush.

**Test.** `test_connections_close_before_the_last_mask_is_printed`.
