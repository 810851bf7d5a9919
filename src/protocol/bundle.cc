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
      visit_word_type(plan.word_bits, [&]<typename Word>(Word) {
        std::get<std::shared_ptr<const ring::BasicConvolution<Word>>>(layers_.back().weights) = load_layer<Word>(index);
      });
    }
  }
}

template <ring::RingWord Word>
std::shared_ptr<const ring::BasicConvolution<Word>> DealerWeightMask::load_layer(size_t layer_index) const {
  const Layer& layer = layers_[layer_index];
  if (const auto& stored = std::get<std::shared_ptr<const ring::BasicConvolution<Word>>>(layer.weights)) {
    return stored;
  }
  auto weights = std::make_shared<ring::BasicConvolution<Word>>(create_convolution<Word>(layer.shape, layer.ring_bits));
  visit_pieces({0, count_blocks(layer.shape.get_weight_count())}, [&](ring::Range piece, ring::Range) {
    const size_t first_index = get_block_elements(piece).begin;
    BasicPieceWords<Word> difference;
    BasicPieceWords<Word> share;
    expand_weight_mask(leader_prg_, layer_index, first_index, difference.get_blocks(piece));
    expand_weight_mask(follower_prg_, layer_index, first_index, share.get_blocks(piece));
    ring::multiply_add(share.get_blocks(piece), ~Word{0}, difference.get_blocks(piece));
    weights->write_weights(first_index, difference.get_blocks(piece));
  });
  return weights;
}

template std::shared_ptr<const ring::Convolution> DealerWeightMask::load_layer(size_t) const;
template std::shared_ptr<const ring::WideConvolution> DealerWeightMask::load_layer(size_t) const;

bool DealerWeightMask::has_intact_layers() const {
  leader_prg_.check_key();
  follower_prg_.check_key();
  return std::ranges::all_of(layers_, [](const Layer& layer) {
    return std::apply([](const auto&... weights) { return ((!weights || weights->has_intact_weights()) && ...); },
                      layer.weights);
  });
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
                        TensorStore(plan->layout->dealer_buffers, plan->word_bits)}}) {}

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
  if (!has_next_chunk()) {
    state_->dealer.seeded_prg.check_key();
    state_->dealer.corrected_prg.check_key();
    check_plan_memory_integrity(*state_->plan);
  }
  return chunk;
}

}  // namespace twinfer::protocol
