# Usage counts and restricted models

## Problem

Servers counted attempts, in metrics that a restart resets and that name no hospital. A request can have attempts on several pairs, and two
can finish. Only the client knows that they belong together, and it must not reveal which scans are [canaries](canaries.md).

## Options

| Option | Verdict |
|---|---|
| Count output shares at the servers | Counts a second attempt twice. Kept as the column `attempts`, an upper bound that needs no trust in the client |
| Tag each attempt with its request, and count distinct tags | Rejected. A canary never moves to another pair, and each operator has a server in every pair. It could refuse an attempt, see the tag elsewhere, and then falsify that scan safely. It also stores 200,000 tags a day |
| Mark the first attempt of a request | The first is often refused, and the mark leaks as the tag does |
| A receipt to the pair that answered | A crash loses receipts, and sending one again counts it twice |
| A cumulative counter per client process, model and day | Chosen. The highest copy wins, so reports can be repeated, sent to any server, and merged into an archive any number of times |

The client increments the counter when both shares have arrived, before it adds them, and sends it to that pair. Canaries count like any
request. Leaving them out would identify each one at once, and even a daily total would on a quiet day. A server can see that an attempt lost
against a second one, which the cancellation already told it.

The client names the day. With the server's date, a counter's first report to a new pair would move its whole history to that day.
The counter's id is that of its first attempt, so the client draws no further randomness and seeded simulations keep their choices.

A scan costs one message of about 35 bytes to each server, after its result. The server writes once a second, on the model store's thread, into
a file of its own: a sync in the ledger's thread or file would delay admissions.

A hospital can report too little. The operators notice that in `attempts`, and cannot prove the exact number.

## Restrictions

A restriction is a fourth kind of lifecycle record, so it has the ownership, ordering, replication and renewal of the others. In the manifest it
would have needed a new version for each new customer, and shown every hospital the list. In the cluster file the vendor would not have signed it.

Other records lose their effect with a revoked certificate. For a restriction that would open the model to everyone as soon as the vendor
activated a version again, and keeping it in force would honour a thief's list. So it then admits nobody.

## Evidence

`tests/test_usage.py` pauses a pair until both pairs have evaluated one request, restarts the servers, deletes their counts under a running
gateway, and revokes the certificate of a restriction. `tests/simulation/wrong_result_test.cc` compares every byte to a server, which now includes
the counters.
