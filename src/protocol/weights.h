// One party's weights, and the opening of F = W - B. A weight mask B covers one fixed W in one opening.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/random.h"
#include "model/digest.h"
#include "model/program.h"
#include "protocol/plan.h"
#include "ring/convolution.h"
#include "ring/prg.h"

namespace twinfer::protocol {

// A plan and one party's parameter shares. Immutable and thread-safe.
class PartyModel {
 public:
  // `shares` has the sizes that the plan's program declares.
  PartyModel(std::shared_ptr<const Plan> plan, model::Parameters shares);

  const Plan& get_plan() const { return *plan_; }
  const model::Parameters& get_shares() const { return shares_; }
  // Copies a weight layer's W_i from `first_index` on, and zeros after the last. 64-bit words need high words.
  template <ring::RingWord Word>
  void load_weights(size_t layer_index, size_t first_index, std::span<Word> output) const;
  size_t get_share_bytes() const;
  // Whether the shares still have the checksums that they had at the construction.
  bool has_intact_weights() const;
  bool has_intact_biases() const;

 private:
  std::shared_ptr<const Plan> plan_;
  model::Parameters shares_;
  uint64_t weight_checksum_;
  uint64_t bias_checksum_;
};

// For each of Plan::weight_layers: both parties write and exchange the messages of all units, then finish the layer.
// Calls for different layers, or for disjoint units, may run concurrently. A write and a receive are independent of
// each other. The seed of B is erased once every unit is written and received.
class OpenedWeights {
 public:
  OpenedWeights(std::shared_ptr<const PartyModel> model, const Seed& own_mask_seed);
  ~OpenedWeights();

  void write_message(size_t layer_index, ring::Range units, MutableBytes message);
  void receive_message(size_t layer_index, ring::Range units, Bytes message);
  // Requires that every unit of the layer has been received.
  void finish_layer(size_t layer_index);

  // F + 2 B_i, or B_i and F in a ring that fills the plan's words. Requires finish_layer(layer_index).
  template <ring::RingWord Word>
  std::span<const ring::BasicConvolution<Word>> get_factors(size_t layer_index) const;

  const PartyModel& get_model() const;
  // These two require that every layer is finished. The digest depends only on the messages and on their ranges of
  // units, so it is equal at both parties and reveals nothing to either.
  model::Digest get_opened_digest() const;
  bool has_intact_factors() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace twinfer::protocol
