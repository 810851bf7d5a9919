#include "supply/two_party_source/guard_bit_job.h"

#include <gtest/gtest.h>

#include "base/buffer_cache.h"
#include "base/testing/failed_check.h"
#include "base/testing/seeded_random.h"
#include "model/testing/test_models.h"
#include "pipeline/testing/job_runner.h"
#include "pipeline/testing/uniformity.h"
#include "protocol/tensor_store.h"
#include "protocol/testing/dealing.h"
#include "protocol/testing/ideal_bundle.h"

namespace twinfer::supply {
namespace {

using protocol::ByRole;
using protocol::kRoles;
using protocol::Role;

// One convolution of 301 blocks, so that each half has several units and the last block is incomplete.
std::shared_ptr<const protocol::PairBundleLayout> create_layout() {
  model::testing::ModelBuilder builder(1, {62, 62, 1});
  const model::TensorIndex output = builder.add_convolution(0, 40, model::testing::make_window(1));
  const model::TensorIndex sum = builder.add_sum_pool(output, model::testing::make_window(62));
  return (*create_plan(std::move(builder).build_model("wide", {sum}).manifest.program, protocol::Mode::kPair))
      ->pair_bundle;
}

void flip_bit(Bytes bytes, size_t bit_index) {
  ASSERT_LT(bit_index / 8, bytes.size());
  const_cast<uint8_t&>(bytes[bit_index / 8]) ^= 1U << bit_index % 8;
}

class GuardBitJobTest : public ::testing::Test {
 protected:
  using Drafts = ByRole<std::shared_ptr<protocol::BundleDraft>>;

  Drafts create_drafts() {
    Drafts drafts{std::make_shared<protocol::BundleDraft>(layout_, 0),
                  std::make_shared<protocol::BundleDraft>(layout_, 1)};
    protocol::testing::store_ideal_pads({drafts[0].get(), drafts[1].get()}, random_);
    return drafts;
  }

  RingArray generate_words() { return std::move(protocol::testing::share_values(zeros_, random_)[0]); }

  // The shares of the product are 0.
  void store_guard_bits(const ByRole<RingArray>& guard_bits) {
    for (const Role role : kRoles) {
      drafts_[role]->store_mask(0, 0, std::span(zeros_).first(layout_->openings[0].shape.get_element_count()));
      drafts_[role]->store_product(0, 0, zeros_, guard_bits[role]);
    }
  }

  void run_jobs(uint64_t order_seed, const pipeline::testing::MessageHook& on_message = nullptr) {
    ByRole<GuardBitJob> jobs{GuardBitJob(drafts_[0]), GuardBitJob(drafts_[1])};
    for (const Status& status : pipeline::testing::run_job_pair({&jobs[0], &jobs[1]}, order_seed, on_message)) {
      EXPECT_TRUE(status.is_ok());
    }
  }

  RingArray release_product(Role role) {
    protocol::ChunkStore chunks(role, std::move(*drafts_[role]).release_chunks());
    RingArray share(product_.share.block_count * ring::kBlockElementCount);
    protocol::visit_pieces({0, product_.share.block_count}, [&](ring::Range piece, ring::Range) {
      ring::unpack_bits(chunks.get_piece(product_.share, piece), product_.ring_bits,
                        protocol::select_units(std::span(share), piece, ring::kBlockElementCount));
    });
    return share;
  }

  twinfer::testing::SeededRandom random_{1};
  const std::shared_ptr<const protocol::PairBundleLayout> layout_ = create_layout();
  const protocol::ProductRecord& product_ = layout_->products[0];
  const RingArray zeros_ = RingArray::create_zeroed(product_.shape.output.get_element_count());
  Drafts drafts_ = create_drafts();
};

TEST_F(GuardBitJobTest, AddsSharesOfTheProductOfTheGuardBits) {
  const ByRole<RingArray> guard_bits{generate_words(), generate_words()};
  store_guard_bits(guard_bits);
  run_jobs(1);
  const ByRole<RingArray> shares{release_product(0), release_product(1)};
  for (size_t index = 0; index < zeros_.size(); ++index) {
    ASSERT_EQ((shares[0][index] + shares[1][index]) & UINT32_MAX >> (32 - product_.ring_bits),
              guard_bits[0][index] & guard_bits[1][index] & 1)
        << index;
  }
}

TEST_F(GuardBitJobTest, EachRoleSendsHalfOfTheRingBitsPlusOnePerOutput) {
  const ByRole<size_t> byte_counts = count_message_bytes(describe_guard_bit_job(*layout_));
  const size_t block_bytes = (product_.ring_bits + 1) * ring::kBlockBytesPerBit;
  EXPECT_EQ(byte_counts[0] + byte_counts[1], product_.share.block_count * block_bytes);
  EXPECT_LT(std::ranges::max(byte_counts) - std::ranges::min(byte_counts), block_bytes);
}

// A crafted digest lets the partner choose the guard bits as a function of the input mask.
TEST_F(GuardBitJobTest, MessagesAreUniformForConstantGuardBits) {
  ByRole<RingArray> guard_bits{RingArray::copy_from(zeros_), RingArray::copy_from(zeros_)};
  std::ranges::fill(guard_bits[1], 1);
  store_guard_bits(guard_bits);
  size_t message_count = 0;
  run_jobs(2, [&](Role, const pipeline::JobTask& task, MutableBytes message) {
    RingArray words(message.size() * 8 / (task.stage_index == 0 ? 1 : product_.ring_bits));
    const unsigned bit_count = message.size() * 8 / words.size();
    ring::unpack_bits(message, bit_count, words);
    EXPECT_TRUE(pipeline::testing::is_uniform(pipeline::testing::slice_ring_elements(words, bit_count)));
    ++message_count;
  });
  EXPECT_EQ(message_count, 12U);
}

TEST_F(GuardBitJobTest, AcceptsArbitraryReceivedBits) {
  store_guard_bits({generate_words(), generate_words()});
  run_jobs(3, [&](Role, const pipeline::JobTask&, MutableBytes message) { random_.fill_bytes(message); });
  ASSERT_FALSE(HasFailure());
  EXPECT_EQ(std::move(*drafts_[0]).release_chunks().size(), layout_->chunk_byte_counts[0].size());
}

TEST_F(GuardBitJobTest, ErasesItsOts) {
  store_guard_bits({generate_words(), generate_words()});
  const size_t initial_bytes = get_buffer_cache().get_usage().allocated_bytes;
  run_jobs(4);
  size_t guard_bytes = 0;
  for (const std::vector<size_t>& byte_counts : layout_->guard_chunk_byte_counts) {
    for (const size_t byte_count : byte_counts) {
      guard_bytes += byte_count >= BufferCache::kMinCachedBlockBytes ? byte_count : 0;
    }
  }
  ASSERT_GT(guard_bytes, 0U);
  EXPECT_LE(get_buffer_cache().get_usage().allocated_bytes + guard_bytes, initial_bytes);
}

TEST_F(GuardBitJobTest, IntactDraftsHaveChecksums) {
  store_guard_bits({generate_words(), generate_words()});
  run_jobs(5);
  EXPECT_NE(drafts_[0]->collect_checksums(), nullptr);
  EXPECT_NE(drafts_[1]->collect_checksums(), nullptr);
}

// Such a bit makes a product wrong, and no later check reads the guard chunks.
TEST_F(GuardBitJobTest, AFlippedBitInAnyGuardChunkWithholdsTheChecksums) {
  for (const Role role : kRoles) {
    const size_t chunk_count = drafts_[role]->list_guard_chunks().size();
    ASSERT_GE(chunk_count, 2 * layout_->guards.size());
    for (size_t index = 0; index < chunk_count; ++index) {
      drafts_ = create_drafts();
      store_guard_bits({generate_words(), generate_words()});
      const Bytes chunk = drafts_[role]->list_guard_chunks()[index];
      flip_bit(chunk, index * 7919 % (8 * chunk.size()));
      run_jobs(index);
      EXPECT_EQ(drafts_[role]->collect_checksums(), nullptr) << "role " << role << ", chunk " << index;
      EXPECT_NE(drafts_[1 - role]->collect_checksums(), nullptr);
    }
    drafts_ = create_drafts();
  }
}

// Only the side that sends first keeps a state between two rounds.
TEST_F(GuardBitJobTest, AFlippedBitInAGuardStateWithholdsTheChecksums) {
  store_guard_bits({generate_words(), generate_words()});
  const Role first_role = layout_->guards[0].ots.first_role;
  bool is_flipped = false;
  run_jobs(6, [&](Role role, const pipeline::JobTask& task, MutableBytes) {
    if (role == first_role && task.stage_index == 0 && task.unit_index == 0) {
      flip_bit(drafts_[role]->list_guard_states()[0], 0);
      is_flipped = true;
    }
  });
  ASSERT_TRUE(is_flipped);
  EXPECT_EQ(drafts_[first_role]->collect_checksums(), nullptr);
  EXPECT_NE(drafts_[1 - first_role]->collect_checksums(), nullptr);
}

using GuardBitJobDeathTest = GuardBitJobTest;

// Two exchanges under the same pads would reveal the difference of two guard bits.
TEST_F(GuardBitJobDeathTest, NoRoundRunsTwiceOrBeforeItsInputs) {
  TWINFER_EXPECT_FAILED_CHECK(run_jobs(0), "missing_block_count");
  store_guard_bits({generate_words(), generate_words()});
  TWINFER_EXPECT_FAILED_CHECK(std::move(*drafts_[0]).release_chunks(), "guarded_block_count");
  run_jobs(0);
  TWINFER_EXPECT_FAILED_CHECK(run_jobs(0), "next_round_index");
}

}  // namespace
}  // namespace twinfer::supply
