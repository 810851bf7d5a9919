// Extends a base into random OTs and the next base. Ferret (Yang, Weng, Lan, Zhang and Wang, eprint 2020/924): primal
// LPN with regular noise, with the half-trees of Guo et al. (eprint 2022/1431) and the multi-instance hash of Guo,
// Katz, Wang, Weng and Yu (eprint 2019/1168).
//
// An iteration's segments are independent. Its first groups are the next base, and the others are hashed into pads.
// The sender draws a segment's root key, and both set transcript = H(iteration, segment, root key). Per group:
//   1. Both add the next blocks of G(root key) to the trees' first COTs, which gives the roots. The sender sends one
//      correction per further level.
//   2. Both expand the trees and apply the LPN code.
//   3. After kGroupsPerHash groups, both set transcript = SHA-256(transcript, their corrections) and c = G(transcript).
//      For their syndromes (kernels.h), the sender adds the sum of c_i q_i to V. The receiver adds the sum of c_i t_i
//      to W and the sum of c_i b_i to X.
// Mask COT j enters the same sums with the coefficient x^j. After the extension's last segment:
//   4. The receiver sends each segment's X.
//   5. The sender answers H(first iteration, all V ^ X delta). The values themselves would reveal delta to a wrong X.
//   6. The receiver compares the answer with H(first iteration, all W).
//
// New and unaudited: half-trees under Ferret's check; that check on syndromes instead of the leaves, with Fiat-Shamir
// coefficients per segment; fresh roots, without which equal base keys would repeat pads; and several LPN instances per
// matrix.
//
// Segments of one iteration may run concurrently, after all segments of the previous iteration, also of an earlier
// extension. Neither they nor a query wait for a check, because no correction changes a choice bit. The receiver
// verifies the extensions in order, so a deviating sender learns of one failure at most. Received bytes are untrusted.
// After an error, destroy the base and the pads of this extension and of all later ones.
#pragma once

#include <deque>
#include <functional>

#include "ot/base.h"
#include "ot/kernels.h"
#include "ot/step_order.h"

namespace twinfer::ot {

// Stores the OTs of one extension. They are unchecked, and nothing may read them, until the receiver has verified
// it. Both functions are called concurrently, once per batch.
struct PadSink {
  std::function<void(size_t batch_index, const PadBatch& batch)> store_batch;
  // The 32-bit words of each pad, from 1 to kMaxPadWordCount. A pad's first words do not depend on it.
  std::function<size_t(size_t batch_index)> get_word_count = [](size_t) { return size_t{1}; };
};

// Of an iteration that is not shortened.
size_t get_batches_per_iteration(const Parameters& parameters);
// The segments of each iteration of an extension to `batch_count` batches. There is at least one iteration, and only
// the last can be shortened. Each refills the whole base.
std::vector<size_t> get_segment_counts(const Parameters& parameters, size_t batch_count);

// The root key, and then the groups' corrections.
inline size_t get_segment_message_bytes(const Parameters& parameters) {
  return (1 + parameters.groups_per_segment * parameters.get_corrections_per_group()) * sizeof(Block);
}

// The groups of a segment that share one hash of the transcript. The last ones may be fewer.
inline constexpr size_t kGroupsPerHash = 8;

// The arrays of a TreeGroup that a thread uses for one group after the other. The syndromes of kGroupsPerHash
// consecutive groups are contiguous.
class GroupMemory {
 public:
  explicit GroupMemory(const Parameters& parameters)
      : depth_(parameters.tree_depth), blocks_(count_blocks(parameters)) {}

  static size_t count_blocks(const Parameters& parameters);
  // Without its inputs and corrections.
  TreeGroup get_trees(size_t group_offset);

 private:
  size_t depth_;
  BlockArray blocks_;
};

// The memory of one call that writes or reads a segment.
size_t get_segment_working_bytes(const Parameters& parameters);

// The steps that both sides share.
class Extension {
 protected:
  // Reserves the base's next iterations, also while an earlier extension runs. `delta` is null at the receiver.
  Extension(Base& base, const Block* delta, size_t batch_count);

  // At the sender, `message` has the root key and receives the corrections.
  void expand_segment(size_t iteration_index, size_t segment_index, std::span<Block> message, const PadSink& sink);
  Digest hash_cot_sums();

  Base& base_;
  const Parameters& parameters_;
  const Block* const delta_;
  const uint64_t first_iteration_number_;
  std::deque<Step> iterations_;  // Their units are the segments.
  Step check_;
  BlockArray cot_sums_;     // V or W, per segment.
  BlockArray choice_sums_;  // X, per segment.

 private:
  // Leaves the COTs of the next base in `trees.leaves`, and stores the pads of any other group.
  void expand_group(size_t iteration_index, size_t group_index, const TreeGroup& trees, const Block* pad_keys,
                    PadBatch& batch, const PadSink& sink) const;

  const size_t batch_count_;
  const Block public_key_;
};

class ExtensionSender : private Extension {
 public:
  // `base` outlives the extension, and `seed` is fresh.
  ExtensionSender(SenderBase& base, size_t batch_count, const Seed& seed);

  void write_segment(size_t iteration_index, size_t segment_index, MutableBytes message, const PadSink& sink);
  // `received` has one Block per segment of the extension, and `message` is a Digest.
  Status answer_query(Bytes received, MutableBytes message);

 private:
  Seed seed_;
};

class ExtensionReceiver : private Extension {
 public:
  // `base` outlives the extension.
  ExtensionReceiver(ReceiverBase& base, size_t batch_count) : Extension(base, nullptr, batch_count) {}

  Status read_segment(size_t iteration_index, size_t segment_index, Bytes received, const PadSink& sink);
  void write_query(MutableBytes message);
  // Requires that the base's earlier extensions have passed.
  Status verify_answer(Bytes received);

  // Whether verify_answer() failed in its comparison, which tells the sender something about the noise.
  bool has_failed_check() const { return has_failed_check_; }

 private:
  Step query_;
  std::atomic<bool> has_failed_check_ = false;
};

}  // namespace twinfer::ot
