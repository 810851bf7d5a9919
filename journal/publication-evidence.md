# No unchecked model reaches hospitals

## The problem

Two omissions of a vendor gave wrong scores after a warning only. The design study compiled a ResNet-18 on 16 low-contrast images, and it missed
the tolerance on 1 of 155 ordinary scans. And without `--expected-scores`, [wrong preprocessing](floating-point-inputs.md) moved scores by up to 0.68.

## The decision

Outside a local cluster, `publish` refuses a new model unless the compiler recorded 100 distinct calibration images and passed expected scores.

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

## What it does not prove

The record counts images. It cannot tell that they are real or varied, or that the expected scores come from files at their original size.
The number 100 is the one below which the compiler already reported no accuracy; no experiment chose it.
