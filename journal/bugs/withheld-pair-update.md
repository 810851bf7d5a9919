# A gateway that reached only removed servers kept using them

**Found by.** The design review of [pair updates](../pair-updates.md) (a model).

**Symptom.** The operators replaced a gateway's only pair, and left the removed servers running with their former cluster file. The gateway kept sending its scans there,
so it also missed the vendors' changes. Applying the new file to those servers did not help: they refused the reload, since the file omits them.

**Cause.** A gateway learns of an update only from the servers that it knows, a server forwarded only its own file's update, and current servers refuse a removed one in the TLS handshake.

**Fix.** Every 2 s, a server with signed pairs exchanges its newest update with one other server of its operator, in turn. That connection has its own ALPN name, admits an unlisted
server whose certificate is the operator's and not revoked, and carries nothing else: its peer has a role that no service accepts. A server also takes the update of a file that it refuses.
It stores the newest one in `pairs.update`, forwards it to its clients, and drains while it is omitted. So a pair stops only for a list that both operators have signed, and a surviving pair serves.

An independent tester of this fix (a model) then found that a wrong removal could not be undone with the former file: signing it again kept its serial number, and `status` said only that the pair was draining.
A complete list now gets a new number [with `--new-serial-number`](repeated-signing-removes-signature.md), and the reason names the update (`test_a_pair_serves_again_after_its_former_file_is_signed_again`).

| Rejected | Why |
|---|---|
| An expiry | Both operators would sign at intervals with offline CAs, and one missed date stops every hospital. Installations that follow a released manual never sign again |
| A removed server stops when its peers refuse its certificate | A new server whose file the others lack yet sees the same |
| One push at the reload that removes a pair | It misses a server that is down then, and restarts later |
| The file lists the addresses of removed servers, and current ones call them | A staging cluster whose file was copied with its `[pair_update]` table would then take over production's gateways, and drain its pairs. `config check` of 0.3.0 also refuses a new key |

**Limit.** If no running server's list has ever had both a removed and a current pair, or the removed pair reaches no other, no message leads from a node that knows to one that does not. The removed
pair and its gateway then receive exactly what they do as the last pair of an unchanged fleet, which must serve. The runbook adds pairs before it removes any, and stops the removed ones.

**Cost.** One TLS handshake per server in 2 s. During an upgrade, a server of 0.3.0 logs a warning for each.

**Test.** `test_a_removed_pair_with_its_former_file_sends_its_gateway_to_the_current_pairs` and `AdmitsAnUnlistedServerOnlyForThePairUpdatesOfItsOperator`.
`test_a_gateway_leaves_a_removed_pair_that_forwards_no_update` shows the limit.
