#include "ot/extension.h"

#include <openssl/crypto.h>

#include <numeric>

#include "base/yield_point.h"
#include "ot/message.h"

namespace twinfer::ot {
namespace {

enum class Domain : uint8_t { kTreeKey, kMatrix, kPadKey, kRootOffset };

// No two uses within a context share a counter, because iteration numbers never repeat.
Block create_counter(Domain domain, uint64_t iteration_number, uint64_t index) {
  return {index, iteration_number << 8 | static_cast<uint64_t>(domain)};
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

constexpr size_t kLeavesPerStepSum = 16;

}  // namespace

size_t get_batches_per_iteration(const Parameters& parameters) {
  const size_t group_count = parameters.max_segment_count * parameters.groups_per_segment;
  TWINFER_CHECK(group_count > parameters.get_base_group_count());
  return (group_count - parameters.get_base_group_count()) * parameters.get_batches_per_group();
}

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

size_t GroupMemory::count_blocks(const Parameters& parameters) {
  return parameters.get_group_size() + parameters.get_group_size() / kLeavesPerStepSum +
         2 * kGroupsPerHash * get_syndrome_count(parameters.tree_depth) * kTreesPerGroup;
}

TreeGroup GroupMemory::get_trees(size_t group_offset) {
  const size_t leaf_count = kTreesPerGroup << depth_;
  const size_t syndrome_count = get_syndrome_count(depth_) * kTreesPerGroup;
  TreeGroup trees{.depth = depth_, .leaves = blocks_.data(), .step_sums = &blocks_[leaf_count]};
  trees.syndromes = trees.step_sums + leaf_count / kLeavesPerStepSum + group_offset % kGroupsPerHash * syndrome_count;
  trees.syndrome_choices = trees.syndromes + kGroupsPerHash * syndrome_count;
  return trees;
}

size_t get_segment_working_bytes(const Parameters& parameters) {
  const size_t key_count = parameters.groups_per_segment * (2 * kTreesPerGroup + parameters.get_batches_per_group());
  return (GroupMemory::count_blocks(parameters) + key_count) * sizeof(Block) + get_segment_message_bytes(parameters) +
         sizeof(PadBatch);
}

Extension::Extension(Base& base, const Block* delta, size_t batch_count)
    : base_(base),
      parameters_(*base.parameters),
      delta_(delta),
      first_iteration_number_(base.reserved_iteration_count),
      batch_count_(batch_count),
      public_key_(base.context.hash_fields(Label::kPublicKey)[0]) {
  const std::vector<size_t> segment_counts = get_segment_counts(parameters_, batch_count);
  for (const size_t segment_count : segment_counts) {
    iterations_.emplace_back(segment_count);
  }
  base.reserved_iteration_count += iterations_.size();
  cot_sums_ = BlockArray(std::reduce(segment_counts.begin(), segment_counts.end()));
  choice_sums_ = BlockArray(cot_sums_.size());
}

void Extension::expand_segment(size_t iteration_index, size_t segment_index, std::span<Block> message,
                               const PadSink& sink) {
  const uint64_t iteration_number = first_iteration_number_ + iteration_index;
  TWINFER_CHECK(base_.iteration_number == iteration_number && base_.cots.size() == parameters_.get_base_size());
  Step& iteration = iterations_.at(iteration_index);
  iteration.start_unit(segment_index);
  const Kernels& kernels = get_kernels();
  const size_t group_size = parameters_.get_group_size();
  const size_t correction_count = parameters_.get_corrections_per_group();
  const size_t first_group_index = segment_index * parameters_.groups_per_segment;

  const auto generate_group_blocks = [&](const Block& key, Domain domain, size_t count_per_group) {
    std::vector<Block> blocks(parameters_.groups_per_segment * count_per_group);
    kernels.generate_blocks({key, create_counter(domain, iteration_number, first_group_index * count_per_group)},
                            blocks);
    return blocks;
  };
  const Block root_key = message[0];
  const std::span<Block> corrections = message.subspan(1);
  const std::vector<Block> root_offsets = generate_group_blocks(root_key, Domain::kRootOffset, kTreesPerGroup);
  const std::vector<Block> tree_keys = generate_group_blocks(public_key_, Domain::kTreeKey, kTreesPerGroup);
  const std::vector<Block> pad_keys =
      generate_group_blocks(public_key_, Domain::kPadKey, parameters_.get_batches_per_group());
  GroupMemory memory(parameters_);
  Secret<PadBatch> batch;

  Digest transcript = base_.context.hash_fields(Label::kSegment, iteration_number, uint64_t{segment_index}, root_key);
  Secret<CheckSums> sums{sum_masks(&base_.cots[parameters_.get_mask_offset(segment_index)])};
  for (size_t first_index = 0; first_index < parameters_.groups_per_segment; first_index += kGroupsPerHash) {
    const size_t group_count = std::min(kGroupsPerHash, parameters_.groups_per_segment - first_index);
    for (size_t index = first_index; index < first_index + group_count; ++index) {
      const size_t group_index = first_group_index + index;
      TreeGroup trees = memory.get_trees(index);
      trees.delta = delta_;
      trees.keys = &tree_keys[index * kTreesPerGroup];
      trees.root_offsets = &root_offsets[index * kTreesPerGroup];
      trees.cots =
          &base_.cots[parameters_.get_tree_offset(segment_index) + index * parameters_.get_tree_cots_per_group()];
      trees.corrections = &corrections[index * correction_count];
      if (group_index < parameters_.get_base_group_count()) {
        trees.leaves = &base_.next_cots[group_index * group_size];
      }
      expand_group(iteration_index, group_index, trees, &pad_keys[index * parameters_.get_batches_per_group()],
                   batch.value, sink);
      yield_to_urgent_tasks();
    }
    const Bytes correction_bytes(reinterpret_cast<const uint8_t*>(&corrections[first_index * correction_count]),
                                 group_count * correction_count * sizeof(Block));
    transcript = hash_parts({get_bytes(transcript), correction_bytes});
    const TreeGroup first = memory.get_trees(first_index);
    const std::span<Block> syndromes(first.syndromes, group_count * get_syndrome_count(first.depth) * kTreesPerGroup);
    const Block* const choices = delta_ == nullptr ? first.syndrome_choices : nullptr;
    const Secret<CheckSums> group_sums{kernels.sum_syndromes(syndromes, choices, transcript[0])};
    sums.value.cot_sum ^= group_sums.value.cot_sum;
    sums.value.choice_sum ^= group_sums.value.choice_sum;
  }
  const size_t sum_index = iteration_index * parameters_.max_segment_count + segment_index;
  cot_sums_[sum_index] = sums.value.cot_sum;
  choice_sums_[sum_index] = sums.value.choice_sum;
  if (iteration.complete_unit()) {
    std::swap(base_.cots, base_.next_cots);
    if (&iteration == &iterations_.back()) {
      // The consumed base and the corrections would give the pads again.
      explicit_bzero(base_.next_cots.data(), base_.next_cots.size() * sizeof(Block));
    }
    ++base_.iteration_number;
  }
}

void Extension::expand_group(size_t iteration_index, size_t group_index, const TreeGroup& trees, const Block* pad_keys,
                             PadBatch& batch, const PadSink& sink) const {
  const Kernels& kernels = get_kernels();
  const uint64_t iteration_number = first_iteration_number_ + iteration_index;
  const size_t first_matrix_block =
      (group_index << trees.depth) / RowGroup::kRowsPerMatrixBlock * RowGroup::kMatrixBlockStride;
  const RowGroup rows{parameters_.log_dimension,
                      {base_.matrix_key, create_counter(Domain::kMatrix, iteration_number, first_matrix_block)},
                      base_.cots.data()};
  if (group_index < parameters_.get_base_group_count()) {
    kernels.expand_group(trees, rows, nullptr);
    return;
  }
  const size_t first_batch_index =
      iteration_index * get_batches_per_iteration(parameters_) +
      (group_index - parameters_.get_base_group_count()) * parameters_.get_batches_per_group();
  const auto get_word_count = [&](size_t index) {
    return first_batch_index + index < batch_count_ ? sink.get_word_count(first_batch_index + index) : 1;
  };
  const auto store_batch = [&](size_t index) {
    if (first_batch_index + index < batch_count_) {
      sink.store_batch(first_batch_index + index, batch);
    }
  };
  const PadOutput pads{pad_keys, &batch, get_word_count, store_batch};
  kernels.expand_group(trees, rows, &pads);
}

Digest Extension::hash_cot_sums() {
  const Secret<Digest> sums_digest{hash_parts({get_array_bytes(cot_sums_)})};
  return base_.context.hash_fields(Label::kCheck, first_iteration_number_, sums_digest.value);
}

ExtensionSender::ExtensionSender(SenderBase& base, size_t batch_count, const Seed& seed)
    : Extension(base, base.delta.data(), batch_count), seed_(seed) {
  TWINFER_CHECK(base.delta.size() == 1);
}

void ExtensionSender::write_segment(size_t iteration_index, size_t segment_index, MutableBytes message,
                                    const PadSink& sink) {
  BlockArray blocks(get_segment_message_bytes(parameters_) / sizeof(Block));
  Secret<KeyStream> stream{{.first_counter = {segment_index, iteration_index}}};
  write_message(seed_.bytes, get_mutable_bytes(stream.value.key));
  get_kernels().generate_blocks(stream.value, {blocks.data(), 1});
  expand_segment(iteration_index, segment_index, blocks, sink);
  write_message(get_array_bytes(blocks), message);
}

Status ExtensionSender::answer_query(Bytes received, MutableBytes message) {
  TWINFER_CHECK(iterations_.back().is_complete());
  check_.start_unit();
  TWINFER_RETURN_IF_ERROR(read_message("query", received, get_array_bytes(choice_sums_)));
  for (size_t index = 0; index < cot_sums_.size(); ++index) {
    cot_sums_[index] ^= multiply_blocks(choice_sums_[index], *delta_);
  }
  write_message(get_bytes(hash_cot_sums()), message);
  return {};
}

Status ExtensionReceiver::read_segment(size_t iteration_index, size_t segment_index, Bytes received,
                                       const PadSink& sink) {
  BlockArray blocks(get_segment_message_bytes(parameters_) / sizeof(Block));
  TWINFER_RETURN_IF_ERROR(read_message("segment", received, get_array_bytes(blocks)));
  expand_segment(iteration_index, segment_index, blocks, sink);
  return {};
}

void ExtensionReceiver::write_query(MutableBytes message) {
  TWINFER_CHECK(iterations_.back().is_complete());
  query_.start_unit();
  write_message(get_array_bytes(choice_sums_), message);
  query_.complete_unit();
}

Status ExtensionReceiver::verify_answer(Bytes received) {
  TWINFER_CHECK(query_.is_complete());
  check_.start_unit();
  TWINFER_CHECK(base_.verified_iteration_count == first_iteration_number_);
  Digest answer;
  TWINFER_RETURN_IF_ERROR(read_message("answer", received, get_mutable_bytes(answer)));
  const Secret<Digest> expected{hash_cot_sums()};
  if (CRYPTO_memcmp(&answer, &expected.value, sizeof(Digest)) != 0) {
    has_failed_check_ = true;
    return make_error(ErrorCode::kProtocolViolation, "the partner failed the check of a bundle's OTs");
  }
  base_.verified_iteration_count += iterations_.size();
  return {};
}

}  // namespace twinfer::ot
