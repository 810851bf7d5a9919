# Checking the promises through gateways

The earlier fault runs used `twinfer load`, so no record covered the spool, idempotency or DICOM reports while a fleet
failed under load, and the gateway had met only a simulated power loss. A reader who wrote none of the product listed the
promises from the documents, and wrote `bench/promise_record.py` and `bench/promise_check.py`.

## The promises

| Promise | Source | Check |
|---|---|---|
| Every result equals the plaintext evaluation | README | `exact`: every response and report against `twinfer reference` |
| No request gets another's result | Reliability | `exact`; `coverage` confirms that no two scans have equal logits |
| An acknowledged scan survives a crash or power loss, and waits while no pair serves | Gateway, DICOM | `answered`: a result precedes the final repetition. `statuses`: no poll gets 404 |
| A refusal that is worth retrying is 503, 507 or `A700` | Gateway, DICOM | `statuses` |
| An outcome is synced before anyone sees it, and never changes | Gateway | `stable_outcome` |
| A repeated key or instance gets the first request; other contents get 409 | Gateway, DICOM | `idempotency`, `statuses` |
| A report reaches the scan's study; all copies have one UID | DICOM | `report_study`, `stable_outcome` |
| A request keeps the version that was active at its acceptance | Gateway, Reliability | `one_version`, `active_version` (5 s to propagate) |
| A confirmed publish or activation is durable, and a replaced version does not return | Formats | `active_version` and `coverage`, with a power loss of every server and gateway after the confirmation |
| No bundle or weight mask serves twice | Security | `single_use`: the joined audit, and at least one bundle per result |
| Ledger records are durable, and an empty disk catches up | Reliability | `durable_ledgers`: a pair's exports end equal, and contain the exports from before the faults |
| Without a partner, requests wait or are refused | Reliability | `fail_closed` |
| Service returns within 10 s | Reliability | `recovery`: the fleet's first result. `node_recovery`: each node's readiness |
| No log or metric holds a patient identifier, a UID or a key | Gateway, DICOM | `private_logs` |
| The spool drops inputs and patient attributes; servers never get them; secret files have one reader | Gateway, DICOM, Security | `private_storage`: a search of every data directory after the run |
| A tensor's outputs are the reference's, rounded to FP32; it gets 504 only after 50 s | Gateway | `exact`, `statuses` |
| `version` and `priority` are obeyed | Gateway | `request_options` |
| A report survives a PACS outage, and a repeated instance gets no second one | DICOM | `answered`, `idempotency` |
| An unreadable file gets 400, a wrong token 401, and a filtered instance `B006` and no report | Gateway, DICOM | `statuses`, `report_study` |
| A node needs at most a third more than `memory_limit_mib` | Sessions | `bounded_memory` |
| No fault or TCP health probe ends another node, and SIGTERM drains | Reliability, Operations | `no_crash` |

The last six rows, STOW-RS, `node_recovery` and `private_storage` come from a second reading of the documents, after the
run at `18d0401`. Until then a crashed node could go unnoticed, since the next fault's restart replaced it.

A client's record cannot show masks that repeat under different ids, or shares that are not random. `tests/faults` taps
the wire for those. Nor does it cover retirement, a full spool, expiry, revocation or scores in logs, which have only
their own tests and reviews.

## Design

| Question | Options | Choice |
|---|---|---|
| Distinct results | 32 marked pixels on one image, as in `tests/faults`; seeded noise of 3 gray levels on 310 real scans | Noise. There is no tap that needs equal inputs, and the checker regenerates each file from its index |
| DICOM peers | The raw sender of `bench/gateway_dicom.py`; Orthanc; DCMTK's `storescu` and `storescp` | DCMTK. The raw sender cannot report a refusal, and Orthanc merges copies of a report, which hides a changed one |
| Showing a lost scan | Retry until a result arrives; poll by id | Poll. A retry under the same key recreates a lost request and so hides the loss. Every scan is repeated only after all outcomes are in |
| The outages' times | Copy them from the fault injector; derive them from the nodes | Derive. They were once omitted, and an injector's step can take seconds. `bench/promise_node.py` samples each node twice a second, and probes its partner. An outage is a time in which every pair has a gap, and a run without one fails `coverage` |
| The recorder's timeout | One for each exchange; one deadline for the run | One deadline. The timeouts added up, so an overloaded fleet had no bound on the run's length |

`tests/test_promise_check.py` records a local run with two crashes and a rollout, and plants 32 violations in it.

## Method

ResNet-18 at 20 scans/s for 260 s, a third each by synchronous HTTPS, asynchronous HTTPS and C-STORE. 16 pairs and 14
dealers ran on 4-core virtual machines in two sites 30 ms apart, and 3 gateways on 2-core ones, with 55, 27 and 18% of
the load. A power loss kills a machine's processes, closes no connection, and drops its unsynced writes. The faults, in order:

1. Power loss of a server, of a whole pair, of the busiest gateway twice in 6 s, of another gateway, and of a dealer.
2. Pauses of a server and a dealer for 15 s, and of a gateway for 4 s. SIGKILL of a server, a dealer and a gateway.
3. A publish and activation, and within 2 s of its confirmation a power loss of all 32 servers and all gateways.
4. A partition between the sites for 12 s, and in its middle a power loss of the busiest gateway.
5. A rollback while one pair is without power. That pair returns together with a restarted gateway.
6. A server's machine is destroyed and replaced by an empty one.
7. A last power loss of all gateways.

## Runs

| Commit | Scans | Correct results | Violations | Bundles; reused | p50, p99, s | First result after faults 3 and 4, s |
|---|---|---|---|---|---|---|
| `3f711b0` | 5,126 | 5,098 | **28 valid scans got 404** | 5,278; 0 | 1.77, 55.6 | 5.0, 3.2 |
| `d1e2d71`, half size | 1,050 | 1,050 | None | 1,108; 0 | 2.06, 56.1 | 4.6, 3.5 |
| `18d0401` | 5,126 | 5,126 | One missing export, see below | 5,394; 0 | 2.04, 56.0 | Not checked |

In the run at `18d0401` the machine of fault 6 was destroyed, but its replacement never started. The checker therefore
reports that pair's exports as missing; the other 15 pairs' ledgers end equal. Every other fault ran. The checker was not
given the outages' times, so `fail_closed` and `recovery` were not checked. The product's author
ran the unchanged checker on this record. The run precedes the fix of a client crash ([fleet runs](fleet-runs.md)), so it
must be repeated.

The half-size run had 8 pairs, 8 dealers and 10 scans/s for 110 s, with faults 3 and 4, an empty disk and a part of the rest.

**Control.** To show that the power loss and the checker can expose a loss, one pair served 45 scans through gateways whose
`fsync` a preloaded library had disabled. After one power loss, the checker reported 11 scans without a result, 23 violations
of idempotency, 19 wrong statuses and 10 changed outcomes, and one wrong result where a lost key accepted other contents.

## Findings

**A restarting server denied the model.** It listens while it still reads and verifies its shares, and answered
`kNotFound` meanwhile. Six such answers, which take well under a second, made a restarted gateway refuse valid scans with
404, which no client retries. DICOM senders got `A700` and lost nothing. The same code counts towards the ten permanent
errors that fail an accepted request. The first trial, with one pair and 45 scans, already showed it. No local test had,
since the demo model loads in milliseconds and `cluster restart` waits for the node.

| Option | Verdict |
|---|---|
| Listen only after loading | Hides the server from its partner and from `status`, and does not cover a share that is still being copied |
| Let clients retry every denial for 6 s | A mistyped model name would take 6 s |
| **Answer `kUnavailable` while loading, or while an activated share is missing** | Chosen. Clients keep asking until their timeout, and the gateway then answers 503 |

**A synchronous request outlives its gateway's power loss.** The client has nothing to send, so it gets no reset, and waits
for its own timeout, 55 s here. That sets the p99 above; the result was ready much earlier. Polls with `wait_s=10` and a
15 s timeout recover sooner.

**After an outage the oldest scans finish last.** In the first run, scans from a 12 s partition took up to 29 s, while new
ones were back at 1.8 s within 10 s of its end. That followed from the servers' newest-first rule, and broke no promise. The
rule has since been replaced.

**A starting gateway trusts the first server that names a version** (from reading `ModelResolver`; no run showed it). If
that server missed an activation and has not yet reached its partner or its operator's other servers, scans get the
replaced version until a later poll finds a newer one. Each result still names its version. An activation is confirmed
by two servers of each operator, so only asking nearly every server could exclude this. A client now
[asks all that it reaches](model-resolution.md).

## Review of the fault tests

**"Keep the load running while the faults last" (`5d587e6`)** keeps the first trace, the faults and every assertion, and
checks the later histories too. It is stricter than the probe that it removed. It was weaker than the original test in one
way: there, every recovery had to fit into 55 s of load from one set of clients. A client that never returned to a crashed
pair would now pass, because the second trace's new clients arrive within the 60 s timeout. The test now also bounds each
recovery by the requests' deadline of 30 s. On a shared machine, the crashes ended within the first 21 s, the longest
recovery took 5.4 s, and the faults ended after 31 s and 49 s (K = 1), so no second trace ran.
