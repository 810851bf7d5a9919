# No unchecked model reaches hospitals

## The problem

Two omissions of a vendor gave wrong scores after a warning only. The design study compiled a ResNet-18 on 16 low-contrast images, and it missed
the tolerance on 1 of 155 ordinary scans. And without `--expected-scores`, [wrong preprocessing](floating-point-inputs.md) moved scores by up to 0.68.

## The decision

Outside a local cluster, `publish` refuses a new model unless the compiler recorded 100 distinct calibration images and 20 conclusive expected scores.

| Question | Chosen | Lost |
|---|---|---|
| Who refuses | `publish`, which knows the cluster | The compiler: trials, tests and the demo need models of few images. The servers: they cannot verify either claim |
| Where the record is | The model file's header, in format 2 | The manifest: it is public, and it would change every version id |
| An exception for test fleets | None. They compile like a vendor | A flag, which would become the first answer to the refusal |
| What is local | Every server has a loopback address, both in the cluster file and after a node's overrides | The effective addresses alone: a tunnel would make a real cluster local |
| What is not new | A model whose recorded sharing is used again, or of whose recorded versions the cluster serves one | "Both parties hold it" would refuse the restoration of a lost share. "It has a publication record" would admit every model that had a local trial |

The check precedes the write of the publication record. Otherwise a second attempt would pass.

Sharings derive from the model's checksum, which was that of the whole file. It is now always computed over the encoding of format 1. So a file of
an earlier release keeps its version id, and so does a model that is compiled again with `--expected-scores` only. For the same reason a
version description has format 2 only if it has a new field.

The refusal must not block a vendor whose pipeline is right. That needed the [new preprocessing flags](floating-point-inputs.md), and the
comparison skips the check of a DICOM file's view, which only a hospital can approve.

## Which rows count

The first version took any passed row as evidence. A tester gave one row, of an image that already had the model's size, and declared the wrong
resize filter. No resize ran, the model was published, and it missed the tolerance on 3 of 6 original scans, by up to 0.022.

How well a row shows that error depends on its size. This is ResNet-18 with an input of 224 pixels in ONNX Runtime, with OpenCV's against Pillow's
bilinear filter, on 24 crops of six radiographs that were first resized to a square:

| Side of the file | Median and largest score difference | Rows above the tolerance of 0.01 |
|---|---|---|
| 200 | 0.0010, 0.0059 | 0 |
| 224 | 0, 0 | 0 |
| 256 | 0.0006, 0.010 | 1 |
| 336 | 0.0027, 0.011 | 2 |
| 448 | 0.0045, 0.015 | 4 |
| Original | 0.0109, 0.029 | 14 |

The three rows with a score above 0.99 differed by at most 0.0003 at every size.

| A row counts if | Verdict |
|---|---|
| Any resize runs | Lost. Data sets that are stored with 256 pixels would pass, and show a twentieth of the difference |
| Another filter moves its scores by the tolerance | Lost, and not built. A model that is insensitive to the filter could never be published |
| **Its input is distinct, both sides are at least twice the input's, its aspect ratio is another one, and its scores are not saturated** | Chosen. On a square file, stretching, cropping and padding are equal |

Twenty such rows are required: if one row in six shows the error, as at 448 pixels, all twenty miss it in 3% of the cases. A vendor who has only
small or square files scores enlarged or cropped copies. The compiler prints that remedy with the number of rows of each kind.
For the fine-tuned ResNet-18, 8 of 20 full-size files were saturated, so the manual now asks for about 50 rows.

## What it does not prove

The record counts images. It cannot tell that they are real or varied, and an enlarged copy has less detail than an original, so it shows less of a
wrong filter. PNG files show no wrong `--windowing`. The number 100 is the one below which the compiler already reported no accuracy; no experiment
chose it.
