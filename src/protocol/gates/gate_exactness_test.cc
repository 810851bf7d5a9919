#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <random>
#include <string>

#include "protocol/gates/adder_gates.h"
#include "protocol/gates/rectify_gate.h"
#include "protocol/gates/requantize_gate.h"
#include "protocol/testing/gate_runner.h"

namespace twinfer::protocol {
namespace {

struct Specification {
  std::string description;
  unsigned input_bits = 0;
  unsigned output_bits = 0;
  int64_t minimum = 0;  // The valid inputs, inclusive.
  int64_t maximum = 0;
  std::function<int64_t(int64_t)> compute_expected;
};

Specification specify_requantize(const RequantizeWidths& widths) {
  const int64_t range_size = int64_t{1} << (widths.shift + widths.activation_bits);
  const int64_t half_ring = int64_t{1} << (widths.input_bits - 1);
  return {
      "requantize shift=" + std::to_string(widths.shift) + " activation_bits=" + std::to_string(widths.activation_bits),
      widths.input_bits,
      widths.output_bits,
      -(half_ring - 2 * range_size),
      half_ring - range_size - 1,
      [widths](int64_t x) { return std::clamp<int64_t>(x >> widths.shift, 0, 1 << widths.activation_bits); }};
}

Specification specify_rectify(unsigned input_bits, unsigned output_bits) {
  const int64_t half_ring = int64_t{1} << (input_bits - 1);
  const bool is_widening = output_bits > input_bits;
  return {"rectify",
          input_bits,
          output_bits,
          is_widening ? -(half_ring / 2) : 1 - half_ring,
          is_widening ? half_ring / 2 : half_ring - 1,
          [](int64_t x) { return std::max<int64_t>(x, 0); }};
}

Specification specify_extend(unsigned input_bits, unsigned output_bits) {
  return {"extend", input_bits, output_bits, 0, (int64_t{1} << (input_bits - 1)) - 1, [](int64_t x) { return x; }};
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
    testing::GateRunOptions options{.seed = generator_()};
    options.gate_index = draw_number(0, 1000);
    options.corrected_party = draw_number(0, 1);
    options.has_input_offset = input_offset == InputOffset::kAllowed && draw_number(0, 3) > 0;
    options.dealer_tile_block_count = draw_number(1, 9);
    for (size_t& block_count : options.party_tile_block_counts) {
      block_count = draw_number(1, 9);
    }
    testing::GateRunner runner(gate, inputs, specification.input_bits, options);
    runner.run_protocol();
    const std::vector<uint32_t> outputs = runner.reconstruct_outputs(specification.output_bits);
    for (size_t index = 0; index < inputs.size(); ++index) {
      ASSERT_EQ(outputs[index],
                specification.compute_expected(inputs[index]) % (int64_t{1} << specification.output_bits))
          << specification.description << " input_bits=" << specification.input_bits
          << " output_bits=" << specification.output_bits << " x=" << inputs[index];
    }
  }

  int64_t draw_number(int64_t minimum, int64_t maximum) {
    return std::uniform_int_distribution<int64_t>(minimum, maximum)(generator_);
  }

 private:
  std::mt19937_64 generator_{1};
};

TEST_F(GateExactnessTest, RequantizeMatchesForEveryInputAtSmallWidths) {
  for (unsigned input_bits = 4; input_bits <= 8; ++input_bits) {
    for (unsigned shift = 0; shift + 4 <= input_bits; ++shift) {
      for (unsigned activation_bits = 1; shift + activation_bits + 3 <= input_bits; ++activation_bits) {
        const RequantizeWidths widths{input_bits, shift, activation_bits, 12};
        const Specification specification = specify_requantize(widths);
        expect_exact(*create_requantize_gate(widths), specification, enumerate_inputs(specification));
        expect_exact(*create_adder_requantize_gate(widths), specification, enumerate_inputs(specification));
      }
    }
  }
}

TEST_F(GateExactnessTest, RequantizeMatchesForEveryInputWithSeveralDigitsPerField) {
  const std::pair<RequantizeWidths, RequantizeDigits> cases[] = {
      {{9, 3, 3, 32}, {{1, 1, 1}, {1, 1, 1}, {2}}}, {{9, 2, 3, 9}, {{1, 1}, {2, 1}, {2, 2}}},
      {{8, 0, 1, 5}, {{}, {1}, {2, 2, 2, 2, 2}}},   {{9, 1, 1, 2}, {{1}, {1}, {3, 2, 3}}},
      {{8, 0, 2, 2}, {{}, {1, 1}, {2, 4}}},
  };
  for (const auto& [widths, digits] : cases) {
    const Specification specification = specify_requantize(widths);
    expect_exact(*create_requantize_gate(widths, digits), specification, enumerate_inputs(specification));
  }
}

TEST_F(GateExactnessTest, RequantizeMatchesOnSamplesAtEveryLegalWidth) {
  for (unsigned input_bits = 4; input_bits <= 32; ++input_bits) {
    for (unsigned shift = 0; shift + 4 <= input_bits; ++shift) {
      for (unsigned activation_bits = 1; shift + activation_bits + 3 <= input_bits; ++activation_bits) {
        const RequantizeWidths widths{input_bits, shift, activation_bits, static_cast<unsigned>(draw_number(1, 32))};
        const Specification specification = specify_requantize(widths);
        expect_exact(*create_requantize_gate(widths), specification, sample_inputs(specification, 4000));
        expect_exact(*create_adder_requantize_gate(widths), specification, sample_inputs(specification, 512));
      }
    }
  }
}

TEST_F(GateExactnessTest, RequantizeMatchesOnManySamplesAtModelWidths) {
  for (const RequantizeWidths& widths :
       {RequantizeWidths{28, 12, 10, 28}, {25, 12, 10, 12}, {30, 12, 10, 29}, {32, 14, 11, 32}, {32, 2, 10, 32}}) {
    const Specification specification = specify_requantize(widths);
    expect_exact(*create_requantize_gate(widths), specification, sample_inputs(specification, 1'000'000));
  }
}

TEST_F(GateExactnessTest, RectifyAndExtendMatchAtEveryWidth) {
  for (const InputOffset input_offset : {InputOffset::kAllowed, InputOffset::kAbsent}) {
    for (unsigned input_bits = 2; input_bits <= 32; ++input_bits) {
      for (unsigned output_bits = 1; output_bits <= 32; ++output_bits) {
        const auto check_gate = [&](const Gate& gate, const Specification& specification) {
          expect_exact(gate, specification,
                       input_bits <= 6 ? enumerate_inputs(specification) : sample_inputs(specification, 4000),
                       input_offset);
        };
        check_gate(*create_rectify_gate(input_bits, output_bits, input_offset),
                   specify_rectify(input_bits, output_bits));
        check_gate(*create_adder_rectify_gate(input_bits, output_bits, input_offset),
                   specify_rectify(input_bits, output_bits));
        if (output_bits > input_bits) {
          check_gate(*create_extend_gate(input_bits, output_bits, input_offset),
                     specify_extend(input_bits, output_bits));
        }
      }
    }
  }
}

TEST_F(GateExactnessTest, RectifyMatchesForEveryInputWithSeveralDigits) {
  for (const unsigned output_bits : {8, 9, 32}) {
    for (const DigitWidths& digits : {DigitWidths{2, 4}, {2, 3, 1}, {1, 2, 1, 1, 1}}) {
      const Specification specification = specify_rectify(8, output_bits);
      expect_exact(*create_rectify_gate(8, output_bits, InputOffset::kAbsent, digits), specification,
                   enumerate_inputs(specification), InputOffset::kAbsent);
    }
  }
}

}  // namespace
}  // namespace twinfer::protocol
