# Accuracy and single scans of the test models

These runs check the compiler on whole networks. They are of the builds up to `8d5ae15f`.

## Accuracy

```
tools/export_test_models.py --scans SCANS --output MODELS --training-duration-s 150
scripts/bench scan/accuracy.py MODEL.onnx MODEL.twm --scans SCANS/test --work-directory WORK --seed 8
```

All inputs are 224x224, and all models have three labels and were trained on 4,358 chest X-rays. The fine-tuned ones
started from `timm/resnet18.a1_in1k` (one epoch) and `timm/resnet50.a1_in1k` (552 steps, with a sigmoid head). The chest
ResNet-18 was trained for 19 epochs, and the last three for 150 s each. Each was compiled with the default settings on
128 scans, on a shared AMD Zen 5 virtual machine.

[The cost model's entry](cost-model.md#the-prices) has the flights and bytes. The errors are the largest of any score against ONNX Runtime: on 310 other
scans, on 2,000 copies with perturbations that calibration does not use, and on 1,000 with drawn implants and tubes. The
last three models had 600 and 300 copies. None of these scans exceeded a range.
MobileNetV2 was compiled with an earlier allocation of bit widths.

| Model | Compile core-s | Predicted miss rate | Error: ordinary | Perturbed | Devices |
|---|---|---|---|---|---|
| ResNet-18, chest, 1 channel | 167 | 9e-6 | 0.0040 | 0.0046 | 0.0046 |
| ResNet-18, fine-tuned | 186 | 9e-6 | 0.0035 | 0.0079 | 0.0056 |
| ResNet-50, fine-tuned | 375 | 3e-4 | 0.0065 | 0.0082 | 0.0065 |
| ResNet-34 | 281 | 9e-6 | 0.0043 | 0.0057 | 0.0049 |
| MobileNetV2 | 96 | 9e-6 | 0.0049 | 0.0050 | 0.0043 |
| DenseNet-121 | 546 | 7e-6 | 0.0020 | 0.0037 | 0.0023 |

These were fine-tuned from ImageNet for a few minutes, ViT-B for only 23 steps, and compiled on a loaded Intel family 6 machine. The copies are 400 and 200;
half as many for ConvNeXt and ViT-S, and a quarter for ViT-B. The U-Net's error is that of its worst pixel. EfficientNet put 12 of its 600 copies out of range, all with
posterization or dead pixels, and no other scan was.

| Model | Compile core-s | Predicted miss rate | Error: ordinary | Perturbed | Devices |
|---|---|---|---|---|---|
| EfficientNet-B0 | 799 | 3e-4 | 0.0063 | 0.0055 | 0.0083 |
| MobileNetV3-L | 194 | 3e-4 | 0.0080 | 0.0068 | 0.0049 |
| ConvNeXt-T | 1,098 | 1e-5 | 0.0036 | 0.0045 | 0.0029 |
| ViT-Ti/16 | 387 | 1e-5 | 0.0043 | 0.0053 | 0.0054 |
| ViT-S/16 | 711 | 1e-5 | 0.0030 | 0.0032 | 0.0031 |
| ViT-B/16 | 3,336 | 9e-6 | 0.0037 | 0.0040 | 0.0063 |
| U-Net on ResNet-18 | 618 | 6e-6 | 0.0066 | | |

Seven layers of the ResNet-50 need a second convolution. It responds so strongly to bright tubes that 1 of 500 further
scans with drawn tubes exceeded a range in another compilation.

`scripts/bench pair/models.py --scans SCANS --work-directory WORK MODELS/*.onnx` compares each model's predicted latency with a local
pair at 30 ms and 1 Gbit/s.

## Single scans

```
scripts/bench pair/idle_scans.py --scans SCANS/test --server-cores 14 MODELS/*.twm
```

Without dealers, at 30 ms and 1 Gbit/s. The bytes and the CPU time are each server's per scan, and include generation. The first rows are three scans on an idle
Zen 3 with 14 cores per server, with the compiled programs and zero weights. Their memory is that of a default pool under a limit of about 42 GiB.
The others ran with a pool of one bundle on four loaded Intel family 6 cores, so they have no measured latency.

| Model | Predicted s | Measured s | MB each way | Core-s | Peak GiB (bundles) |
|---|---|---|---|---|---|
| U-Net on ResNet-18 | 2.2 | 2.38 to 2.42 | 147 | 6.2 | 15.2 (48) |
| MobileNetV3-L | 6.3 | 7.11 to 7.13 | 283 | 10.3 | 24.9 (36) |
| EfficientNet-B0 | 11.0 | 12.5 to 13.0 | 704 | 36.2 | 28.9 (13) |
| ConvNeXt-T | 10.1 | | 907 | 23.5 | 6.0 (1) |
| ViT-S/16 | 14.8 | | 1,127 | 35.0 | 6.9 (1) |
| Swin-T, random weights | 14.7 | | 1,307 | 36.7 | 6.9 (1) |
| ViT-B/16 | 20.3 | | 2,510 | 67.0 | 13.9 (1) |

Compiling takes 0.5 to 3 GB of memory on 4 to 6 cores, and ViT-B at least 4.5. More cores use up to an eighth of the machine's memory more.
A server stores at most a sixth of its `memory_limit_mib` in shares, at 4 bytes
per weight, so VGG-11 needs about 3 GiB. `twinfer plan` gives the limit for a full pool,
and a refused publication names the least one: about 3,900 for DenseNet-121 without dealers.
