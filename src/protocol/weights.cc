#include "protocol/weights.h"

#include <algorithm>
#include <atomic>

#include "protocol/layout.h"
#include "protocol/steps/plan_builder.h"
#include "protocol/weight_mask_stream.h"
#include "ring/elementwise.h"

namespace twinfer::protocol {
namespace {

std::vector<BufferDeclaration> declare_layer_buffers(const Plan& plan) {
  std::vector<BufferDeclaration> buffers;
  buffers.reserve(plan.weight_layers.size());
  for (const WeightLayer& layer : plan.weight_layers) {
    buffers.push_back({layer.unit_count * ring::kBlockElementCount, 1});
  }
  return buffers;
}

ring::Convolution prepare_layer(const Plan& plan, size_t layer_index, std::span<const uint32_t> weights,
                                ring::WeightUse use) {
  const ring::ConvolutionShape shape =
      model::get_convolution_shape(plan.program, plan.weight_layers[layer_index].node_index);
  return {shape, weights.first(shape.get_weight_count()), plan.layout->weight_ring_bits[layer_index], use};
}

}  // namespace

PartyModel::PartyModel(std::shared_ptr<const Plan> plan, model::Parameters shares)
    : plan_(std::move(plan)), shares_(std::move(shares)) {
  TWINFER_CHECK(shares_.size() == plan_->program.nodes.size());
  for (model::TensorIndex index = 0; index < shares_.size(); ++index) {
    TWINFER_CHECK(shares_[index].weights.size() == model::get_weight_count(plan_->program, index));
    TWINFER_CHECK(shares_[index].bias.size() == model::get_bias_count(plan_->program, index));
  }
  for (size_t index = 0; index < plan_->weight_layers.size(); ++index) {
    const RingArray& weights = shares_[plan_->weight_layers[index].node_index].weights;
    layers_.push_back(prepare_layer(*plan_, index, weights, ring::WeightUse::kRepeated));
  }
}

size_t PartyModel::get_byte_count() const {
  size_t byte_count = 0;
  for (const model::NodeParameters& share : shares_) {
    byte_count += (share.weights.size() + share.bias.size()) * sizeof(uint32_t);
  }
  for (const ring::Convolution& layer : layers_) {
    byte_count += layer.get_byte_count();
  }
  return byte_count;
}

struct OpenedWeights::State {
  State(std::shared_ptr<const PartyModel> party_model, const Seed& seed, ring::WeightUse weight_use)
      : model(std::move(party_model)),
        use(weight_use),
        prg(std::in_place, seed),
        opened(declare_layer_buffers(model->get_plan())),
        layers(model->get_plan().weight_layers.size()) {
    for (const WeightLayer& layer : model->get_plan().weight_layers) {
      remaining_prg_use_count += 2 * layer.unit_count;
    }
  }

  // Writes W_i - B_i.
  void mask_weights(size_t layer_index, ring::Range piece, std::span<uint32_t> output) const {
    TWINFER_CHECK(prg.has_value());
    const RingArray& weights = model->get_shares()[model->get_plan().weight_layers[layer_index].node_index].weights;
    const ring::Range elements = get_block_elements(piece);
    const size_t weight_count = std::min(elements.end, weights.size()) - elements.begin;
    std::fill(std::copy_n(weights.begin() + elements.begin, weight_count, output.begin()), output.end(), 0);
    PieceWords mask;
    prg->fill_words(get_weight_mask_stream(layer_index), elements.begin, mask.get_blocks(piece));
    ring::multiply_add(mask.get_blocks(piece), ring::kMinusOne, output);
  }

  void finish_prg_uses(size_t use_count) {
    if ((remaining_prg_use_count -= use_count) == 0) {
      prg.reset();
    }
  }

  unsigned get_ring_bits(size_t layer_index) const { return model->get_plan().layout->weight_ring_bits[layer_index]; }

  std::shared_ptr<const PartyModel> model;
  ring::WeightUse use;
  std::optional<ring::Prg> prg;
  std::atomic<size_t> remaining_prg_use_count = 0;
  TensorStore opened;
  std::vector<std::optional<ring::Convolution>> layers;
};

OpenedWeights::OpenedWeights(std::shared_ptr<const PartyModel> model, const Seed& own_mask_seed, ring::WeightUse use)
    : state_(std::make_unique<State>(std::move(model), own_mask_seed, use)) {}

OpenedWeights::~OpenedWeights() = default;

void OpenedWeights::write_message(size_t layer_index, ring::Range units, MutableBytes message) {
  const unsigned ring_bits = state_->get_ring_bits(layer_index);
  visit_pieces(units, [&](ring::Range piece, ring::Range relative_piece) {
    PieceWords masked_share;
    state_->mask_weights(layer_index, piece, masked_share.get_blocks(piece));
    ring::pack_bits(masked_share.get_blocks(piece), ring_bits,
                    select_units(message, relative_piece, ring_bits * ring::kBlockBytesPerBit));
  });
  state_->finish_prg_uses(units.get_size());
}

void OpenedWeights::receive_message(size_t layer_index, ring::Range units, Bytes message) {
  const unsigned ring_bits = state_->get_ring_bits(layer_index);
  visit_pieces(units, [&](ring::Range piece, ring::Range relative_piece) {
    const std::span<uint32_t> opened = state_->opened.get_blocks(layer_index, piece);
    ring::unpack_bits(select_units(message, relative_piece, ring_bits * ring::kBlockBytesPerBit), ring_bits, opened);
    PieceWords masked_share;
    state_->mask_weights(layer_index, piece, masked_share.get_blocks(piece));
    ring::multiply_add(masked_share.get_blocks(piece), 1, opened);
  });
  state_->finish_prg_uses(units.get_size());
}

void OpenedWeights::finish_layer(size_t layer_index) {
  state_->layers[layer_index] =
      prepare_layer(state_->model->get_plan(), layer_index, state_->opened.get_buffer(layer_index), state_->use);
  state_->opened.finish_uses(layer_index, 1);
}

const ring::Convolution& OpenedWeights::get_layer(size_t layer_index) const {
  TWINFER_CHECK(state_->layers[layer_index].has_value());
  return *state_->layers[layer_index];
}

}  // namespace twinfer::protocol
