#include "protocol/weights.h"

#include <algorithm>
#include <atomic>
#include <mutex>

#include "protocol/layout.h"
#include "protocol/steps/plan_builder.h"
#include "protocol/tensor_store.h"
#include "protocol/weight_mask_stream.h"
#include "ring/elementwise.h"

namespace twinfer::protocol {
namespace {

using ShareWords = RingArray model::NodeParameters::*;
constexpr std::array<ShareWords, 2> kWeightWords{&model::NodeParameters::weights, &model::NodeParameters::high_weights};
constexpr std::array<ShareWords, 2> kBiasWords{&model::NodeParameters::bias, &model::NodeParameters::high_bias};

uint64_t compute_share_checksum(const model::Parameters& shares, std::span<const ShareWords> members) {
  uint64_t checksum = 0;
  for (const model::NodeParameters& share : shares) {
    for (const ShareWords member : members) {
      checksum += ring::compute_checksum(share.*member);
    }
  }
  return checksum;
}

}  // namespace

PartyModel::PartyModel(std::shared_ptr<const Plan> plan, model::Parameters shares)
    : plan_(std::move(plan)),
      shares_(std::move(shares)),
      weight_checksum_(compute_share_checksum(shares_, kWeightWords)),
      bias_checksum_(compute_share_checksum(shares_, kBiasWords)) {
  TWINFER_CHECK(shares_.size() == plan_->program.nodes.size());
  for (model::TensorIndex index = 0; index < shares_.size(); ++index) {
    TWINFER_CHECK(shares_[index].weights.size() == model::get_weight_count(plan_->program, index));
    TWINFER_CHECK(shares_[index].bias.size() == model::get_bias_count(plan_->program, index));
    TWINFER_CHECK(plan_->word_bits == 32 || (shares_[index].high_weights.size() == shares_[index].weights.size() &&
                                             shares_[index].high_bias.size() == shares_[index].bias.size()));
  }
}

template <ring::RingWord Word>
void PartyModel::load_weights(size_t layer_index, size_t first_index, std::span<Word> output) const {
  const model::NodeParameters& share = shares_[plan_->weight_layers[layer_index].node_index];
  const size_t count = std::min(output.size(), share.weights.size() - first_index);
  std::fill(std::copy_n(&share.weights[first_index], count, output.begin()), output.end(), 0);
  if constexpr (std::is_same_v<Word, uint64_t>) {
    TWINFER_CHECK(share.high_weights.size() == share.weights.size());
    for (size_t index = 0; index < count; ++index) {
      output[index] |= Word{share.high_weights[first_index + index]} << 32;
    }
  }
}

template void PartyModel::load_weights(size_t, size_t, std::span<uint64_t>) const;

size_t PartyModel::get_share_bytes() const {
  size_t byte_count = 0;
  for (const model::NodeParameters& share : shares_) {
    byte_count += (share.weights.size() + share.high_weights.size() + share.bias.size() + share.high_bias.size()) *
                  sizeof(uint32_t);
  }
  return byte_count;
}

bool PartyModel::has_intact_weights() const {
  return compute_share_checksum(shares_, kWeightWords) == weight_checksum_;
}

bool PartyModel::has_intact_biases() const { return compute_share_checksum(shares_, kBiasWords) == bias_checksum_; }

struct OpenedWeights::State {
  struct Layer {
    std::once_flag allocation;
    std::tuple<std::vector<ring::Convolution>, std::vector<ring::WideConvolution>> factors;  // One is empty.
    std::atomic<size_t> received_unit_count = 0;
    bool is_finished = false;
  };

  State(std::shared_ptr<const PartyModel> party_model, const Seed& seed)
      : model(std::move(party_model)), prg(std::in_place, seed), layers(model->get_plan().weight_layers.size()) {
    for (const WeightLayer& layer : model->get_plan().weight_layers) {
      remaining_prg_use_count += 2 * layer.unit_count;
    }
  }

  // Writes B_i to `mask`, and the message W_i - B_i to `output`.
  template <ring::RingWord Word>
  void mask_weights(size_t layer_index, ring::Range piece, std::span<Word> mask, std::span<Word> output) const {
    TWINFER_CHECK(prg.has_value());
    const size_t first_index = get_block_elements(piece).begin;
    model->load_weights(layer_index, first_index, output);
    expand_weight_mask(*prg, layer_index, first_index, mask);
    ring::subtract_in_ring(mask, get_ring_bits(layer_index), output);
  }

  // Allocates the factors at the first call.
  template <ring::RingWord Word>
  std::span<ring::BasicConvolution<Word>> get_factors(size_t layer_index) {
    Layer& layer = layers[layer_index];
    auto& factors = std::get<std::vector<ring::BasicConvolution<Word>>>(layer.factors);
    std::call_once(layer.allocation, [&] {
      const Plan& plan = model->get_plan();
      const auto shape = model::get_convolution_shape(plan.program, plan.weight_layers[layer_index].node_index);
      const unsigned ring_bits = get_ring_bits(layer_index);
      while (factors.size() < count_products(ring_bits, ring::kWordBits<Word>)) {
        factors.push_back(create_convolution<Word>(shape, ring_bits + 1));
      }
    });
    return factors;
  }

  // The pieces arrive in any order, so the digest of F is the XOR of theirs.
  void add_to_digest(size_t layer_index, ring::Range piece, Bytes opened) {
    const std::array position{static_cast<uint32_t>(layer_index), static_cast<uint32_t>(piece.begin)};
    const model::Digest digest = model::compute_digest({view_bytes(position), opened});
    const std::lock_guard lock(digest_mutex);
    std::ranges::transform(opened_digest, digest, opened_digest.begin(), std::bit_xor());
  }

  void finish_prg_uses(size_t use_count) {
    if ((remaining_prg_use_count -= use_count) == 0) {
      prg.reset();
    }
  }

  unsigned get_ring_bits(size_t layer_index) const { return model->get_plan().layout->weight_ring_bits[layer_index]; }

  std::shared_ptr<const PartyModel> model;
  std::optional<ring::Prg> prg;
  std::atomic<size_t> remaining_prg_use_count = 0;
  std::vector<Layer> layers;
  std::mutex digest_mutex;
  model::Digest opened_digest{};
};

OpenedWeights::OpenedWeights(std::shared_ptr<const PartyModel> model, const Seed& own_mask_seed)
    : state_(std::make_unique<State>(std::move(model), own_mask_seed)) {}

OpenedWeights::~OpenedWeights() = default;

void OpenedWeights::write_message(size_t layer_index, ring::Range units, MutableBytes message) {
  const unsigned ring_bits = state_->get_ring_bits(layer_index);
  visit_word_type(get_model().get_plan().word_bits, [&]<typename Word>(Word) {
    visit_pieces(units, [&](ring::Range piece, ring::Range relative_piece) {
      BasicPieceWords<Word> mask;
      BasicPieceWords<Word> masked_share;
      state_->mask_weights(layer_index, piece, mask.get_blocks(piece), masked_share.get_blocks(piece));
      ring::pack_bits(masked_share.get_blocks(piece), ring_bits,
                      select_units(message, relative_piece, ring_bits * ring::kBlockBytesPerBit));
    });
  });
  state_->finish_prg_uses(units.get_size());
}

void OpenedWeights::receive_message(size_t layer_index, ring::Range units, Bytes message) {
  const unsigned ring_bits = state_->get_ring_bits(layer_index);
  visit_word_type(get_model().get_plan().word_bits, [&]<typename Word>(Word) {
    visit_pieces(units, [&](ring::Range piece, ring::Range relative_piece) {
      const std::span<ring::BasicConvolution<Word>> factors = state_->get_factors<Word>(layer_index);
      std::array<BasicPieceWords<Word>, 3> words;
      const std::span<Word> mask = words[0].get_blocks(piece);
      const std::span<Word> opened = words[1].get_blocks(piece);
      const std::span<Word> partner_share = words[2].get_blocks(piece);
      state_->mask_weights(layer_index, piece, mask, opened);
      ring::unpack_bits(select_units(message, relative_piece, ring_bits * ring::kBlockBytesPerBit), ring_bits,
                        partner_share);
      ring::multiply_add(partner_share, 1, opened);
      state_->add_to_digest(layer_index, piece, view_bytes(opened));  // Before the secret mask is added.
      if (factors.size() == 1) {
        ring::multiply_add(mask, 2, opened);
      } else {
        factors.front().write_weights(get_block_elements(piece).begin, mask);
      }
      factors.back().write_weights(get_block_elements(piece).begin, opened);
    });
  });
  state_->layers[layer_index].received_unit_count += units.get_size();
  state_->finish_prg_uses(units.get_size());
}

void OpenedWeights::finish_layer(size_t layer_index) {
  State::Layer& layer = state_->layers[layer_index];
  TWINFER_CHECK(layer.received_unit_count == state_->model->get_plan().weight_layers[layer_index].unit_count);
  layer.is_finished = true;
}

template <ring::RingWord Word>
std::span<const ring::BasicConvolution<Word>> OpenedWeights::get_factors(size_t layer_index) const {
  TWINFER_CHECK(state_->layers[layer_index].is_finished);
  return std::get<std::vector<ring::BasicConvolution<Word>>>(state_->layers[layer_index].factors);
}

template std::span<const ring::Convolution> OpenedWeights::get_factors<uint32_t>(size_t) const;
template std::span<const ring::WideConvolution> OpenedWeights::get_factors<uint64_t>(size_t) const;

const PartyModel& OpenedWeights::get_model() const { return *state_->model; }

model::Digest OpenedWeights::get_opened_digest() const {
  TWINFER_CHECK(std::ranges::all_of(state_->layers, &State::Layer::is_finished));
  return state_->opened_digest;
}

bool OpenedWeights::has_intact_factors() const {
  for (size_t layer_index = 0; layer_index < state_->layers.size(); ++layer_index) {
    if (!std::ranges::all_of(get_factors<uint32_t>(layer_index), &ring::Convolution::has_intact_weights) ||
        !std::ranges::all_of(get_factors<uint64_t>(layer_index), &ring::WideConvolution::has_intact_weights)) {
      return false;
    }
  }
  return true;
}

}  // namespace twinfer::protocol
