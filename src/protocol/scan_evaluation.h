// One party's state for one scan. Intermediate tensors are allocated at their first use and wiped after their last.
#pragma once

#include <memory>

#include "base/buffer.h"
#include "protocol/bundle.h"
#include "protocol/range_sum.h"
#include "protocol/weights.h"

namespace twinfer::protocol {

class ScanEvaluation {
 public:
  // `input_share` has one element, modulo 2^32, per element of the program's input. `weights` belongs to the weight
  // mask for which the dealer generated `bundle`. See RangeSum for `range_key`.
  ScanEvaluation(std::shared_ptr<const PartyModel> model, std::shared_ptr<const OpenedWeights> weights,
                 BundleHalf bundle, RingArray input_share, const Seed& range_key);
  ~ScanEvaluation();

  // Runs each unit exactly once, after its dependencies. Thread-safe. `received` and `message` hold exactly the
  // messages of `units`, are 64-byte aligned, and are empty if the stage has none.
  void run_stage(StageIndex stage_index, ring::Range units, Bytes received, MutableBytes message);

  // This party's shares of all outputs, in order, each reduced to its output's ring, and then the
  // kRangeSumWordCount words of its RangeSum. Requires that every stage has run.
  RingArray get_output_share() const;
  // False once a tensor has changed between its write and its last use. That of an output, and of the RangeSum, is
  // get_output_share().
  bool has_intact_tensors() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace twinfer::protocol
