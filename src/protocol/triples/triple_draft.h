// One party's triple of one Product while its exchange runs, in the chunks of a BundleDraft.
#pragma once

#include <atomic>
#include <functional>

#include "protocol/draft_chunks.h"
#include "protocol/pair_bundle.h"

namespace twinfer::protocol {

// Calls for different units may run concurrently. The arguments outlive the object.
class TripleDraft final : private TripleStore {
 public:
  TripleDraft(const TripleRecord& record, Role role, DraftChunks& chunks, DraftChunks& ot_chunks);

  // Round 0 writes the unit's message, and round 1 reads the partner's. The record's last call wipes its OTs. Aborts if
  // a round runs twice.
  void run_round(size_t round_index, size_t unit_index, Bytes received, MutableBytes message);
  bool is_complete() const { return remaining_unit_count_ == 0; }

 private:
  Bytes get_ot_block(size_t block_index) override;
  void store_blocks(TriplePart part, size_t first_block_index, std::span<const uint64_t> words) override;
  void add_to_share(size_t first_block_index, std::span<const uint64_t> words) override;

  const TripleRecord& record_;
  Role role_;
  DraftChunks& chunks_;
  DraftChunks& ot_chunks_;
  std::vector<uint8_t> next_round_indexes_;  // By unit.
  std::atomic<size_t> remaining_unit_count_;
};

// Runs all exchanges of both parties in this process, for a known answer or a test.
void exchange_product_triples(ByRole<BundleDraft*> drafts, const std::function<void(Bytes)>& observe_message);

}  // namespace twinfer::protocol
