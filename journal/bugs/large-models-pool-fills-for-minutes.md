# A large model's pool filled for minutes

**Found by.** A developer (a model), whose [runs of ViT-S and ViT-B](../large-networks.md) did not finish.

**Symptom.** ViT-S's default pool was still filling after 230 s, and two runs with a small pool ended at their limits of 130 and 190 s.

**Cause.** Nothing hung. Only memory bounded a pool, and a transformer's triples are small in memory and large on the link. With 20,000 MiB, ViT-S's pool had 4 bundles and the triples of 41 more. They took
14 GB each way and 287 s, on 6 cores per server of a loaded Zen 4. The sampled counters advanced, and three scans then gave exact results in 21.3, 20.8 and 20.1 s. The benchmark
waits for a full pool before each scan, and printed nothing until its end. The two runs with a small pool were not repeated.

**Fix.** Without dealers, a version's pool holds at most 4 GB of generation traffic, and at least a study's bundles. That is about 30 s of a link of 1 Gbit/s, and also bounds the CPU time: ResNet-18 and ViT-S both
generate about 15 MB per core-second on that machine. ViT-S gets at most 8 bundles, ViT-B 4, and neither has further triples. ResNet-18's pool is unchanged. `idle_scans.py` reports each stage.

With the fix and 28,000 MiB, ViT-B's pool of 3 bundles and the triples of one more filled in 210 s, including its weight mask, and two scans gave exact results in 36.3 and 41.1 s. A scan with its refill took 2.3 GB and 96 core-s, and ViT-S's
1.2 GB and 47 core-s. Other work took about half of the 6 cores in both runs, so **none of these times is an idle latency**.

**Cost.** A model with over 28 MB of generation per scan has fewer triples for a long burst, and one with over 83 MB fewer bundles, whatever `pool_bundle_count` is.

**Test.** `GenerationTrafficBoundsAPoolWithoutDealers`.
