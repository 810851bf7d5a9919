// The sequential plaintext evaluation that defines every scan's result.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "model/bounds.h"
#include "model/program.h"
#include "ring/convolution.h"

namespace twinfer::model {

// The limits of a Requantize that the float model lacks and that an input can reach.
struct RangeChecks {
  bool checks_lower = false;  // floor(x / 2^shift) < minimum
  bool checks_upper = false;  // floor(x / 2^shift) >= minimum + 2^activation_bits
};

// A lower limit of 0 is a ReLU's.
inline RangeChecks get_range_checks(const Requantize& requantize) {
  const bool is_checked = !requantize.is_unclamped && !requantize.is_clip;
  return {.checks_lower = is_checked && requantize.minimum != 0,
          .checks_upper = is_checked && !requantize.has_narrow_input};
}

struct Evaluation {
  std::vector<int64_t> logits_fixed_point;
  // The elements of all Requantize and Spline nodes that reach a checked limit. Each can be an error of any size
  // against the float model.
  size_t clamped_count = 0;

  // The bit that the servers compute beside the logits. If it is set, no score may be shown.
  bool is_out_of_range() const { return clamped_count > 0; }
};

// Immutable and thread-safe. Keeps no reference to its arguments. One evaluation runs on the calling thread.
class Evaluator {
 public:
  // Validates the program, and proves from the weights that arithmetic in its words equals integer arithmetic.
  static Result<Evaluator> create(const Program& program, const Parameters& parameters);

  // The fixed-point logits for an input in two's complement. Fails if a value is outside its declared width.
  Result<std::vector<int64_t>> evaluate_scan(std::span<const uint32_t> input) const;

  // The same evaluation, which also counts the clamped activations. Any `visit_gate` gets the hull of the results of
  // each node that has a declared range.
  using GateVisitor = std::function<void(TensorIndex, Interval)>;
  Result<Evaluation> evaluate_with_clamp_count(std::span<const uint32_t> input,
                                               const GateVisitor& visit_gate = nullptr) const;

  // The same evaluation, but returns every node's tensor modulo 2^32.
  Result<std::vector<RingArray>> evaluate_tensors(std::span<const uint32_t> input) const;

 private:
  template <ring::RingWord Word>
  struct PreparedNode {
    std::optional<ring::BasicConvolution<Word>> convolution;
    SecretArray<Word> bias;
  };

  Evaluator() = default;
  template <ring::RingWord Word>
  void prepare_nodes(const Parameters& parameters);
  template <ring::RingWord Word>
  Result<std::vector<RingArray>> evaluate_nodes(const std::vector<PreparedNode<Word>>& nodes,
                                                std::span<const uint32_t> input, bool keeps_all_tensors,
                                                size_t& clamped_count, const GateVisitor& visit_gate = nullptr) const;

  Program program_;
  std::variant<std::vector<PreparedNode<uint32_t>>, std::vector<PreparedNode<uint64_t>>> nodes_;
  // By tensor, the last node that reads it. Past the last node for an output.
  std::vector<TensorIndex> last_consumers_;
};

}  // namespace twinfer::model
