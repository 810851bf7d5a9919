// Tests of the bytes that gates send: their count, their distribution and their independence of the CPU.
#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <string>

#include "base/check.h"
#include "protocol/gates/adder_gates.h"
#include "protocol/gates/requantize_gate.h"
#include "protocol/testing/gate_runner.h"
#include "ring/bit_packing.h"
#include "ring/testing/targets.h"

namespace twinfer::protocol {
namespace {

using ring::kBlockBytesPerBit;
using ring::kBlockElementCount;
using testing::GateRunner;
using testing::kFewestFlights;

struct GateCase {
  std::string name;
  std::shared_ptr<const Gate> gate;
  unsigned input_bits = 0;
  bool has_input_offset = false;
  bool opens_input = true;  // The first flight opens ring elements. All other flights open bits.
  size_t input_count = 1;
};

std::vector<GateCase> list_gate_cases() {
  return {{"requantize", create_requantize_gate({28, 12, 10, 28}), 28, true},
          {"requantize with a wide headroom", create_requantize_gate({32, 0, 10, 12}), 32, true},
          {"requantize with an upper check", create_requantize_gate({28, 12, 10, 28, RangeCheck::kUpper}), 28, true},
          {"requantize with a lower check", create_requantize_gate({16, 4, 6, 6, RangeCheck::kLower}), 16, true},
          {"requantize with both checks", create_requantize_gate({16, 4, 6, 16, RangeCheck::kBoth}), 16, true},
          {"rectify", create_rectify_gate(12, 12, InputOffset::kAbsent), 12},
          {"widening rectify", create_rectify_gate(12, 28, InputOffset::kAllowed), 12, true},
          {"rectify with offsets", create_rectify_gate(15, 15, InputOffset::kPropagated), 15, true},
          {"three-way", create_three_way_gate(15), 15, true, true, 2},
          {"truncate", create_truncate_gate({11, 15}), 26, true},
          {"widening truncate", create_truncate_gate({8, 24, 27}), 32, true},
          {"truncate by a table of words", create_truncate_gate({3, 10, 16}, kFewestFlights), 13, true},
          {"reduce", create_reduce_gate(8, 24, kFewestFlights), 8},
          {"extend", create_extend_gate(12, 28, InputOffset::kAllowed), 12, true, false},
          {"adder requantize", create_adder_requantize_gate({28, 12, 10, 28}), 28, true, false},
          {"adder rectify", create_adder_rectify_gate(12, 12, InputOffset::kAbsent), 12, false, false}};
}

// Every message of both parties, and the corrections.
std::vector<uint8_t> record_transcript(const GateCase& gate_case, uint8_t initial_byte) {
  GateRunner runner(*gate_case.gate, std::vector<int64_t>(4 * kBlockElementCount, 1), gate_case.input_bits,
                    {.has_input_offset = gate_case.has_input_offset,
                     .input_count = gate_case.input_count,
                     .initial_byte = initial_byte});
  runner.run_protocol();
  std::vector<uint8_t> transcript(runner.get_corrections().begin(), runner.get_corrections().end());
  for (size_t flight = 0; flight < gate_case.gate->get_cost().online_bits_per_flight.size(); ++flight) {
    for (const size_t party : {0, 1}) {
      transcript.insert(transcript.end(), runner.get_message(party, flight).begin(),
                        runner.get_message(party, flight).end());
    }
  }
  return transcript;
}

// One bit of every element.
using Samples = std::vector<uint64_t>;

void append_planes(Bytes bytes, size_t plane_count, std::vector<Samples>& planes) {
  for (size_t plane = 0; plane < plane_count; ++plane) {
    Samples& samples = planes.emplace_back(bytes.size() / plane_count / sizeof(uint64_t));
    for (size_t block = 0; block < bytes.size() / plane_count / kBlockBytesPerBit; ++block) {
      std::memcpy(&samples[block * kBlockBytesPerBit / sizeof(uint64_t)],
                  &bytes[(block * plane_count + plane) * kBlockBytesPerBit], kBlockBytesPerBit);
    }
  }
}

// The sum of two packed messages, with each block as `bit_count` planes.
std::vector<uint8_t> open_ring_elements(Bytes first, Bytes second, unsigned bit_count) {
  std::vector<uint32_t> left(first.size() * 8 / bit_count);
  std::vector<uint32_t> right(left.size());
  ring::unpack_bits(first, bit_count, left);
  ring::unpack_bits(second, bit_count, right);
  std::vector<uint8_t> planes(first.size());
  for (size_t index = 0; index < left.size(); ++index) {
    const size_t bit_index = index % 16 * 32 + index % kBlockElementCount / 16;
    for (unsigned bit = 0; bit < bit_count; ++bit) {
      planes[(index / kBlockElementCount * bit_count + bit) * kBlockBytesPerBit + bit_index / 8] |=
          (((left[index] + right[index]) >> bit) & 1) << (bit_index % 8);
    }
  }
  return planes;
}

// The planes of each flight's opened values.
std::vector<Samples> list_opened_planes(const GateCase& gate_case, const GateRunner& runner) {
  const GateCost& cost = gate_case.gate->get_cost();
  std::vector<Samples> planes;
  for (size_t flight = 0; flight < cost.online_bits_per_flight.size(); ++flight) {
    const Bytes first = runner.get_message(0, flight);
    const Bytes second = runner.get_message(1, flight);
    std::vector<uint8_t> opened(first.size());
    if (flight == 0 && gate_case.opens_input) {
      opened = open_ring_elements(first, second, cost.online_bits_per_flight[flight] / gate_case.input_count);
    } else {
      std::ranges::transform(first, second, opened.begin(), std::bit_xor());
    }
    append_planes(opened, cost.online_bits_per_flight[flight], planes);
  }
  return planes;
}

// There is no input offset, because it would hide a missing mask of the first flight.
GateRunner run_constant_input(const GateCase& gate_case, int64_t input, size_t block_count) {
  GateRunner runner(*gate_case.gate,
                    std::vector<int64_t>(gate_case.input_count * block_count * kBlockElementCount, input),
                    gate_case.input_bits, {.input_count = gate_case.input_count});
  runner.run_protocol();
  return runner;
}

// The opened values and the corrections.
std::vector<Samples> record_view(const GateCase& gate_case, int64_t input) {
  const GateRunner runner = run_constant_input(gate_case, input, 64);
  std::vector<Samples> planes = list_opened_planes(gate_case, runner);
  append_planes(runner.get_corrections(), gate_case.gate->get_cost().dealer_bits, planes);
  return planes;
}

// The pairs of elements that are equal in all planes, divided by their expected count for uniform bits. Each plane
// that is any function of the others doubles the result.
double measure_collision_ratio(const std::vector<Samples>& planes) {
  TWINFER_CHECK(planes.size() <= 26);
  const size_t element_count = planes.front().size() * 64;
  std::vector<uint8_t> value_counts(size_t{1} << planes.size());
  size_t collision_count = 0;
  for (size_t index = 0; index < element_count; ++index) {
    uint32_t value = 0;
    for (const Samples& plane : planes) {
      value = 2 * value + (plane[index / 64] >> index % 64 & 1);
    }
    collision_count += value_counts[value];
    value_counts[value] = std::min(value_counts[value] + 1, UINT8_MAX);
  }
  return std::ldexp(collision_count, static_cast<int>(planes.size()) + 1) /
         static_cast<double>(element_count * (element_count - 1));
}

// The largest bias of a plane or of the XOR of two planes, in standard deviations. A reused mask biases an XOR.
double measure_largest_bias(std::vector<Samples> planes) {
  const size_t word_count = planes.front().size();
  planes.emplace_back(word_count);
  double largest_bias = 0;
  for (size_t first = 0; first < planes.size(); ++first) {
    for (size_t second = 0; second < first; ++second) {
      int64_t excess = 0;
      for (size_t index = 0; index < word_count; ++index) {
        excess += 2 * std::popcount(planes[first][index] ^ planes[second][index]) - 64;
      }
      largest_bias = std::max(largest_bias, std::abs(excess) / std::sqrt(64.0 * word_count));
    }
  }
  return largest_bias;
}

// Exceeded with probability 2e-9 by each of the fewer than 10^7 statistics.
constexpr double kMaxBias = 6;

TEST(GateTranscriptTest, EveryInstructionSetWritesTheSameBytes) {
  for (const GateCase& gate_case : list_gate_cases()) {
    const std::vector<uint8_t> expected = record_transcript(gate_case, 0);
    ring::testing::for_each_target([&] { EXPECT_TRUE(record_transcript(gate_case, 0) == expected) << gate_case.name; });
  }
}

TEST(GateTranscriptTest, EveryInstructionSetGivesTheExactOutput) {
  const auto gate = create_requantize_gate({28, 12, 10, 28});
  std::vector<int64_t> inputs;
  std::vector<uint32_t> expected;
  for (int64_t x = -(1 << 20); x < 5 << 20; x += 1021) {
    inputs.push_back(x);
    expected.push_back(std::clamp<int64_t>(x >> 12, 0, 1 << 10));
  }
  ring::testing::for_each_target([&] {
    GateRunner runner(*gate, inputs, 28, {.has_input_offset = true});
    runner.run_protocol();
    EXPECT_EQ(runner.reconstruct_outputs(28), expected);
  });
}

// The buffers have the declared sizes, which a gate checks. No byte may keep its initial value.
TEST(GateTranscriptTest, EveryDeclaredByteIsWritten) {
  for (const GateCase& gate_case : list_gate_cases()) {
    EXPECT_TRUE(record_transcript(gate_case, 0x00) == record_transcript(gate_case, 0xff)) << gate_case.name;
  }
}

TEST(GateTranscriptTest, CostsEqualTheDocumentedOnes) {
  const auto expect_cost = [](const Gate& gate, const std::vector<unsigned>& online_bits, unsigned dealer_bits) {
    EXPECT_EQ(gate.get_cost().online_bits_per_flight, online_bits);
    EXPECT_EQ(gate.get_cost().dealer_bits, dealer_bits);
  };
  expect_cost(*create_requantize_gate({28, 12, 10, 28}), {27, 10, 3}, 273);
  expect_cost(*create_requantize_gate({28, 12, 10, 28, RangeCheck::kUpper}), {27, 11, 4}, 286);
  expect_cost(*create_truncate_gate({11, 15}), {11, 4, 1}, 54);
  expect_cost(*create_truncate_gate({8, 24, 27}), {8, 2, 2}, 83);
  expect_cost(*create_truncate_gate({5, 27, 32}, kFewestFlights), {32}, 997);
  expect_cost(*create_reduce_gate(8, 24, kFewestFlights), {8, 1}, 287);
  expect_cost(*create_rectify_gate(15, 15, InputOffset::kAbsent), {15, 6, 1}, 76);
  expect_cost(*create_rectify_gate(15, 15, InputOffset::kPropagated), {15, 6, 1}, 76);
  expect_cost(*create_rectify_gate(12, 28, InputOffset::kAbsent), {12, 4, 2}, 127);
  expect_cost(*create_three_way_gate(15), {30, 18, 3}, 288);
  expect_cost(*create_extend_gate(12, 28, InputOffset::kAbsent), {1}, 17);
}

TEST(GateTranscriptTest, OpenedValuesAndCorrectionsAreUniformAndPairwiseIndependent) {
  for (const GateCase& gate_case : list_gate_cases()) {
    for (const int64_t input : {int64_t{0}, int64_t{777}, int64_t{1} << (gate_case.input_bits - 2)}) {
      EXPECT_LT(measure_largest_bias(record_view(gate_case, input)), kMaxBias) << gate_case.name << " x=" << input;
    }
  }
}

// These widths have several digits and at least 512 expected collisions, so 0.3 is over 6 standard deviations.
TEST(GateTranscriptTest, OpenedValuesOfAllFlightsAreJointlyUniform) {
  const std::vector<GateCase> gate_cases{
      {"requantize", create_requantize_gate({10, 3, 3, 16}, RequantizeDigits{{1, 1, 1}, {1, 2}, {2, 2}}), 10},
      {"requantize with a check",
       create_requantize_gate({9, 2, 3, 16, RangeCheck::kUpper}, RequantizeDigits{{1, 1}, {1, 2}, {3}}), 9},
      {"rectify", create_rectify_gate(15, 15, InputOffset::kPropagated), 15},
      {"widening rectify", create_rectify_gate(12, 28, InputOffset::kAbsent), 12},
      {"three-way", create_three_way_gate(8), 8, false, true, 2},
      {"truncate", create_truncate_gate({11, 15}), 26},
      {"widening truncate", create_truncate_gate({8, 24, 27}), 32},
      {"reduce", create_reduce_gate(8, 24), 8}};
  for (const GateCase& gate_case : gate_cases) {
    for (const int64_t input : {-9, 0, 21}) {
      std::vector<Samples> planes = list_opened_planes(gate_case, run_constant_input(gate_case, input, 512));
      EXPECT_NEAR(measure_collision_ratio(planes), 1, 0.3) << gate_case.name << " x=" << input;
      // Without its mask, a bit of the last flight is a function of the constant input and the earlier flights.
      for (size_t index = 0; index < planes.back().size(); ++index) {
        planes.back()[index] = planes[0][index] ^ planes[1][index] ^ (planes[2][index] & planes[3][index]);
      }
      EXPECT_GT(measure_collision_ratio(planes), 1.3) << gate_case.name << " x=" << input;
    }
  }
}

TEST(GateTranscriptTest, BiasStatisticDetectsAMissingMaskAndAReusedMask) {
  const std::vector<Samples> planes = record_view(list_gate_cases().front(), 0);
  EXPECT_GT(measure_largest_bias({planes[0], Samples(planes[0].size())}), kMaxBias);
  EXPECT_GT(measure_largest_bias({planes[0], planes[1], planes[0]}), kMaxBias);
}

}  // namespace
}  // namespace twinfer::protocol
