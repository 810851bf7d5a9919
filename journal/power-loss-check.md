# Power losses of gateways and databases in 0.4.0

## The question

Does a gateway of 0.4.0 keep each confirmed scan, outcome and erasure when its machine, its database's or all of them lose power?

One machine cannot answer this. A killed process leaves its unsynced writes in the page cache, and closes its connections.
The spool has gained tombstone files and a request log since the [last such check](promise-check.md).

The smallest fleet that answers it has seven machines: the clients with the PACS, each party's servers, two gateways, a primary and its standby.
