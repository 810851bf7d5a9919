#include "supply/two_party_source/triple_jobs.h"

#include <gmock/gmock.h>

#include <map>

#include "base/testing/seeded_random.h"
#include "lattice/testing/parameters.h"
#include "lattice/testing/reference_polynomials.h"
#include "model/sharing.h"
#include "model/testing/test_models.h"
#include "model/testing/wide_models.h"
#include "model/weight_norms.h"
#include "pipeline/testing/job_runner.h"
#include "protocol/tensor_store.h"
#include "protocol/testing/ideal_bundle.h"
#include "supply/two_party_source/guard_bit_job.h"

namespace twinfer::supply {
namespace {

using pipeline::testing::MessageHook;
using protocol::ByRole;
using protocol::Role;
using Words = std::vector<uint32_t>;

model::CompiledModel declare_norms(model::CompiledModel model) {
  model::declare_weight_norms(model.manifest.program, model.parameters);
  return model;
}

// Both servers of a pair with ideal OTs. Role 0 is the leader.
class TriplePair {
 public:
  TriplePair(const model::CompiledModel& model, const lattice::Parameters& parameters, uint64_t seed)
      : plan_(*protocol::create_plan(model.manifest.program, protocol::Mode::kPair)),
        triple_plan_(*TriplePlan::create(*plan_, parameters)),
        seed_(seed),
        random_(seed),
        mask_seeds_{random_.generate_seed(), random_.generate_seed()} {
    std::array<model::ModelShare, 2> shares = *model::share_model(model, Seed{});
    for (const Role role : protocol::kRoles) {
      models_[role] = std::make_shared<const protocol::PartyModel>(plan_, std::move(shares[role].parameters));
    }
  }

  void exchange_digests(const MessageHook& hook = nullptr) {
    DigestJob first(triple_plan_, {}, mask_seeds_[0], random_, models_[0]);
    DigestJob second(triple_plan_, {}, mask_seeds_[1], random_, models_[1]);
    run_jobs(first, second, hook);
    masks_ = {first.get_mask(), second.get_mask()};
  }

  void generate_bundle(const MessageHook& triple_hook = nullptr, const MessageHook& guard_hook = nullptr,
                       uint64_t pad_seed = 0) {
    const ByRole<std::shared_ptr<protocol::BundleDraft>> drafts{
        std::make_shared<protocol::BundleDraft>(plan_->pair_bundle, 0),
        std::make_shared<protocol::BundleDraft>(plan_->pair_bundle, 1)};
    TripleJob first(masks_[0], 0, drafts[0], random_);
    TripleJob second(masks_[1], 1, drafts[1], random_);
    run_jobs(first, second, triple_hook);
    twinfer::testing::SeededRandom pad_random(pad_seed);
    protocol::testing::store_ideal_pads({drafts[0].get(), drafts[1].get()}, pad_random);
    GuardBitJob first_guard(drafts[0]);
    GuardBitJob second_guard(drafts[1]);
    run_jobs(first_guard, second_guard, guard_hook);
    for (const Role role : protocol::kRoles) {
      chunks_[role].emplace(role, std::move(*drafts[role]).release_chunks());
    }
  }

  Status run_leaders_triple_job() {
    TripleJob first(masks_[0], 0, std::make_shared<protocol::BundleDraft>(plan_->pair_bundle, 0), random_);
    TripleJob second(masks_[1], 1, std::make_shared<protocol::BundleDraft>(plan_->pair_bundle, 1), random_);
    return pipeline::testing::run_job_pair({&first, &second}, seed_)[0];
  }

  template <ring::RingWord Word = uint32_t>
  std::vector<Word> read_material(Role role, const protocol::Material& material, unsigned ring_bits) {
    std::vector<Word> words(material.block_count * ring::kBlockElementCount);
    for (size_t block = 0; block < material.block_count; ++block) {
      ring::unpack_bits(chunks_[role]->get_piece(material, {block, block + 1}), ring_bits,
                        std::span(words).subspan(block * ring::kBlockElementCount, ring::kBlockElementCount));
    }
    return words;
  }

  // Compares the last bundle with the product that a dealer computes from the same seeds, or with W * A.
  size_t count_wrong_products() {
    return protocol::visit_word_type(plan_->word_bits, [&]<typename Word>(Word) { return count_wrong_words<Word>(); });
  }

  template <ring::RingWord Word>
  size_t count_wrong_words() {
    using Words = std::vector<Word>;
    const protocol::PairBundleLayout& layout = get_layout();
    std::vector<SecretArray<Word>> inputs;
    inputs.reserve(layout.products.size());
    for (const protocol::ProductRecord& product : layout.products) {
      inputs.push_back(SecretArray<Word>::create_zeroed(product.shape.input.get_element_count()));
    }
    for (const protocol::OpeningRecord& opening : layout.openings) {
      const ByRole<Words> masks{read_material<Word>(0, opening.mask, opening.ring_bits),
                                read_material<Word>(1, opening.mask, opening.ring_bits)};
      const size_t part_size = opening.shape.channel_count;
      for (const auto [layer, first_channel] : opening.uses) {
        for (size_t index = 0; index < opening.shape.get_element_count(); ++index) {
          inputs[layer][index / part_size * layout.products[layer].shape.input.channel_count + first_channel +
                        index % part_size] = triple_plan_->has_short_fractions() ? masks[1][index] + masks[0][index]
                                                                                 : masks[1][index] - masks[0][index];
        }
      }
    }
    const protocol::DealerWeightMask weight_mask(*plan_, mask_seeds_[0], mask_seeds_[1], protocol::WeightUse::kOnce);
    const std::vector<SecretArray<Word>> products =
        triple_plan_->has_short_fractions() ? multiply_by_weights(inputs)
                                            : protocol::testing::compute_products(layout, weight_mask, inputs);
    size_t wrong_count = 0;
    for (size_t layer = 0; layer < inputs.size(); ++layer) {
      const protocol::ProductRecord& product = layout.products[layer];
      const SecretArray<Word>& expected = products[layer];
      ByRole<Words> guard_bits{Words(expected.size()), Words(expected.size())};
      if (product.guard_bits) {
        guard_bits = {read_material<Word>(0, *product.guard_bits, 1), read_material<Word>(1, *product.guard_bits, 1)};
      }
      const ByRole<Words> shares{read_material<Word>(0, product.share, product.ring_bits),
                                 read_material<Word>(1, product.share, product.ring_bits)};
      for (size_t index = 0; index < expected.size(); ++index) {
        const Word actual = shares[0][index] + shares[1][index] + guard_bits[0][index] * guard_bits[1][index];
        wrong_count += (actual - expected[index]) << (ring::kWordBits<Word> - product.ring_bits) != 0 ? 1 : 0;
      }
    }
    return wrong_count;
  }

  const protocol::PairBundleLayout& get_layout() const { return *plan_->pair_bundle; }
  const TriplePlan& get_triple_plan() const { return *triple_plan_; }
  const DigestedMask& get_mask(Role role) const { return *masks_[role]; }

 private:
  template <ring::RingWord Word>
  std::vector<SecretArray<Word>> multiply_by_weights(const std::vector<SecretArray<Word>>& inputs) const {
    std::vector<SecretArray<Word>> sums(inputs.size());
    for (size_t layer = 0; layer < inputs.size(); ++layer) {
      const protocol::ProductRecord& product = get_layout().products[layer];
      const ring::Shape& shape = product.shape.output;
      SecretArray<Word>& sum = sums[product.sum_layer.value_or(layer)];
      if (sum.empty()) {
        sum = SecretArray<Word>::create_zeroed(shape.get_element_count());
      }
      for (const auto& model : models_) {
        const RingArray& weights = model->get_shares()[plan_->weight_layers[layer].node_index].weights;
        ring::BasicConvolution<Word>(product.shape, std::vector<Word>(weights.begin(), weights.end()),
                                     ring::kWordBits<Word>)
            .accumulate_region(inputs[layer], sum, {{0, shape.height}, {0, shape.channel_count}});
      }
    }
    return sums;
  }

  void run_jobs(pipeline::Job& first, pipeline::Job& second, const MessageHook& hook) const {
    for (const Status& status : pipeline::testing::run_job_pair({&first, &second}, seed_, hook)) {
      EXPECT_TRUE(status.is_ok());
    }
  }

  std::shared_ptr<const protocol::Plan> plan_;
  std::shared_ptr<const TriplePlan> triple_plan_;
  uint64_t seed_;
  twinfer::testing::SeededRandom random_;
  ByRole<Seed> mask_seeds_;
  ByRole<std::shared_ptr<const protocol::PartyModel>> models_;
  ByRole<std::shared_ptr<const DigestedMask>> masks_;
  ByRole<std::optional<protocol::ChunkStore>> chunks_;
};

void expect_exact_bundles(const model::CompiledModel& model, const lattice::Parameters& parameters, uint64_t seed) {
  TriplePair pair(model, parameters, seed);
  ByRole<size_t> byte_counts{};
  const auto count_bytes = [&](Role role, const pipeline::JobTask&, Bytes message) {
    byte_counts[role] += message.size();
  };
  pair.exchange_digests(count_bytes);
  for (size_t index = 0; index < 2; ++index) {
    pair.generate_bundle(count_bytes);
    EXPECT_EQ(pair.count_wrong_products(), 0U) << "seed " << seed;
  }
  const lattice::Cost& cost = pair.get_triple_plan().get_cost();
  EXPECT_THAT(byte_counts, ::testing::Each(cost.mask_message_bytes + 2 * cost.bundle_message_bytes));
}

TEST(TripleJobsTest, RandomGraphsAreExactInRandomTaskOrders) {
  for (uint64_t seed = 0; seed < 150; ++seed) {
    lattice::Parameters parameters = lattice::testing::kSmallParameters;
    parameters.task_duration_ns >>= seed % 4 * 2;
    expect_exact_bundles(model::testing::build_random_model(seed), parameters, seed);
  }
}

TEST(TripleJobsTest, RandomGraphsWithShortFractionsAreExactInRandomTaskOrders) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    lattice::Parameters parameters = lattice::testing::kSmallParameters;
    parameters.task_duration_ns >>= seed % 4 * 2;
    expect_exact_bundles(declare_norms(model::testing::build_random_model(seed)), parameters, seed);
  }
  const model::CompiledModel model = declare_norms(model::testing::build_residual_model(1, 96, 24));
  EXPECT_TRUE(TriplePair(model, lattice::kStandardParameters, 1).get_triple_plan().has_short_fractions());
  expect_exact_bundles(model, lattice::kStandardParameters, 1);
}

TEST(TripleJobsTest, AnOpeningThatNoWindowReadsLeavesShortFractionsIntact) {
  model::testing::ModelBuilder builder(1, {2, 2, 3});
  const model::TensorIndex output = builder.add_convolution(0, 2, model::testing::make_window(1, 9, 20));
  expect_exact_bundles(declare_norms(std::move(builder).build_model("padding", {output})),
                       lattice::testing::kSmallParameters, 1);
}

TEST(TripleJobsTest, RandomModelsWithWideRingsAreExact) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    expect_exact_bundles(
        model::testing::widen_rings(model::testing::build_random_model(seed), lattice::kMaxRingBits, seed),
        lattice::kStandardParameters, seed);
  }
}

template <typename Scheme, typename Value>
void expect_flipped_bits_to_fail(TriplePair& pair, std::span<const Value> polynomials) {
  const lattice::MaskParty<Scheme>& party = pair.get_mask(0).get_party<Scheme>();
  for (const std::span<const std::byte> array :
       {std::as_bytes(party.writer.get_weights(0)),
        std::as_bytes(party.writer.get_weights(0)).subspan(sizeof(typename Scheme::WeightWord) - 1),
        std::as_bytes(party.writer.get_blinding_secrets(0, 0)), std::as_bytes(polynomials),
        std::as_bytes(party.digests.get_batch(0, 0))}) {
    const_cast<std::byte&>(array[0]) ^= std::byte{1};
    const Status status = pair.run_leaders_triple_job();
    EXPECT_THAT(status.is_ok() ? "" : status.get_error().message, ::testing::HasSubstr("changed in memory"));
    const_cast<std::byte&>(array[0]) ^= std::byte{1};
    EXPECT_TRUE(pair.run_leaders_triple_job().is_ok());
  }
}

TEST(TripleJobsTest, AFlippedBitInAnyArrayOfAMaskFailsTheJob) {
  using Uniform = lattice::UniformWeights<uint32_t>;
  TriplePair pair(model::testing::build_tiny_model(1), lattice::testing::kSmallParameters, 1);
  pair.exchange_digests();
  expect_flipped_bits_to_fail<Uniform>(pair,
                                       pair.get_mask(0).get_party<Uniform>().writer.get_polynomials().get_batch(0));

  TriplePair short_pair(declare_norms(model::testing::build_tiny_model(1)), lattice::testing::kSmallParameters, 1);
  short_pair.exchange_digests();
  expect_flipped_bits_to_fail<lattice::ShortWeights>(
      short_pair,
      short_pair.get_mask(0).get_party<lattice::ShortWeights>().writer.get_polynomials().get_coefficients());
}

TEST(TripleJobsTest, AResidualModelIsExactWithTheStandardParameters) {
  expect_exact_bundles(model::testing::build_residual_model(1, 96, 20), lattice::kStandardParameters, 1);
}

// Other layers lie between those of the sum, and two of its three layers read the same opening.
TEST(TripleJobsTest, ProductsThatOneGateSumsAreExactInRandomTaskOrders) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    model::testing::ModelBuilder builder(seed, {6, 6, 2});
    const model::TensorIndex first = builder.add_convolution(0, 40, model::testing::make_window(3, 1, 1));
    const model::TensorIndex activation = builder.add_requantize(builder.add_convolution(0, 3, {}), 6);
    const model::TensorIndex second = builder.add_convolution(activation, 40, {});
    const model::TensorIndex sum =
        builder.add_weighted_sum({first, second, builder.add_convolution(0, 40, {})}, {1, 1, 1});
    const model::TensorIndex output = builder.add_requantize(sum, 6);
    lattice::Parameters parameters = lattice::testing::kSmallParameters;
    parameters.task_duration_ns >>= seed % 6 * 2;
    expect_exact_bundles(std::move(builder).build_model("sum", {output}), parameters, seed);
  }
}

TEST(TripleJobsTest, AConcatenationOf64PartsIsExact) {
  model::testing::ModelBuilder builder(1, {6, 6, 2});
  std::vector<model::TensorIndex> parts;
  while (parts.size() < 64) {
    parts.push_back(builder.add_requantize(builder.add_convolution(0, 1 + parts.size() % 3, {}), 6));
  }
  const model::TensorIndex output =
      builder.add_convolution(builder.add_concatenation(parts), 18, model::testing::make_window(3, 1, 1));
  expect_exact_bundles(std::move(builder).build_model("parts", {output}), lattice::testing::kSmallParameters, 1);
}

// What role 1 sends, and its mask.
struct VictimView {
  std::map<std::pair<size_t, uint32_t>, lattice::Transcript> lattice_messages;
  lattice::Transcript guard_messages;
  Words mask;
};

// If `crafted_digest` is not empty, role 0 sends it, and zeros as its key and fractions.
VictimView observe_victim(TriplePair pair, const lattice::Transcript& crafted_digest, uint64_t pad_seed) {
  VictimView view;
  const auto create_hook = [&](size_t job_index) {
    return [&, job_index](Role sender, const pipeline::JobTask& task, MutableBytes message) {
      if (sender == 1) {
        view.lattice_messages[{job_index, task.unit_index}].assign(message.begin(), message.end());
      } else if (!crafted_digest.empty()) {
        std::ranges::fill(message, 0);
        std::copy_n(crafted_digest.begin(), job_index == 0 ? message.size() : 0, message.begin());
      }
    };
  };
  pair.exchange_digests(create_hook(0));
  pair.generate_bundle(
      create_hook(1),
      [&](Role sender, const pipeline::JobTask&, Bytes message) {
        if (sender == 1) {
          view.guard_messages.insert(view.guard_messages.end(), message.begin(), message.end());
        }
      },
      pad_seed);
  view.mask = pair.read_material(1, pair.get_layout().openings[0].mask, pair.get_layout().openings[0].ring_bits);
  return view;
}

void expect_unaffected_messages(const model::CompiledModel& model, const lattice::Transcript& digest) {
  const VictimView honest = observe_victim({model, lattice::kStandardParameters, 1}, {}, 0);
  const VictimView attacked = observe_victim({model, lattice::kStandardParameters, 1}, digest, 0);
  EXPECT_GE(honest.lattice_messages.size(), 3U);
  EXPECT_TRUE(attacked.lattice_messages == honest.lattice_messages);
  EXPECT_TRUE(attacked.mask == honest.mask);
  EXPECT_FALSE(attacked.guard_messages == honest.guard_messages);

  // The guard bits may now equal bits of the mask or the weights. They leave only under pads, so other pads change half
  // of each plane.
  const VictimView repeated = observe_victim({model, lattice::kStandardParameters, 1}, digest, 1);
  ASSERT_TRUE(repeated.mask == attacked.mask);
  for (size_t first = 0; first < attacked.guard_messages.size(); first += ring::kBlockBytesPerBit) {
    int changed_bit_count = 0;
    for (size_t index = first; index < first + ring::kBlockBytesPerBit; ++index) {
      changed_bit_count += std::popcount<uint8_t>(attacked.guard_messages[index] ^ repeated.guard_messages[index]);
    }
    EXPECT_NEAR(changed_bit_count, 256, 70) << "byte " << first;
  }
}

model::CompiledModel build_pointwise_model(uint32_t channel_count = 1) {
  model::testing::ModelBuilder builder(1, {128, 128, channel_count});
  const model::TensorIndex output = builder.add_convolution(0, 1, {});
  return std::move(builder).build_model("pointwise", {output});
}

TEST(TripleJobsTest, ACraftedDigestChangesNoLatticeMessageOfItsReceiver) {
  TriplePair partner(build_pointwise_model(), lattice::kStandardParameters, 1);
  partner.exchange_digests();
  const lattice::MaskWriter& writer = partner.get_mask(0).get_party<lattice::UniformWeights<uint32_t>>().writer;
  expect_unaffected_messages(build_pointwise_model(), lattice::testing::craft_digest(writer, 7));
}

// A partner that sends last chooses the sums of both messages, and so the victim's guard bits.
TEST(TripleJobsTest, CraftedShortFractionsChangeNoLatticeMessageOfTheirReceiver) {
  expect_unaffected_messages(declare_norms(build_pointwise_model(12)), lattice::Transcript(25'600));
}

TEST(TripleJobsTest, AnOversizedProgramGetsAnError) {
  model::Program program{.nodes = {{"input", model::Input{}, {}, {1, 1, 1}}}};
  for (model::TensorIndex index = 1; index < 9; index += 2) {
    program.nodes.push_back({"expand", model::Convolution{}, {index - 1}, {1, 1, 1 << 20}});
    program.nodes.push_back({"reduce", model::Convolution{}, {index}, {1, 1, 1}});
  }
  program.outputs = {{8}};
  const auto plan =
      TriplePlan::create(**protocol::create_plan(program, protocol::Mode::kPair), lattice::kStandardParameters);
  ASSERT_FALSE(plan.is_ok());
  EXPECT_EQ(plan.get_error().message,
            "a pair cannot generate this model's triples without a dealer: the convolutions need more than 131072 "
            "panels of 16 digests");
}

}  // namespace
}  // namespace twinfer::supply
