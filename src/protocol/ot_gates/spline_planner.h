// Chooses the form of a spline gate that costs least. Thread-safe. The carries' costs are cached by width.
#pragma once

#include "protocol/ot_gates/spline_gate.h"

namespace twinfer::protocol {

// What a spline gate adds to a scan's flights, unless it is long or short.
inline constexpr unsigned kNominalSplineLevelCount = 5;

// The digits that cost least with this number of levels. Nothing if every candidate exceeds the pads.
std::optional<WindowDigits> choose_window_digits(const WindowFields& fields, unsigned level_count,
                                                 const CostWeights& weights);

// The feasible forms of one gate, with their costs.
class SplineOptions {
 public:
  SplineOptions(const SplineGateDescription& description, const CostWeights& weights);

  // Per element, of the cheapest form within `level_count` levels, if the gate pays for that many. Nothing if there is
  // no such form.
  std::optional<uint64_t> weigh_levels(unsigned level_count) const;
  // Requires such a form.
  SplineForm choose_form(unsigned level_count) const { return find_cheapest(level_count)->form; }

 private:
  struct Option {
    SplineForm form;
    GateUsage usage;
  };

  const Option* find_cheapest(unsigned level_count) const;

  CostWeights weights_;
  std::vector<Option> options_;
};

// Gates that run in the same flights, of which the longest delays the scan.
struct ParallelSpline {
  SplineOptions options;
  size_t block_count = 1;
};
unsigned choose_spline_level_count(std::span<const ParallelSpline> gates);

// For a gate by itself.
SplineForm choose_spline_form(const SplineGateDescription& description, const CostWeights& weights);

// An upper bound on OtGate::get_memory_bytes() in any form.
size_t bound_spline_gate_bytes(const model::Spline& spline);

// Requires a valid spline.
std::shared_ptr<const OtGate> create_ot_spline_gate(const model::Spline& spline, unsigned output_bits,
                                                    GuardBit guard_bit = GuardBit::kAbsent,
                                                    const CostWeights& weights = {});

}  // namespace twinfer::protocol
