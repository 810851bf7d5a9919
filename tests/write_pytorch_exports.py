"""Exports one network with both exporters of PyTorch, for test_pytorch_exporters. Needs torch and onnxscript.

Usage: write_pytorch_exports.py OUTPUT_DIRECTORY
"""

import sys
from pathlib import Path

import onnx
import torch
from compiler_fixtures import SIZE
from torch import nn
from torch.nn import functional


class Network(nn.Module):
    def __init__(self):
        super().__init__()
        self.stem = nn.Sequential(nn.Conv2d(3, 6, 3, padding=1), nn.BatchNorm2d(6), nn.ReLU6())
        self.branch = nn.Sequential(nn.Conv2d(6, 6, 3, groups=6), nn.LeakyReLU(0.1))
        self.transition = nn.Sequential(
            nn.BatchNorm2d(12), nn.ReLU(), nn.MaxPool2d(3, 2, ceil_mode=True), nn.AvgPool2d(3, 2, 1, True, False)
        )
        self.head = nn.Sequential(nn.Dropout(), nn.Linear(12 * 5 * 5, 3))
        self.pooled_head = nn.Linear(12, 3, bias=False)

    def forward(self, image):
        stem = self.stem((image - torch.tensor([0.4, 0.5, 0.6]).view(1, 3, 1, 1)) / 0.25)
        features = self.transition(torch.cat([stem, self.branch(functional.pad(stem, (2, 0, 1, 1)))], 1))
        pooled = functional.adaptive_avg_pool2d(features, 1).flatten(1) + features.mean((2, 3))
        return (self.head(features.view(features.size(0), -1)) + self.pooled_head(pooled)).softmax(1)


def remove_stack_traces(path):
    """They have the paths of the exporting machine."""
    model = onnx.load(path, load_external_data=False)
    for node in model.graph.node:
        for entry in [entry for entry in node.metadata_props if entry.key == "pkg.torch.onnx.stack_trace"]:
            node.metadata_props.remove(entry)
    onnx.save(model, path)


def write_exports(output_directory):
    torch.manual_seed(0)
    network = Network()
    for _ in range(20):
        network(torch.rand(4, 3, SIZE, SIZE))
    output_directory.mkdir()
    for exporter, options in {
        "torchscript": {"dynamo": False, "input_names": ["image"], "dynamic_axes": {"image": {0: "batch"}}},
        "dynamo": {"dynamo": True, "dynamic_shapes": ({0: "batch"},)},
    }.items():
        path = output_directory / f"{exporter}.onnx"
        torch.onnx.export(network.eval(), (torch.rand(2, 3, SIZE, SIZE),), path, **options)
        remove_stack_traces(path)


if __name__ == "__main__":
    write_exports(Path(sys.argv[1]))
