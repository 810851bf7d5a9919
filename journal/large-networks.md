# Large networks: where the time goes, and which exports compile

All runs here, except the one on an idle pair, are single ones on shared Zen 5 cores with a load average of 60 to 130. CPU times and counts hold; no wall time is a latency.

## Where a scan's time goes

On an idle Zen 5 pair of `97ae2e21` with 14 cores per server and 1 Gbit/s, ConvNeXt-T took 10.85 and 10.87 s, and 10.9 s through a gateway, with exact results (`bench/pair/idle_scans.py`). Its pool had two bundles and no
further triples. **The idle latencies of ViT-S and ViT-B are still unmeasured.** With that pool, limits of 130 and 190 s around the script ended their runs, at an unrecorded stage. With the default pool, ViT-S's was
still filling after 230 s. An earlier attempt on another idle machine ended in its set-up after 15 minutes, without
output. It trained the models there in bfloat16, which is very slow without instructions for it; that is the likely cause, and was not confirmed.

The table is counted by `twinfer model inspect --server-cores 14 --instruction-set avx512`, without dealers, at 30 ms and 1 Gbit/s. A flight takes 15 ms, and
125 MB a second. No schedule of these plans beats the larger of the two columns, and one without any overlap takes their sum and the CPU time.

| Model | Flights; s | Online MB; s | Generation MB | Predicted s | Goal s | Bundle GB |
|---|---|---|---|---|---|---|
| U-Net | 109; 1.6 | 91; 0.7 | 22 | 2.2 | 3.5 | 0.24 |
| MobileNetV3-L | 426; 6.4 | 242; 1.9 | 58 | 7.8 | | 0.69 |
| EfficientNet-B0 | 537; 8.1 | 586; 4.7 | 119 | 11.2 | 14 | 1.61 |
| ConvNeXt-T | 484; 7.3 | 496; 4.0 | 242 | 10.0 | 14 | 1.33 |
| ViT-S/16 | 745; 11.2 | 657; 5.3 | 448 | 14.8 | 20 | 1.77 |
| ViT-B/16 | 797; 12.0 | 1,251; 10.0 | 907 | 18.8 | 30 | 3.36 |

Waiting for flights is the largest part of each. One ViT-S scan on the loaded machine, with a pool of one bundle, took 21.2 s. Meanwhile each server sent 674 MB and used
12.1 core-s, which is 0.9 s of 14 cores; with the refill it was 1,108 MB and 42.5 core-s. So the gates' flights stand in the way, and not the CPU.

One suspect is untested: a refill is spread over at most 3 s, so a transformer's 448 to 907 MB are not paced at all and share the link with the scan that caused them.

## Default settings

Each model was published to a local pair with a gateway and no further setting, which gives each server about 42 GiB. A scan went to the gateway at once, while the pool was empty.
Each result equalled the reference. The peaks are those until that result, and not of a full pool.

| Model | Peak GiB of a server |
|---|---|
| ConvNeXt-T | 10.5 |
| ViT-S/16 | 12.2 |
| ViT-B/16 | 17.9 |
| ViT-B/16, with two dealers | 19.0, and 1.3 for a dealer |

The limits that stood in the way of smaller machines are in [Bounding a plan's memory](plan-memory.md).

## Accuracy and compile time

The models were fine-tuned for only 18 to 80 steps, and calibrated on 128 scans. The errors are the largest against ONNX Runtime, by `bench/scan/accuracy.py`; the U-Net's
is that of its worst pixel against the float graph, by `model compare`. No test scan was out of range. The U-Net and ViT-S were compiled before the kernels below.

| Model | Compile core-s | 310 test scans | Perturbed copies (count) | With devices (count) | Copies out of range |
|---|---|---|---|---|---|
| MobileNetV3-L | 200 | 0.0023 | 0.0045 (400) | 0.0025 (200) | 0 |
| EfficientNet-B0 | 380 | 0.0077 | 0.0058 (400) | 0.0043 (200) | 28 |
| ConvNeXt-T | 576 | 0.0028 | 0.0065 (200) | 0.0027 (100) | 0 |
| ViT-S/16 | 539 | 0.0058 | 0.0060 (200) | 0.0023 (100) | 0 |
| ViT-B/16 | 1,625 | 0.0034 | 0.0036 (100) | 0.0023 (50) | 0 |
| U-Net | 459 | 0.0062 | | | |

ViT-B's CPU time is a third of 5 minutes on 16 cores, but no compilation was timed on 16 idle cores.

In a profile of MobileNetV3's compilation, a smooth activation's values and slopes took 24%, packing the matrix products' operands 14%, and the ranges' peaks 6%: all were scalar or SSE2.
They and the depthwise products now use the CPU's vectors, and a convolution builds its patches in strips of 480 positions. That compilation went from 138 to 117 core-s,
in one run each. The changes were not timed apart.

## The vendors' architectures

The trial's 29 exports have random weights, and batch statistics from 4 images. Each was calibrated on 8 scans, so its accuracy rests on the compiler's own prediction and on
2 held-out images with 6 copies. The CPU time did not suffice for the large ones at their usual sizes. **23 compile, 10 of them only shown at a smaller size, against a goal of 25.**

| Exports | Result |
|---|---|
| ResNet-18, both DenseNet-121, JF Healthcare, Xception, MobileNetV3, Swin-T, MONAI's U-Net, both ensembles, the flip average, both embeddings | Compile at their usual sizes, in 86 to 2,150 core-s |
| Both ResNet-50 and SE-ResNeXt-50 at 192; the one-label ResNet-18 and ResNet-34 with maps at 256; Inception-ResNet-v2 at 171; ConvNeXt-T and the ResNet-34 U-Net at 160; SigLIP-B at 96 | Compile. The usual sizes were not run |
| RAD-DINO | Compiles at 98. At its usual 518 it is refused at once, for 1.9e9 tensor elements |
| EfficientNet-B0; PSPNet at 96 | Refused after 300 and 1,260 core-s: the rings are too narrow. The error now names a reachable tolerance, 0.038 for PSPNet |
| EfficientNetV2-S at 160 | Refused likewise, after 420 core-s |
| RetinaNet; two views; metadata | Refused at once: joined anchors, and a second input |

These random networks are unstable in float32. On 8 ordinary scans, the largest logit of EfficientNet-B0 ranges from 1.6 to 52, and that of EfficientNetV2-S from 1.6 to 218, whereas the fine-tuned
EfficientNet-B0 compiles. JF Healthcare is refused for its precision at 192 pixels, and compiles at 512. Only calibration shows this, so such a refusal takes minutes.

| Tried | Result |
|---|---|
| Leaving outlying copies out of the ranges for ReLU networks too | PSPNet's predicted miss rate stayed at 0.066. Removed |
| A mask without an activation, for an image output with `--output-activation none` | Not built: its area and overlay need a threshold, which is 0 for logits and 0.5 for probabilities. Such an output is a heat map, and up to 64 heat maps may now have 2^20 cells |
