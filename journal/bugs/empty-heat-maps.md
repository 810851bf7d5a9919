# Empty and nearly empty heat maps missed their tolerance

**Found by.** A reviewer of the [earlier fix](heat-map-precision.md) (a model). Our measurements for it found the first row.

| Symptom | Cause | Fix |
|---|---|---|
| An empty ReLU map was -5e-6 in every cell, in up to 554 of 600 scans | The bias correction of weight rounding also applied to the output's scale conversion | That conversion gets none, so 0 stays 0 |
| A Sigmoid map with two faint cells was off by 0.52 standard deviations | The precision followed the calibration's maps, and a minimum magnitude | Half of the backward passes lower the logits until the map is nearly empty. The minimum does not apply |

A Sigmoid's errors shrink with its cells, so a finite precision of the logits serves every such map. On nine small graphs and 600 scans,
5 maps missed before and none after, for up to 30% more bytes (median 5%).

## Where the rings are full

The first version refused a graph that cannot have this precision. The fine-tuned ResNet-18 with a steep 28x28 Sigmoid map, which
compiled before, then failed with a predicted miss rate of 0.08, although the compiler could add weight residuals to every layer. So the compiler
now repeats its search with the earlier rule, which doubles the compile time, and says so. This part is open: it needs rings above 32 bits.

We also built a refusal instead of the repeated search, and removed it. It refused an ordinary graph of a tester, with a Resize before its
Sigmoid. The fine-tuned ResNet-18 with a 7x7 Sigmoid map per class only just compiled, at a predicted miss rate of 2.7e-4 of the allowed 3e-4.
The vendor's remedy, a map of logits, is stretched between its extremes in an overlay, so an empty map would tint the image.

## A ReLU map has no fix

Let one of N cells be e, and the others 0. The tolerance is then about 0.15 e / sqrt(N). A program's outputs are multiples of a step q > 0,
so at e = q / 2 the error is at least e, whatever q is. The float32 graph has the same limit: the test's map has e = 1e-5, and a tolerance of
1e-7, which is one unit in the last place of the values from which that cell is computed.

Only the rate can change. On nine sparse ReLU maps and 600 scans:

| Variant | Maps that miss, of 5,400 |
|---|---|
| Before | 3,024, of which 15 are not empty |
| **Exact zeros** | 13 |
| Also without the minimum magnitude | 16, for up to 14% more bytes |

Refusing every map that ends in a ReLU would end the misses, and with them the usual form of a class activation map.

**Tests.** `test_empty_relu_map_is_exactly_zero` and `test_compiler_reports_imprecise_empty_maps`. A [floor](../heat-map-floor.md) later ended both open parts.
