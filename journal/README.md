# Journal

Each entry records one decision or one set of runs: the problem, the options with their numbers, and what failed. An entry
describes the code of its time. The [manual](../README.md#documentation) describes the present, and links to the last sections of some entries for a
mechanism's formulas and rules.

*The design study* and *a study of 0.1.0* mean prototypes and experiments that preceded the code and are not in this repository.
*Fault N* is a finding of the review of 0.1.0; [one entry](fault-coverage.md) lists them all.

## Where the time goes

- [The tail: where the time goes](tail-figures.md)
- [Review of the tests that the work on the tail changed](tail-test-review.md)
- [Where the fleet's time goes](where-the-fleets-time-goes.md)
- [Where one pair's time goes](where-a-pairs-time-goes.md)
- [Why a saturated pair's link and cores were both idle](link-idle-time.md)
- [Why pools fell beside idle cores](falling-pools.md)
- [Where a deep scan's and a restart's time goes](deep-latency.md)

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
- [Triples in rings of up to 38 bits](wide-triples.md)
- [A deep pool for pairs without dealers](deep-pool.md)
- [Long gates](long-gates.md)
- [Choosing the LPN parameter set](lpn-set-choice.md)
- [One OT stream for a session](ot-stream.md)
- [Checking syndromes instead of every OT](ot-syndrome-check.md)
- [Vector checksums](checksum-kernels.md)
- [Kernels for short fractions](short-fraction-kernels.md)
- [Short fractions](short-fractions.md)
- [Saturated capacity against release 0.2.1](capacity-figures.md)
- [Release 0.3.0's capacity on Zen 5](zen5-capacity.md)
- [Carry networks and the price of an OT](carry-networks.md)
- [OT generation: the distance to the roofline](ot-roofline.md)
- [The LPN table's prefetches on Zen 4](prefetch-level.md)
- [Restarts, row bands, and the search for bit widths](restart-and-bands.md)
- [A saturated server's CPU time outside the OTs](server-profile.md)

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
- [The out-of-range bit in the gates](out-of-range-gates.md)
- [What the out-of-range bit costs a pair](answer-costs.md)
- [Kernels for rings above 32 bits](wide-words.md)
- [One file per operation and layer](operation-files.md)
- [Attention on integers](attention.md)
- [Gather, and masks as results](gather-and-masks.md)
- [Products of secret tensors](product-triples.md)
- [The spline gate](spline-gate.md)
- [Threshold gates](threshold-gates.md)
- [Rings of more than 32 bits between the servers](wide-plans.md)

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
- [What a hospital gets for a scan that is out of range](out-of-range-result.md)
- [A heat map below its floor is empty](heat-map-floor.md)
- [Floating-point, scikit-image and transposed pipelines](floating-point-inputs.md)
- [No unchecked model reaches hospitals](publication-evidence.md)
- [Positive evidence of a view](view-evidence.md)
- [Compiling smooth activations and products](smooth-activations.md)
- [Width classes in the stem](stem-classes.md)
- [Networks that amplify perturbations](unstable-networks.md)
- [Fewer flights and bytes for transformers](transformer-rewrites.md)
- [Attention in windows](windowed-attention.md)
- [Accuracy and single scans of the test models](measured-models.md)

## Sessions, transport and memory

- [Committing batches and weight masks between the two servers](session-commit-protocol.md)
- [Pipeline scheduler and credits](pipeline-scheduler.md)
- [One transport for every link](transport.md)
- [The pair's link on real packets](real-network.md)
- [One pool of threads for sockets, the event loop and the arithmetic](shared-threads.md)
- [Copies in the TLS path](tls-copies.md)
- [Background traffic](background-traffic.md)
- [An idle pair's first scan](first-scan.md)
- [A packet-level link for the benchmarks](packet-link.md)
- [One bounded cache for large buffers](buffer-cache.md)
- [Bounding a plan's memory](plan-memory.md)
- [Large networks: where the time goes, and which exports compile](large-networks.md)
- [An output's kind and position](output-kinds.md)
- [Findings that calibration lacks](rare-findings.md)
- [Choosing a dealer, and when an order fails](dealer-selection.md)

## Scheduling

- [One scheduling mechanism](scheduling.md)
- [Offers of spare capacity](spare-capacity-offers.md)
- [When a second attempt can win](second-attempts.md)
- [Slow hosts: pings and hedges](slow-hosts.md)
- [Model updates beside live scans](model-update-latency.md)
- [The farther share as a seed](input-share-seed.md)
- [The capacity model of `twinfer plan`](capacity-model.md)
- [Placement of models on pairs](model-placement.md)
- [Many models on a pair](many-models.md)
- [Slow models beside fast ones](slow-models.md)
- [A slow model's flood beside a fast one](preemptible-supply.md)
- [Failures at the peak](failures-at-the-peak.md)
- [A session that outlasts its connections](session-resumption.md)

## Scheduling in 0.1.0, since replaced

- [How many scans run, and how the pool refills](admission-and-pool-sizing.md)
- [Latency that the concurrency limit does not control](concurrency-limit.md)
- [Keeping results timely under overload](overload-shedding.md)
- [Outages, backlog and failover](outage-backlog.md)
- [One order for late requests](deadline-order.md)
- [The simulator's tests on other seeds](seed-independence.md)
- [Client routing and failover](client-routing.md)
- [Large shares on slow links](large-shares.md)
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
- [Query the PACS before each report](pacs-query.md)
- [Rechecking and retracting reports](report-rechecks.md)
- [Tombstones](tombstones.md)
- [Rejection notes as tombstones](notes-as-tombstones.md)
- [The image is the evidence](image-evidence.md)
- [Accounting for confirmed requests across a restore](request-log.md)
- [An overlay's text: no identifier, and the same work for every result](overlay-text-cells.md)
- [A token on loopback](loopback-tokens.md)
- [Three limits of the gateway that stay](gateway-limits-left.md)
- [One decision function, and no estimate of a correction](gateway-decisions.md)
- [Concurrent transactions on a shared spool, and one decoding per image](concurrent-spool.md)
- [One queue per destination, for DICOM and HL7](destinations.md)
- [A message can only raise a priority](study-priority.md)
- [Audit of the closed list of wrong answers](wrong-answer-audit.md)
- [Counts by device, and a test for drift](drift.md)
- [The CPU time of a large image in the gateway](gateway-image-cost.md)
- [The gateway's rates on idle cores](gateway-rates.md)
- [A study that retrieves its images](study-from-pacs.md)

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
- [One CASPaxos register per model name](lifecycle-register.md)
- [An audit passes only on evidence of two parties](audit-needs-two-parties.md)
- [Usage reports and audits after a year](a-year-of-operation.md)

## Tests and reviews

- [Deterministic simulation, mutants and fuzzing](deterministic-simulation.md)
- [Checking the promises on real processes](fault-runs.md)
- [Checking the promises through gateways](promise-check.md)
- [Checking the promises of 0.3.0](promise-check-0-3.md)
- [The record checker, and why the earlier promise check stays](record-checker.md)
- [The promises that the record checker cites](record-promises.md)
- [Runs of the record checker](record-runs.md)
- [Power losses of gateways and databases in 0.4.0](power-loss-check.md)
- [Promises that had become weaker](restored-promises.md)
- [Gateway and database failover on separate machines](gateway-failover.md)
- [Which test covers each fault of 0.1.0](fault-coverage.md)
- [Testing what one server receives](privacy-test.md)
- [Review of the replaced tests](replaced-tests-review.md)
- [The time of `scripts/test`](test-time.md)
- [CI as one job graph](ci-job-graph.md)
- [The simulated load tests had changed their workloads](pinned-workloads.md)
- [Secrecy review](secrecy-review.md)
- [Secrecy review of release 0.2.0](release-secrecy-review.md)
- [Privacy review of short fractions, the OT stream and the new operators](growth-privacy-review.md)
- [Assumptions about libraries](library-assumptions.md)
- [The sanitizers' reports in Fontconfig and GLib](font-library-suppressions.md)
- [A test's load lasts as long as the test](load-in-tests.md)
- [Review of the changed tests after the gateway's rewrite](growth-test-review.md)
- [Timing in the tests of real processes](timing-in-tests.md)
- [Privacy review of the carry networks and the OT kernels](carry-privacy-review.md)
- [Review of the tests that changed for timing and speed](timing-test-review.md)
- [Review of the tests and the privacy of release 0.3.0](release-test-review.md)
- [Review of single use with resumed sessions and pads in parts](tail-single-use-review.md)
- [Review of secrecy and single use in the last fixes of 0.4.0](fixes-secrecy-review.md)
- [Review of the tests that the last fixes of 0.4.0 changed](fixes-test-review.md)
- [Review of the tests, promises and formats after 22ce2135](last-fixes-test-review.md)
- [The open issues of servers and clients](open-server-issues.md)

## Measurements of earlier releases

- [The baseline](baseline.md)
- [Measuring the release](final-figures.md)
- [Running on separate machines](fleet-runs.md)
- [Release 0.2.0 on separate machines](fleet-release.md)
- [One pair with dealers in release 0.1.0](dealer-figures.md)
- [The dealer's gates and their alternatives](gate-figures.md)
- [The fleet under release 0.1.0](fleet-figures.md)
- [Faults under release 0.1.0](fault-figures.md)
- [DICOM speed under release 0.1.0](dicom-figures.md)
- [What the fixes of 0.2.1 cost](fix-costs.md)
- [What the fixes of 0.4.0 cost a gateway](fix-costs-0-4.md)
- [What the second part of 0.4.0's fixes costs](fix-costs-second-part.md)
- [What the third part of 0.4.0's fixes costs](fix-costs-third-part.md)
- [What they cost the compiled networks](compiler-fix-costs.md)

## Bugs

[`bugs/`](bugs) has one entry per bug, named after its symptom.
