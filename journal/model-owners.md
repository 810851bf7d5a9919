# Owners of sharings and names, and the records in force

**Problem.** In release 422826b nothing had an owner, and a command reported what it had sent, not what was in force.
One sharing served every cluster, any vendor could change any model, and a client believed an unsigned sequence number.
These are decisions by argument: one option of each table was built.

| Fault | Test in `tests/test_model_owners.py` | On 422826b |
|---|---|---|
| 1, one sharing for every cluster | `two_clusters_get_independent_sharings_of_one_file` | Both clusters get one version |
| 2, an operator that is a hospital; a later key in the cluster file | `config_check_refuses_an_operator_…` | The reload is refused |
| 7, another vendor replaces a model | `another_vendor_cannot_replace_…`, `a_gateway_serves_only_its_pinned_version` | The rival's `publish --activate` exits with 0; the key is unknown |
| 21, a rollback without effect | `a_rollback_takes_effect_…` | The bad version's logits; with a stale file, `activate` fails |
| 21, the sequence 2^62 | `a_record_with_a_huge_sequence_blocks_no_name` | `publish --activate` fails |
| 18, a renewal that renews nothing | `a_renewal_after_a_revocation_…` | `renew-records` exits with 0 |
| 19, a serial number under the wrong organisation | `a_serial_number_under_the_wrong_organisation_is_revoked` | The certificate still works |
| 24, a stale pair | `a_stale_pair_neither_fails_…` | The restarted gateway accepts a scan for the retired version |
| 17, a retirement during a backlog | `accepted_scans_outlive_a_retirement_unless_it_is_forced` | The shares are gone at once |
| 30, a retired share on a full disk | `a_server_that_cannot_write_deletes_a_retired_share` | The share stays |

All 13 cases failed on that release's binary. Fault 8, the unsigned sequence, was found by reading. Its field no longer
exists, so its test, `ModelResolverTest.IgnoresAnActivationWithoutAValidSignatureOfTheOwner`, cannot run there.
`tests/model_lifecycle_test.cc` has further instances in simulated time, including the 24 hours.

## A sharing

| Bind it to | Outcome |
|---|---|
| Nothing, with a new sharing at each `publish` | An interrupted upload could not resume, and a repeated command would fill the servers |
| The cluster file's digest | Every added pair or revocation would change the version |
| The organisations' names | Two clusters both call them `operator0` and `operator1` |
| A seed derived from the CA keys | Stateless, but the replacement of a CA changes the version |
| **The recorded CA keys of each party, with an overlap** | Chosen. The record follows the keys at each publication |

A key that leaves the cluster file also leaves `ca_keys`, since it may have been stolen. It stays in `all_ca_keys`, so that
it cannot return under the other party. A record of format 1 names no keys. Drawing a new sharing for it would change
the version at an upgrade, and binding it to the next cluster would repeat the fault. So it is bound only to a cluster
in which both parties already hold the version, which one lying operator cannot fake.

A cluster file may list another organisation's public CA beside its own, so a further key also
[needs the endorsement](bugs/public-ca-takes-sharing.md) of a server with a recorded one.

## A name

| Option | Outcome |
|---|---|
| Names with the organisation as a prefix | Changes every hospital's URL and report |
| Only the cluster file assigns names | Convergent, but every existing cluster would stop until all organisations had agreed on an edit |
| The lowest signed timestamp wins | Convergent, but a vendor chooses its own timestamp |
| **The first record on each server, and `model_names` overrides it** | Chosen |

The first record is not independent of the order of arrival: two vendors can each be first on some servers. The
vendor's command therefore asks all servers before it claims a name, a gateway keeps the owner that it has stored, and
a client without records refuses a name for which it sees two. A claim precedes the upload, or a version that is
published and not yet active would have no owner. A retirement's key had only the version id, so a rival could have
retired a version under a name of its own. The key now has the name as well.

## Revocation

A revoked record is kept, without effect, for three reasons. It keeps the name for its owner. `renew-records` can name it.
And a new record can exceed its sequence, so that a rollback also wins on a gateway whose cluster file is stale. That
last step stops at 2^62, since a thief could otherwise leave no higher number.

`renew-records` could simply sign the revoked records again, which would have ended fault 18's outage in one step. After
a theft it would also sign the thief's activation. It fails and lists them, and `--include-revoked` is the person's decision.

An acknowledgement that says "superseded" would have fixed the false success. The command reads the inventory back
instead, which also shows who retains a share. It no longer forwards the other records: one of them, revoked on the
servers, ended the connection with an error after the new record had been sent. Servers and gateways spread them anyway.

A revoked activation makes no node unready, because readiness would take the other models out of service with it. It has
a metric, an alert, and an exit code of `twinfer status`.

Serial numbers are unique only per CA. A check cannot tell that one is under the wrong organisation, since the file has no
certificates. So a number of more than 32 bits, which is random, is revoked for all organisations, and the mistake has
no effect. A shorter one may be a counter that another CA has also reached.

## Retention after a retirement

| Option | Outcome |
|---|---|
| Move pending requests to the active version | Breaks the promise of one version, and the input may have another shape |
| Keep every retired share for 24 hours | Simple, but a vendor cannot free a server's memory, and the share stays for nobody |
| Keep it while attempts arrive | A backfill request, or one behind an outage, sends none |
| **Gateways report their pending versions once a second** | Chosen |

Reports are not durable. A server waits 5 s after a retirement and 10 s after its start for the next one, and only the
start of the 24 hours is on its disk. A report outlives its connection by 15 minutes, so that a gateway can restart. Only
the pairs in the gateway's pool get its reports. The client therefore keeps those channels, and after a restart
exchanges pairs until it finds one with the share.

On a full disk the record could not be written, and the share was deleted only after the record. Now a retirement
takes effect in memory first, and the deletion precedes the write, which it may make possible.

## Unknown keys in the cluster file

A prefix that marks a key as optional would keep misspellings fatal, but every later key would carry it for good.
Refusing them only on servers would stop a rolling upgrade of one shared file. So every process ignores them, nodes log
them, and `config check` refuses them. A key that must not be ignored needs a new `format_version`.

## The publication record

The publication record is JSON with the `format` "twinfer publication 2". `model_version` is the last published version.
Each entry of `sharings` has a version, its seed, and for each party the SHA-256 fingerprints of the CA keys at the last
publication (`ca_keys`) and at all of them (`all_ca_keys`). A sharing is used again if each operator has a key in its
party's `ca_keys`, and none in the other party's `all_ca_keys`. If the keys differ from `ca_keys`, both parties must also
hold the version already. A record of format 1 has one sharing and no keys, so only that last condition applies.
