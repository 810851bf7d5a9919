# Bounding a plan's memory

The memory account held shares, masks, bundles and scans, but not what a node derives from the program. In a study of 0.1.0,
a model of 998 bytes took servers to 685 MiB with a limit of 512 (fault 29). Four pools of 4,095 taps take a server of 0.1.0
to 294 MiB with a limit of 256 during the publication alone. Each tap is a gate, with its compiled circuits.

## Options

| Option | Verdict |
|---|---|
| Lower the limits on windows and nodes | Refuses valid models on large servers, and another combination always remains |
| Measure the allocator while building | Other threads allocate too, and two servers could decide differently |
| Count while building, and stop | The lowering has no error path, and one node can take gigabytes. Used for the triples' schedules, which already stopped at a step limit |
| **A bound from the program, and then one from the plan** | Chosen. The first precedes the plan, and the second the tile graphs |

One version may take an eighth of `memory_limit_mib`, which is the part that the buffer cache leaves free. A dealer keeps all
its plans within the same eighth, in place of a count of 32.

## Wrong guesses

- The first account used the bound itself. Its 2 MiB for the gate under construction, and its worst-case gate, left a
  tiny model no room in the simulator's smallest limits. The account now takes the built gates' and stages' sizes.
- A gate seemed to need 64 KiB. A comparison of 31 bits takes about 130 KiB without a dealer, and 180 KiB as an adder.
- The allocator's count exceeded the bound for a large pool. Each chunk's dealer action held its own copy of the step, with
  the pool's source indices. One shared copy took that plan from 7.4 to 1.1 MiB.

## Results

MiB by glibc's count, and in the account:

| Model | Bound before the plan | Plan and graphs, with dealers | Without dealers, with the schedules |
|---|---|---|---|
| ResNet-18 | 8.4 | 1.6, and 3.2 | 4.3, and 7.4 |
| MobileNetV2 | 17.2 | 3.8, and 6.8 | 11.1, and 17.9 |
| ResNet-50 | 24.3 | 5.5, and 11.7 | 20.4, and 36.9 |
| DenseNet-121 | 78.4 | 14.4, and 32.6 | 40.9, and 72.3 |

The bound is loose for odd graphs: 8 times for a chain of sum pools of 255 taps, and 50 times for a chain of sums of 256 inputs.
The schedules count with each weight mask. The lattice layout has only its own limits of 2^17 panels and products, and a
dealer's tensors during a bundle are still outside its account.

Counting plans changed three tests' limits. The simulator doubles its limit for residual models without dealers, the scan
that barely fits has 3 MiB and still must peak below 2, and the test with 30 versions has 4 MiB.

## Tests

`test_a_small_model_with_a_huge_plan_is_refused_within_the_memory_limit` and
`test_an_input_whose_share_no_server_accepts_is_refused_at_compilation` fail on 0.1.0. `ModelAdmissionTest` compares the
account with the allocator for 28 programs, and covers the graphs, the schedules and the input share at publication.
`DealerTest.PlanAboveTheMemoryLimitIsRefusedBeforeItIsBuilt` covers dealers.

## Transformers: the bound only for the node under construction

With dealers, `twinfer plan` gave ViT-Ti too low a limit, because it omitted the check of the plan. Adding that check showed the real
fault: ViT-S needed `memory_limit_mib = 27227` in both modes, eight times the bound of its plan. Each step below was counted with
`twinfer plan` on the same program.

| Account of ViT-S's plan, with dealers | MiB | Limit that the plan needs |
|---|---|---|
| The sum of all nodes' bounds, before anything is built | 3,403 | 27,227 |
| The built gates and stages, and the bound of the next node | 1,529 | 12,238 |
| Also the built chunks and dealer's actions, instead of their bound | 212 | 1,696 |

The first table rejected counting while building, since one node can take gigabytes. Checking a node's bound before it is lowered answers
that, and needs only one error path, in the loop over the nodes. A spline also reserves the splines that it builds beside its own.
The second row was a wrong guess at the cause: the gates were only half of it. With 64-bit words, the bound assumes a chunk for each block, and
the account had charged that bound for as long as the version was stored.

Four checks use the limit: the share's size, the plan, the schedules, and one scan. A server stops at the first, before it knows the others, so
it cannot name a sufficient limit. `publish` has the model, and computes that limit with the planner's function. Without dealers it names 6,381 MiB for ViT-S.
A pair with that limit held one bundle, peaked at 5.4 GiB, and gave the reference's results to `infer` and through a gateway.

The planner also sized every pool at the default of 48 bundles, which is eight minutes of ViT-S's capacity and gave a limit of 159,869 MiB. It now plans at most a
minute's bundles and at least 4, which gives 43,233 for 8 cores. That minute is a choice, and no load test has checked it. A dealer's default of 3,072 MiB could not hold
a large model's weight mask, and now follows the machine, as a server's does.
