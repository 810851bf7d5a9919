# Floating-point, scikit-image and transposed pipelines

## The problem

Every input was rounded to 8 bits after each step, as Pillow and OpenCV do on 8-bit images. A vendor who trains with
TorchXRayVision, MONAI or a resize of tensors has another pipeline, and no flag could declare it. Without `--expected-scores`
nothing showed that. With it, the compiler refused and said that no common setting explains the difference.

The design study found it in ONNX Runtime, on 30 real scans: the rounding alone moved a score by over 0.01 on 10 (ResNet-18) and 21
(DenseNet-121), the lack of scikit-image's filter on 20 and 26, and a transposition moved it by 0.22 in the median.

The figures here are for the fine-tuned ResNet-18 on 60 scans: six full-size radiographs, and nine random crops of each. The vendor's side is
ONNX Runtime behind PyTorch 2.16, TorchXRayVision 1.5.7, scikit-image 0.26 and MONAI 1.6.2. The model was trained with none of these
pipelines. The CPU is Intel family 6 model 207, and was loaded.

## Which differences need a flag

The plan had three flags: bits, scikit-image's filter and the transposition. The libraries' source has further differences, so each
was measured alone, in float32.

| The vendor has | The nearest declaration without a new setting | Scans off by over 0.01; largest | So |
|---|---|---|---|
| A bilinear resize of tensors | 8 bits | 19; 0.028 | `--input-bits` |
| `XRayCenterCrop`, which starts at `length // 2 - side // 2` | `center-crop`, which starts one source pixel earlier for a quarter of all sizes | 9; 0.074 | `--resize xrv-center-crop` |
| `XRayResizer`, which pads with the level 127.5 | `--pad-level 128` | 0; 0.0003 | The level stays an integer |
| MONAI's `Resize`, which is adaptive average pooling | `opencv-area` | 38; 0.134 | `--resize-filter torch-area` |
| `ScaleIntensity` before the resize | `--normalize min-max`, which follows it | 39; 0.284 | `--equalize min-max` |

The guess that one source pixel of 1,500 cannot matter was wrong, and so was the guess that two filters named "area" are alike. With the three
planned flags, both libraries' users would still have been refused. scikit-image's default mode reflects, so it is a filter of its own.
These filters exist only in floating point, so they default to 12 bits.

## How the precision is kept

| Option | Verdict |
|---|---|
| Resize the decoded 8-bit image in floating point | A 12-bit DICOM file would still be rounded, and a filter without anti-aliasing does not average that out. Not built |
| A float image through all steps | 768 MiB for the largest colour file, and a second version of each decoder, crop and rotation. Not built |
| **A second plane of bytes, with each sample's fraction** | Chosen. The 8-bit samples keep their bits, so stored versions keep their inputs. Crops and rotations apply to both planes. It differs from the real libraries by at most 0.0003 in a score |

Decoders always write that plane for a gray file with more than 8 bits or a window, which saves a parameter through all of them. It costs
every model about 10 ms of CPU on a 12-bit DICOM file of 3,000 x 2,500 pixels.

| `reference` with the demo model on that file | CPU ms per file, in three alternating runs |
|---|---|
| Release 0.2.1 | 112, 103, 108 |
| 8 bits | 118, 147, 118 |
| 12 bits | 114, 130, 120 |
| `skimage` | 151, 152, 149 |
| `--transpose` | 163, 182, 164 |
| MONAI's pipeline | 225, 229, 227 |

The input's rounding now enters the error model, as it did for a per-image normalisation. So `--input-bits` is a minimum: for 12, the compiler chose 13.

## The transposition

| Option | Verdict |
|---|---|
| The client transposes the input, and transposes each map back | Results, overlays, the tensor interface and map regions each need the flag, and one that lacks it puts a finding on the other side. Not built |
| **The compiler transposes every kernel, window and bias** | Chosen. The program takes an upright image and gives upright maps, so no consumer of a map changed |

The manifest still has the flag, for two uses. The tensor interface takes the ONNX input, which is transposed. And Pillow rounds after its horizontal
pass, so the client resizes in the vendor's orientation. A Transpose in the graph uses the same function: the importer transposes the graph so far and
the axes of every live tensor, continues, and transposes back at the end.

## What it costs, and the result

Bytes per scan between the servers, each way, from `model inspect`. Errors are those of `reference` against the vendor's side.

| Pipeline | With dealers, MB | Without: online, offline MB | Flights without dealers | Off by over 0.01; largest |
|---|---|---|---|---|
| 8-bit Pillow | 20.33 | 43.43, 14.27 | 82 | 0 of 60; 0.0043 |
| 12 bits | 21.52 (+5.9%) | 45.44 (+4.6%), 14.62 (+2.4%) | 82 | 0 of 60; 0.0020 |
| TorchXRayVision | 21.52 | 45.44, 14.62 | 82 | 0 of 60; 0.0036 |
| MONAI | 22.32 | 48.10, 14.97 | 84 | 0 of 60; 0.0044. On 310 test scans: 0; 0.0084 |

The last model reached the limit of the 32-bit rings: its predicted miss rate is 2.3e-4, against 8e-6 for the others. It gets transposed images
that it was not trained on, which may make it more sensitive; that was not separated from the effect of its wider input.
On a pair without dealers, `infer` and a gateway with a 12-bit DICOM file equalled `reference` for the last three.

## Finding the cause

The search had 34 changes, and evaluated each hypothesis on six scans. The new settings add 15.

- A filter and its arithmetic are one change, since neither alone reduces the difference.
- A library's defaults are one step. A first version had TorchXRayVision's only together with its input range. For another range, the
  search then stopped at `center-crop`, with 0.037 left. Changes that the scans do not need are removed from the answer.
- The largest difference on some scans bounds that on all from below, so only the hypotheses that can still be the best get another scan.
  Equal inputs are evaluated once.
- The search continues beyond three steps while it improves. With three, it found a transposition and a range, but not the filter.

| Expected scores of 20 scans from | Release 0.2.1, core-s | Now, core-s |
|---|---|---|
| A resize of tensors | 92, and no cause | 8 |
| TorchXRayVision | | 8 |
| MONAI | | 10 |
| Random numbers, the worst case | 93 | 44 |

Each is one run. A wrong setting can also stay just within the tolerance on the vendor's few scans, and exceed it on others. So a difference above a
third of the tolerance starts the search too, and is refused only if a setting removes it. Noise, as from a GPU, passes.

## Two roundings that blocked correct pipelines

Once publication needed the comparison, every pipeline without a flag was a blocked vendor. A tester found two with the fine-tuned ResNet-18, both
answered by "No common setting explains it": DICOM values that `astype(np.uint8)` truncates (6 of 20 rows above the tolerance, one by 0.03), and
`cv2.INTER_CUBIC`, which opencv-python runs through Intel IPP (1 of 100 rows, by 0.012).

| Option | Verdict |
|---|---|
| Advise a larger `--tolerance` | Hospitals would get a difference that can be removed. It remains the advice for a rounding that no flag declares: three times the difference, which leaves the rest to the program |
| Advise `np.rint` or `setUseIPP(False)` | The scores would no longer be those of the pipeline that the vendor has validated |
| Make `opencv-cubic` follow IPP | It would change the inputs of stored versions, and builds without IPP would be refused instead |
| **`--truncate` and `--resize-filter opencv-cubic-ipp`, both in the search** | Chosen |

IPP's cubic filter is the floating-point one, rounded. On four radiographs, reduced and enlarged, OpenCV 5.1's own code differed from it in 0.6% to
3.3% of the pixels, and the rounded float32 result in at most 0.03%. Ties go to the even level: rounding them up changed 1% of the pixels of a reduction by 4.

Truncation uses the plane of fractions, so no decoder has a new parameter. But a level that is an integer must not come out one rounding error below
it, and a range that shares a factor with 255 gives many such levels. The DICOM table therefore snaps those, which changes no rounded sample.

On the tester's two files the search now names the flag. With it, the largest float32 difference is 1.2e-6 for the truncation, and 0.0007 for IPP,
whose near-ties still differ.
