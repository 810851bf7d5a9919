// A fixture that compares a gate's outputs with the function that it should compute.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <random>
#include <string>

#include "protocol/testing/gate_runner.h"

namespace twinfer::protocol::testing {

struct Specification {
  std::string description;
  unsigned input_bits = 0;
  unsigned output_bits = 0;
  int64_t minimum = 0;  // The valid inputs, inclusive.
  int64_t maximum = 0;
  std::function<int64_t(int64_t)> compute_expected;
  std::function<bool(int64_t)> is_out_of_range;  // Only for a gate with that bit.
};

inline constexpr std::array kRangeChecks{RangeCheck::kLower, RangeCheck::kUpper, RangeCheck::kBoth};

inline Specification specify_requantize(const RequantizeWidths& widths) {
  const int64_t range_size = int64_t{1} << (widths.shift + widths.activation_bits);
  const int64_t half_ring = int64_t{1} << (widths.input_bits - 1);
  Specification specification{
      "requantize shift=" + std::to_string(widths.shift) + " activation_bits=" + std::to_string(widths.activation_bits),
      widths.input_bits,
      widths.output_bits,
      -(half_ring - 2 * range_size),
      half_ring - range_size - 1,
      [widths](int64_t x) { return std::clamp<int64_t>(x >> widths.shift, 0, int64_t{1} << widths.activation_bits); }};
  if (const RangeCheck check = widths.range_check; check != RangeCheck::kNone) {
    specification.description += " range_check=" + std::to_string(static_cast<int>(check));
    specification.is_out_of_range = [=](int64_t x) {
      return (check != RangeCheck::kUpper && x < 0) || (check != RangeCheck::kLower && x >= range_size);
    };
  }
  return specification;
}

inline Specification specify_truncate(const TruncateWidths& widths) {
  const int64_t ring_size = int64_t{1} << widths.quotient_bits;
  const int64_t quotient_count = widths.output_bits > widths.quotient_bits ? ring_size / 2 - 1 : ring_size;
  return {"truncate shift=" + std::to_string(widths.shift),
          widths.shift + widths.quotient_bits,
          widths.output_bits,
          0,
          (quotient_count << widths.shift) - 1,
          [widths](int64_t x) { return x >> widths.shift; }};
}

// Each pair of shift and quotient_bits, with one of its wider rings too.
inline std::vector<TruncateWidths> list_truncate_widths() {
  std::vector<TruncateWidths> widths;
  for (unsigned shift = 1; shift <= 30; ++shift) {
    for (unsigned quotient_bits = 1; shift + quotient_bits <= 32; ++quotient_bits) {
      widths.push_back({shift, quotient_bits});
      if (quotient_bits >= 2) {
        widths.push_back({shift, quotient_bits, (shift + quotient_bits) % 2 == 0 ? 32 : quotient_bits + 1});
      }
    }
  }
  return widths;
}

inline Specification specify_reduce(unsigned input_bits, unsigned output_bits) {
  return {"reduce", input_bits, output_bits, 0, (int64_t{1} << input_bits) - 1, std::identity()};
}

class GateExactnessTest : public ::testing::Test {
 protected:
  // Every valid input, 16 * 2^input_bits times: a given pair of input and mask is missed with probability e^-16.
  static std::vector<int64_t> enumerate_inputs(const Specification& specification) {
    std::vector<int64_t> inputs;
    for (int64_t x = specification.minimum; x <= specification.maximum; ++x) {
      inputs.insert(inputs.end(), size_t{16} << specification.input_bits, x);
    }
    return inputs;
  }

  // Log-uniform distances from zero, from the range's edges and from powers of two, where the digits carry.
  std::vector<int64_t> sample_inputs(const Specification& specification, size_t count) {
    std::vector<int64_t> inputs(count);
    for (int64_t& x : inputs) {
      const int64_t power = int64_t{1} << draw_number(0, specification.input_bits - 1);
      const int64_t centers[] = {0, specification.minimum, specification.maximum, power, -power};
      const int64_t radius = int64_t{1} << draw_number(0, specification.input_bits - 1);
      x = std::clamp(centers[draw_number(0, 4)] + draw_number(-radius, radius), specification.minimum,
                     specification.maximum);
    }
    return inputs;
  }

  // Draws the masks, the party that holds the corrections and the tile sizes.
  void expect_exact(const Gate& gate, const Specification& specification, const std::vector<int64_t>& inputs,
                    InputOffset input_offset = InputOffset::kAllowed) {
    GateRunOptions options{.seed = generator_()};
    options.gate_index = draw_number(0, 1000);
    options.corrected_party = draw_number(0, 1);
    options.has_input_offset = input_offset != InputOffset::kAbsent && draw_number(0, 3) > 0;
    options.dealer_tile_block_count = draw_number(1, 9);
    for (size_t& block_count : options.party_tile_block_counts) {
      block_count = draw_number(1, 9);
    }
    GateRunner runner(gate, inputs, specification.input_bits, options);
    runner.run_protocol();
    const std::vector<uint32_t> outputs = runner.reconstruct_outputs(specification.output_bits);
    for (size_t index = 0; index < inputs.size(); ++index) {
      ASSERT_EQ(outputs[index],
                specification.compute_expected(inputs[index]) % (int64_t{1} << specification.output_bits))
          << specification.description << " input_bits=" << specification.input_bits
          << " output_bits=" << specification.output_bits << " x=" << inputs[index];
    }
    if (specification.is_out_of_range) {
      expect_range_bits(specification, inputs, runner.reconstruct_range_bits());
    }
  }

  static void expect_range_bits(const Specification& specification, const std::vector<int64_t>& inputs,
                                const std::vector<uint32_t>& bits) {
    ASSERT_GE(bits.size(), inputs.size());
    for (size_t index = 0; index < inputs.size(); ++index) {
      ASSERT_EQ(bits[index], specification.is_out_of_range(inputs[index]) ? 1 : 0)
          << specification.description << " input_bits=" << specification.input_bits << " x=" << inputs[index];
    }
  }

  int64_t draw_number(int64_t minimum, int64_t maximum) {
    return std::uniform_int_distribution<int64_t>(minimum, maximum)(generator_);
  }

 private:
  std::mt19937_64 generator_{1};
};

}  // namespace twinfer::protocol::testing
