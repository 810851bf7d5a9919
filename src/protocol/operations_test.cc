// Every operation on every backend.
#include <gtest/gtest.h>

#include "model/testing/test_models.h"
#include "protocol/testing/lazy_evaluation.h"

namespace twinfer::protocol {
namespace {

using model::TensorIndex;
using model::testing::make_window;
using model::testing::ModelBuilder;

enum Backend : size_t { kTables, kAdders, kOts, kBackendCount };

struct OperationCase {
  TensorIndex output = 0;
  // What the operation's node adds on the default link, by Backend.
  std::array<uint32_t, kBackendCount> flight_counts{};
  std::array<size_t, kBackendCount> peer_bytes{};
};

// One overload per operation, so a new operation without a case does not compile.
OperationCase add_case(const model::Input& /*operation*/, ModelBuilder& /*builder*/) {
  return {0, {1, 1, 2}, {64, 64, 640}};
}
OperationCase add_case(const model::Convolution& /*operation*/, ModelBuilder& builder) {
  return {builder.add_convolution(0, 4, make_window(3, 1, 1)), {1, 1, 1}, {1792, 1792, 1792}};
}
OperationCase add_case(const model::WeightedSum& /*operation*/, ModelBuilder& builder) {
  return {builder.add_weighted_sum({0, 0}, {3, -8}, 5)};
}
OperationCase add_case(const model::Constant& /*operation*/, ModelBuilder& builder) {
  return {builder.add_constant({3, 2, 5}, true)};
}
OperationCase add_case(const model::Concatenation& /*operation*/, ModelBuilder& builder) {
  return {builder.add_concatenation({0, 0})};
}
OperationCase add_case(const model::SumPool& /*operation*/, ModelBuilder& builder) {
  return {builder.add_sum_pool(0, make_window(3, 2, 1))};
}
OperationCase add_case(const model::MaxPool& /*operation*/, ModelBuilder& builder) {
  return {builder.add_max_pool(0, make_window(3, 2, 1)), {8, 28, 8}, {2944, 20800, 9472}};
}
OperationCase add_case(const model::Requantize& /*operation*/, ModelBuilder& builder) {
  return {builder.add_requantize(builder.add_convolution(0, 4, make_window(1)), 6), {3, 9, 3}, {3200, 15488, 9152}};
}
OperationCase add_case(const model::Spline& /*operation*/, ModelBuilder& builder) {
  return {builder.add_spline(builder.add_convolution(0, 4, make_window(1)), true), {6, 6, 5}, {24448, 24448, 24896}};
}
OperationCase add_case(const model::Gather& /*operation*/, ModelBuilder& builder) {
  const model::Gather gather = model::testing::make_gather(builder.get_shape(0), {15, -1, 0}, {3, 3}, {1, 0});
  return {builder.add_gather(0, gather, {3, 2, 2})};
}
OperationCase add_case(const model::Product& /*operation*/, ModelBuilder& builder) {
  const TensorIndex scales = builder.add_constant({1, 1, 2}, false);
  return {builder.add_product(model::Product::Kind::kBroadcast, {0, scales}), {1, 1, 1}, {3584, 3584, 3584}};
}
OperationCase add_case(const model::Threshold& /*operation*/, ModelBuilder& builder) {
  return {builder.add_threshold(0), {4, 4, 4}, {2208, 2208, 2240}};
}

template <size_t... kIndexes>
std::vector<model::Operation> list_operations(std::index_sequence<kIndexes...> /*indexes*/) {
  return {std::variant_alternative_t<kIndexes, model::Operation>()...};
}

const std::vector<model::Operation> kOperations =
    list_operations(std::make_index_sequence<std::variant_size_v<model::Operation>>());

class OperationTest : public ::testing::TestWithParam<std::tuple<size_t, size_t>> {};

// expect_exact_result() also compares the messages' sizes with the plan's cost.
TEST_P(OperationTest, IsExactWithItsFlightsAndBytes) {
  const auto [operation_index, backend] = GetParam();
  const Mode mode = backend == kOts ? Mode::kPair : Mode::kDealer;
  ModelBuilder builder(/*seed=*/1, {16, 16, 2}, {-128, 127});
  const OperationCase expected =
      std::visit([&](const auto& operation) { return add_case(operation, builder); }, kOperations[operation_index]);
  model::CompiledModel model = std::move(builder).build_model("operation", {expected.output});
  model::Program& program = model.manifest.program;
  program.conversion = backend == kAdders ? model::Conversion::kAdder : model::Conversion::kTable;
  program.outputs[0].ring_bits = 28;
  ASSERT_EQ(program.nodes[expected.output].operation.index(), operation_index);
  for (uint64_t seed = 0; seed < 4; ++seed) {
    testing::expect_exact_result(model, mode, seed);
  }
  const Cost cost = (*create_plan(program, mode))->node_costs[expected.output];
  EXPECT_EQ(cost.flight_count, expected.flight_counts[backend]);
  EXPECT_EQ(cost.peer_bytes, expected.peer_bytes[backend]);
}

INSTANTIATE_TEST_SUITE_P(AllBackends, OperationTest,
                         ::testing::Combine(::testing::Range<size_t>(0, kOperations.size()),
                                            ::testing::Range<size_t>(0, kBackendCount)),
                         [](const auto& info) {
                           return fmt::format("{}_{}", model::get_operation_name(kOperations[std::get<0>(info.param)]),
                                              std::array{"tables", "adders", "ots"}[std::get<1>(info.param)]);
                         });

}  // namespace
}  // namespace twinfer::protocol
