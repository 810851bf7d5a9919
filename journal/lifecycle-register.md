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
| A preempted command retries | It fails if another command has replaced its key since its first accept | A plain retry signs a higher sequence and undoes the confirmed change. The model had no retries. The simulator finds that in 23 of 60 seeds |
| A refusal after an adoption | The command still commits the adopted value | Otherwise `activate` says "retired" while `model list` says "published" |
| A renewal adopts a record | It commits the record unchanged, names it and fails | Signing it again would give a thief's unseen record the new certificate |
| A thief promises ballot 2^64 - 1 | A ballot is a signed claim, and an invalid one counts only up to 2^62, like a sequence | A limit on each step blocks a lagging server of a single pair. A server has no trusted clock to bound it |
| An accepted record is then revoked | It is never committed, but bounds the next sequence. If it is an activation, no unforced retirement passes before the next one | Dropping it forgets the activation that it replaced, which may be in force on a minority. Keeping replaced records would revive an old restriction after the removal of a CA |
| Transfer of a name | The former owner's ballots count as 0, and a promise has only the requester's own records | Honouring them lets a rival that wins a name on one empty server hide the owner's value |
| Two cluster files | Each vote lists the server's pairs, and the command needs a majority of each list | A file with one of three pairs had a majority of its own |
| Old or empty disk | The server copies higher ballots with the records, and votes once one other server of its operator has answered | Waiting for all of them stops every change while one pair is down. The 1 s timeout of serving is no evidence |
| Full disk | No vote. The commit still reaches the server, and a forced retirement frees its disk | A vote from memory is a lost disk at each restart |
| Crash within a commit | Restriction, activation and retirements are written in that order, also by a server that copies them | In key order, a retirement preceded the activation that replaced its version |

## Costs and limits

- A surviving minority serves, but takes no rollback until its cluster file omits the other pairs. One of two pairs is such a minority.
  A single pair with a full disk cannot retire a version to free it.
- A change takes four calls after the listing (a prepare that finds the ballot number, prepare, accept, commit), where it took three. The first three
  end with the first majority, so a stalled server delays only the listing and the confirmation. Wall times were not measured.
- Two disks that are lost before either has caught up can lose a ballot. A transfer drops the former owner's uncommitted changes.
- **A retirement ends when the certificate of its renewal is revoked**, although the first certificate is valid. A server that missed the renewal still
  has it, so an activation can meet it there. The simulator found this in seeds 33 and 397 of 400, and 0.2.1 has it too. Keeping each certificate's copy
  would multiply the value and its verification by the number of renewals. It is a known issue, and the checker judges a retirement by its latest renewal.

## Tests

The simulator's first 60 seeds find these mutants: half suffices in 35, an unadopted value in 42, the plain retry in 23, and an unsynced promise in 4.
The last needs a power loss on a majority between two commands' prepare and accept, so the test has 100 seeds. A second test kills each of the four commands
after each message, and follows it with each command. A seed took 0.7 s on a loaded Intel family 6 model 207.

The wrong guess was the size. The study expected about 200 lines each way, and the cases above made the proposer and the acceptor about 700.
