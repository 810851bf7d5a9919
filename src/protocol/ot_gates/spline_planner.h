// Chooses the form of a spline gate that costs least. Thread-safe. The carries' costs are cached by width.
#pragma once

#include "protocol/ot_gates/spline_gate.h"

namespace twinfer::protocol {

// What a spline gate adds to a scan's flights, unless it is long or short.
inline constexpr unsigned kNominalSplineLevelCount = 5;

// The digits that cost least with this number of levels. Nothing if every candidate exceeds the pads.
std::optional<WindowDigits> choose_window_digits(const WindowFields& fields, unsigned level_count,
                                                 const CostWeights& weights);

SplineForm choose_spline_form(const SplineGateDescription& description, const CostWeights& weights);

// An upper bound on OtGate::get_memory_bytes() in any form.
size_t bound_spline_gate_bytes(const model::Spline& spline);

// Requires a valid spline.
std::shared_ptr<const OtGate> create_ot_spline_gate(const model::Spline& spline, unsigned output_bits,
                                                    GuardBit guard_bit = GuardBit::kAbsent,
                                                    const CostWeights& weights = {});

}  // namespace twinfer::protocol
