# An output's kind and position follow from the graph

## Problem

The client applies a final Sigmoid or Softmax. If anything but a selection follows it, the servers do, and the output then looked like logits.
The compiler advised a second activation, or made a mask a heat map. `model compare` shares the importer, so it agreed.

## The kind

| Option | Outcome |
|---|---|
| A list of the ONNX operators that may follow an activation | Rejected. It misses a Sigmoid that is spelled with `Exp`, a blur by a convolution and a HardSigmoid, and takes `255 * p` for a probability |
| The values on the calibration scans | Rejected. A mask of a finding that calibration lacks is constant on them |
| **Intervals on the float graph** | Chosen. An output has probabilities if it follows saturating functions and provably stays from 0 to 1 |

Intervals alone bound the sum of two Softmax classes by 2, so `value_ranges.cc` also keeps each tensor as a linear form of probabilities whose sum is at most 1.
An image that follows an activation without such a proof is refused, unless `--output-activation` makes it a heat map. A Clip from 0 to 1 gives the proof.

The manifest's `is_activated_by_servers` tells the client, which then clamps the values, and counts and tints them as probabilities. Only such a description needs format 3,
so other new models work with clients of 0.3.0.

## The position

A cell's receptive field is exact for one path. A decoder merges paths whose centres differ by up to half the coarsest stride, and training aligns their sum with the image.
So `map_geometry.cc` also tracks what each tensor *covers* if strides and resizes keep the image's edges. Only crops, pads, rolls and windows that lose positions change that.
A decoder's map, and a mask of the input's size, take the coverage of their finest paths: the whole input if it lies between their offsets, and otherwise their midpoint. Other maps keep their receptive fields.

| Rejected option | Why |
|---|---|
| The whole input if `cell_count * step` is its size, and otherwise the receptive field | A shift keeps that product, and the receptive field puts a cropped U-Net 15.5 pixels off |
| A tolerance of the coarsest stride | It hides a crop of 8 pixels in a network with the stride 32 |

Branches with a gap of more than two of the coarsest cells between their coverages have no position, unless a finer path joins them.

## Stored versions

A manifest now names its compiler's release. Without one, `has_miscompiled_map()` reads the whole program: a map is withheld if every path to it ends in a saturating spline,
its ring proves that its values are within ±2, and it has an activation or would now be a mask. [A sum of Softmax classes and a HardSigmoid](bugs/stored-map-is-misjudged.md) have their own traces. The spline alone would also condemn `Sigmoid(8 * Tanh(x))`, whose factor is a secret weight.
A wrong region and a lost Clip leave no such trace. `model compare` now imports the graph correctly, and also fails if a map's kind or region differs from the manifest's.

Refusing every version without a release would stop each hospital at its upgrade, for bugs that most models lack, so we did not.
