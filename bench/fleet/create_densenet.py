"""Writes DenseNet-121 with random weights to ONNX, for benchmarks on machines without PyTorch.

A scan's cost depends on the weights only through the bit widths. tools/export_test_models.py writes a trained network.
Example: scripts/bench fleet/create_densenet.py densenet121.onnx
"""

import argparse
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from onnx import TensorProto, helper, numpy_helper

BLOCK_LAYER_COUNTS = (6, 12, 24, 16)
GROWTH_CHANNEL_COUNT = 32
LABEL_COUNT = 3


class GraphBuilder:
    def __init__(self) -> None:
        self.generator = np.random.default_rng(0)
        self.nodes: list[onnx.NodeProto] = []
        self.initializers: list[TensorProto] = []

    def add_node(self, operator: str, inputs: list[str], **attributes: Any) -> str:
        name = f"node{len(self.nodes)}"
        self.nodes.append(helper.make_node(operator, inputs, [name], name, **attributes))
        return name

    def add_weights(self, shape: tuple[int, ...], mean: float, deviation: float) -> str:
        name = f"weights{len(self.initializers)}"
        values = self.generator.normal(mean, deviation, shape).astype(np.float32)
        self.initializers.append(numpy_helper.from_array(values, name))
        return name

    def add_convolution(self, tensor: str, input_count: int, output_count: int, size: int, stride: int = 1) -> str:
        weights = self.add_weights((output_count, input_count, size, size), 0, (2 / input_count) ** 0.5 / size)
        return self.add_node("Conv", [tensor, weights], pads=[size // 2] * 4, strides=[stride] * 2)

    def add_activation(self, tensor: str, channel_count: int) -> str:
        """A batch normalisation near the identity, and a ReLU."""
        parameters = [self.add_weights((channel_count,), mean, 0.05) for mean in (1, 0, 0, 1)]
        return self.add_node("Relu", [self.add_node("BatchNormalization", [tensor, *parameters])])


def build_model() -> onnx.ModelProto:
    graph = GraphBuilder()
    channel_count, bottleneck_count = 2 * GROWTH_CHANNEL_COUNT, 4 * GROWTH_CHANNEL_COUNT
    tensor = graph.add_activation(graph.add_convolution("image", 3, channel_count, 7, 2), channel_count)
    tensor = graph.add_node("MaxPool", [tensor], kernel_shape=[3, 3], strides=[2, 2], pads=[1] * 4)
    for block_index, layer_count in enumerate(BLOCK_LAYER_COUNTS):
        for _ in range(layer_count):
            branch = graph.add_activation(tensor, channel_count)
            branch = graph.add_convolution(branch, channel_count, bottleneck_count, 1)
            branch = graph.add_activation(branch, bottleneck_count)
            branch = graph.add_convolution(branch, bottleneck_count, GROWTH_CHANNEL_COUNT, 3)
            tensor = graph.add_node("Concat", [tensor, branch], axis=1)
            channel_count += GROWTH_CHANNEL_COUNT
        tensor = graph.add_activation(tensor, channel_count)
        if block_index < len(BLOCK_LAYER_COUNTS) - 1:
            tensor = graph.add_convolution(tensor, channel_count, channel_count // 2, 1)
            tensor = graph.add_node("AveragePool", [tensor], kernel_shape=[2, 2], strides=[2, 2])
            channel_count //= 2
    tensor = graph.add_node("Flatten", [graph.add_node("GlobalAveragePool", [tensor])])
    weights = graph.add_weights((channel_count, LABEL_COUNT), 0, channel_count**-0.5)
    logits = graph.add_node("Gemm", [tensor, weights])
    inputs = [helper.make_tensor_value_info("image", TensorProto.FLOAT, [1, 3, 224, 224])]
    outputs = [helper.make_tensor_value_info(logits, TensorProto.FLOAT, [1, LABEL_COUNT])]
    proto = helper.make_graph(graph.nodes, "densenet121", inputs, outputs, graph.initializers)
    return helper.make_model(proto, opset_imports=[helper.make_opsetid("", 17)], ir_version=8)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output", type=Path)
    onnx.save(build_model(), parser.parse_args().output)
