# `attempts` lost counts when each operator lost a disk

**Found by.** The recorded [promise check](../promise-check.md), run by a model.

**How it showed.** The total fell by up to a quarter, although each pair kept one disk.

**Cause.** It was the higher of the two operators' sums.

**Fix.** It is the sum of each pair's higher count. An archive does not know which server gave a counter, so a server puts
its pair's id into the first half of the counter's id. Ids are opaque to every other reader, so no format changes. If a day
has a counter without a pair, the former rule applies, since a half-upgraded pair would otherwise count twice.

**Cost.** A server's counter id has 64 random bits instead of 128.

**Test.** `test_the_attempts_survive_the_loss_of_one_disk_per_pair` in `tests/test_usage.py`, which fails on 0.2.0.
