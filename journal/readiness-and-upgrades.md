# Model readiness and the rolling upgrade

## Readiness

`/v2/models/NAME/ready` succeeded if the name resolved and any pair had a session. It stayed true with every dealer dead, and with a follower
that lacked the share.

| Rule for a pair | Verdict |
|---|---|
| Its pool holds a bundle now | Flaps under load, so a load balancer would remove a working gateway |
| It has loaded the version | True without any supply. False for ever for a version that is loaded only on demand, since nobody sends to an unready model |
| Both servers hold the share, and the pool held a bundle within 20 s. A version that is not loaded counts while another has supply | Chosen |

The servers decide, so the gateway, `twinfer status` and `TwinferModelLacksSupply` agree. The older alert, `TwinferTripleSupplyShort`, needs refused
attempts and names no model. The 20 s are a choice and not a measurement: a pair that takes longer per bundle flaps.

## Upgrade

Two servers with different gates refuse each other, and their operators act hours apart.

| Option | Verdict |
|---|---|
| Each release keeps the previous gates | Rejected: every change of a gate, an OT or a frame would need both forms and their tests |
| Each machine runs both releases until its partner is ready | Rejected: twice the memory, and two processes on one ledger |
| Batches of pairs in alternating turns | Chosen. It needs spare pairs, and one turn more than there are batches |

The hazard is two operators who start on different batches, which stops both. So the runbook's restart is conditional on
`twinfer status --min-serving-pairs N --without-server NAME`. It counts a pair only once that has bundles for every active model, since a session starts
seconds earlier.

`test_operators_upgrade_to_other_gates_in_turns_and_lose_no_request` runs two pairs, a model with three ReLU layers, and four senders through one
gateway that is never restarted. Every result is compared with the reference. One run each, on a loaded machine:

| From | To | Results | Failures | Slowest |
|---|---|---|---|---|
| 9e97e41 | The same with reversed OT digits | 197 | 0 | 0.40 s |
| e0e9441, which has client protocol 6 and other OT parameters | 9e97e41 | 250 | 0 | 0.61 s |
| e0e9441 | 8832b99, which has other gates and evaluation version 3 | 229 | 0 | 0.37 s |

In the last run, a half-upgraded pair reported "the pair's options differ", because the new release lists another option. That would send an
operator to its configuration, so the handshake now compares the builds first.
