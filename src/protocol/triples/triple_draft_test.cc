#include "protocol/triples/triple_draft.h"

#include <gmock/gmock.h>

#include "base/testing/failed_check.h"
#include "base/testing/seeded_random.h"
#include "model/testing/test_models.h"
#include "protocol/plan.h"
#include "protocol/testing/ideal_bundle.h"

namespace twinfer::protocol {
namespace {

class TripleDraftTest : public ::testing::Test {
 protected:
  void write_first_unit() {
    Buffer message(plan_->pair_bundle->triples[0].exchange->get_message_bytes(kRole0, 0));
    drafts_[0].run_triple_round(0, 0, 0, {}, message);
  }

  const std::shared_ptr<const Plan> plan_ =
      *create_plan(model::testing::build_product_model(1).manifest.program, Mode::kPair);
  ByRole<BundleDraft> drafts_{BundleDraft(plan_->pair_bundle, kRole0), BundleDraft(plan_->pair_bundle, kRole1)};
  twinfer::testing::SeededRandom random_{1};
};

TEST_F(TripleDraftTest, NoTripleRoundRunsTwiceOrOnUncheckedOts) {
  TWINFER_EXPECT_FAILED_CHECK(write_first_unit(), "has_checked_pads");
  testing::store_ideal_pads({&drafts_[0], &drafts_[1]}, random_);
  write_first_unit();
  TWINFER_EXPECT_FAILED_CHECK(write_first_unit(), "next_round_indexes_");
}

TEST_F(TripleDraftTest, LastTripleRoundErasesTheOts) {
  const auto allocate_chunks = [](const std::vector<size_t>& byte_counts) {
    DraftChunks chunks(kRole0, byte_counts.size());
    chunks.allocate_chunks(byte_counts);
    for (const Buffer& chunk : chunks.get_chunks()) {
      std::ranges::fill(const_cast<Buffer&>(chunk), 0);
    }
    return chunks;
  };
  const PairBundleLayout& layout = *plan_->pair_bundle;
  DraftChunks chunks = allocate_chunks(layout.chunk_byte_counts[kRole0]);
  DraftChunks ot_chunks = allocate_chunks(layout.guard_chunk_byte_counts[kRole0]);
  ASSERT_FALSE(layout.triples.empty());
  for (const TripleRecord& record : layout.triples) {
    const std::span<const Buffer> ots = ot_chunks.get_chunks().subspan(
        record.ots.pads.first_chunk_index,
        ring::divide_rounding_up(record.ots.pads.block_count, record.ots.pads.blocks_per_chunk));
    TripleDraft draft(record, kRole0, chunks, ot_chunks);
    for (size_t unit_index = 0; unit_index < record.exchange->get_unit_count(); ++unit_index) {
      EXPECT_TRUE(std::ranges::none_of(ots, &Buffer::empty));
      std::vector<uint8_t> message(record.exchange->get_message_bytes(kRole0, unit_index));
      draft.run_round(0, unit_index, {}, message);
      draft.run_round(1, unit_index, std::vector<uint8_t>(record.exchange->get_message_bytes(kRole1, unit_index)), {});
    }
    EXPECT_TRUE(std::ranges::all_of(ots, &Buffer::empty));
  }
}

}  // namespace
}  // namespace twinfer::protocol
