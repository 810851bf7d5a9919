#include "lattice/triple_scheme.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/buffer_cache.h"
#include "lattice/known_answer.h"
#include "lattice/testing/networks.h"
#include "lattice/testing/parameters.h"
#include "ring/testing/targets.h"

namespace twinfer::lattice::testing {
namespace {

void expect_refusal(const Network& network, const std::string& text) {
  const auto scheme = create_triple_scheme(kStandardParameters, network.layers, network.openings);
  ASSERT_FALSE(scheme.is_ok());
  EXPECT_EQ(scheme.get_error().code, ErrorCode::kResourceExhausted);
  EXPECT_THAT(scheme.get_error().message, ::testing::HasSubstr(text));
}

// A change of this value makes servers of two builds refuse each other.
TEST(TripleSchemeTest, TheKnownAnswerIsEqualOnEveryTarget) {
  ring::testing::for_each_target([] {
    EXPECT_EQ(fmt::format("{:02x}", fmt::join(compute_known_answer(kStandardParameters), "")),
              "c1cb450a075c88fa21cd37343cd25d3d65dca132f4c723c072fc314458cade50");
  });
  EXPECT_NE(compute_known_answer(kSmallParameters), compute_known_answer(kStandardParameters));
}

TEST(TripleSchemeTest, ResNet18HasSmallMessages) {
  const auto scheme = create_resnet18(27).create_scheme(kStandardParameters);
  EXPECT_EQ(scheme->cost.mask_message_bytes, 4803U * 25'600);
  EXPECT_LT(scheme->cost.bundle_message_bytes, 10'500'000U);
  for (const Schedule* schedule : {&scheme->mask_schedule, &scheme->bundle_schedule}) {
    EXPECT_LE(std::ranges::max(schedule->tasks, {}, &Task::message_byte_count).message_byte_count, 8U * 25'600);
  }
}

TEST(TripleSchemeTest, ATaskYieldsAfterEachStep) {
  const auto scheme = create_resnet18(27).create_scheme(kStandardParameters);
  const Schedule& schedule = scheme->bundle_schedule;
  const Transcript message(schedule.tasks.back().message_byte_count);
  size_t yield_count = 0;
  run_with_yield_handler(
      [&] { visit_steps(schedule, schedule.tasks.size() - 1, Bytes(message), [](const Step&, Bytes) {}); },
      [&] {
        ++yield_count;
        return Duration::zero();
      });
  EXPECT_GT(yield_count, 0U);
  EXPECT_EQ(yield_count, schedule.get_steps(schedule.tasks.back()).size());
}

TEST(TripleSchemeTest, MemoryStaysWithinTheDeclaredCost) {
  Network network = create_single_layer({60, 60, 24}, 40, create_window(3, 1, 1), 28);
  network.add_layer({0, network.add_opening({60, 60, 5})}, 17, {}, 32);
  const auto scheme = network.create_scheme(kStandardParameters);
  const auto get_allocated_bytes = [initial_bytes = get_buffer_cache().get_usage().allocated_bytes] {
    return get_buffer_cache().get_usage().allocated_bytes - initial_bytes;
  };
  twinfer::testing::SeededRandom random(1);
  const Tensors weights = generate_weights(network, WeightKind::kUniform, random);
  {
    MaskWriter mask(scheme, {}, random);
    PartnerDigests digests(scheme);
    // Runs a schedule with the party as its own partner, and returns the most bytes between two tasks.
    const auto run_schedule = [&](const Schedule& schedule, const auto& write, const auto& read) {
      size_t max_bytes = 0;
      Transcript message;
      for (size_t index = 0; index < schedule.tasks.size(); ++index) {
        message.resize(schedule.tasks[index].message_byte_count);
        schedule.tasks[index].kind == TaskKind::kWrite ? write(index, message) : read(index, message);
        max_bytes = std::max(max_bytes, get_allocated_bytes());
      }
      return max_bytes;
    };
    const size_t max_mask_bytes = run_schedule(
        scheme->mask_schedule,
        [&](size_t index, MutableBytes message) { mask.run_task(index, create_weight_source(weights), message); },
        [&](size_t index, Bytes received) { digests.run_task(index, received); });
    EXPECT_LE(max_mask_bytes, scheme->cost.mask_memory_bytes);

    const size_t mask_bytes = get_allocated_bytes();
    BundleWriter writer(mask, random);
    TripleReader reader(writer, digests, true);
    const auto ignore_output = [](auto...) {};
    const size_t max_bytes = run_schedule(
        scheme->bundle_schedule,
        [&](size_t index, MutableBytes message) { writer.run_task(index, ignore_output, message); },
        [&](size_t index, Bytes received) { reader.run_task(index, received, ignore_output); });
    EXPECT_LE(max_bytes - mask_bytes, scheme->cost.bundle_memory_bytes);
    EXPECT_GT(max_bytes - mask_bytes, scheme->cost.bundle_memory_bytes / 2);
    // The partner's fractions and the sums are wiped before the bundle's end.
    EXPECT_LT(get_allocated_bytes() - mask_bytes, scheme->cost.bundle_memory_bytes / 5);
  }
  EXPECT_EQ(get_allocated_bytes(), 0U);
}

TEST(TripleSchemeTest, RefusesTooManyWindowParts) {
  Network network;
  network.add_layer(std::vector<size_t>(9, network.add_opening({4096, 4096, 1})), 1, create_window(4096), 16);
  expect_refusal(network, "more than 131072 concatenated inputs and window parts");
}

TEST(TripleSchemeTest, RefusesTooManyDigests) {
  Network network = create_single_layer({1, 1, 1}, 1 << 20, {}, 16);
  network.add_layer({0, 0}, 1 << 20, {}, 16);
  expect_refusal(network, "panels of 16 digests");
}

TEST(TripleSchemeTest, RefusesTooManySteps) {
  expect_refusal(create_single_layer({4096, 4096, 1}, 1, create_window(100, 1, 0, 33), 16),
                 "a bundle's triples would take more than 2097152 steps");
}

TEST(TripleSchemeTest, RefusesTooMuchNoise) {
  Network network;
  network.add_layer(std::vector<size_t>(1 << 15, network.add_opening({1, 1, 1})), 1, {}, 32);
  expect_refusal(network, "the noise of convolution 0");
}

TEST(TripleSchemeTest, AProgramWithoutConvolutionsSendsNothing) {
  const auto scheme = Network{}.create_scheme(kStandardParameters);
  EXPECT_EQ(scheme->cost.mask_message_bytes + scheme->cost.bundle_message_bytes, 0U);
}

}  // namespace
}  // namespace twinfer::lattice::testing
