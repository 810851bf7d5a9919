# Stalled downloads excluded other hospitals

**Found by** an independent tester (a model), with `silent_clients_exclude_other_hospitals`. The [budget of output shares](../large-shares.md#a-servers-memory) caused it, and no release had it.

**Symptom.** About ten stopped clients with output shares of 4 MiB held the whole output budget of a server with 1 GiB. The idle pair refused another hospital for about 50 s.

**Cause.** An unsent output share kept its reservation until the kernel's timeout of 60 s or the limit of 120 s for a transfer, even if no byte moved.

**Fix.** For 120 s after the output budget has refused an attempt, the server reads the acknowledged bytes of each connection with an unsent output share. It closes one on which they
have not increased for 10 s, the time after which a client itself disconnects from a silent server. Without a refusal it reads and closes nothing.

The script's healthy hospital waited 46 s before and 1 s after (one run each, on 3 shared AMD Zen 4 cores). The 10 s count from the first refusal of any hospital, so a wait can reach
10 s and one retry delay.

**Cost.** After a refusal, one system call per download and poll. A client that is paused for 10 s in that period loses its unsent results.

**Tests.** `OutputBudgetTest.FullBudgetClosesStalledDownloadsAndKeepsSlowOnes`, which fails without the fix, `StalledDownloadResumesIfNoAttemptWasRefused`, and the script.
