#include "protocol/ot_gates/digit_planner.h"

#include <algorithm>
#include <map>
#include <mutex>

#include "base/check.h"

namespace twinfer::protocol {
namespace {

constexpr unsigned kMaxDigitBits = 6;
constexpr unsigned kMaxUpperDigitCount = 7;

// A lowest digit, followed by digits whose widths differ by at most one. In a single level each digit is evaluated
// again for every higher one, so there the widths also rise by one.
std::vector<CarryDigits> list_candidates(unsigned bit_count, CarryLevels levels) {
  const unsigned step = levels == CarryLevels::kOne ? 1 : 0;
  std::vector<CarryDigits> candidates;
  if (bit_count <= kMaxDigitBits) {
    candidates.push_back(bit_count == 0 ? CarryDigits() : CarryDigits{bit_count});
  }
  for (unsigned rest = std::max(bit_count, kMaxDigitBits + 1) - kMaxDigitBits; rest < bit_count; ++rest) {
    const unsigned min_count = ring::divide_rounding_up(rest, kMaxDigitBits);
    for (unsigned count = min_count; count <= std::max(min_count, kMaxUpperDigitCount); ++count) {
      const unsigned rise = step * count * (count - 1) / 2;
      if (count + rise > rest) {
        break;
      }
      CarryDigits& digits = candidates.emplace_back(CarryDigits{bit_count - rest});
      for (unsigned index = 0; index < count; ++index) {
        digits.push_back((rest - rise + index) / count + step * index);
      }
    }
  }
  return candidates;
}

// The fields of a gate have independent costs, so each is chosen in a gate whose other fields are minimal.
class FieldPlanner {
 public:
  using Describe = Word (*)(OtGateBuilder&, const CarryDigits&, CarryLevels);

  explicit FieldPlanner(Describe describe) : describe_(describe) {}

  // The result has pads of several words only if every candidate has.
  CarryDigits choose_digits(unsigned bit_count, CarryLevels levels, const CostWeights& weights) {
    const std::lock_guard lock(mutex_);
    std::vector<Candidate>& candidates = candidates_[{bit_count, levels}];
    if (candidates.empty()) {
      for (const CarryDigits& digits : list_candidates(bit_count, levels)) {
        candidates.push_back(
            {digits,
             count_ot_gate_cost([&](OtGateBuilder& builder) { return describe_(builder, digits, levels); }, 2)});
      }
    }
    TWINFER_CHECK(!candidates.empty());
    const auto rank_candidate = [&](const Candidate& candidate) {
      return std::pair(candidate.cost.max_pad_bits > kPadWordBits,
                       weights.ignore_flights().weigh_usage(candidate.cost.get_usage()));
    };
    return std::ranges::min_element(candidates, {}, rank_candidate)->digits;
  }

 private:
  struct Candidate {
    CarryDigits digits;
    OtGateCost cost;
  };

  Describe describe_;
  std::mutex mutex_;
  std::map<std::pair<unsigned, CarryLevels>, std::vector<Candidate>> candidates_;
};

}  // namespace

CarryDigits choose_high_digits(const RequantizeWidths& widths, CarryLevels levels, const CostWeights& weights) {
  static FieldPlanner planner([](OtGateBuilder& builder, const CarryDigits& digits, CarryLevels field_levels) {
    return describe_requantize(builder, {}, {{1}, digits}, field_levels, 1);
  });
  return planner.choose_digits(widths.input_bits - 1 - widths.shift - widths.activation_bits, levels, weights);
}

OtRequantizeDigits choose_requantize_digits(const RequantizeWidths& widths, GuardBit guard_bit, CarryLevels levels,
                                            const CostWeights& weights) {
  static FieldPlanner middle_planner([](OtGateBuilder& builder, const CarryDigits& digits, CarryLevels field_levels) {
    return describe_requantize(builder, {}, {digits, {2}}, field_levels, 1);
  });
  static FieldPlanner checked_planner([](OtGateBuilder& builder, const CarryDigits& digits, CarryLevels field_levels) {
    return describe_requantize(builder, {.committed_bit_count = 1}, {digits, {2}}, field_levels, 1, GuardBit::kPresent,
                               RangeCheck::kUpper);
  });
  TWINFER_CHECK(widths.activation_bits >= 1 && widths.shift + widths.activation_bits + 3 <= widths.input_bits &&
                widths.input_bits <= kMaxOtGateRingBits);
  const unsigned low_bits = count_guard_bits(guard_bit) + widths.shift;
  const bool has_limit_test = widths.range_check != RangeCheck::kNone && low_bits > 0;
  return {(has_limit_test ? checked_planner : middle_planner).choose_digits(widths.activation_bits, levels, weights),
          choose_high_digits(widths, levels, weights)};
}

}  // namespace twinfer::protocol
