# The promises that the record checker cites

A model that wrote none of the code listed the promises of the requirements and of the manual of 0.3.0, and gave each an id. These are the ones that
the [record checker](record-checker.md) prints with a violation. Where the manual has changed since, the checker follows the manual.

- **B1** Every returned result is bit-identical to a sequential, non-pipelined evaluation of the same input under the same model version. (requirements)
- **B2** No triple is ever used twice, including across crashes and restarts. A triple is consumed once either server has durably recorded it. (requirements)
- **B3** An accepted request returns its correct result or an explicit failure. It is never silently lost, or answered with another request's result. (requirements)
- **B4** Each request is bound at admission to exactly one model version, and never mixes weights from two. (requirements)
- **B5** When a partner server or the triple supply is unavailable, new requests are delayed or refused, not computed insecurely. (requirements)
- **C1** Each result equals `twinfer reference` bit for bit, with and without dealers, for any mask, schedule, CPU or `[link]`. Stated limit: a well-formed wrong share, unchecked faulty memory, or a wrong triple (below 2^-48 per ResNet-18 scan). (docs/internals/reliability.md, docs/internals/protocol.md, docs/internals/security.md)
- **C2** Each attempt and request gets exactly one final answer. Stated limit: without failover, a silent server can cost 10 s; only gateways keep requests across a crash. (docs/internals/reliability.md)
- **C3** An attempt, its bundle and its mask have one version, also during an activation. Stated limit: a client that reaches only stale servers uses the replaced version until it reaches another. (docs/internals/reliability.md, docs/reference/lifecycle.md)
- **C4** Admission needs both shares, a whole bundle, memory and both servers' readiness. No server computes on a refused attempt. (docs/internals/reliability.md)
- **C5** Bad clients, a dealer's fault, overload, a short pause or a drain fail no accepted attempt. Stated limit: a fault that ends the session does. (docs/internals/reliability.md)
- **C8** Both ledgers sync the record of a bundle or weight mask before either server sends anything under it. (docs/internals/sessions.md)
- **C9** Bundles, weight masks, OT state and unmatched shares live only in one session's memory, so single use holds with old or empty disks. Stated limit: not after restoring a memory snapshot; losing both ledgers loses the audit trail. (docs/internals/sessions.md, docs/internals/reliability.md)
- **C12** Admission stops after `partner_silence_timeout_s` (0.5 s) of silence, and the session ends after `session_timeout_s` (5 s). (docs/reference/configuration.md)
- **C16** A pair finishes a new scan within 10 s of the end of its faults. Stated limit: without dealers, only up to ResNet-18; not with slow generation, an empty disk beside a large ledger, or a large share to copy. (docs/internals/reliability.md, docs/known_issues.md)
- **C19** A server with an old or empty disk copies its partner's ledger and lifecycle records before any admission, and the ledgers end equal. (docs/internals/reliability.md)
- **C20** After SIGTERM a server finishes its accepted scans within `drain_timeout_s` (10 s, more for slow models). A second signal exits at once. (docs/reference/configuration.md)
- **C61** A ready pair gives each active model with live scans and a supply a result within 30 s. (docs/internals/reliability.md)
- **C62** A client retries with new shares after a refusal, failure, disconnection or silence, so an outage shorter than the deadline only delays a request. No attempt starts after the deadline. Stated limit: it needs spare capacity; an accepted attempt may end 120 s later. (docs/reference/clients.md)
- **C63** Pairs are independent, and one surviving pair serves. (docs/internals/architecture.md)
- **C69** A request may use its model's next pair after one latency target, and any pair after five. An unplaced version unloads after 10 idle minutes. (docs/internals/placement.md)
- **C36** A server's peak stays within `memory_limit_mib`. Stated limit: code, connections, socket buffers, a share being read or published, and a dealer's tensors are outside; provide 50 MiB and a third more. (docs/internals/reliability.md, docs/internals/sessions.md, docs/known_issues.md)
- **C39** A server refuses a model if one mask, bundle and scan do not fit, and `publish` names a sufficient limit. (docs/reference/models.md)
- **C54** A restricted model serves only the listed hospitals, enforced by one honest server. An invalid restriction admits none. Stated limit: a cut-off pair misses the change. (docs/internals/security.md, docs/reference/lifecycle.md, docs/known_issues.md)
- **C56** Logs, metrics, traces and errors contain no share, seed, pixel, score or patient identifier. Stated limit: a refused tensor's sender gets its extremes; the metrics port is unauthenticated. (docs/internals/security.md)
- **O53** The unit restarts a failed node indefinitely, allows 180 s to stop, disables swap, and confines writes. (deploy/systemd, docs/guides/operations/setup.md)
- **O23** About every 3 s, a server copies missing records and shares from its operator's servers, which also replaces a corrupt share. (docs/internals/architecture.md)
- **O24** A server starts with an empty data directory, and a version survives one lost disk per operator. Stated limit: one pair needs a backup or republication; failed checks are forgotten. (docs/guides/operations/failures.md, docs/internals/reliability.md)
- **O31** `audit` fails if a triple, weight mask or seed was used twice, an export is damaged or edited, or the inputs do not show both parties. (docs/guides/operations/audit.md, CHANGELOG.md)
- **O32** By default `audit` fails unless both operators have every record. Stated limit: with `--max-unmatched-fraction`, an export may end early. (docs/guides/operations/audit.md)
- **O33** `usage` counts `requests` without retries, and `attempts`, per UTC day, hospital and model. Stated limit: both include canaries; `requests` is trusted, and a gateway's crash or restore can repeat one. (docs/guides/operations/usage.md)
- **O34** `--archive` keeps the counts of removed pairs and lost disks. `usage` exits with 1 if the cluster file lacks a pair. Stated limit: disks lost before archiving lose exited clients' requests. (docs/guides/operations/usage.md, CHANGELOG.md, docs/known_issues.md)
- **O35** If both servers crash, the last 0.1 s of counts is lost, and running clients resend 7 days. Stated limit: 100,000 client processes per hospital and day. (docs/guides/operations/usage.md)
- **O37** `status` exits with 1 if a node is neither ready nor draining, lacks a share, has a revoked activation or a faulty build, or a gateway uses an unlisted CA. It shows lossy links, failed checks, refused reloads and differing cluster files. (docs/guides/operations/setup.md)
- **O38** `/healthz` is 200 while the event loop responds within 1 s. `/readyz` is 200 while the node can serve, otherwise 503 with the cause. (docs/reference/monitoring.md)
- **O42** A gateway sends one canary per 33 scans, and one per 10 minutes unless idle. It stops using a pair that is `dropped` or `mismatch`, and repeats its running scans elsewhere. Stated limit: a single pair that is always wrong, or recognises canaries, is not found. (docs/guides/operations/failures.md, docs/internals/security.md)
- **O48** No step of a model update fails a request. After `publish`, the previous version stays active, and `infer --version` equals `reference`. Beside scans, an upload takes an eighth of `link_rate_mbit_s`. (docs/guides/operations/model-update.md, docs/internals/scheduling.md)
- **O49** `activate` waits until 7 of 8 pairs have bundles, and without `--force` fails if none gets one within 30 s. Unpinned gateways switch within 2 s. Stated limit: a pair without memory for both masks is late. (docs/internals/scheduling.md, docs/reference/lifecycle.md, docs/guides/operations/model-update.md)
- **O50** A change needs more than half of all servers, or changes nothing. Exit code 0 means in force on a majority and on two servers per operator (or its only one); it then never yields to an earlier command. Stated limit: a killed or `not confirmed` command may take effect. (docs/reference/lifecycle.md)
- **O51** A retirement is permanent, even if revoked, and refused for the active version. Shares stay until `--force`, which fails accepted requests. (docs/reference/lifecycle.md)
- **G1** Every result's integers and scores equal those of `twinfer reference` for the same file and version. Stated limit: a deviating operator or faulty memory. (README.md, clients.md)
- **G2** `POST /v1/models/NAME/infer` returns 200 with the result, 502 with the failure, or 202 after `http.synchronous_timeout_s` (50). (gateway.md)
- **G5** A refusal is `{"error": "..."}` and creates no request. Only 507 (full spool) and 503 are temporary. Stated limit: after 503 the request may exist. (gateway.md)
- **G6** After a crash, every accepted request resumes under the same version. An outcome is durable before anyone sees it, and never changes. Stated limit: S14. (gateway.md)
- **G7** A request uses `?version=`, or else the version active at acceptance. `pinned_versions.NAME` allows only one version. Stated limit: H8. (gateway.md)
- **G8** While no pair serves its version, a request waits until a forced retirement, `live_timeout_s` (3600) or `backfill_timeout_s` (86400), excluding time without any gateway. (gateway.md)
- **G10** After SIGTERM, new requests get 503, running ones get `drain_timeout_s` (10), and the rest stay in the spool. (gateway.md)
- **G11** An equal resend (same model, interface, and `Idempotency-Key` or SOP instance UID) returns the same request with `Idempotent-Replayed: true`, and takes the higher priority. The same key with other contents or another `Patient-ID` gets 409. Stated limit: until expiry. (corrections.md)
- **G12** An equal resend supersedes a request that failed, whose report was dropped, cancelled or never requested, or that a further destination needs. The old one keeps its outcome, and `supersedes` and `superseded_by` link the two. (corrections.md)
- **G13** `/v2` serves KServe V2 over HTTP with binary tensors: `logits`, `scores`, and any `findings`, `heat_maps` and `masks`, in FP32; `request_id` leads to the exact values. It fails with 504 after the synchronous timeout. Stated limit: no gRPC, batches, shared memory or classification. (gateway.md)
- **G16** Priority orders scans at the decoders, in the spool, on the servers and among reports. Live scans may use 7/8 and backfill 1/2 of connections, upload memory, associations, threads and decoders; one sender 7/8 of what others leave. (gateway.md)
- **G21** Logs hold no file name or idempotency key. Logs, metrics and errors hold no pixel, score or patient identifier. (internals/security.md)
- **G23** A scan beyond the calibrated range succeeds with `is_out_of_range` and a `notice`, without scores. V2 has empty `outputs`, a report the summary `Failed`, and a study an `error`. No exit code, metric or log line shows it. Results from before 0.3.0 have null. (clients.md, internals/security.md)
- **S1** A confirmed scan survives a crash or power loss, and with PostgreSQL and a synchronous standby the loss of any one machine. (guides/spool.md)
- **S2** Gateways of one database each answer for every request and deliver any report. If one reaches no pair, the others evaluate what it accepts. (guides/spool.md)
- **S3** Another gateway finishes a lost, paused or disconnected one's work after 6 s, and late writes are discarded. Stated limit: the PACS may get a report twice, with one UID. (guides/spool.md)
- **S4** Nothing is confirmed or shown before the standby has it, even if another replica acknowledges. Stated limit: the URL must name both servers. (guides/spool.md)
- **S5** While the spool cannot commit, gateways are unready and answer 503 or `A700` within seconds; resending is safe. They find a promoted standby by themselves. (guides/spool.md)
- **S9** If the disk is full, fails or stalls for 5 s, the gateway is unready until writes succeed. It refuses to start if its spool is missing or empty, unless `spool.watermark` is deleted. (guides/spool.md)
- **S13** `GET /v1/reports/held` lists held reports with their causes. An equal resend releases one unless a note lists its image. The bulk release covers only `restored_spool` and `possible_replay`, and a released report still needs the query. (corrections.md)
- **S14** A request pending in a restored backup is evaluated again; if it fails, its report is held as `lost_outcome`. Stated limit: it can show `failed` after having succeeded; later scans and corrections are lost. (guides/spool.md, corrections.md, known_issues.md)
- **S21** `requests find` matches the whole value with its case, and finds DICOM images, scans with `Patient-ID`, and the requests that a match superseded or withdrew. It exits with 1 without a match. No command prints a score. (patients.md)
- **S22** DICOM instances without a request are found as exclusions, by study, model and cause. Stated limit: the last 100,000; none for unreadable attributes or during a spool failure. (patients.md)
- **S23** `explain` prints stages that add up to `latency_s`, attempts that depend on no result, and why a study has no report. No server observes it. (patients.md)
- **S24** `cancel` and `erase` refuse a selection with several patients. Other patients' requests with a match's study, instance UID or pixels never change, and `other_patient_request_ids` names up to 256 of each kind. (patients.md)
- **S25** `cancel` fails pending requests and deletes undelivered reports, without a failure report. Results stay, and a resent image gets a report. (patients.md)
- **S26** `erase` deletes requests in every state, with pixels, results, reports, identifiers, keys and exclusions; their ids get 404, also after a restore. (patients.md)
- **S27** After `erase`, only the listed items remain: delivered reports, tombstones, 16 digest bits for 10 minutes, drift counts, logged request ids, a corrected report's UIDs, PostgreSQL's unvacuumed rows and logs, backups and freed blocks. (patients.md)
- **S32** An erased DICOM image under that Patient ID is refused as `ineligible (erased)` until `requests lift`. Stated limit: an exclusion of over 33 images blocks the whole study; other scans are accepted again. (patients.md)
- **S28** The access log has a JSON entry with the client, and no patient identifier or result, for each submit, read, transmission, delivery, retraction, `requests` command, use of `/v1/reports` and denial. The entry precedes a change or transmission. (patients.md)
- **S29** `access_log_file` can be rotated at any time. Entries go to the process's log if a write fails or takes over 2 s. Stated limit: only `cancel` and `erase` are synced. (patients.md)
- **D1** Status `0000` means that the request is durable, and gets a report with scores or a failure. Stated limit: R1 and D28. (dicom.md)
- **D2** `B006` means ineligible, filtered or erased. `C000` means unreadable, or a needed UID that is missing, exceeds 64 characters or starts with `=`. `A700` means a full or failing spool, a stopping gateway, or no known version or labels. Error Comment has the cause. (dicom.md)
- **D3** Each of up to 16 `models` scores its eligible images, with its own request and report. The status is the first of `A700`, `0000`, `C000` and `B006` that any gives. (dicom.md)
- **D6** A live sender's scan is urgent with the C-STORE priority HIGH or any order's `STAT`. LOW changes nothing. (dicom.md)
- **D14** Reports and overlays copy the patient ID, issuer and study attributes, and take the name, birth date, sex and accession number from the PACS, never an empty or partial value. The order is omitted if the PACS has another accession number. Character set and time zone follow the source. (dicom_conformance.md, corrections.md)
- **D15** A report has one group per label or mask, positive findings first and then by falling score, with exact values, thresholds and an Impression. A failure has `Failed` and the cause. (dicom_conformance.md)
- **D16** A report's UID follows from its request id. A correction gets a new report, which names its predecessor. Stated limit: two spools, or a resend after expiry, give a second report. (dicom.md, dicom_conformance.md)
- **D18** Success, warnings and `0111` count as delivered. Associations are retried at least every 15 s. A refused or unanswered (10 s; 30 s in a retry) report is retried after 0.5 s, doubling to 10 minutes; 5 refusals raise an alert, and after 150 only `POST /v1/reports/retry` resumes it. (dicom.md, dicom_conformance.md)
- **D20** A model with thresholds or maps gets an overlay after its report, unless `overlays` or `outputs` overrides that; `false` also stops undelivered ones. A peer that accepts one class gets only that one. (dicom.md)
- **D26** Up to 8 further DICOM destinations and one HL7 receiver each have their own queue, so a slow one delays no other. `models` and `calling_ae_titles` select results, and a correction also goes where its original went. (dicom.md)
- **D28** A model that no destination lists runs in shadow mode, with results only by HTTP. Without `[dicom.reports]`, nothing is sent anywhere. (dicom.md)
- **R1** A report, overlay or HL7 message is sent only if a C-FIND for that attempt finds the image in that study, the study under only that patient, and no excluded View Position. `[dicom.query]` names an archive behind a router. Stated limit: a change between the query and the store; an original kept beside its corrected copy. (corrections.md, known_issues.md)
- **D9** A resend in the same context (study, series, patient) with other pixels, orientation or attributes, or in another context with equal pixels, supersedes the request and withdraws its undelivered report. Stated limit: not an anonymised copy. (corrections.md)
- **D12** A refused resend acts on the undelivered report by the first matching rule: stays (equal attributes, equal or undecodable pixels, not ineligible); withdrawn (equal pixels, not anonymised; held if erased); held (same context); else stays. Unreadable attributes change nothing. (corrections.md)
- **D11** A scan, `cancel`, `erase` or `release` that is over 2 s old or whose sender has disconnected gets 503 or `A700`, and changes nothing, if it could undo a later change. Stated limit: a copy delayed by a proxy or repeated by its sender. (corrections.md)
- **R5** An IOCM rejection note (113037, 113038) holds its study's undelivered reports, and that of a listed image that arrives within the retention, except a correction to another patient. Stated limit: a correction that keeps listed UIDs can be held. (corrections.md, known_issues.md)
- **R6** A delivered report is rechecked at once, after 10 minutes, after an hour, and daily until expiry; an unconfirmed one hourly, an alert every 5 minutes, and all after a restore. Stated limit: not reports with changed UIDs, or expired, erased or lost requests. (corrections.md)
- **R7** If the image is gone or has an excluded view, and the study still has the report, the gateway stores a rejection note that lists only its own report and overlay. Stated limit: a briefly absent image also causes it; no note for reports from before 0.2.1, released without the query, or under another patient. (corrections.md, dicom_conformance.md)
- **R8** `GET /v1/reports/misfiled` lists `image_absent`, `report_rejected`, `several_patients` and, for other destinations, `copy_orphaned` until `acknowledge`. `/v1/reports/unchecked` lists failed rechecks. An image that returns after a note gets a new report when it is resent. (corrections.md)
- **L1** Every DICOM image's result, also a negative or failed one, gets an ORU^R01 of HL7 2.5.1 over MLLP with the documented fields, in escaped UTF-8. An ineligible image gets none. MSH-10 is the request id's first 20 characters. (hl7.md)
- **L2** Only `AA` or `CA` with its control ID confirms a message. It is retried and corrected as a report is, and one study's messages are sent one at a time. Stated limit: no message retracts another. (hl7.md)
- **L3** `[findings.MODEL.LABEL]` sets a positive finding's priority, which no server sees, its code, and a threshold that applies to every output from acceptance on. If a version lacks the label, or a priority has no threshold, scans get `A700` or 503. (hl7.md)
- **L4** A message has the highest priority of its own result and those already sent for the study, by any model and configuration. A result stops counting after erasure, expiry, its correction's message, a rejection note, a refused other version, or the image's absence or excluded view in the PACS. (hl7.md)
- **F1** `GET /v1/statistics` gives JSON or CSV counts of outcomes, skips, findings, scores, brightness and turnaround, by UTC day, version, device and view, with backfill apart, for 400 days. Stated limit: 256 devices a day and 64 labels; a crash loses a second; a correction counts again. (drift.md)
- **H3** All scans of a run use the version that is active at its start, and each line names it. (clients.md)
- **H4** `infer` exits with 1 if any scan has no result. `refused` means that no pair accepted it, and a temporary error has `retry_delay_s`. (clients.md)
- **H5** A slow cluster only takes longer. Once no pair is ready for a whole `--deadline-s`, the remaining scans are refused. (clients.md)
- **H6** A client fails over with new shares, so an outage shorter than the deadline only delays a request. Stated limit: spare capacity; deadlines of at most 15 s; slow uplinks. (clients.md, known_issues.md)
- **H8** A client waits up to 2 s for the latest verified activation, polls every 0.5 s, forwards missing records, and refuses a name with a disputed owner. Stated limit: with only stale servers it uses the replaced version. (lifecycle.md)
- **H11** `load` checks every result against its version's `--verify` file, and exits with 1 for a mismatch or an unanswered request, but not for refusals and failures. (clients.md)
- **I3** Every interface refuses an image outside the model's modalities, body parts (compounds count) and views with `ineligible (CAUSE)`. Stated limit: only DICOM has these attributes, and they can be false. (images.md)
- **V18** A score at or above its threshold is a positive finding, and `findings` has a Boolean per label with a threshold. (findings.md)
- **V2** Scores are within `--tolerance` (0.01) of float32 at a miss rate of 1e-5, at most 3e-4. The compiler fails if held-out images miss after three wider margins. Stated limit: a rate, not a bound; unusual scans in range can miss undetected. (models.md)
- **V11** After `model activate`, new requests get that version within a second or two, and accepted ones keep theirs. (guides/operations/model-update.md)
- **V12** A change needs more than half of all servers, or changes nothing. After exit code 0 it never yields to an earlier command. Stated limit: a killed or unconfirmed command may still take effect. (lifecycle.md)
- **V13** `model retire` is permanent, refused for the active version, and keeps the shares. `--force` deletes them, which fails accepted requests. (lifecycle.md)
- **V15** `model restrict` (512 organisations) covers all versions, works before publication, and is shown to no hospital or other vendor. Another hospital gets 403, and its accepted requests fail. (lifecycle.md)
- **L6** The section "Retractions" of hl7.md.
