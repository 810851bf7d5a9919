#include "protocol/bundle.h"

#include "protocol/layout.h"
#include "protocol/steps/plan_builder.h"
#include "protocol/weight_mask_stream.h"
#include "ring/elementwise.h"

namespace twinfer::protocol {

DealerWeightMask::DealerWeightMask(const Plan& plan, const Seed& leader_seed, const Seed& follower_seed,
                                   ring::WeightUse use) {
  const ring::Prg leader_prg(leader_seed);
  const ring::Prg follower_prg(follower_seed);
  for (size_t layer_index = 0; layer_index < plan.weight_layers.size(); ++layer_index) {
    const WeightLayer& layer = plan.weight_layers[layer_index];
    const ring::StreamId stream = get_weight_mask_stream(layer_index);
    RingArray mask(layer.unit_count * ring::kBlockElementCount);
    visit_pieces({0, layer.unit_count}, [&](ring::Range piece, ring::Range) {
      const std::span<uint32_t> sum = select_units(std::span(mask), piece, ring::kBlockElementCount);
      PieceWords share;
      leader_prg.fill_words(stream, get_block_elements(piece).begin, sum);
      follower_prg.fill_words(stream, get_block_elements(piece).begin, share.get_blocks(piece));
      ring::multiply_add(share.get_blocks(piece), 1, sum);
    });
    const ring::ConvolutionShape shape = model::get_convolution_shape(plan.program, layer.node_index);
    layers_.emplace_back(shape, std::span(mask).first(shape.get_weight_count()),
                         plan.layout->weight_ring_bits[layer_index], use);
  }
}

struct BundleGenerator::State {
  std::shared_ptr<const Plan> plan;
  std::shared_ptr<const DealerWeightMask> weight_mask;
  DealerState dealer;
  size_t action_index = 0;
  size_t chunk_index = 0;
};

BundleGenerator::BundleGenerator(std::shared_ptr<const Plan> plan, std::shared_ptr<const DealerWeightMask> weight_mask,
                                 const Seed& seeded_party_seed, const Seed& corrected_party_seed)
    : state_(new State{plan,
                       weight_mask,
                       {*weight_mask, ring::Prg(seeded_party_seed), ring::Prg(corrected_party_seed),
                        TensorStore(plan->layout->dealer_buffers)}}) {}

BundleGenerator::~BundleGenerator() = default;

bool BundleGenerator::has_next_chunk() const { return state_->chunk_index < state_->plan->chunk_byte_counts.size(); }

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
