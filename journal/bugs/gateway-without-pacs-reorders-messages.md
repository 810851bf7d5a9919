# A gateway without the PACS sent messages to the end of the queue

**Found by.** A rerun of `gateway_without_pacs_delays_messages`, the script of a checker of recorded histories (a model).

**Symptom.** With 600 urgent images in bursts, the slowest message took 15.8 s and 13.4 s in two runs, and 1.6 s in a control.

**Cause.** Each failed attempt of that gateway made the message due at the present time, behind the other gateway's backlog, and the same message could meet that repeatedly.

**Fix.** It keeps its position until it is overdue. The slowest then took 1.8 s in one run. The machine's load differed between all these runs.

**Cost.** None.

**Test.** `GatewayWithoutThePacsKeepsTheOrderOfTheRetries`.

The script `late_message_lowers_stat` no longer fitted: it removed its packet filter from a connection that had been closed since. Skipping a closed socket was the only change, and
it then held.
