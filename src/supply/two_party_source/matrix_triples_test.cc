#include "supply/two_party_source/matrix_triples.h"

#include <gtest/gtest.h>

#include <set>

#include "lattice/testing/parameters.h"
#include "model/testing/test_models.h"
#include "model/testing/wide_models.h"
#include "pipeline/testing/engine_pair.h"
#include "pipeline/testing/job_runner.h"
#include "protocol/testing/ideal_bundle.h"
#include "protocol/testing/view_check.h"
#include "ring/elementwise.h"
#include "supply/two_party_source/expanded_random.h"
#include "supply/two_party_source/guard_bit_job.h"
#include "supply/two_party_source/triple_jobs.h"

namespace twinfer::supply {
namespace {

// A chain of matrix Products with two heads, so each factor depends on the earlier triples. It has no convolution.
model::CompiledModel build_matrix_chain(uint32_t row_count, uint32_t column_count, size_t product_count,
                                        unsigned ring_bits) {
  model::testing::ModelBuilder builder(/*seed=*/1, {2, row_count, 3});
  model::TensorIndex tensor = 0;
  for (size_t index = 0; index < product_count; ++index) {
    const model::TensorIndex right =
        builder.add_constant({2, builder.get_shape(tensor).channel_count, column_count}, true);
    tensor = builder.add_requantize(builder.add_product(model::Product::Kind::kMatrix, {tensor, right}), 6, -32);
  }
  return model::testing::widen_rings(std::move(builder).build_model("chain", {tensor}), ring_bits, 1);
}

// Replaces the ideal bundles of scans by generated ones, all under one weight mask.
class MatrixPair {
 public:
  MatrixPair(model::CompiledModel model, const lattice::Parameters& parameters)
      : model_(std::move(model)), plan_(*TriplePlan::create(engines_.get_plan(), parameters)) {
    engines_.open_weight_mask(mask_);
    protocol::ByRole<DigestJob> jobs{DigestJob(plan_, {}, Seed{}, random_, nullptr),
                                     DigestJob(plan_, {}, Seed{}, random_, nullptr)};
    run_jobs(jobs[0], jobs[1]);
    digests_ = {jobs[0].get_mask(), jobs[1].get_mask()};
  }

  // Returns each role's chunks.
  protocol::ByRole<std::vector<Buffer>> generate_bundle(const pipeline::testing::MessageHook& hook = nullptr) {
    const auto create_draft = [&](protocol::Role role) {
      return std::make_shared<protocol::BundleDraft>(get_plan().pair_bundle, role,
                                                     protocol::BundleDraft::Pads::kDeferred);
    };
    const std::array drafts = {create_draft(0), create_draft(1)};
    TripleJob first(digests_[0], 0, drafts[0], random_);
    TripleJob second(digests_[1], 1, drafts[1], random_);
    run_jobs(first, second, hook);
    std::ranges::for_each(drafts, &protocol::BundleDraft::allocate_pads);
    protocol::testing::store_ideal_pads({drafts[0].get(), drafts[1].get()}, random_);
    GuardBitJob first_guard(drafts[0]);
    GuardBitJob second_guard(drafts[1]);
    run_jobs(first_guard, second_guard);
    const std::shared_ptr<protocol::ChunkChecksums> checksums = drafts[0]->collect_checksums();
    std::vector<Buffer> chunks = std::move(*drafts[0]).release_chunks();
    for (size_t index = 0; checksums != nullptr && index < chunks.size(); ++index) {
      checksums->check_chunk(index, chunks[index]);
    }
    EXPECT_TRUE(checksums != nullptr && !checksums->has_mismatch());
    return {std::move(chunks), std::move(*drafts[1]).release_chunks()};
  }

  void expect_exact_scans() {
    std::vector<pipeline::testing::SharedScan> scans = engines_.generate_scans(mask_, 2);
    for (pipeline::testing::SharedScan& scan : scans) {
      protocol::ByRole<std::vector<Buffer>> chunks = generate_bundle();
      for (pipeline::ScanInput& input : scan.inputs) {
        input.bundle.chunks = std::move(chunks[input.bundle.role]);
      }
    }
    engines_.submit_batch(std::move(scans));
    engines_.expect_exact_outputs();
  }

  const protocol::Plan& get_plan() const { return engines_.get_plan(); }
  const MatrixPlan& get_matrices() const { return plan_->get_matrices(); }

 private:
  void run_jobs(pipeline::Job& first, pipeline::Job& second, const pipeline::testing::MessageHook& hook = nullptr) {
    for (const Status& status : pipeline::testing::run_job_pair({&first, &second}, random_.generate_uint64(), hook)) {
      EXPECT_TRUE(status.is_ok());
    }
  }

  const model::CompiledModel model_;
  twinfer::testing::SeededRandom random_{1};
  pipeline::testing::EnginePair engines_{model_, {.mode = protocol::Mode::kPair}};
  const pipeline::testing::WeightMask mask_ = engines_.announce_weight_mask();
  const std::shared_ptr<const TriplePlan> plan_;
  protocol::ByRole<std::shared_ptr<const DigestedMask>> digests_;
};

TEST(MatrixTriplesTest, ScansAreExactInNarrowAndWideRings) {
  for (const unsigned ring_bits : {28U, 32U, protocol::kMaxMatrixRingBits}) {
    MatrixPair(build_matrix_chain(5, 7, 5, ring_bits), lattice::testing::kSmallParameters).expect_exact_scans();
    MatrixPair(build_matrix_chain(97, 67, 2, ring_bits), lattice::kStandardParameters).expect_exact_scans();
  }
}

// A digest that covered a later Product would encrypt a function of its own secret. See matrix_layout.h.
TEST(MatrixTriplesTest, NoDigestOrKeyServesTwoHeadsOrProducts) {
  const MatrixPair pair(build_matrix_chain(97, 67, 3, 28), lattice::kStandardParameters);
  ASSERT_EQ(pair.get_matrices().schemes.size(), 3);
  for (size_t index = 0; const auto& scheme : pair.get_matrices().schemes) {
    const lattice::Layout& layout = scheme->layout;
    const protocol::MatrixLayout& matrix = pair.get_plan().pair_bundle->matrices[index++].layout;
    ASSERT_EQ(layout.layers.size(), 2);
    EXPECT_GE(layout.key_count, 2);
    for (const lattice::Product& product : layout.products) {
      EXPECT_EQ(product.opening_index, product.use.layer_index);
    }
    EXPECT_EQ(scheme->cost.mask_message_bytes, 2 * matrix.convolution.output.channel_count * 25600);
    EXPECT_LT(matrix.convolution.output.channel_count, 67 / 2);
  }
}

// Equal secrets or masks would leave the results exact.
TEST(MatrixTriplesTest, EachHeadOfEachBundleHasFreshSecretsAndMasks) {
  MatrixPair pair(build_matrix_chain(5, 7, 3, 28), lattice::testing::kSmallParameters);
  std::set<std::vector<uint8_t>> prefixes;
  const auto expect_new_prefix = [&](Bytes bytes) {
    EXPECT_TRUE(prefixes.emplace(bytes.begin(), bytes.begin() + 16).second);
  };
  for (size_t bundle_index = 0; bundle_index < 2; ++bundle_index) {
    protocol::ChunkStore chunks(
        0, std::move(pair.generate_bundle([&](protocol::Role, const pipeline::JobTask&, MutableBytes message) {
          if (message.size() >= 16) {
            expect_new_prefix(message);
          }
        })[0]));
    for (const protocol::MatrixRecord& matrix : pair.get_plan().pair_bundle->matrices) {
      for (const protocol::Material& mask : matrix.masks) {
        for (size_t block = 0; block < mask.block_count; ++block) {
          expect_new_prefix(chunks.get_piece(mask, {block, block + 1}));
        }
      }
    }
  }
}

// With one secret, the difference of a digest and a key would be an unblinded function of the right mask.
TEST(MatrixTriplesTest, WritersOfOneExchangeDrawDifferentSeeds) {
  ExpandedRandom random(Seed{});
  EXPECT_NE(random.generate_seed().bytes, random.generate_seed().bytes);
}

TEST(MatrixTriplesTest, BothMasksFillTheWidestRing) {
  constexpr unsigned kRingBits = protocol::kMaxMatrixRingBits;
  MatrixPair pair(build_matrix_chain(97, 67, 1, kRingBits), lattice::kStandardParameters);
  const protocol::MatrixRecord& matrix = pair.get_plan().pair_bundle->matrices.at(0);
  ASSERT_EQ(matrix.layout.ring_bits, kRingBits);
  protocol::ByRole<std::vector<Buffer>> bundle = pair.generate_bundle();
  for (const protocol::Role role : protocol::kRoles) {
    protocol::ChunkStore chunks(role, std::move(bundle[role]));
    for (const protocol::Material& mask : matrix.masks) {
      ring::WideRingArray words(ring::kBlockElementCount);
      ring::unpack_bits(chunks.get_piece(mask, {0, 1}), kRingBits, words);
      // The first 128 elements are no padding.
      std::vector<protocol::testing::BitRow> rows(kRingBits);
      for (unsigned bit = 0; bit < kRingBits; ++bit) {
        std::transform(words.begin(), words.begin() + 128, std::back_inserter(rows[bit]),
                       [&](uint64_t word) { return (word >> bit & 1) != 0; });
      }
      EXPECT_EQ(protocol::testing::compute_binary_rank(rows), kRingBits);
    }
  }
}

}  // namespace
}  // namespace twinfer::supply
