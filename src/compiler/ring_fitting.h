// Turns a bit allocation into a model whose rings provably hold every value.
#pragma once

#include "compiler/headroom.h"
#include "compiler/quantizer.h"

namespace twinfer::compiler {

inline int get_max_accumulator_bits(int max_ring_bits) { return max_ring_bits - kMinGateHeadroomBits; }

// Sets every limit but the tolerance and the error factor. Widens `ranges` as fit_headroom_bits() does.
AllocationLimits fit_allocation_limits(const Graph& graph, const model::Manifest& manifest,
                                       const Sensitivity& sensitivity, Ranges& ranges, double max_variance_growth,
                                       int max_ring_bits);

// Lowers the limit of each accumulator whose proved ring is too wide, until all fit. Sets `allocation`.
Result<QuantizedGraph> fit_rings(const Graph& graph, const Ranges& ranges, const Sensitivity& sensitivity,
                                 std::span<const int> guard_bits, AllocationLimits& limits, BitAllocation& allocation);

// `manifest` lacks only the program and the output scales.
Result<model::CompiledModel> assemble_model(const Graph& graph, const model::Manifest& manifest,
                                            QuantizedGraph quantized);

}  // namespace twinfer::compiler
