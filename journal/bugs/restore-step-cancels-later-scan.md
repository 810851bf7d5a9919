# A step of the restore cancelled a patient's later scan

**Found by.** An independent tester of the operator's tools (a model), with `restore_step_6_cancels_later_scan`.

**Symptom.** Step 6 said to repeat each cancellation and erasure by patient. That also removed the scans that had followed the original command.

**Cause.** The instruction. A selection by patient concerns all scans up to the time at which it runs.

**Fix.** The step lists the patient's images, and selects only the original ones by request or study.

| Option | Why not |
|---|---|
| During a restore, spare the scans that have arrived since | A replayed image arrives then too, and is the one that the step must remove. A new erasure must also reach every scan |
| Repeat the commands before the senders replay | The replay brings the images back |

**Cost.** The operator needs the time or the output of each original command.

**Test.** `test_documented_steps_keep_a_scan_that_followed_the_repeated_command`. It replaces the script, which runs the former step's command, and
also covers a replay and an erasure.
An independent review (a model) agreed with that replacement.
