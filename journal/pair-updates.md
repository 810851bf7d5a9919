# Signed updates of the pairs

## Problem

A gateway trusts only the servers that its cluster file lists. Replacing one pair therefore needed a new file and a reload at each of
40 hospitals. One operator must not be able to do that alone: it could name two servers of its own and read every scan.

## Options

| Question | Option | Verdict |
|---|---|---|
| What is signed | The whole cluster file | Rejected: two operators could add a dealer or a CA, which hospitals must review |
| | The pairs with their organisations, checked against the file | Rejected: one missing check would move a party |
| | Ids, names and addresses only | Chosen. The receiver's own file gives each party's organisation, so the format cannot express another change |
| Who signs | A server's certificate | Rejected: those keys are online, and revoking a replaced server would void the update that removed it |
| | A new role | Rejected: earlier releases refuse a file with an unknown role |
| | The operator's CA, or a CA below it | Chosen. That key can already certify any server, and is in use anyway when a pair is added |
| How servers get it | An upload, with storage and replication as for lifecycle records | Rejected: a second source of truth beside the file, which operators must apply anyway |
| | Two signatures inside the cluster file | Chosen. A server stores nothing new |
| Which cluster | The operators' CA keys | Rejected: staging and production often share them |
| | A random `cluster_id`, drawn at the first signature | Chosen. It costs existing hospitals one last manual update |

`draining` is not signed, so either operator can still drain a pair alone. A file with invalid signatures still loads, and its server
forwards nothing. Refusing the file would have made the removal of a stolen CA wait for a signing ceremony.

A gateway applies an update in the process that owns its TLS configuration. A copy in the client alone would have let each reload
trust only the file's old servers for a moment, which closes the connections to the new ones.

## Limits

A gateway that is offline until all its known pairs are gone has nobody to ask. The runbook therefore adds pairs before it removes any,
and `twinfer status` shows each gateway's serial number. Servers can withhold an update. Updates do not expire, because an expiry would
stop every hospital when two operators miss a date.

## Evidence

- `src/config/pair_update_test.cc`: a missing, repeated, foreign, revoked or non-CA signature, an old serial number, another cluster of the
  same operators, and signed changes of dealers and roles that must have no effect.
- `tests/test_runbook.py` replaces a fleet's only pair under load, and restarts the gateway with its first cluster file, on SQLite and on
  PostgreSQL without a data directory. One run of each had 211 and 166 results and no failure, the slowest after 1.0 s.
