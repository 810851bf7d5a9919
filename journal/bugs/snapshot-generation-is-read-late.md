# The snapshot generation was read at the first message

**Found by.** A review of the [detection of memory snapshots](memory-snapshot-repeats-secrets.md) (a model).

**How it showed.** By reading: a process that was restored after it had drawn a secret, but before its first message, took the new generation as its first.

**Cause.** The detector was constructed on first use.

**Fix.** `main()` constructs it before any command runs. It costs one `open` per process.

**Test.** `test_a_command_reads_the_generation_before_its_first_message`.
