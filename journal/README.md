# Journal

Each entry records one decision or one set of runs: the problem, the options with their numbers, and what failed. An entry
describes the code of its time. The [manual](../README.md#documentation) describes the present.

*The design study* and *a study of 0.1.0* mean prototypes and experiments that preceded the code and are not in this repository.
*Fault N* is a finding of the review of 0.1.0; [one entry](fault-coverage.md) lists them all.

## Without a dealer

- [OT generation: the construction](ot-construction.md)
- [OT generation: the kernels](ot-kernels.md)
- [Where a scan's time goes without dealers](two-party-profile.md)
- [Gates without a dealer](ot-gates.md)
- [Guard bits in the gates](guard-bits-in-gates.md)
- [Short gates](short-gates.md)
- [One cost model for gates and widths](cost-model.md)
- [Parallel branches waited for each other](parallel-branches.md)
- [Triples from ring-LWE](lattice-triples.md)
- [Generation as jobs of the engine](generation-jobs.md)
- [Review of the dealer-free mode](two-party-review.md)
- [The first build without dealers](two-party-baseline.md)

## Protocol and arithmetic

- [How the protocol is handed to the scheduler and the dealer](plan-and-offsets.md)
- [The requantize gate](requantize-gate.md)
- [Max pooling](max-pooling.md)
- [The narrow pool](narrow-pool.md)
- [Digit sizes against flights and bytes](digit-sizes.md)
- [Offsets through gates](gate-offsets.md)
- [The conventional conversion, as a baseline](adder-conversion.md)
- [A gate on distributed point functions](point-function-gate.md)
- [How the gates run on the CPU](gate-interpreter.md)
- [One product per convolution](one-product.md)
- [Ring kernels](ring-kernels.md)
- [Arithmetic per scan](arithmetic-per-scan.md)
- [Bounding the input in the protocol](input-bound.md)

## Compiler, models and images

- [Scales and bit widths](quantization.md)
- [Deep and branching models](deep-models.md)
- [Which ONNX graphs to accept](onnx-exports.md)
- [Arithmetic after the final activation](output-arithmetic.md)
- [Heat maps on shares](heat-maps.md)
- [Checking a model against the vendor's own scores](expected-scores.md)
- [The model's contract](model-contract.md)
- [Image preprocessing](image-preprocessing.md)
- [Eligible images, and files that were misread](image-eligibility.md)
- [DICOM decoding](dicom-decoding.md)
- [Model versions and the plaintext evaluator](model-versions.md)
- [Owners of sharings and names, and the records in force](model-owners.md)
- [Repairing model stores, and serving several models](model-replication.md)
- [Resolving a model name](model-resolution.md)

## Sessions, transport and memory

- [Committing batches and weight masks between the two servers](session-commit-protocol.md)
- [Pipeline scheduler and credits](pipeline-scheduler.md)
- [One transport for every link](transport.md)
- [The pair's link on real packets](real-network.md)
- [One pool of threads for sockets, the event loop and the arithmetic](shared-threads.md)
- [Copies in the TLS path](tls-copies.md)
- [Background traffic](background-traffic.md)
- [An idle pair's first scan](first-scan.md)
- [The shaper lost link time on a busy machine](link-shaper.md)
- [A packet-level link for the benchmarks](packet-link.md)
- [One bounded cache for large buffers](buffer-cache.md)
- [Bounding a plan's memory](plan-memory.md)
- [Choosing a dealer, and when an order fails](dealer-selection.md)

## Scheduling

- [One scheduling mechanism](scheduling.md)
- [Offers of spare capacity](spare-capacity-offers.md)
- [When a second attempt can win](second-attempts.md)
- [Model updates beside live scans](model-update-latency.md)
- [The farther share as a seed](input-share-seed.md)
- [The capacity model of `twinfer plan`](capacity-model.md)

## Scheduling in 0.1.0, since replaced

- [How many scans run, and how the pool refills](admission-and-pool-sizing.md)
- [Latency that the concurrency limit does not control](concurrency-limit.md)
- [Keeping results timely under overload](overload-shedding.md)
- [Outages, backlog and failover](outage-backlog.md)
- [Client routing and failover](client-routing.md)
- [Link queues, CPU time and admission](link-queues-and-cpu.md)

## Gateway

- [The gateway's spool](gateway-spool.md)
- [A spool that outlives its machine](shared-spool.md)
- [A damaged page in the spool](spool-recovery.md)
- [Resends, and sharing the pairs among a gateway's requests](resends-and-dispatch.md)
- [Priorities and quotas at the gateway's interfaces](gateway-quotas.md)
- [The gateway's HTTP server](gateway-http.md)
- [Finding, explaining and erasing a patient's requests](patient-requests.md)
- [A validation study that resumes](validation-study.md)
- [The HTTP library](http-library.md)
- [The gateway's DICOM interface](dicom-gateway.md)
- [Delivering reports](report-delivery.md)
- [Overlays in the PACS](overlays.md)
- [Reports that may name the wrong patient](held-reports.md)
- [Canaries](canaries.md)

## Operations

- [Reloading, revocation and remote status](reloading-and-certificates.md)
- [Signed updates of the pairs](pair-updates.md)
- [Usage counts and restricted models](usage-counts.md)
- [Model readiness and the rolling upgrade](readiness-and-upgrades.md)
- [Proving that nodes compute the same function](known-answers.md)
- [What the audit can see](ledger-audit.md)
- [Slow recovery, and second copies](recovery.md)
- [The unit and the dashboard, on real services](systemd-unit.md)
- [The package and the link on Debian 12's own kernel](debian-kernel.md)
- [The layout of the server, and one Python harness](source-layout.md)
- [A clean Debian 12, and the guides as written](clean-install.md)

## Tests and reviews

- [Deterministic simulation, mutants and fuzzing](deterministic-simulation.md)
- [Checking the promises on real processes](fault-runs.md)
- [Checking the promises through gateways](promise-check.md)
- [Gateway and database failover on separate machines](gateway-failover.md)
- [Which test covers each fault of 0.1.0](fault-coverage.md)
- [Testing what one server receives](privacy-test.md)
- [Review of the replaced tests](replaced-tests-review.md)
- [The time of `scripts/test`](test-time.md)
- [Secrecy review](secrecy-review.md)
- [Secrecy review of release 0.2.0](release-secrecy-review.md)
- [Assumptions about libraries](library-assumptions.md)

## Measurements of 0.1.0

- [The baseline](baseline.md)
- [Measuring the release](final-figures.md)
- [Running on separate machines](fleet-runs.md)
- [Release 0.2.0 on separate machines](fleet-release.md)
- [A fault test that overloaded its fleet](overloaded-fault-test.md)
- [One pair with dealers in release 0.1.0](dealer-figures.md)
- [The dealer's gates and their alternatives](gate-figures.md)
- [The fleet under release 0.1.0](fleet-figures.md)
- [Faults under release 0.1.0](fault-figures.md)
- [DICOM speed under release 0.1.0](dicom-figures.md)

## Bugs

- [What the fixes cost](fix-costs.md)
- [An abandoned command acted on later scans](bug-abandoned-command.md)
- [An abandoned copy undid an erasure](bug-abandoned-copy-undoes-erasure.md)
- [An abandoned upgrade lost a pair's usage](bug-abandoned-upgrade-loses-usage.md)
- [An upgrade could not be abandoned as documented](bug-abandoned-upgrade.md)
- [An activation and a retirement of one version both succeeded](bug-activation-of-retired-version.md)
- [An activation waits 30 s for a share that the follower has lost](bug-activation-waits-for-lost-share.md)
- [An activation ignored the outcome and the deadline of its preparation](bug-activation-without-bundles.md)
- [Dealers that only the leader listed stopped a ready pair](bug-added-dealers-stop-pair.md)
- [An added issuer hid a correction of the patient](bug-added-issuer-hides-correction.md)
- [A reset connection let a retirement cross a rollback](bug-announcement-ends-with-connection.md)
- [An anonymised copy withdrew the real patient's report](bug-anonymized-copy-withdraws-report.md)
- [Any client could drop or release reports](bug-any-client-drops-reports.md)
- [The audit took a copy of one operator's export for the other's](bug-audit-accepts-copied-export.md)
- [The audit passed although an export lacked records](bug-audit-accepts-incomplete-export.md)
- [A replaced version's backfill blocked the rollback to it](bug-backfill-blocks-rollback.md)
- [Backfill on a large model takes another model's supply](bug-backfill-starves-other-model.md)
- [A version's live backlog blocks the rollback to it](bug-backlog-blocks-rollback.md)
- [A backup was mixed with the write-ahead log of a later crash](bug-backup-beside-later-log.md)
- [Values above Bits Stored and signed values were misread](bug-bits-stored.md)
- [A client behind a slow uplink stopped another hospital's backfill](bug-blocked-client-takes-offers.md)
- [Cross-table views and camel-case descriptions were scored](bug-camel-case-views.md)
- [A cancellation that changed no row made the spool count as restored](bug-cancellation-counts-as-restore.md)
- [A failed catch-up did not say whose ledger is damaged](bug-catch-up-hides-damaged-server.md)
- [An overloaded model's claim delays the other models](bug-claim-delays-small-models.md)
- [A flooded model renewed its memory claim forever](bug-claim-skips-evicted-model.md)
- [A gateway served cleartext DICOM that `config check` refused](bug-cleartext-dicom.md)
- [A client never found the pairs that held a version](bug-client-misses-pairs-with-share.md)
- [A correction with new UIDs missed an original that was being decoded](bug-concurrent-correction.md)
- [A concurrent duplicate undid the hold of a correction with new UIDs](bug-concurrent-duplicate-undoes-hold.md)
- [A rejection note missed an image that arrived with it](bug-concurrent-note-misses-image.md)
- [Concurrent publications lost a sharing or evicted each other](bug-concurrent-publications.md)
- [A low connection limit left an upgraded pair without a session](bug-connection-limit-excludes-partner.md)
- [Further files whose attributes contradict their pixels were scored](bug-contradicted-pixel-attributes.md)
- [The conversion kept a report that a later request of 0.1.0 corrected](bug-conversion-keeps-corrected-report.md)
- [Converted requests were compared wrongly with later images](bug-converted-reports.md)
- [A gateway of 0.2.0 answers 409 once its shared spool is converted](bug-converted-spool-refuses-uploads.md)
- [A second copy of a leader kept the pair's session](bug-copy-keeps-leaders-session.md)
- [A corrected margin kept the old overlay](bug-corrected-margin.md)
- [A corrected acquisition time hid a correction of the patient](bug-corrected-time-hides-correction.md)
- [A correction that the former version refused counted as another scan](bug-correction-after-new-version.md)
- [A correction with new UIDs recreated the wrong patient](bug-correction-with-new-uids.md)
- [A correction that also changed the pixels counted as another scan](bug-correction-with-other-pixels.md)
- [A corrupt owner file rejected the vendor for good](bug-corrupt-owner-file.md)
- [Revoking a certificate also revoked its CA, if both had the same serial number](bug-counter-serial-revokes-listed-ca.md)
- [A padded convolution read cropped pixels](bug-cropped-convolution.md)
- [A cropped correction with new UIDs and another orientation holds nothing](bug-cropped-correction-with-other-orientation.md)
- [A simultaneous activation and retirement took a model out of service](bug-crossing-commands.md)
- [The daily audit read the first day's exports](bug-daily-audit-reads-first-export.md)
- [A server with a damaged ledger page stayed ready](bug-damaged-ledger-stays-ready.md)
- [A flipped bit in its schedule blocked a report](bug-damaged-report-schedule.md)
- [A flipped bit in a ledger's watermark kept its pair out of service](bug-damaged-watermark-stops-pair.md)
- [A damaged write-ahead log undid confirmed commits](bug-damaged-write-ahead-log.md)
- [A model that the dealers refuse stops all supply](bug-dealer-refusal-starves-other-models.md)
- [Declared 15-bit data was read half as bright](bug-declared-15-bits.md)
- [A long suspension could exclude a valid file](bug-decoder-alarm.md)
- [A decoder outlived its file](bug-decoder-outlives-file.md)
- [A suspended process blamed a valid file](bug-decoder-timeout.md)
- [A delayed retirement crosses a rollback that missed a server](bug-delayed-retirement.md)
- [A deleted vendor's model blocked every upgrade](bug-deleted-vendor-blocks-upgrade.md)
- [A denied canary left another pair without its comparison](bug-denied-canary-delays-comparison.md)
- [A denied first canary was repeated for ten minutes](bug-denied-canary-repeats.md)
- [Disabled overlays were still sent](bug-disabled-overlays.md)
- [A restored primary's former standby counted as its standby](bug-diverged-standby.md)
- [A drain failed an attempt whose other share was in transit](bug-drain-fails-accepted-attempt.md)
- [One drained pair confirmed a version that no pair could serve](bug-drained-pair-counts-as-prepared.md)
- [An overlay's drawing time depended on the findings](bug-drawing-time.md)
- [A duplicate released the report of a rejected image](bug-duplicate-releases-rejected-image.md)
- [Requests that failed before a gateway's first scrape raised no alert](bug-early-failures-raise-no-alert.md)
- [An ECDSA certificate served no DICOM peer with TLS 1.2](bug-ecdsa-certificate.md)
- [A study deleted an edited last line](bug-edited-study-line.md)
- [Empty and nearly empty heat maps missed their tolerance](bug-empty-heat-maps.md)
- [A success with empty UIDs counted as a refusal](bug-empty-response-uids.md)
- [An empty spool replaced a lost one silently](bug-empty-spool.md)
- [The upgrade suspended a transferred model whose restriction had ended](bug-ended-restriction-suspends-model.md)
- [An erasure misses the original of a refused correction](bug-erasure-misses-original-of-refused-correction.md)
- [An erasure missed the original of a correction with new UIDs](bug-erasure-misses-original-with-other-uids.md)
- [An erasure missed the image under its former patient](bug-erasure-misses-similar-request.md)
- [An erasure deleted a second patient](bug-erasure-of-second-patient.md)
- [An erasure did not list a report that had just left](bug-erasure-omits-sent-report.md)
- [One gateway's reconnections evicted the witness of another](bug-evicted-witness.md)
- [A rejection note blocked the erasure of its study](bug-exclusion-counts-as-patient.md)
- [A title row hid the header of the expected scores](bug-expected-scores-header.md)
- [An expired CA's certificates kept their open connections](bug-expired-authority-keeps-connections.md)
- [An expired certificate kept its open connections](bug-expired-certificate-keeps-connection.md)
- [A slow `ledger export` blocked its server's start](bug-export-blocks-server-start.md)
- [A gateway kept requests that only another could finish](bug-failing-gateway-keeps-requests.md)
- [A failure in a restored spool became a 404](bug-failure-after-restore.md)
- [Scores per zone were refused as an image](bug-flattened-scores.md)
- [The fleet check passed while a gateway needed the previous CA](bug-fleet-check-misses-gateway.md)
- [A flipped bit in a weight mask or a pooled bundle gave wrong results](bug-flipped-bundle-bit.md)
- [A flipped bit in a share, a dealer's chunk or the generator's arrays gave a wrong result](bug-flipped-share-bit.md)
- [A flipped bit in a tensor, a message or an unfinished bundle gave a wrong result](bug-flipped-tensor-bit.md)
- [A flipped bit raised a usage count for good](bug-flipped-usage-count.md)
- [One flipped bit in the weights made every later result of a pair wrong](bug-flipped-weight-bit.md)
- [After an outage, a flood keeps other hospitals late for good](bug-flood-holds-other-hospitals.md)
- [A flood of one model starves another](bug-flood-starves-other-model.md)
- [Reachable dealers stay unused](bug-follower-lacks-dealers.md)
- [A failed OT check is forgotten](bug-forgotten-failed-check.md)
- [A repeated cancellation of 0.2.0 failed a request that had succeeded](bug-former-cancellation-fails-result.md)
- [After a transfer, a new pair never got a retained share](bug-former-owners-retirement-is-not-copied.md)
- [A former primary kept gateways from starting](bug-former-primary-blocks-start.md)
- [A forwarded report got a failure status](bug-forwarded-report.md)
- [A backlog filled its volume for good](bug-full-volume.md)
- [The new view rules scored other views, and refused frontal images](bug-further-words-change-eligibility.md)
- [The access log had gaps](bug-gaps-in-access-log.md)
- [A gateway without the vendor's new CA kept a rolled-back version](bug-gateway-ignores-unverifiable-rollback.md)
- [A paused gateway discards its accepted attempts](bug-gateway-pause-discards-attempts.md)
- [Generating pairs fall below their load on a host that withholds CPU time](bug-generation-on-starved-host.md)
- [Sparse maps and many outputs missed their tolerance](bug-heat-map-precision.md)
- [A crop or a second branch shifted the heat map](bug-heat-map-region.md)
- [Results lost their heat maps before their retention ended](bug-heat-maps-expire-early.md)
- [A backlog's heat maps overran the spool's limit and its volume](bug-heat-maps-overrun-limit.md)
- [The corrected image did not replace a held report](bug-held-report-stays-held.md)
- [8-bit values in the high byte were cut at Bits Stored](bug-high-byte-above-bits-stored.md)
- [A suspended or disconnected `model retire` blocked a rollback for 5 minutes](bug-idle-retirement-blocks-rollback.md)
- [Views and body parts in further attributes were ignored](bug-ignored-view-attributes.md)
- [An image that followed its rejection note got a report](bug-image-after-rejection-note.md)
- [A restore does not repeat the part of an erasure that preceded its error](bug-incomplete-erasure-after-restore.md)
- [Crafted shares could overflow a model of 0.1.0](bug-input-bound-of-old-models.md)
- [An interrupted recovery left a copy that no erasure reached](bug-interrupted-recovery-keeps-rows.md)
- [The heat map of a falling score was inverted](bug-inverted-heat-map.md)
- [A gateway without a pair kept its running scans](bug-isolated-gateway.md)
- [The runbook made a dedicated CA's root trusted](bug-issuer-of-listed-ca-is-trusted.md)
- [Joined words hid a view](bug-joined-view-words.md)
- [JPEG frames were read in the wrong colour space](bug-jpeg-colour-space.md)
- [A logits output exchanged the labels of two heads](bug-label-order.md)
- [A black label under an overlay bit refused a valid file](bug-label-under-overlay-bit.md)
- [A resend was refused for a former version's labels](bug-labels-of-former-version.md)
- [A gateway forwarded no record of a vendor with an RSA-4096 chain](bug-large-record-not-forwarded.md)
- [The default LPN table is slow on AMD family 25](bug-large-table-on-family-25.md)
- [A gateway's late request waits behind its hospital's newer ones](bug-late-gateway-request-starves.md)
- [Late requests expire while newer ones succeed](bug-late-requests-expire.md)
- [An anatomic region in Latin-1 was no chest](bug-latin1-anatomic-region.md)
- [A right-justified Patient ID misfiled the report](bug-leading-space-in-patient-id.md)
- [A load test fails on busy cores](bug-load-test-needs-cores.md)
- [Packets that the host drops disable the data connections](bug-local-drops-disable-connections.md)
- [A repeated log entry undid a confirmed resend, and two restores repeated none](bug-logged-change-undoes-resend.md)
- [A long host name blocked every report](bug-long-host-name.md)
- [An outage of 30 s confirms a version that no pair can serve](bug-long-outage-confirms-activation.md)
- [Dark palettes and some VOI LUTs had the wrong white](bug-lookup-table-white.md)
- [A lost CA could not be replaced](bug-lost-ca.md)
- [A restriction ended with its record's validity](bug-lost-restriction.md)
- [Thousands of retirements block a server at its start and at each reload](bug-many-records-block-loop.md)
- [`spool mark-restored` skipped a spool that awaited its move](bug-mark-skips-unmoved-spool.md)
- [A follower's resident memory is twice its limit](bug-memory-outside-limit.md)
- [Merged spools refused equal resends](bug-merged-idempotency-keys.md)
- [An unconfirmed activation of a retired version ends the model's service](bug-minority-activates-retired-version.md)
- [A forced retirement on a stale minority deleted the active version](bug-minority-deletes-active-version.md)
- [A flipped resend kept the old overlay](bug-mirrored-resend.md)
- [With one or two pairs, a failed canary only raised an alert](bug-mismatched-pair-stays-in-use.md)
- [A retired version had no canaries, and a restart erased their results](bug-missing-canaries.md)
- [Some character sets were not converted](bug-missing-character-sets.md)
- [A frame with a missing column was scored sheared](bug-missing-column.md)
- [A misspelt or misplaced revocation was ignored](bug-misspelt-revocation.md)
- [A stored version that the pair cannot generate blocks every publication](bug-mode-change-blocks-publications.md)
- [A move missed a corrected copy behind 16 newer images](bug-move-compares-newest-copies.md)
- [`spool move` delivered a report that had been corrected](bug-move-delivers-corrected-report.md)
- [`spool move` discarded the newer pair update](bug-move-discards-pair-update.md)
- [`spool move` dropped the mark of a restore](bug-move-drops-restore-mark.md)
- [A move between models held only the moved report](bug-move-holds-one-model-only.md)
- [`spool move` ignored rejection notes and some corrections, and dropped the exclusions](bug-move-ignores-notices.md)
- [`spool move` refused the second of two cloned gateways](bug-move-of-cloned-spool.md)
- [A move discarded a canary verdict](bug-move-readmits-pair.md)
- [`spool move` named no remedy for a spool with its own key file](bug-move-with-own-key.md)
- [The move of an old copy holds the new reports of every gateway](bug-moved-copy-holds-new-reports.md)
- [Moved exclusions held too much and too little, and revived an erased patient](bug-moved-exclusions.md)
- [Other gateways delivered the reports of a moved snapshot](bug-moved-snapshot.md)
- [A study kept the old row of a file that had changed and moved](bug-moved-study-file.md)
- [`nan` passed the range checks of flags](bug-nan-passes-range.md)
- [The nearest filter differed from Pillow](bug-nearest-filter.md)
- [A changed pair id doubled `attempts`](bug-new-pair-id-doubles-attempts.md)
- [A new scan excluded held reports from their release](bug-new-scan-blocks-release.md)
- [Hospitals without a backlog keep the others' requests at their deadline](bug-new-scans-outrun-backlog.md)
- [A correction with new UIDs was not compared with earlier versions](bug-new-uids-ignore-earlier-version.md)
- [A model loses every race for a pair's last slot](bug-offer-lost-to-other-model.md)
- [An old copy undid a correction](bug-old-copy-undoes-correction.md)
- [An old disk revived a replaced restriction](bug-old-disk-revives-restriction.md)
- [One pair's outdated restriction failed an allowed hospital's scans](bug-one-denial-ends-request.md)
- [One bad share or record blocked all others](bug-one-file-blocks-model-store.md)
- [A changed scan had two rows in a study](bug-outdated-study-row.md)
- [A context with over 50 transfer syntaxes was refused](bug-over-50-transfer-syntaxes.md)
- [An overlay started after its correction](bug-overlay-after-correction.md)
- [An overlay file had another scan's name](bug-overlay-file-name.md)
- [An overlay was drawn on another patient's file](bug-overlay-on-other-patient.md)
- [Overlays and `lost+found` were listed as scans](bug-overlays-listed-as-scans.md)
- [A backlog of an overload starts too late to meet its deadline](bug-overload-backlog-expires.md)
- [A study never excluded an oversized file on a slow link](bug-oversized-study-file.md)
- [The status page showed an accepted scan as failed](bug-page-fails-accepted-scan.md)
- [A partner's pause lowered the pair's estimated rate](bug-pause-lowers-rate.md)
- [A pause of `infer` failed its scans in flight](bug-paused-infer.md)
- [Builds with different convolutions passed the comparison](bug-plan-digest-omits-convolutions.md)
- [`plan` promised a rate that pairs without dealers did not hold](bug-plan-without-dealers.md)
- [Two forms of a PNG file's orientation were ignored](bug-png-orientation.md)
- [No report named the wrong one that was delivered](bug-predecessor-chain.md)
- [The name of a processing profile was read as a lateral view](bug-profile-is-no-view.md)
- [A publication stops a ready pair](bug-publication-stops-pair.md)
- [`publish` confirmed a share whose file was lost](bug-publish-confirms-lost-share.md)
- [A quantised map missed its tolerance](bug-quantized-map.md)
- [A confirmed rollback or restriction was lost](bug-quorums-do-not-overlap.md)
- [One failed read stopped a gateway for good](bug-read-error.md)
- [An existing file of scores stayed readable by others](bug-readable-history.md)
- [A model's readiness does not follow its supply](bug-readiness-ignores-supply.md)
- [A recent snapshot passed for a restart, and a long outage passes for a snapshot](bug-recent-snapshot.md)
- [The limit on records blocked every retirement for good](bug-record-limit-is-final.md)
- [A gateway carried a trial cluster's records to production](bug-records-of-another-cluster.md)
- [A recovered pair gets no scan for over 30 s](bug-recovered-pair-stays-unused.md)
- [A recovery hid the loss of the pair update](bug-recovery-hides-lost-documents.md)
- [`spool recover` lost requests and exited with 0](bug-recovery-loses-requests.md)
- [A refused correction missed a slow original that ended during its intake](bug-refused-correction-misses-concurrent-original.md)
- [Padded frames and windows that are not finite were refused](bug-refused-frames.md)
- [Long names and wide Concat nodes were refused, and JSON labels garbled](bug-refused-graphs.md)
- [A publication that one server refuses stops the pair](bug-refused-publication-stops-pair.md)
- [A refused start deleted the write-ahead log](bug-refused-start-deletes-log.md)
- [A refused upgrade left a spool that no release opened](bug-refused-upgrade.md)
- [Dealers that refused a version were never replaced](bug-refusing-dealers-stay-selected.md)
- [A rejection note left the wrong patient's report](bug-rejection-note.md)
- [A release of all reports sent a failure over the scores](bug-release-sends-contradicting-failure.md)
- [A reload soon after a dealer's restart ended the session](bug-reload-ends-session.md)
- [A reload kept the session with a former partner](bug-reload-keeps-former-partner.md)
- [The removal of a vendor's CA freed its names](bug-removed-ca-frees-name.md)
- [A correction missed the report of a model that had left the list](bug-removed-model.md)
- [A study kept the wrong patient's row of a renamed file](bug-renamed-study-correction.md)
- [A study stopped on a repaired file, and missed a changed one under another path](bug-repaired-study-file.md)
- [A repeated cancellation failed a request that had succeeded](bug-repeated-cancellation-fails-result.md)
- [A repeated `spool move` revived erased, cancelled and corrected requests](bug-repeated-move.md)
- [A rolled-back cluster file repeated a serial number](bug-repeated-pair-serial-number.md)
- [A report repeated an earlier UID](bug-repeated-report-uid.md)
- [A sender's replay after a restore delivered outdated and erased images' reports](bug-replay-after-restore.md)
- [A recent copy of a running spool holds no replayed report](bug-replay-into-recent-copy.md)
- [A replay with another Patient-ID could not be erased](bug-replay-with-other-patient.md)
- [A large report left long after its withdrawal](bug-report-built-after-withdrawal.md)
- [The word "report" skipped a radiograph](bug-report-in-description.md)
- [After an operator's CA replacement, a publication restores no lost share](bug-republication-after-ca-replacement.md)
- [A resend after a restore was judged by an outdated history](bug-resend-after-restore.md)
- [A held report and a correction lost their priority](bug-resend-loses-priority.md)
- [A confirmed resend got no report](bug-resend-without-report.md)
- [A Resize moved before the activation](bug-resized-probabilities.md)
- [A restored or converted spool took a delivered report for unsent](bug-restore-forgets-delivery.md)
- [A restore lost the access log and the pair update](bug-restore-loses-local-files.md)
- [The steps of a restore sent corrected, erased and cancelled reports](bug-restore-procedure.md)
- [A restore ended a canary's verdict](bug-restore-readmits-pair.md)
- [A release after a restore sent erased and cancelled reports](bug-restore-revives-erased-reports.md)
- [A step of the restore cancelled a patient's later scan](bug-restore-step-cancels-later-scan.md)
- [A restored spool of 0.1.0 repeated no logged erasure](bug-restored-format1-erasures.md)
- [A restored spool of release 0.1.0 was never recognised](bug-restored-format1-spool.md)
- [An expired client certificate resumed its session](bug-resumed-tls-session.md)
- [A flipped bit expired a result early](bug-retention-column.md)
- [Accepted requests of a retired version failed after 24 hours, or after lost disks](bug-retention-ends-during-outage.md)
- [The removal of a vendor's CA ended its retirements](bug-retirement-ends-with-its-ca.md)
- [The documented model update failed accepted requests](bug-retirement-fails-accepted-requests.md)
- [A retry never reached the overlay](bug-retry-never-reaches-overlay.md)
- [A reverted correction gave both patients a report](bug-reverted-correction.md)
- [A revoked restriction failed accepted requests](bug-revocation-fails-accepted-requests.md)
- [A stolen certificate's version scored scans after the revocation](bug-revoked-activation-scores-scans.md)
- [A revoked dealer's pooled bundles still mask scans](bug-revoked-dealer-bundles.md)
- [The revocation of a listed intermediate CA had no effect](bug-revoked-listed-ca.md)
- [A revoked retirement could not be repeated](bug-revoked-retirement.md)
- [A runbook block continued after a failed check](bug-runbook-continues-after-failure.md)
- [A saturating score became a constant](bug-saturating-score.md)
- [A lung window hid a correction of the patient](bug-saturating-window-hides-correction.md)
- [Scaled 8-bit values were cut at Bits Stored](bug-scaled-values-above-bits-stored.md)
- [An upgrade turned scores into "not scored"](bug-scores-become-failure.md)
- [A second replica counted as the standby](bug-second-replica.md)
- [A sharing could reach other operators](bug-sharing-reaches-other-operators.md)
- [A small cropping model misses a mirrored correction](bug-shifted-sketch.md)
- [`infer` took its own load for an outage](bug-short-infer-deadline.md)
- [A wrong Pixel Representation was scored below 16 bits](bug-sign-below-16-bits.md)
- [A server that kept crashing raised no alert](bug-silent-crash-loop.md)
- [A silent gateway outlasted the outage timeout of a study](bug-silent-gateway-in-study.md)
- [A refused reload raised no alert](bug-silent-refused-reload.md)
- [A correction with another window named no predecessor](bug-similar-correction-names-no-predecessor.md)
- [The simulator passed a server that takes the last activation to arrive](bug-simulator-misses-outdated-activation.md)
- [An operator's only server blocked every vendor's change](bug-single-server-blocks-confirmation.md)
- [CI skipped the tests on real scans, and two checks had wide exemptions](bug-skipped-checks.md)
- [The wrong image of "PA/decubitus" was scored or skipped](bug-slash-before-decubitus.md)
- [Slow commits discarded every result](bug-slow-commits.md)
- [A slow copy undid a rejection note, a cancellation or an erasure](bug-slow-copy-undoes-change.md)
- [A slow first upload undid a refused correction or a cancellation](bug-slow-first-upload.md)
- [A slow original outlasts its erased or refused correction with new UIDs](bug-slow-original-outlasts-correction.md)
- [Slow releases of associations blocked all reports](bug-slow-release.md)
- [A slow start skipped the copy of missed records](bug-slow-start-skips-catch-up.md)
- [A backlog behind a slow uplink stopped a hospital's results](bug-slow-uplink-stops-results.md)
- [Small TCP segments disable the data connections](bug-small-segments-disable-connections.md)
- [The witness missed a snapshot next to a move or a recognised restore](bug-snapshot-before-command.md)
- [A fast pair leaves a sixth of its memory unused](bug-stacked-reserves.md)
- [An earlier load error refused a single pair's activation](bug-stale-load-error.md)
- [A command on a stale minority undid a confirmed change](bug-stale-minority-undoes-change.md)
- [A failed scan kept an earlier overlay](bug-stale-overlay-file.md)
- [A gateway answers 404 for a version that only unreachable pairs have](bug-stale-pair-denies-version.md)
- [A restarted pair served a replaced version or an excluded hospital](bug-stale-server-after-restart.md)
- [A stalled access log or spool disk left requests without an answer](bug-stalled-access-log.md)
- [A stalled DICOM peer outlasted the timeouts](bug-stalled-dicom-peer.md)
- [A stalled disk blocks a node's exit](bug-stalled-disk-blocks-exit.md)
- [One stalled disk delayed a rollback by minutes](bug-stalled-server-delays-rollback.md)
- [A gateway with a stalled disk stayed ready](bug-stalled-spool-disk.md)
- [systemd would kill a slow start each time](bug-start-timeout.md)
- [A STAT order after a routine one was not urgent](bug-stat-in-second-order.md)
- [`status` showed a pair without any share as lacking nothing](bug-status-misses-lacking-shares.md)
- [A stopped timer closed a valid association](bug-stopped-timer-resets-association.md)
- [A changed file without a UID got a second row under another spelling of its path](bug-study-path-spelling.md)
- [The check for swapped Rows and Columns missed shears, and refused stripes](bug-swapped-dimensions.md)
- [RLE and RGB frames with swapped Rows and Columns were scored](bug-swapped-rle-and-rgb.md)
- [A V2 resend missed its result, or got a malformed one](bug-tensor-replay.md)
- [Three hospitals' backlogs get other hospitals' scans refused](bug-three-backlogs-refuse-short-deadlines.md)
- [Frontal images were skipped for a third view or a numbered profile](bug-three-view-description.md)
- [TIFF files with alpha or without a polarity were misread](bug-tiff-decoding.md)
- [Tilted and periodic radiographs were refused as having swapped dimensions](bug-tilted-radiograph.md)
- [A transferred name revealed its former vendor's usage](bug-transfer-reveals-usage.md)
- [The overlay cut labels and patient IDs](bug-truncated-overlay-text.md)
- [A description of two views overruled View Position](bug-two-view-description.md)
- [A UID that starts with "=" aborted every gateway](bug-uid-with-equals-sign.md)
- [A correction that was refused early left the wrong report](bug-unavailable-correction.md)
- [Past sessions take memory at each handshake, and can end the session](bug-unbounded-watermarks.md)
- [An unconfirmed activation of a retired version takes its model out of service](bug-unconfirmed-activation-of-retired-version.md)
- [An upgrade or new addresses made a gateway follow a stale pair](bug-unconfirmed-records.md)
- [Identifiers that 0.2.0 stored no longer matched](bug-unconverted-identifiers.md)
- [Refused tensors were not counted](bug-uncounted-tensor-refusals.md)
- [A compressed file with an undeclared second frame was scored](bug-undeclared-second-frame.md)
- [Unequal session timeouts end every session](bug-unequal-session-timeouts.md)
- [An unknown view code was skipped, and further descriptions were scored](bug-unknown-view-code.md)
- [A report in the PACS had no entry in the access log](bug-unlogged-report.md)
- [Another message's response counted as a delivery](bug-unmatched-response.md)
- [Scores without an activation were not ranked](bug-unranked-scores.md)
- [Two kinds of restore were not recognised](bug-unrecognised-restores.md)
- [A change without a majority ties with a renewal, or with another such change](bug-unreserved-sequences-tie.md)
- [15-bit data and large labels defeated the check of the white level](bug-unscaled-samples.md)
- [A short outage or a memory limit confirmed a version that no pair could serve](bug-unservable-version-is-activated.md)
- [A reload accepted a key that TLS 1.3 cannot use](bug-unusable-key.md)
- [A scan unlike the calibration images gets a wrong score](bug-unusual-scans.md)
- [The upgrade's guard never passed on a fleet of 0.1.0](bug-upgrade-guard-never-passes.md)
- [After an upgrade, the general release sent a failure report that contradicted delivered scores](bug-upgraded-lost-outcome.md)
- [A failed upload filled the disk and stopped the ledger](bug-upload-fills-disk.md)
- [An urgent resend stayed backfill](bug-urgent-resend.md)
- [`attempts` lost counts when each operator lost a disk](bug-usage-loses-attempts.md)
- [A gateway reported a trial cluster's usage to production](bug-usage-moves-to-another-cluster.md)
- [`usage` omitted added pairs silently](bug-usage-omits-added-pairs.md)
- [`usage` omitted an added pair that was not signed](bug-usage-omits-unsigned-pair.md)
- [A gateway keeps the copy of its verdicts in its working directory](bug-verdicts-in-working-directory.md)
- [Descriptions named the wrong view](bug-view-words.md)
- [An upload kept waiting after its erasure](bug-wait-after-erasure.md)
- [A WAL archiver counted as the standby](bug-wal-archiver.md)
- [The watermark missed a rejection note, and a return to another spool](bug-watermark-gaps.md)
- [A wide padded kernel exceeds the memory limit](bug-wide-kernel-exceeds-memory.md)
- [The high half of a 32-bit sample was dropped](bug-wide-samples.md)
- [Models of 0.1.0 were served with misread windows](bug-windows-of-old-models.md)
- [A gateway that reaches only removed servers keeps using them](bug-withheld-pair-update.md)
- [A wrong clock at a start deleted a retained share](bug-wrong-clock-ends-retention.md)
