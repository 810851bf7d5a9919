# A server closed the connection of a client that was reading a large result

**Found by** two independent testers (models), with `large_masks_get_no_result` and `large_result_closes_connection`.

**Symptom.** One scan with five 512x512 masks on 20 Mbit/s never got its result, and each retry consumed a bundle.

**Cause.** Over 4 MiB of queued responses closed the connection, however fast the client read.

**Fix.** An output share is [reserved when its attempt arrives](../large-shares.md#a-servers-memory), and has 120 s to leave. The 4 MiB apply to the other responses.

**Test.** `ServerKeepsTheConnectionOfAClientThatReadsLargeResults`, and the script.
