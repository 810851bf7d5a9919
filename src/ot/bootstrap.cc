#include "ot/bootstrap.h"

#include <openssl/crypto.h>

#include "base/buffer_cache.h"
#include "ot/kernels.h"
#include "ot/message.h"

namespace twinfer::ot {
namespace {

// Fills `value` from the stream `stream_index` of `seed`. Some streams are sent, so with fixed counters one guess of a
// seed could be tested against every session, and the partner chooses the number of sessions.
template <typename T>
void expand_seed(const Context& context, const Seed& seed, uint64_t stream_index, T& value) {
  static_assert(sizeof(T) % sizeof(Block) == 0);
  Secret<KeyStream> stream{{.first_counter = context.hash_fields(Label::kSeedStream, stream_index)[0]}};
  write_message(seed.bytes, get_mutable_bytes(stream.value.key));
  get_kernels().generate_blocks(stream.value,
                                {reinterpret_cast<Block*>(&value), get_bytes(value).size() / sizeof(Block)});
}

void initialize_base(const Parameters& parameters, const Context& context, Base& base) {
  base.parameters = &parameters;
  base.context = context;
  // With small pages, TLB misses in the LPN table double the time of an extension.
  for (BlockArray* cots : {&base.cots, &base.next_cots}) {
    *cots = BlockArray(parameters.get_base_size());
    request_huge_pages(get_array_bytes(*cots));
  }
}

BaseOt get_base_ot(const Base& base, size_t ot_index) {
  return {*base.parameters->base_ot_group, base.context, static_cast<uint8_t>(ot_index + 1)};
}

size_t get_chunk_plane_size(const Parameters& parameters, size_t chunk_index) {
  return chunk_index < parameters.get_base_group_count() ? parameters.get_group_size() / kBlockBits : 1;
}

// Bit j of rows[i] becomes bit i of rows[j].
void transpose_bits(std::array<Block, kBlockBits>& rows) {
  for (size_t index = 0; index < 64; ++index) {
    std::swap(rows[index].high, rows[index + 64].low);
  }
  uint64_t mask = UINT32_MAX;
  for (size_t distance = 32; distance > 0; distance /= 2, mask ^= mask << distance) {
    for (size_t first = 0; first < kBlockBits; first += 2 * distance) {
      for (size_t index = first; index < first + distance; ++index) {
        Block& upper = rows[index];
        Block& lower = rows[index + distance];
        const Block difference = {((upper.low >> distance) ^ lower.low) & mask,
                                  ((upper.high >> distance) ^ lower.high) & mask};
        lower ^= difference;
        upper ^= Block{difference.low << distance, difference.high << distance};
      }
    }
  }
}

// One chunk of all planes. They occupy the chunk's COTs until finish_planes(). The mask blocks occupy the last chunk's
// hashes, which they equal.
class Chunk {
 public:
  Chunk(Base& base, SecretArray<PlaneHashes>& chunk_hashes, size_t chunk_index)
      : hashes_(chunk_hashes[chunk_index]),
        is_mask_(chunk_index + 1 == chunk_hashes.size()),
        plane_size_(get_chunk_plane_size(*base.parameters, chunk_index)),
        first_block_index_(chunk_index * get_chunk_plane_size(*base.parameters, 0)),
        blocks_(is_mask_ ? hashes_.data() : &base.cots[first_block_index_ * kBlockBits]) {}

  size_t get_plane_size() const { return plane_size_; }
  std::span<Block> get_plane(size_t plane_index) const { return {blocks_ + plane_index * plane_size_, plane_size_}; }

  // Writes this chunk's part of G(key).
  void expand_key(const Block& key, std::span<Block> plane) const {
    const Secret<KeyStream> stream{{key, {first_block_index_, 0}}};
    get_kernels().generate_blocks(stream.value, plane);
  }

  // Hashes the planes and transposes them into COTs.
  void finish_planes(const Block& challenge) {
    if (is_mask_) {
      return;
    }
    std::vector<Block> coefficients(plane_size_);
    expand_key(challenge, coefficients);
    for (size_t plane_index = 0; plane_index < kBlockBits; ++plane_index) {
      hashes_[plane_index] = get_kernels().sum_products(coefficients, get_plane(plane_index));
    }
    const auto planes = BlockArray::copy_from({blocks_, plane_size_ * kBlockBits});
    Secret<std::array<Block, kBlockBits>> rows;
    for (size_t block_index = 0; block_index < plane_size_; ++block_index) {
      for (size_t plane_index = 0; plane_index < kBlockBits; ++plane_index) {
        rows.value[plane_index] = planes[plane_index * plane_size_ + block_index];
      }
      transpose_bits(rows.value);
      std::ranges::copy(rows.value, blocks_ + block_index * kBlockBits);
    }
  }

 private:
  PlaneHashes& hashes_;
  bool is_mask_;
  size_t plane_size_;
  size_t first_block_index_;
  Block* blocks_;
};

void add_chunk_hashes(const SecretArray<PlaneHashes>& chunk_hashes, PlaneHashes& sums) {
  for (const PlaneHashes& hashes : chunk_hashes) {
    for (size_t plane_index = 0; plane_index < kBlockBits; ++plane_index) {
      sums[plane_index] ^= hashes[plane_index];
    }
  }
}

Block derive_matrix_key(const Context& context, const Block& matrix_seed) {
  return context.hash_fields(Label::kMatrixKey, matrix_seed)[0];
}

}  // namespace

size_t get_chunk_count(const Parameters& parameters) { return parameters.get_base_group_count() + 1; }

size_t get_chunk_message_bytes(const Parameters& parameters, size_t chunk_index) {
  return kBaseOtCount * get_chunk_plane_size(parameters, chunk_index) * sizeof(Block);
}

BootstrapSender::BootstrapSender(const Parameters& parameters, const Context& context, const Seed& seed)
    : chunk_hashes_(get_chunk_count(parameters)),
      read_chunks_(chunk_hashes_.size()),
      finished_chunks_(chunk_hashes_.size()) {
  initialize_base(parameters, context, base_);
  base_.delta = BlockArray(1);
  expand_seed(context, seed, 0, base_.delta[0]);
  base_.delta[0].low |= 1;
  Secrets& secrets = secrets_[0];
  expand_seed(context, seed, 1, secrets.challenge);
  expand_seed(context, seed, 2, secrets.point_bits);
  Secret<std::array<UniformBits, kBaseOtCount>> scalar_bits;
  expand_seed(context, seed, 3, scalar_bits.value);
  for (size_t ot_index = 0; ot_index < kBaseOtCount; ++ot_index) {
    secrets.scalars[ot_index] = parameters.base_ot_group->map_to_scalar(scalar_bits.value[ot_index]);
  }
}

void BootstrapSender::write_request(size_t ot_index, MutableBytes message) {
  requests_.start_unit(ot_index);
  Secrets& secrets = secrets_[0];
  secrets.requests[ot_index] = get_base_ot(base_, ot_index)
                                   .create_request(base_.delta[0].get_bit(ot_index + 1), secrets.scalars[ot_index],
                                                   secrets.point_bits[ot_index]);
  write_message(get_bytes(secrets.requests[ot_index]), message);
  requests_.complete_unit();
}

Status BootstrapSender::read_offer(size_t ot_index, Bytes received) {
  TWINFER_CHECK(requests_.is_complete());
  offers_.start_unit(ot_index);
  Point offer;
  TWINFER_RETURN_IF_ERROR(read_message("offer", received, get_mutable_bytes(offer)));
  Secrets& secrets = secrets_[0];
  TWINFER_RETURN_IF_ERROR(get_base_ot(base_, ot_index)
                              .derive_chosen_key(base_.delta[0].get_bit(ot_index + 1), secrets.scalars[ot_index],
                                                 secrets.requests[ot_index], offer, secrets.keys[ot_index]));
  offers_.complete_unit();
  return {};
}

Status BootstrapSender::read_chunk(size_t chunk_index, Bytes received) {
  TWINFER_CHECK(offers_.is_complete());
  read_chunks_.start_unit(chunk_index);
  const Chunk chunk(base_, chunk_hashes_, chunk_index);
  const size_t plane_size = chunk.get_plane_size();
  BlockArray differences(kBaseOtCount * plane_size);
  TWINFER_RETURN_IF_ERROR(read_message("chunk", received, get_array_bytes(differences)));
  std::ranges::fill(chunk.get_plane(0), Block{});
  for (size_t ot_index = 0; ot_index < kBaseOtCount; ++ot_index) {
    const std::span<Block> plane = chunk.get_plane(ot_index + 1);
    chunk.expand_key(secrets_[0].keys[ot_index], plane);
    const uint64_t choice = base_.delta[0].get_bit(ot_index + 1);
    for (size_t index = 0; index < plane_size; ++index) {
      plane[index] ^= differences[ot_index * plane_size + index].multiply_by_bit(choice);
    }
  }
  read_chunks_.complete_unit();
  return {};
}

void BootstrapSender::write_challenge(MutableBytes message) {
  TWINFER_CHECK(read_chunks_.is_complete());
  challenge_.start_unit();
  write_message(get_bytes(secrets_[0].challenge), message);
  challenge_.complete_unit();
}

void BootstrapSender::finish_chunk(size_t chunk_index) {
  TWINFER_CHECK(challenge_.is_complete());
  finished_chunks_.start_unit(chunk_index);
  Chunk(base_, chunk_hashes_, chunk_index).finish_planes(secrets_[0].challenge);
  finished_chunks_.complete_unit();
}

Status BootstrapSender::verify_response(Bytes received) {
  TWINFER_CHECK(finished_chunks_.is_complete());
  verification_.start_unit();
  BootstrapResponse response;
  TWINFER_RETURN_IF_ERROR(read_message("response", received, get_mutable_bytes(response)));
  Secret<PlaneHashes> expected;
  add_chunk_hashes(chunk_hashes_, expected.value);
  for (size_t plane_index = 0; plane_index < kBlockBits; ++plane_index) {
    expected.value[plane_index] ^= response.hashes[0].multiply_by_bit(base_.delta[0].get_bit(plane_index));
  }
  if (CRYPTO_memcmp(&expected.value, &response.hashes, sizeof(PlaneHashes)) != 0) {
    has_failed_check_ = true;
    return make_error(ErrorCode::kProtocolViolation, "the partner failed the check of the OT bootstrap");
  }
  base_.matrix_key = derive_matrix_key(base_.context, response.matrix_seed);
  verification_.complete_unit();
  return {};
}

SenderBase BootstrapSender::take_base() {
  TWINFER_CHECK(verification_.is_complete() && !base_.cots.empty());
  return std::move(base_);
}

BootstrapReceiver::BootstrapReceiver(const Parameters& parameters, const Context& context, const Seed& seed)
    : chunk_hashes_(get_chunk_count(parameters)),
      written_chunks_(chunk_hashes_.size()),
      finished_chunks_(chunk_hashes_.size()) {
  initialize_base(parameters, context, base_);
  Secrets& secrets = secrets_[0];
  expand_seed(context, seed, 4, secrets.choice_key);
  expand_seed(context, seed, 5, secrets.matrix_seed);
  Secret<UniformBits> scalar_bits;
  expand_seed(context, seed, 6, scalar_bits.value);
  secrets.scalar = parameters.base_ot_group->map_to_scalar(scalar_bits.value);
  offer_ = parameters.base_ot_group->multiply_generator(secrets.scalar);
}

void BootstrapReceiver::write_offer(MutableBytes message) const { write_message(get_bytes(offer_), message); }

Status BootstrapReceiver::read_request(size_t ot_index, Bytes received) {
  requests_.start_unit(ot_index);
  PointPair request;
  TWINFER_RETURN_IF_ERROR(read_message("request", received, get_mutable_bytes(request)));
  TWINFER_RETURN_IF_ERROR(
      get_base_ot(base_, ot_index).derive_both_keys(secrets_[0].scalar, offer_, request, secrets_[0].keys[ot_index]));
  requests_.complete_unit();
  return {};
}

void BootstrapReceiver::write_chunk(size_t chunk_index, MutableBytes message) {
  TWINFER_CHECK(requests_.is_complete());
  written_chunks_.start_unit(chunk_index);
  const Chunk chunk(base_, chunk_hashes_, chunk_index);
  const size_t plane_size = chunk.get_plane_size();
  const std::span<Block> choices = chunk.get_plane(0);
  chunk.expand_key(secrets_[0].choice_key, choices);
  BlockArray differences(kBaseOtCount * plane_size);
  for (size_t ot_index = 0; ot_index < kBaseOtCount; ++ot_index) {
    const std::span<Block> plane = chunk.get_plane(ot_index + 1);
    const std::span<Block> difference(&differences[ot_index * plane_size], plane_size);
    chunk.expand_key(secrets_[0].keys[ot_index][0], plane);
    chunk.expand_key(secrets_[0].keys[ot_index][1], difference);
    for (size_t index = 0; index < plane_size; ++index) {
      difference[index] ^= plane[index] ^ choices[index];
    }
  }
  write_message(get_array_bytes(differences), message);
  written_chunks_.complete_unit();
}

Status BootstrapReceiver::read_challenge(Bytes received) {
  TWINFER_CHECK(written_chunks_.is_complete());
  challenge_.start_unit();
  TWINFER_RETURN_IF_ERROR(read_message("challenge", received, get_mutable_bytes(challenge_value_)));
  challenge_.complete_unit();
  return {};
}

void BootstrapReceiver::finish_chunk(size_t chunk_index) {
  TWINFER_CHECK(challenge_.is_complete());
  finished_chunks_.start_unit(chunk_index);
  Chunk(base_, chunk_hashes_, chunk_index).finish_planes(challenge_value_);
  finished_chunks_.complete_unit();
}

void BootstrapReceiver::write_response(MutableBytes message) {
  TWINFER_CHECK(finished_chunks_.is_complete());
  response_.start_unit();
  BootstrapResponse response{.matrix_seed = secrets_[0].matrix_seed};
  add_chunk_hashes(chunk_hashes_, response.hashes);
  write_message(get_bytes(response), message);
  base_.matrix_key = derive_matrix_key(base_.context, response.matrix_seed);
  response_.complete_unit();
}

ReceiverBase BootstrapReceiver::take_base() {
  TWINFER_CHECK(response_.is_complete() && !base_.cots.empty());
  return std::move(base_);
}

}  // namespace twinfer::ot
