#include "server/model_admission.h"

#include <gmock/gmock.h>
#include <malloc.h>

#include "model/testing/test_models.h"
#include "protocol/plan_memory.h"
#include "supply/supplied_model.h"

namespace twinfer::server {
namespace {

using model::testing::make_window;
using protocol::Mode;
using ::testing::HasSubstr;

// The weights are zeros, and no range is proved.
model::ModelShare create_share(model::Program program) {
  model::ModelShare share;
  for (model::TensorIndex index = 0; index < program.nodes.size(); ++index) {
    share.parameters.push_back({RingArray::create_zeroed(model::get_weight_count(program, index)),
                                RingArray::create_zeroed(model::get_bias_count(program, index))});
  }
  share.version =
      std::make_shared<model::ModelVersion>(model::ModelVersion{.manifest = {.program = std::move(program)}});
  return share;
}

TEST(PipelineOptionsTest, AJobsCreditWindowCoversTwoRoundTripsWithinItsLimits) {
  const auto get_window_bytes = [](const LinkProfile& link) {
    config::ServerConfig config;
    config.node.cluster.link = link;
    return get_pipeline_options(config).weight_credit_bytes;
  };
  EXPECT_EQ(get_window_bytes({}), 8U << 20);
  EXPECT_EQ(get_window_bytes({.bandwidth_mbit_s = 5000}), 37'500'000U);
  EXPECT_EQ(get_window_bytes(kMaxLinkProfile), 64U << 20);
}

// `count` nodes of `operation` in a chain, and a pool that takes one pixel.
model::Program create_chain(ring::Shape shape, const model::Operation& operation, uint32_t count,
                            uint32_t input_count = 1) {
  model::Program program{{{"input", model::Input{}, {}, shape}}, {{count + 1, 24}}};
  for (model::TensorIndex index = 0; index < count; ++index) {
    program.nodes.push_back({"chain", operation, std::vector(input_count, index), shape});
  }
  program.nodes.push_back({"pixel", model::SumPool{make_window(1)}, {count}, {1, 1, shape.channel_count}});
  return program;
}

std::vector<model::Program> list_small_programs_with_large_plans() {
  return {create_chain({64, 64, 1}, model::MaxPool{make_window(63, 1, 31), 0, 29}, 2),
          create_chain({1024, 1024, 4}, model::MaxPool{make_window(15, 1, 7), 0, 8}, 1),
          create_chain({256, 256, 1}, model::SumPool{make_window(255, 1, 127)}, 8),
          create_chain({2048, 2048, 2}, model::Requantize{32, 14, 12}, 12),
          create_chain({4, 4, 1}, model::Requantize{32, 12, 17}, 300),
          create_chain({512, 512, 1}, model::WeightedSum{std::vector(256, 1)}, 40, 256),
          create_chain({2048, 256, 4}, model::Convolution{{{.size = 3, .dilation = 512, .pad_begin = 512}, {}}}, 24)};
}

std::shared_ptr<const model_store::StoredModel> store_model(
    const std::shared_ptr<const model_store::ServedModel>& served) {
  return model_store::create_stored_model(*served, create_supply_measurement({}, {}, 1));
}

// 0 under a sanitizer, whose allocator is not glibc's.
size_t count_allocated_bytes() {
  const auto usage = mallinfo2();
  return usage.uordblks + usage.hblkhd;
}

TEST(ModelAdmissionTest, TheAccountCoversWhatTheAllocatorCounts) {
  if (const std::vector<char> probe(size_t{1} << 20); count_allocated_bytes() < probe.size()) {
    GTEST_SKIP() << "the allocator keeps no count";
  }
  std::vector<model::Program> programs = list_small_programs_with_large_plans();
  programs.push_back(model::testing::build_residual_model(1, 128, 32).manifest.program);
  programs.push_back(model::testing::build_product_model(1, 48).manifest.program);
  for (const uint32_t length : {32, 197, 1000}) {
    programs.push_back({{{"input", model::Input{}, {}, {64, length, 8}},
                         {"row", model::MaxPool{{.columns = {.size = length}}, 0, 8}, {0}, {64, 1, 8}}},
                        {{1, 24}}});
  }
  for (uint64_t seed = 0; seed < 20; ++seed) {
    programs.push_back(model::testing::build_random_model(seed).manifest.program);
    programs.push_back(
        model::testing::build_random_model(seed, {.has_gathers = true, .has_products = true}).manifest.program);
  }
  for (size_t index = 0; index < programs.size(); ++index) {
    for (const auto& [mode, conversion] :
         {std::pair(Mode::kDealer, model::Conversion::kTable), std::pair(Mode::kDealer, model::Conversion::kAdder),
          std::pair(Mode::kPair, model::Conversion::kTable)}) {
      SCOPED_TRACE(
          fmt::format("program {}, mode {}, conversion {}", index, fmt::underlying(mode), fmt::underlying(conversion)));
      programs[index].conversion = conversion;
      ASSERT_TRUE(protocol::create_plan(programs[index], mode).is_ok());  // Fills the caches of the process.
      model::ModelShare share = create_share(programs[index]);
      const size_t initial_bytes = count_allocated_bytes();
      const auto served = *model_store::create_served_model(std::move(share), mode);
      const size_t plan_bytes = count_allocated_bytes() - initial_bytes;
      const auto tiled = pipeline::create_tiled_model(served->party_model, {});
      const size_t total_bytes = count_allocated_bytes() - initial_bytes;
      EXPECT_LE(plan_bytes, served->plan->memory_bytes);
      EXPECT_LE(served->plan->memory_bytes, served->plan->peak_memory_bytes);
      EXPECT_LE(served->plan->peak_memory_bytes, protocol::bound_plan_memory(programs[index]).total_bytes);
      EXPECT_LE(total_bytes - plan_bytes, served->loaded_bytes);
    }
  }
}

TEST(ModelAdmissionTest, APlanOrGraphAboveTheLimitIsRefusedInBothModes) {
  const model_store::PlanLimits limits{.max_byte_count = protocol::get_max_plan_bytes(size_t{512} << 20)};
  for (const Mode mode : {Mode::kDealer, Mode::kPair}) {
    // The first has about 8,000 gates. The second has a small plan, and 8,192 tiles for each of its stages.
    for (const model::Program& program :
         {create_chain({64, 64, 1}, model::MaxPool{make_window(4095, 1, 2047), 0, 8}, 1),
          create_chain({4096, 4096, 4}, model::Requantize{32, 14, 12}, 12)}) {
      const Error error = model_store::create_served_model(create_share(program), mode, limits).get_error();
      EXPECT_EQ(error.code, ErrorCode::kResourceExhausted);
      EXPECT_THAT(error.message, HasSubstr("above the 64 MiB"));
    }
  }
}

TEST(ModelAdmissionTest, OnlyTheNodeUnderConstructionCountsWithItsBound) {
  const model::Program program = create_chain({4, 4, 1}, model::Requantize{32, 12, 17}, 300);
  for (const Mode mode : {Mode::kDealer, Mode::kPair}) {
    const size_t peak_bytes = (*protocol::create_plan(program, mode))->peak_memory_bytes;
    EXPECT_LT(peak_bytes, protocol::bound_plan_memory(program).total_bytes * 3 / 4);
    EXPECT_TRUE(protocol::create_plan(program, mode, peak_bytes).is_ok());
    EXPECT_EQ(protocol::create_plan(program, mode, peak_bytes - 1).get_error().code, ErrorCode::kResourceExhausted);
  }
}

TEST(ModelAdmissionTest, ScheduleOfTheTriplesStopsAtWhatThePlanLeaves) {
  const model::Program program = create_chain({256, 256, 64}, model::Convolution{make_window(3, 1, 1)}, 8);
  const auto unlimited = *model_store::create_served_model(create_share(program), Mode::kPair);
  const size_t plan_bytes = unlimited->byte_count + unlimited->loaded_bytes;
  const auto served =
      *model_store::create_served_model(create_share(program), Mode::kPair, {.max_byte_count = plan_bytes});
  EXPECT_THAT(supply::create_supplied_model(served, {}, {}, 1).get_error().message,
              HasSubstr("memory_limit_mib leaves"));
}

TEST(ModelAdmissionTest, StoredVersionThatThePairCannotGenerateBlocksNoPublication) {
  const model::Program program = create_chain({16, 16, 4}, model::Convolution{make_window(3, 1, 1)}, 1);
  const auto served = *model_store::create_served_model(create_share(program), Mode::kPair);
  const auto unservable = std::make_shared<model_store::ServedModel>(*served);
  unservable->max_schedule_bytes = 0;
  const model_store::ModelCheck check_model = create_model_check({}, {}, {});
  EXPECT_FALSE(check_model({store_model(served), store_model(unservable)}).is_ok());
  EXPECT_TRUE(check_model({store_model(unservable), store_model(served)}).is_ok());
}

TEST(ModelAdmissionTest, InputShareAboveTheLimitIsRefused) {
  config::ServerConfig config;
  config.node.memory_limit_bytes = size_t{64} << 30;
  const auto check_input = [&](ring::Shape shape) {
    return create_model_check(config, {}, {})(
        {store_model(*model_store::create_served_model(create_share(create_chain(shape, {}, 0)), Mode::kPair))});
  };
  EXPECT_TRUE(check_input({2048, 2048, 1}).is_ok());
  EXPECT_THAT(check_input({2048, 2049, 1}).get_error().message, HasSubstr("has 16785408 bytes"));
}

}  // namespace
}  // namespace twinfer::server
