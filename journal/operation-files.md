# One file per operation and layer

## Problem

`MaxPool` appeared in 23 product files of 0.2.1. `model` and `protocol` tested an operation's type on 45 lines, which still compiled if a new
type was forgotten, and then gave it no weights, no flights or the memory bound of another operation. `nonlinear_steps.cc` branched on the mode
in eight places. Three new operations are planned.

## Options

| Option | Result |
|---|---|
| One visitor per concern, as the validator and the evaluator had | Exhaustive, but an operation stays spread over five files per layer |
| A class template with declared methods, specialised per operation | A forgotten method is a link error, which names no source line |
| A virtual `Operation` base class instead of the variant | Programs would lose their value semantics, and `model` would have to know the lowering |
| **An abstract class template per layer, one implementation per file, found by an overload in `std::visit`** | Chosen. A missing operation has no overload, and a missing method leaves its class abstract |

`model::Definition` validates, sizes, stores, bounds and evaluates. `protocol::OperationLowering` gives the widths, the nominal flights, the memory bound and the
steps. `GateBackend` has three implementations, and `PlanBuilder` selects one.

The type tests that remain ask about a particular neighbour, such as whether a pool follows a `Requantize`. For any other operation the answer is
no, which costs bytes and never exactness.

The known-answer digests did not change. `OperationTest` runs each operation on each backend, and pins its flights and bytes.

## 64-bit words

`Program::word_bits` may be 64, which allows rings of up to 56 bits. The upper 32 bits of parameters and shares are separate arrays, so code that needs only the
low words reads them in place; arrays of `uint64_t` would have needed a copy for every narrow kernel. Weights, activations and outputs keep at most 32 bits,
so the proof's 128-bit sums and the client are unchanged. The seed of a sharing covers `word_bits`: one seed for both widths would give a server weights, as
the design study's review showed.

The plaintext evaluator, the files and the [triples](wide-triples.md) take such a program. The gates do not, so `create_plan()` refuses it, and the compiler emits none.

## Not moved

The compiler's `GraphNode` still has the fields of all kinds.
