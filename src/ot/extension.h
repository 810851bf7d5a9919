// Extends a base into random OTs and the next base. Ferret (Yang, Weng, Lan, Zhang and Wang, eprint 2020/924): primal
// LPN with regular noise, with the half-trees of Guo et al. (eprint 2022/1431) and the multi-instance hash of Guo,
// Katz, Wang, Weng and Yu (eprint 2019/1168).
//
// An iteration's segments are independent. Its first groups are the next base, and the others are hashed into pads.
// A segment starts with transcript = H(iteration, segment). Per group:
//   1. The sender draws each tree's first correction at random. Both add it to the tree's first COT, which gives the
//      root. The sender sends one correction per level.
//   2. Both expand the trees and apply the LPN code.
//   3. Both set transcript = SHA-256(transcript, corrections) and c = G(transcript). The sender adds the sum of c_i q_i
//      to V. The receiver adds the sum of c_i t_i to W and the sum of c_i b_i to X.
// Mask COT j enters the same sums with the coefficient x^j. After the last segment:
//   4. The receiver sends each segment's X.
//   5. The sender answers H(iteration, all V ^ X delta). The values themselves would reveal delta to a wrong X.
//   6. The receiver compares the answer with H(iteration, all W).
//
// New and unaudited: half-trees under Ferret's check; that check on the outputs of the LPN code instead of the leaves,
// with Fiat-Shamir coefficients per segment; fresh roots, without which equal base keys would repeat pads; and several
// LPN instances per matrix.
//
// Segments of one iteration may run concurrently, after all segments of the previous iteration. They need not wait for
// its check. Received bytes are untrusted. After an error, destroy the object and the pads.
#pragma once

#include <deque>
#include <functional>

#include "ot/base.h"
#include "ot/kernels.h"
#include "ot/step_order.h"

namespace twinfer::ot {

// Stores the OTs of one extension. They are unchecked, and nothing may read them, until the receiver has verified every
// iteration. Both functions are called concurrently, once per batch.
struct PadSink {
  std::function<void(size_t batch_index, const PadBatch& batch)> store_batch;
  // The 32-bit words of each pad, from 1 to kMaxPadWordCount. A pad's first words do not depend on it.
  std::function<size_t(size_t batch_index)> get_word_count = [](size_t) { return size_t{1}; };
};

// The segments of each iteration of an extension to `batch_count` batches. There is at least one iteration, and only
// the last can be shortened. Each refills the whole base.
std::vector<size_t> get_segment_counts(const Parameters& parameters, size_t batch_count);

inline size_t get_segment_message_bytes(const Parameters& parameters) {
  return parameters.get_corrections_per_segment() * sizeof(Block);
}

// The steps that both sides share.
class Extension {
 protected:
  struct Iteration {
    explicit Iteration(size_t segment_count)
        : segments(segment_count), cot_sums(segment_count), choice_sums(segment_count) {}

    Step segments, query, check;
    BlockArray cot_sums;     // V or W, per segment.
    BlockArray choice_sums;  // X, per segment.
  };

  // `delta` is empty at the receiver.
  Extension(Base base, BlockArray delta, size_t batch_count);

  // At the sender, `corrections` has those of level 0 and receives the others.
  void expand_segment(size_t iteration_index, size_t segment_index, std::span<Block> corrections, const PadSink& sink);
  Digest hash_cot_sums(size_t iteration_index);
  // Requires every iteration's check, and consumes the extension.
  Base take_next_base();

  const Parameters& parameters_;
  BlockArray delta_;
  std::deque<Iteration> iterations_;

 private:
  // Leaves the COTs of the next base in `rows.cots`, and stores the pads of any other group.
  CheckSums encode_group(size_t iteration_index, size_t group_index, const RowGroup& rows, const PadSink& sink) const;

  size_t batch_count_;
  Base base_;  // Without its COTs.
  Block public_key_;
  // Iteration i reads the base at i % 2 and writes the other.
  std::array<BlockArray, 2> cots_;
};

class ExtensionSender : private Extension {
 public:
  // `seed` is fresh.
  ExtensionSender(SenderBase base, size_t batch_count, const Seed& seed);

  void write_segment(size_t iteration_index, size_t segment_index, MutableBytes message, const PadSink& sink);
  // `received` has one Block per segment, and `message` is a Digest.
  Status answer_query(size_t iteration_index, Bytes received, MutableBytes message);
  SenderBase take_base();

 private:
  Seed seed_;
};

class ExtensionReceiver : private Extension {
 public:
  ExtensionReceiver(ReceiverBase base, size_t batch_count);

  Status read_segment(size_t iteration_index, size_t segment_index, Bytes received, const PadSink& sink);
  // Requires that the previous iteration, which made the masks of this query, has passed.
  void write_query(size_t iteration_index, MutableBytes message);
  Status verify_answer(size_t iteration_index, Bytes received);
  ReceiverBase take_base();

  // Whether verify_answer() failed in its comparison, which tells the sender something about the noise.
  bool has_failed_check() const { return has_failed_check_; }

 private:
  std::atomic<bool> has_failed_check_ = false;
};

}  // namespace twinfer::ot
