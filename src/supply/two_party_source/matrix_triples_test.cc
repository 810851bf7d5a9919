#include "supply/two_party_source/matrix_triples.h"

#include <gtest/gtest.h>

#include <set>

#include "lattice/bit_stream.h"
#include "lattice/testing/parameters.h"
#include "lattice/testing/reference_polynomials.h"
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

// Role 1 deviates, and has no client. It adds a_0 to its key of the first Product, which adds the top bits of u a_0 to
// that Product's result x. A gate then turns the sign into the second Product's right factor. If the second digest had
// the same u, its first coefficient would be u a_0 plus a function of the sign of x + u a_0, which reveals x.
class KeyShiftAttack {
 public:
  static constexpr unsigned kRingBits = 28;

  KeyShiftAttack() : pair_(build_scalar_chain(), lattice::testing::kSmallParameters) {
    twinfer::testing::SeededRandom random(1);
    lattice::LocalParty party(pair_.get_matrices().schemes[0], {}, random);
    party.write_digests([](size_t, size_t, std::span<uint32_t> words) { std::ranges::fill(words, 0); });
    key_polynomial_ = lattice::testing::get_public_polynomial(party.get_mask(), 0, 0);
    weight_coefficient_ = lattice::testing::get_public_polynomial(party.get_mask(), 1, 0)[0];
    // With this factor, the gate's result moves the digest by about half of the modulus.
    while (std::abs(std::remainder(convert_to_fraction(gate_factor_ * weight_coefficient_), 1)) < 0.49) {
      ++gate_factor_;
    }
  }

  // The secret x is 0 or half of the ring. Returns whether role 1 guesses the latter.
  bool guess_activation(bool is_half_ring) {
    protocol::ByRole<std::vector<Buffer>> bundle =
        pair_.generate_bundle([&](protocol::Role sender, const pipeline::JobTask& task, MutableBytes message) {
          intercept_message(sender, task, message);
        });
    std::array stores = {protocol::ChunkStore(0, std::move(bundle[0])), protocol::ChunkStore(1, std::move(bundle[1]))};
    const auto read_word = [&](size_t role, const protocol::Material& material) {
      ring::WideRingArray words(ring::kBlockElementCount);
      ring::unpack_bits(stores[role].get_piece(material, {0, 1}), kRingBits, words);
      return static_cast<int64_t>(words[0] << (64 - kRingBits)) >> (64 - kRingBits);
    };
    const auto& records = pair_.get_plan().pair_bundle->matrices;
    const auto read_mask = [&](size_t role, size_t product_index, protocol::TriplePart part) {
      return read_word(role, records[product_index].masks[part]);
    };
    const int64_t expected = (read_mask(0, 0, protocol::kRightMask) - read_mask(1, 0, protocol::kRightMask)) *
                             (read_mask(1, 0, protocol::kLeftMask) - read_mask(0, 0, protocol::kLeftMask));
    const int64_t actual = read_word(0, records[0].product.share) + read_word(1, records[0].product.share);
    const double error =
        std::remainder(std::ldexp((actual - expected) % (int64_t{1} << kRingBits), -int{kRingBits}), 1);
    // The deviation works: the error is the blinding term of the first digest.
    EXPECT_NEAR(std::remainder(error - subtract_mask(0, read_mask(0, 0, protocol::kRightMask)), 1), 0, 1e-6);

    const bool is_negative = (error < 0) != is_half_ring;
    // Role 1 gets this from its share of the gate's result and from role 0's masked share.
    const int64_t known_difference = read_mask(0, 1, protocol::kRightMask) - (is_negative ? gate_factor_ : 0);
    return std::remainder(subtract_mask(1, known_difference), 1) < 0;
  }

 private:
  static model::CompiledModel build_scalar_chain() {
    model::testing::ModelBuilder builder(/*seed=*/1, {1, 1, 1});
    model::TensorIndex tensor = 0;
    for (size_t index = 0; index < 2; ++index) {
      const model::TensorIndex left = builder.add_constant({1, 1, 1}, true);
      tensor = builder.add_requantize(builder.add_product(model::Product::Kind::kMatrix, {left, tensor}), 6, -32);
    }
    model::CompiledModel model = std::move(builder).build_model("chain", {tensor});
    for (model::Node& node : model.manifest.program.nodes) {
      if (auto* requantize = std::get_if<model::Requantize>(&node.operation)) {
        requantize->input_bits = kRingBits;
      }
    }
    return model;
  }

  static double convert_to_fraction(lattice::testing::Coefficient value) {
    return std::ldexp(static_cast<double>(value & lattice::testing::kModulusMask), -int{lattice::kModulusBits});
  }

  // The first coefficient of role 0's digest without the term of `mask`, as a fraction of the modulus.
  double subtract_mask(size_t product_index, int64_t mask) const {
    return digests_[product_index] - convert_to_fraction(mask * weight_coefficient_);
  }

  void intercept_message(protocol::Role sender, const pipeline::JobTask& task, MutableBytes message) {
    using Stage = MatrixPlan::Stage;
    const MatrixPlan& plan = pair_.get_matrices();
    if (message.empty() || task.stage_index != (sender == 0 ? Stage::kMaskTask : Stage::kBundleTask)) {
      return;
    }
    const size_t product_index = task.unit_index < plan.first_unit_indexes[1] ? 0 : 1;
    const lattice::TripleScheme& scheme = *plan.schemes[product_index];
    lattice::visit_steps(sender == 0 ? scheme.mask_schedule : scheme.bundle_schedule,
                         task.unit_index - plan.first_unit_indexes[product_index], message,
                         [&](const lattice::Step& step, MutableBytes part) {
                           if (step.kind == lattice::StepKind::kExchangeDigests) {
                             digests_[product_index] =
                                 static_cast<double>(lattice::BitReader(part).read_field(lattice::kPrimeBits)) /
                                 static_cast<double>(lattice::kPrimes[0]);
                           } else if (step.kind == lattice::StepKind::kExchangeKeys && product_index == 0) {
                             shift_key(part, scheme.layout.get_dropped_key_bits(0)[0]);
                           }
                         });
  }

  void shift_key(MutableBytes key, unsigned dropped_bits) const {
    const std::vector<uint8_t> original(key.begin(), key.end());
    lattice::BitReader reader(original);
    lattice::BitWriter writer(key);
    const unsigned bit_count = lattice::kPrimeBits - dropped_bits;
    for (const lattice::testing::Coefficient value : key_polynomial_) {
      const uint64_t sum = (reader.read_field(bit_count) << dropped_bits) + lattice::testing::switch_modulus(value);
      writer.write_field(sum % lattice::kPrimes[0] >> dropped_bits, bit_count);
    }
  }

  MatrixPair pair_;
  lattice::testing::Polynomial key_polynomial_;
  lattice::testing::Coefficient weight_coefficient_ = 0;
  int64_t gate_factor_ = 1;
  std::array<double, 2> digests_{};
};

TEST(MatrixTriplesTest, AShiftedKeyRevealsNoActivation) {
  constexpr int kTrialCount = 200;
  KeyShiftAttack attack;
  int success_count = 0;
  for (int trial = 0; trial < kTrialCount; ++trial) {
    const bool is_half_ring = trial % 2 == 1;
    success_count += attack.guess_activation(is_half_ring) == is_half_ring ? 1 : 0;
  }
  // Six deviations of a fair coin. With one u for both Products, nearly all guesses are right.
  EXPECT_NEAR(success_count, kTrialCount / 2.0, 42);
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
