"""Smooth activations as exporters spell them, up to opset 17."""

import math

# A nested tuple is an operator and its operands, a number is a constant, and "x" is the input.
CUBIC = ("Add", "x", ("Mul", 0.044715, ("Mul", "x", ("Mul", "x", "x"))))
EXPRESSIONS = {
    "silu": ("Mul", "x", ("Sigmoid", "x")),
    "silu_by_division": ("Div", "x", ("Add", 1, ("Exp", ("Neg", "x")))),
    "quick_gelu": ("Mul", ("Sigmoid", ("Mul", "x", 1.702)), "x"),
    "gelu": ("Mul", ("Mul", "x", ("Add", ("Erf", ("Div", "x", math.sqrt(2))), 1)), 0.5),
    "gelu_with_halved_input": ("Mul", ("Mul", "x", 0.5), ("Add", 1, ("Erf", ("Mul", "x", math.sqrt(0.5))))),
    "tanh_gelu": ("Mul", 0.5, ("Mul", "x", ("Add", 1, ("Tanh", ("Mul", math.sqrt(2 / math.pi), CUBIC))))),
    "hard_swish": ("HardSwish", "x"),
    "hard_swish_by_gate": ("Mul", "x", ("HardSigmoid", "x")),
    "hard_swish_by_clip": ("Div", ("Mul", "x", ("Clip", ("Add", "x", 3), 0, 6)), 6),
    "hard_sigmoid": ("HardSigmoid", "x"),
    "sigmoid": ("Sigmoid", "x"),
    "tanh": ("Tanh", "x"),
    "softplus": ("Softplus", "x"),
    "mish": ("Mul", "x", ("Tanh", ("Softplus", "x"))),
    "elu": ("Elu", "x"),
    "selu": ("Selu", "x"),
    "celu": ("Celu", "x"),
    "absolute": ("Abs", "x"),
    "square": ("Mul", 0.25, ("Pow", "x", 2)),
}
ACTIVATION_NAMES = list(EXPRESSIONS)


def add_expression(builder, expression, tensor):
    if isinstance(expression, tuple):
        operator, *operands = expression
        return builder.add_node(operator, *(add_expression(builder, operand, tensor) for operand in operands))
    return tensor if expression == "x" else builder.add_constant(expression)


def add_activation(builder, name, tensor):
    return add_expression(builder, EXPRESSIONS[name], tensor)
