# One CASPaxos register per model name

## Problem

Release 0.2.1 sent an activation or a restriction to whichever servers answered, and ordered records by sequence numbers. Five expected
failures showed what that costs:

- A restriction that reached one pair of three beat a later, confirmed `renew-records`, and admitted an excluded hospital. That is a wrong answer.
- Of two activations without a majority, the earlier could win.
- An activation on a stale minority met a confirmed retirement, in either order, and took the model out of service.
- A suspended `retire` did the same to a rollback, once its announcements had ended with their connections.

Each earlier fix had added a mechanism: [announcements](bugs/announcement-ends-with-connection.md), their
[timeout](bugs/idle-retirement-blocks-rollback.md), and [reserved sequence numbers](bugs/unconfirmed-records.md). The cause stayed: a record took effect before a majority had ordered it.

## Options

The design study explored all interleavings of three commands on four servers in a Python model.

| Option | Result |
|---|---|
| The rules of 0.2.1 | A failed command supersedes a confirmed renewal |
| Send nothing without a majority | The same, and an activation meets a retirement: a command can die after its first message |
| A register, in which half suffice with a tie-breaking leader | A violation with one lost disk, since two quorums share only that leader |
| **A register with more than half** | No violation in 6.25 million states with one lost disk. One with two lost disks |
| One signed state record per name, written by compare-and-set | Not built. It needs a migration of every server and spool, and its proposer signs again what it adopts, even a thief's record |
| A leader among the servers, as in Raft | Not built. Servers of different operators have no links outside their pair, and there are few changes |

The vendor's command is the proposer, so servers need no new link. Clients, gateways, stored records and `RecordSet` are unchanged.

## What the model omitted

| Case | Decision | What lost |
|---|---|---|
| A preempted command retries | It fails if another command has replaced its key since its [baseline](#what-the-first-version-missed) | A plain retry signs a higher sequence and undoes the confirmed change. The model had no retries. The simulator finds that in 23 of 60 seeds |
| A refusal after an adoption | The command still commits the adopted value | Otherwise `activate` says "retired" while `model list` says "published" |
| A renewal adopts a record | It commits the record unchanged, names it and fails | Signing it again would give a thief's unseen record the new certificate |
| A thief promises ballot 2^64 - 1 | A ballot is a signed claim, and an invalid one counts only up to 2^62, like a sequence | A limit on each step blocks a lagging server of a single pair. A server has no trusted clock to bound it |
| An accepted record is then revoked | It is never committed, but bounds the next sequence. If it is an activation, no unforced retirement passes before the next one | Dropping it forgets the activation that it replaced, which may be in force on a minority. Keeping replaced records would revive an old restriction after the removal of a CA |
| Transfer of a name | The former owner's ballots count as 0, and a promise has only the requester's own records | Honouring them lets a rival that wins a name on one empty server hide the owner's value |
| Two cluster files | Each vote lists the server's pairs, and the command needs a majority of each list | A file with one of three pairs had a majority of its own |
| Old or empty disk | The server copies higher ballots with the records, and votes once it has copied from one that votes, or from all of its operator | Always waiting for all of them stops every change while one pair is down. The 1 s timeout of serving is no evidence |
| Full disk | No vote. The commit still reaches the server, and a forced retirement frees its disk | A vote from memory is a lost disk at each restart |
| Crash within a commit | Restriction, activation and retirements are written in that order, also by a server that copies them | In key order, a retirement preceded the activation that replaced its version |

## Costs and limits

- A surviving minority serves, but takes no rollback until its cluster file omits the other pairs. One of two pairs is such a minority.
  A single pair with a full disk cannot retire a version to free it.
- A change takes four calls after the listing (a prepare that finds the ballot number, prepare, accept, commit), where it took three. The first three
  end with the first majority, so a stalled server delays only the listing and the confirmation. Wall times were not measured.
- Two disks that are lost before a change has reached all servers can lose it. A transfer drops the former owner's uncommitted changes.
- After a restart of the whole fleet, one missing pair stops changes and publications until it returns or the cluster file omits it.

## What the first version missed

Tests on real processes broke it in three ways, and the simulator in a fourth. The checker had passed because it shared the code's assumptions:
it ordered commands from their first accept, lost one disk at a time, and exempted renewed retirements.

| Fault | Fix | What lost |
|---|---|---|
| `publish --activate` waited for bundles, and then undid a rollback. The baseline was the value at its first accept | The baseline is the first majority of answers to its first listing | The whole listing: a stalled server answers after the later command. Its records alone: they lack a killed command's accepted value, so a rollback would commit that value and fail. The listing therefore also has ballot numbers |
| Two new or restored pairs caught up from each other while the third was down, and confirmed the activation of a retired version | A source must vote itself, unless all servers of the operator have answered. Until then a server takes no publication either, which it would serve without its restriction | A marker on the disk: an old disk has it too. Half of the operator's servers as voting sources: with three pairs that is all of them, so one dead pair and one restart would prevent a rollback |
| A retirement ended with the certificate of its renewal, so an activation met the first retirement on a server that had missed the renewal (seeds 33 and 397 of 400) | The value keeps revoked and unverifiable retirements, and they bar an activation. After a theft, the vendor may need `--new-version` | Keeping each certificate's copy multiplies the value and its verification by the number of renewals |
| A name returned to its former owner, whose replaced records came back from memory | A record that replaces a file also drops the rejected record of that key | |

With the stricter checker, the simulator found two more faults within 11 seeds:

- The first fix added a prepare's value to the baseline if its accepted ballot preceded the listing. But a server applies a commit without a promise, so
  it can grant an old ballot and show a later record. That accept is preempted, and the retry then took the record for an old one. Each attempt now decides anew.
- A preempted renewal had signed the same bytes as a later activation of the same version, and took that record for its own. Own records now include the signature.

A server that was catching up first refused an upload after 1 s, so a publication gave up after 3 s, while a change retried for about 14 s. The server now holds the
request until it has caught up, for at most 5 s in each of the three attempts. A publication thus takes 15 s longer while a server cannot catch up.

## Tests

In the first version, the simulator's first 60 seeds found these mutants: half suffices in 35, an unadopted value in 42, the plain retry in 23, and an unsynced promise in 4.
The last needs a power loss on a majority between two commands' prepare and accept, so the test has 100 seeds. A second test kills each of the four commands
after each message, and follows it with each command. A seed took 0.7 s on a loaded Intel family 6 model 207.

The wrong guess was the size. The study expected about 200 lines each way, and the cases above made the proposer and the acceptor about 700.

## The rules

As of `8d5ae15f`.

A starting server first takes the records and ballots of up to eight servers of its own operator, and answers no hospital until they
have answered or 1 s has passed. Then, about every 3 s, each server asks one random server of its own operator for its inventory, and
copies the records, ballots and shares that it lacks. That fills a new or replaced server and replaces a corrupt share. A copy
is served only after it has been verified against the version id. With a single pair there is no second copy, so
publish again. A publication verifies the file of a share that the server already has.

A lifecycle record is a claim or a restriction of a name, an
activation or a retirement, signed by the name's owner.

- Each name has its own sequence. A new record takes the Unix time in milliseconds, or the name's highest number plus 1.
- Of a name's activations, the highest sequence number wins, then the highest version id. A server that lacks the
  activated version does not serve that name.
- No record undoes a retirement, and a forced one replaces an unforced one. A retirement or a restriction takes effect even if
  the disk is full, and the server then keeps trying to write it.
- A second signature, of a `TWINSCOP` container with a `ClusterScope` followed by the record, names the cluster. A server takes
  a record from a hospital only if that is its own cluster.
- A record whose certificate is revoked has no effect from the next reload on. It still keeps the name for its owner.
  Up to the sequence 2^62, a revoked activation or restriction also supersedes earlier ones, and an operator's servers copy it.
- While a name's activation is revoked or has no CA, none of its versions is served.
- A retirement whose CA is removed, or a former owner's revoked one, still refuses new requests, unless an earlier release has activated its version. `model list` does not show it.

A name's set of records is the value of a CASPaxos register. The vendor's command has a majority promise its ballot, adopts the latest
accepted value, adds its record, has a majority accept the result, and commits it. Only committed records are in force.

- A ballot is a signed claim, whose sequence is the ballot number. That of a former owner counts as 0, as does a revoked or unverifiable one above 2^62.
- The majority must hold for the command's cluster file, and for that of each server that answers.
- A server votes only what it has synced, and only once it has [caught up](../docs/guides/operations/pairs.md#change-a-model-without-a-majority).
- A command replaces no record that is later than the first majority of answers to its first listing.
- The value keeps revoked and unverifiable retirements, which take no effect but bar the activation of their versions.

A command exits with 0 once its record is in force on a majority, and on two servers of each operator or its only one. That one may be
missing if its partner's operator and its party have two each.
