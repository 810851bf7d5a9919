# Results that awaited their overlay filled the memory of `infer`

**Found by** an independent tester of the core (a model), with `infer_overlays_exhaust_memory`.

**Symptom.** With `--overlay-directory`, a mask model and one core, `infer` had 1.6 GiB after 500 scans, against 250 MiB without overlays.

**Cause.** [No scan waits for an overlay](drawing-time.md), and a result entered the bounded backlog only after its overlay.

**Fix.** It enters the backlog on its arrival, and the overlay reads it from there.

**Cost.** A result in the temporary file is read twice. That file is limited only by `TMPDIR`, and beyond that the results stay in memory: a wait would [show the servers something of them](infer-waits-for-its-output.md).

**Test.** `test_results_that_await_their_overlay_leave_the_memory`, which fails without the fix, and the script.
