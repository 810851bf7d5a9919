#include "ot/extension.h"

#include <openssl/crypto.h>

#include "ot/message.h"

namespace twinfer::ot {
namespace {

enum class Domain : uint8_t { kTreeKey, kMatrix, kPadKey };

// No two uses within a context share a counter, because iteration numbers never repeat.
Block create_counter(Domain domain, uint64_t iteration_number, uint64_t index) {
  return {index, iteration_number << 8 | static_cast<uint64_t>(domain)};
}

size_t get_batches_per_iteration(const Parameters& parameters) {
  const size_t group_count = parameters.max_segment_count * parameters.groups_per_segment;
  TWINFER_CHECK(group_count > parameters.get_base_group_count());
  return (group_count - parameters.get_base_group_count()) * parameters.get_batches_per_group();
}

// The sums over kBlockBits COTs with the coefficients x^j.
CheckSums sum_masks(const Block* cots) {
  CheckSums sums;
  for (size_t index = kBlockBits; index-- > 0;) {
    sums.cot_sum = sums.cot_sum.multiply_by_x() ^ cots[index];
    sums.choice_sum = sums.choice_sum.multiply_by_x() ^ Block { cots[index].get_bit(0), 0 };
  }
  return sums;
}

}  // namespace

std::vector<size_t> get_segment_counts(const Parameters& parameters, size_t batch_count) {
  std::vector<size_t> segment_counts;
  do {
    const size_t iteration_batch_count = std::min(batch_count, get_batches_per_iteration(parameters));
    const size_t group_count = parameters.get_base_group_count() +
                               ring::divide_rounding_up(iteration_batch_count, parameters.get_batches_per_group());
    segment_counts.push_back(ring::divide_rounding_up(group_count, parameters.groups_per_segment));
    batch_count -= iteration_batch_count;
  } while (batch_count > 0);
  return segment_counts;
}

Extension::Extension(Base base, BlockArray delta, size_t batch_count)
    : parameters_(*base.parameters),
      delta_(std::move(delta)),
      batch_count_(batch_count),
      base_(std::move(base)),
      public_key_(base_.context.hash_fields(Label::kPublicKey)[0]),
      cots_{std::move(base_.cots), std::move(base_.next_cots)} {
  TWINFER_CHECK(cots_[0].size() == parameters_.get_base_size() && cots_[1].size() == cots_[0].size());
  for (const size_t segment_count : get_segment_counts(parameters_, batch_count)) {
    iterations_.emplace_back(segment_count);
  }
}

void Extension::expand_segment(size_t iteration_index, size_t segment_index, std::span<Block> corrections,
                               const PadSink& sink) {
  Iteration& iteration = iterations_.at(iteration_index);
  TWINFER_CHECK(iteration_index == 0 || iterations_[iteration_index - 1].segments.is_complete());
  iteration.segments.start_unit(segment_index);
  const Kernels& kernels = get_kernels();
  const uint64_t iteration_number = base_.iteration_number + iteration_index;
  const BlockArray& base_cots = cots_[iteration_index % 2];
  const size_t group_size = parameters_.get_group_size();
  const size_t correction_count = parameters_.get_corrections_per_group();
  const size_t matrix_blocks_per_group = group_size / kTreesPerGroup * kTapCount * sizeof(uint32_t) / sizeof(Block);
  BlockArray output_cots(group_size);

  Digest transcript = base_.context.hash_fields(Label::kSegment, iteration_number, uint64_t{segment_index});
  Secret<CheckSums> sums{sum_masks(&base_cots[parameters_.get_mask_offset(segment_index)])};
  for (size_t index = 0; index < parameters_.groups_per_segment; ++index) {
    const size_t group_index = segment_index * parameters_.groups_per_segment + index;
    const bool is_refill = group_index < parameters_.get_base_group_count();
    const std::span<Block> cots(
        is_refill ? &cots_[1 - iteration_index % 2][group_index * group_size] : output_cots.data(), group_size);

    TreeGroup trees{.depth = parameters_.tree_depth,
                    .cots = &base_cots[parameters_.get_tree_offset(segment_index) + index * correction_count],
                    .corrections = &corrections[index * correction_count],
                    .leaves = cots.data()};
    kernels.generate_blocks(
        {public_key_, create_counter(Domain::kTreeKey, iteration_number, group_index * kTreesPerGroup)}, trees.keys);
    if (delta_.empty()) {
      kernels.expand_receiver_trees(trees);
    } else {
      kernels.expand_sender_trees(trees, delta_[0]);
    }

    const Bytes correction_bytes(reinterpret_cast<const uint8_t*>(trees.corrections), correction_count * sizeof(Block));
    transcript = hash_parts({get_bytes(transcript), correction_bytes});
    const KeyStream matrix{base_.matrix_key,
                           create_counter(Domain::kMatrix, iteration_number, group_index * matrix_blocks_per_group)};
    const RowGroup rows{parameters_.log_dimension, matrix, base_cots.data(), transcript[0], cots};
    const Secret<CheckSums> group_sums{encode_group(iteration_index, group_index, rows, sink)};
    sums.value.cot_sum ^= group_sums.value.cot_sum;
    sums.value.choice_sum ^= group_sums.value.choice_sum;
  }
  iteration.cot_sums[segment_index] = sums.value.cot_sum;
  iteration.choice_sums[segment_index] = sums.value.choice_sum;
  if (iteration.segments.complete_unit() && &iteration == &iterations_.back()) {
    // Wiped here, so that take_next_base() is cheap.
    explicit_bzero(cots_[iteration_index % 2].data(), base_cots.size() * sizeof(Block));
  }
}

CheckSums Extension::encode_group(size_t iteration_index, size_t group_index, const RowGroup& rows,
                                  const PadSink& sink) const {
  const Kernels& kernels = get_kernels();
  if (group_index < parameters_.get_base_group_count()) {
    return kernels.encode_rows(rows, nullptr);
  }
  std::vector<Block> keys(parameters_.get_batches_per_group());
  const uint64_t iteration_number = base_.iteration_number + iteration_index;
  kernels.generate_blocks({public_key_, create_counter(Domain::kPadKey, iteration_number, group_index * keys.size())},
                          keys);
  const size_t first_batch_index = iteration_index * get_batches_per_iteration(parameters_) +
                                   (group_index - parameters_.get_base_group_count()) * keys.size();
  Secret<PadBatch> batch;
  const auto store_batch = [&](size_t index) {
    if (first_batch_index + index < batch_count_) {
      sink.store_batch(first_batch_index + index, batch.value);
    }
  };
  const auto get_word_count = [&](size_t index) {
    return first_batch_index + index < batch_count_ ? sink.get_word_count(first_batch_index + index) : 1;
  };
  const PadOutput pads{keys.data(), delta_.empty() ? nullptr : delta_.data(), &batch.value, get_word_count,
                       store_batch};
  return kernels.encode_rows(rows, &pads);
}

Digest Extension::hash_cot_sums(size_t iteration_index) {
  const uint64_t iteration_number = base_.iteration_number + iteration_index;
  const Secret<Digest> sums_digest{hash_parts({get_array_bytes(iterations_[iteration_index].cot_sums)})};
  return base_.context.hash_fields(Label::kCheck, iteration_number, sums_digest.value);
}

Base Extension::take_next_base() {
  TWINFER_CHECK(
      std::ranges::all_of(iterations_, [](const Iteration& iteration) { return iteration.check.is_complete(); }));
  base_.cots = std::move(cots_[iterations_.size() % 2]);
  base_.next_cots = std::move(cots_[1 - iterations_.size() % 2]);
  TWINFER_CHECK(!base_.cots.empty());
  base_.iteration_number += iterations_.size();
  return std::move(base_);
}

ExtensionSender::ExtensionSender(SenderBase base, size_t batch_count, const Seed& seed)
    : Extension(std::move(static_cast<Base&>(base)), std::move(base.delta), batch_count), seed_(seed) {
  TWINFER_CHECK(delta_.size() == 1);
}

void ExtensionSender::write_segment(size_t iteration_index, size_t segment_index, MutableBytes message,
                                    const PadSink& sink) {
  BlockArray corrections(parameters_.get_corrections_per_segment());
  Secret<KeyStream> stream{{.first_counter = {segment_index * corrections.size(), iteration_index}}};
  write_message(seed_.bytes, get_mutable_bytes(stream.value.key));
  get_kernels().generate_blocks(stream.value, corrections);
  expand_segment(iteration_index, segment_index, corrections, sink);
  write_message(get_array_bytes(corrections), message);
}

Status ExtensionSender::answer_query(size_t iteration_index, Bytes received, MutableBytes message) {
  Iteration& iteration = iterations_.at(iteration_index);
  TWINFER_CHECK(iteration.segments.is_complete());
  iteration.check.start_unit();
  TWINFER_RETURN_IF_ERROR(read_message("query", received, get_array_bytes(iteration.choice_sums)));
  for (size_t index = 0; index < iteration.cot_sums.size(); ++index) {
    iteration.cot_sums[index] ^= multiply_blocks(iteration.choice_sums[index], delta_[0]);
  }
  write_message(get_bytes(hash_cot_sums(iteration_index)), message);
  iteration.check.complete_unit();
  return {};
}

SenderBase ExtensionSender::take_base() { return {take_next_base(), std::move(delta_)}; }

ExtensionReceiver::ExtensionReceiver(ReceiverBase base, size_t batch_count)
    : Extension(std::move(base), {}, batch_count) {}

Status ExtensionReceiver::read_segment(size_t iteration_index, size_t segment_index, Bytes received,
                                       const PadSink& sink) {
  BlockArray corrections(parameters_.get_corrections_per_segment());
  TWINFER_RETURN_IF_ERROR(read_message("segment", received, get_array_bytes(corrections)));
  expand_segment(iteration_index, segment_index, corrections, sink);
  return {};
}

void ExtensionReceiver::write_query(size_t iteration_index, MutableBytes message) {
  Iteration& iteration = iterations_.at(iteration_index);
  TWINFER_CHECK(iteration.segments.is_complete());
  TWINFER_CHECK(iteration_index == 0 || iterations_[iteration_index - 1].check.is_complete());
  iteration.query.start_unit();
  write_message(get_array_bytes(iteration.choice_sums), message);
  iteration.query.complete_unit();
}

Status ExtensionReceiver::verify_answer(size_t iteration_index, Bytes received) {
  Iteration& iteration = iterations_.at(iteration_index);
  TWINFER_CHECK(iteration.query.is_complete());
  iteration.check.start_unit();
  Digest answer;
  TWINFER_RETURN_IF_ERROR(read_message("answer", received, get_mutable_bytes(answer)));
  const Secret<Digest> expected{hash_cot_sums(iteration_index)};
  if (CRYPTO_memcmp(&answer, &expected.value, sizeof(Digest)) != 0) {
    has_failed_check_ = true;
    return make_error(ErrorCode::kProtocolViolation, "the partner failed the check of OT iteration {} of a bundle",
                      iteration_index);
  }
  iteration.check.complete_unit();
  return {};
}

ReceiverBase ExtensionReceiver::take_base() { return {take_next_base()}; }

}  // namespace twinfer::ot
