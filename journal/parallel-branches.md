# Parallel branches waited for each other

Three ResNet-18s with averaged logits took 2.79 s with dealers on release 0.1.0, against a prediction of 1.90 s. Their flights
are those of one network, and their bytes take 0.5 s, so about a second was unexplained.

## Cause

A scan's messages have byte offsets in the order of the plan's stages, and a server may write only those within a
[credit window](../docs/internals/pipeline.md#credits). The stages were in the order of the program's nodes, which lists one network after the
other. So the second network's first message came after all of the first one's, and could start only once that network was within
a window of its end. The branches ran mostly in sequence.

This came from reading the window's rule, not from a CPU profile. The existing tests missed it, because the branches of their
random graphs are shorter than a window.

## Options

| Option | Verdict |
|---|---|
| A larger window | It must cover whole branches, so a scan's memory would grow with the model |
| Lower the nodes in the order of their depth | Also reorders the bundle and the weight layers, and a pool's ten flights stay together |
| **Sort the finished stages by the flight at which they are due** | Chosen. Dependencies only point to earlier flights, so the order stays topological, and bundles keep their layout |

The bound on live buffers, which lets no stage run six flights ahead of an earlier one, now also holds across branches.

## Gain

The model has three copies of the chest ResNet-18, each with 2% noise on its weights, as 0.1.0 compiles it: 86 flights and 53 MB.
With 2 cores per server on a shared Zen 5, three scans took 3.08 to 3.26 s before and 1.55 to 1.57 s after.
[The cost model's page](cost-model.md#measured) has alternating runs on 4 cores.

`SchedulingTest.LongParallelBranchesShareTheirFlights` holds the latency of three long branches at the declared flight count.
