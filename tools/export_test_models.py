#!/usr/bin/env python3
"""Exports the networks of journal/measured-models.md to ONNX.

Needs torch, torchvision, timm, onnx, onnxruntime and pillow.
Example: tools/export_test_models.py --scans SCANS --output MODELS
SCANS holds train/<label>/ and test/<label>/ for the labels normal, bacterial and viral.

ResNet-18 and ResNet-50 have pretrained ImageNet weights, from Hugging Face. The others are trained on SCANS for a fixed
time or step count, because random weights hide quantization error. Those of FINE_TUNED_NAMES start from ImageNet
weights, and have one binary score per label. The U-Net learns which pixels of a blurred scan are bright. All take
3x224x224 pixels in [0, 1] and end in logits. Each export is compared with PyTorch.
Training uses bfloat16, which is slow on a CPU without instructions for it.

NAME.onnx comes from the TorchScript exporter, and NAME_dynamo.onnx from PyTorch's default one, which needs onnxscript.
"""

import argparse
import math
import sys
import time
from pathlib import Path

import onnxruntime
import timm
import torch
import torchvision
from torch import Tensor, nn
from torch.nn import functional
from train_demo_model import LABELS, augment_images, load_split

IMAGE_SIZE = 224
BATCH_SIZE = 16
PRETRAINED_NAMES = {"resnet18": "timm/resnet18.a1_in1k", "resnet50": "timm/resnet50.a1_in1k"}
FINE_TUNED_NAMES = {
    "resnet50_sigmoid": PRETRAINED_NAMES["resnet50"],
    "efficientnet_b0": "timm/efficientnet_b0.ra_in1k",
    "mobilenet_v3": "timm/mobilenetv3_large_100.ra_in1k",
    "convnext_tiny": "timm/convnext_tiny.fb_in1k",
    "vit_tiny": "timm/vit_tiny_patch16_224.augreg_in21k_ft_in1k",
    "vit_small": "timm/vit_small_patch16_224.augreg_in21k_ft_in1k",
    "vit_base": "timm/vit_base_patch16_224.augreg_in21k_ft_in1k",
    "swin_tiny": "timm/swin_tiny_patch4_window7_224.ms_in1k",
}
UNET_NAME = "unet"
# VGG-11 and SqueezeNet have no batch normalisation and diverge at the others' rate.
PEAK_LEARNING_RATES = {
    "resnet50_sigmoid": 3e-4,
    "efficientnet_b0": 3e-4,
    "mobilenet_v3": 3e-4,
    "convnext_tiny": 5e-5,
    "vit_tiny": 1e-4,
    "vit_small": 5e-5,
    "vit_base": 3e-5,
    "swin_tiny": 5e-5,
    UNET_NAME: 1e-3,
    "resnet34": 1e-3,
    "densenet121": 1e-3,
    "mobilenet_v2": 1e-3,
    "squeezenet1_1": 2e-4,
    "vgg11": 5e-5,
}


class NormalizedNetwork(nn.Module):
    """Subtracts ImageNet's channel means and divides by its deviations inside the graph."""

    def __init__(self, network: nn.Module) -> None:
        super().__init__()
        self.network = network
        self.mean = torch.tensor([0.485, 0.456, 0.406]).reshape(1, 3, 1, 1)
        self.deviation = torch.tensor([0.229, 0.224, 0.225]).reshape(1, 3, 1, 1)

    def forward(self, images: Tensor) -> Tensor:
        logits: Tensor = self.network((images - self.mean) / self.deviation)
        return logits


class UNet(nn.Module):
    """A ResNet-18 encoder, four bilinear decoder stages and a transposed convolution, for one mask."""

    def __init__(self) -> None:
        super().__init__()
        self.encoder = timm.create_model(f"hf_hub:{PRETRAINED_NAMES['resnet18']}", pretrained=True, features_only=True)
        self.stages = nn.ModuleList(
            nn.Sequential(
                nn.Conv2d(input_count, output_count, 3, padding=1),
                nn.BatchNorm2d(output_count),
                nn.ReLU(),
                nn.Conv2d(output_count, output_count, 3, padding=1),
                nn.BatchNorm2d(output_count),
                nn.ReLU(),
            )
            for input_count, output_count in ((768, 256), (384, 128), (192, 64), (128, 32))
        )
        self.head = nn.ConvTranspose2d(32, 1, 2, 2)

    def forward(self, images: Tensor) -> Tensor:
        *skips, features = self.encoder(images)
        for stage, skip in zip(self.stages, reversed(skips), strict=True):
            features = stage(torch.cat([functional.interpolate(features, scale_factor=2, mode="bilinear"), skip], 1))
        logits: Tensor = self.head(features)
        return logits


def compute_logits(network: nn.Module, gray_images: Tensor) -> Tensor:
    with torch.autocast("cpu", torch.bfloat16):
        logits: Tensor = network(gray_images.expand(-1, 3, -1, -1).contiguous(memory_format=torch.channels_last))
    return logits.float()


def train_network(network: nn.Module, name: str, arguments: argparse.Namespace) -> None:
    images, targets = load_split(arguments.scans / "train", IMAGE_SIZE)
    class_weights = len(targets) / (len(LABELS) * torch.bincount(targets))
    optimizer = torch.optim.AdamW(network.parameters(), weight_decay=0.05, fused=True)
    network.train()
    start_time = time.monotonic()
    step_count = 0

    def get_progress() -> float:
        if arguments.training_step_count:
            return float(step_count / arguments.training_step_count)
        return float((time.monotonic() - start_time) / arguments.training_duration_s)

    while (progress := get_progress()) < 1:
        warmup = min(1.0, 0.01 + progress / 0.15)
        optimizer.param_groups[0]["lr"] = PEAK_LEARNING_RATES[name] * warmup * (1 + math.cos(math.pi * progress)) / 2
        indices = torch.randint(len(images), (BATCH_SIZE,))
        batch = augment_images(images[indices])
        logits = compute_logits(network, batch)
        if name == UNET_NAME:
            masks = (functional.avg_pool2d(batch, 9, 1, 4) > 0.6).float()
            loss = functional.binary_cross_entropy_with_logits(logits, masks)
        elif name in FINE_TUNED_NAMES:
            findings = functional.one_hot(targets[indices], len(LABELS)).float()
            loss = functional.binary_cross_entropy_with_logits(logits, findings)
        else:
            loss = functional.cross_entropy(logits, targets[indices], class_weights, label_smoothing=0.05)
        optimizer.zero_grad()
        torch.autograd.backward(loss)
        optimizer.step()
        step_count += 1
    network.eval()
    print(f"{step_count} steps", file=sys.stderr)


def print_accuracy(network: nn.Module, scans: Path) -> None:
    images, targets = load_split(scans / "test", IMAGE_SIZE)
    with torch.no_grad():
        predictions = torch.cat([compute_logits(network, batch).argmax(1) for batch in torch.split(images, BATCH_SIZE)])
    print(f"test accuracy {(predictions == targets).float().mean():.1%}", file=sys.stderr)


def create_network(name: str, arguments: argparse.Namespace) -> nn.Module:
    if name in PRETRAINED_NAMES:
        return NormalizedNetwork(timm.create_model(f"hf_hub:{PRETRAINED_NAMES[name]}", pretrained=True)).eval()
    network: nn.Module
    if name == UNET_NAME:
        network = UNet()
    elif name in FINE_TUNED_NAMES:
        network = timm.create_model(f"hf_hub:{FINE_TUNED_NAMES[name]}", pretrained=True, num_classes=len(LABELS))
    else:
        network = torchvision.models.get_model(name, num_classes=len(LABELS))
    network = NormalizedNetwork(network)
    for module in network.modules():
        if isinstance(module, nn.Conv2d):
            module.weight.data = module.weight.data.contiguous(memory_format=torch.channels_last)
    train_network(network, name, arguments)
    if name != UNET_NAME:
        print_accuracy(network, arguments.scans)
    return network


def check_export(network: nn.Module, path: Path, scans: Path) -> None:
    """Exits if the logits of ONNX Runtime differ from PyTorch's. One version of its exporter wrote a wrong ResNet."""
    images = load_split(scans / "test", IMAGE_SIZE)[0][::20].expand(-1, 3, -1, -1).contiguous()
    with torch.no_grad():
        expected = network(images).numpy()
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = torch.get_num_threads()
    session = onnxruntime.InferenceSession(path, options)
    error = max(
        abs(session.run(None, {"image": image[None].numpy()})[0][0] - logits).max()
        for image, logits in zip(images, expected, strict=True)
    )
    print(f"largest logit difference from PyTorch: {error:.1e}", file=sys.stderr)
    if not error <= 1e-3:
        sys.exit(f"the logits of {path} differ from PyTorch's by {error}, expected at most 0.001")


def main() -> None:
    names = [*PRETRAINED_NAMES, *PEAK_LEARNING_RATES]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--scans", type=Path, required=True, help="directory with train/ and test/")
    parser.add_argument("--output", type=Path, required=True, help="directory for NAME.onnx")
    parser.add_argument("--models", nargs="+", choices=names, default=names, help="networks to export")
    parser.add_argument("--training-duration-s", type=float, default=180, help="per trained network")
    parser.add_argument("--training-step-count", type=int, help="replaces the duration, for repeatable weights")
    arguments = parser.parse_args()

    arguments.output.mkdir(parents=True, exist_ok=True)
    for name in arguments.models:
        print(name, file=sys.stderr)
        torch.manual_seed(0)
        network = create_network(name, arguments)
        for is_dynamo in (False, True):
            path = arguments.output / f"{name}{'_dynamo' * is_dynamo}.onnx"
            torch.onnx.export(
                network,
                (torch.zeros(1, 3, IMAGE_SIZE, IMAGE_SIZE),),
                path,
                input_names=["image"],
                output_names=["logits"],
                dynamic_axes=None if is_dynamo else {"image": {0: "batch"}, "logits": {0: "batch"}},
                opset_version=None if is_dynamo else 17,
                dynamo=is_dynamo,
                verbose=False,
            )
            check_export(network, path, arguments.scans)


if __name__ == "__main__":
    main()
