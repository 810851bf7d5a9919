#include "protocol/bundle.h"

#include "protocol/layout.h"
#include "protocol/steps/plan_builder.h"
#include "protocol/weight_mask_stream.h"
#include "ring/elementwise.h"

namespace twinfer::protocol {

DealerWeightMask::DealerWeightMask(const Plan& plan, const Seed& leader_seed, const Seed& follower_seed, WeightUse use)
    : leader_prg_(leader_seed), follower_prg_(follower_seed) {
  for (size_t index = 0; index < plan.weight_layers.size(); ++index) {
    layers_.push_back({model::get_convolution_shape(plan.program, plan.weight_layers[index].node_index),
                       plan.layout->weight_ring_bits[index]});
    if (use == WeightUse::kRepeated) {
      layers_.back().weights = load_layer(index);
    }
  }
}

std::shared_ptr<const ring::Convolution> DealerWeightMask::load_layer(size_t layer_index) const {
  const Layer& layer = layers_[layer_index];
  if (layer.weights) {
    return layer.weights;
  }
  auto weights = std::make_shared<ring::Convolution>(layer.shape, ring::select_algorithm(layer.shape, layer.ring_bits));
  const ring::StreamId stream = get_weight_mask_stream(layer_index);
  visit_pieces({0, count_blocks(layer.shape.get_weight_count())}, [&](ring::Range piece, ring::Range) {
    const size_t first_index = get_block_elements(piece).begin;
    PieceWords difference;
    PieceWords share;
    leader_prg_.fill_words(stream, first_index, difference.get_blocks(piece));
    follower_prg_.fill_words(stream, first_index, share.get_blocks(piece));
    ring::multiply_add(share.get_blocks(piece), ring::kMinusOne, difference.get_blocks(piece));
    weights->write_weights(first_index, difference.get_blocks(piece));
  });
  return weights;
}

bool DealerWeightMask::has_intact_layers() const {
  return std::ranges::all_of(layers_,
                             [](const Layer& layer) { return !layer.weights || layer.weights->has_intact_weights(); });
}

struct BundleGenerator::State {
  std::shared_ptr<const Plan> plan;
  std::shared_ptr<const DealerWeightMask> weight_mask;
  DealerState dealer;
  size_t action_index = 0;
  size_t chunk_index = 0;
};

BundleGenerator::BundleGenerator(std::shared_ptr<const Plan> plan, std::shared_ptr<const DealerWeightMask> weight_mask,
                                 const Seed& seeded_party_seed, const Seed& corrected_party_seed, Party corrected_party)
    : state_(new State{plan,
                       weight_mask,
                       {*weight_mask, ring::Prg(seeded_party_seed), ring::Prg(corrected_party_seed), corrected_party,
                        TensorStore(plan->layout->dealer_buffers)}}) {}

BundleGenerator::~BundleGenerator() = default;

bool BundleGenerator::has_next_chunk() const {
  return state_->chunk_index < state_->plan->chunk_byte_counts[kRole1].size();
}

const DealerWeightMask& BundleGenerator::get_weight_mask() const { return *state_->weight_mask; }

bool BundleGenerator::has_intact_tensors() const { return !state_->dealer.tensors.has_mismatch(); }

Buffer BundleGenerator::generate_next_chunk() {
  TWINFER_CHECK(has_next_chunk());
  ++state_->chunk_index;
  Buffer chunk;
  while (chunk.empty()) {
    const DealerAction& action = state_->plan->layout->dealer_actions[state_->action_index++];
    chunk = Buffer(action.chunk_byte_count);
    action.run(state_->dealer, chunk);
    for (const BufferIndex buffer : action.buffers) {
      state_->dealer.tensors.finish_uses(buffer, 1);
    }
  }
  return chunk;
}

}  // namespace twinfer::protocol
