#include "protocol/ot_gates/spline_planner.h"

#include <algorithm>
#include <bit>
#include <map>
#include <mutex>
#include <set>

namespace twinfer::protocol {
namespace {

constexpr unsigned kMaxWindowLevelCount = 3;
constexpr unsigned kMinWindowDigitBits = 2;
constexpr unsigned kMaxWindowDigitBits = 7;
constexpr unsigned kMaxHalvedWidth = 3;
constexpr unsigned kMaxBlockBits = 4;

std::vector<WindowDigits> list_window_digits(const WindowFields& fields, unsigned level_count) {
  if (level_count == 1) {
    return {{.level_count = 1}};
  }
  std::set<std::pair<CarryDigits, bool>> low_fields;
  std::set<CarryDigits> windows;
  for (unsigned width = kMinWindowDigitBits; width <= kMaxWindowDigitBits; ++width) {
    low_fields.emplace(split_into_digits(fields.low_bits, width), width <= kMaxHalvedWidth);
    windows.insert(split_into_digits(fields.window_bits, width));
  }
  std::vector<WindowDigits> candidates;
  for (const auto& [low, is_halved] : low_fields) {
    for (const CarryDigits& window : windows) {
      candidates.push_back({level_count, low, window, is_halved});
    }
  }
  return candidates;
}

struct WindowCandidate {
  WindowDigits digits;
  GateUsage usage;
};

// The fields above the window cost about the same in each candidate.
std::vector<WindowCandidate> measure_window_digits(const WindowFields& fields, unsigned level_count) {
  std::vector<WindowCandidate> candidates;
  for (const WindowDigits& digits : list_window_digits(fields, level_count)) {
    const OtGateCost cost = count_ot_gate_cost([&](OtGateBuilder& builder) {
      const WindowBits window(builder, slice_word(builder.get_input()), {fields.low_bits, fields.window_bits}, digits,
                              false);
      return builder.get_input();
    });
    if (cost.is_feasible()) {
      candidates.push_back({digits, cost.get_usage()});
    }
  }
  return candidates;
}

}  // namespace

std::optional<WindowDigits> choose_window_digits(const WindowFields& fields, unsigned level_count,
                                                 const CostWeights& weights) {
  static std::mutex mutex;
  static std::map<std::array<unsigned, 3>, std::vector<WindowCandidate>> cache;
  const std::lock_guard lock(mutex);
  const auto [entry, is_new] = cache.try_emplace({fields.low_bits, fields.window_bits, level_count});
  if (is_new) {
    entry->second = measure_window_digits(fields, level_count);
  }
  const auto best = std::ranges::min_element(
      entry->second, {}, [&](const WindowCandidate& candidate) { return weights.weigh_usage(candidate.usage); });
  return best == entry->second.end() ? std::nullopt : std::optional(best->digits);
}

// The blocks, the extension and the carries have independent bits, so each is chosen with the best of the others. Three
// levels of carries, the most blocks and the extension fit every spline.
SplineForm choose_spline_form(const SplineGateDescription& description, const CostWeights& weights) {
  SplineForm best{choose_window_digits(description.get_fields(), kMaxWindowLevelCount, weights).value()};
  uint64_t best_cost = UINT64_MAX;
  const auto try_form = [&](const SplineForm& form) {
    const OtGateCost cost =
        count_ot_gate_cost([&](OtGateBuilder& builder) { return description.describe_gate(builder, form); },
                           description.get_input_count());
    const uint64_t weighted_cost = weights.weigh_usage(cost.get_usage(), kNominalSplineLevelCount + 1);
    if (cost.is_feasible() && weighted_cost < best_cost) {
      best = form;
      best_cost = weighted_cost;
    }
  };
  for (unsigned block_bits = 0; block_bits <= kMaxBlockBits && block_bits < description.get_index_bits();
       ++block_bits) {
    try_form({best.digits, block_bits});
  }
  for (unsigned level_count = kMaxWindowLevelCount - 1; level_count > 0; --level_count) {
    if (const std::optional<WindowDigits> digits =
            choose_window_digits(description.get_fields(), level_count, weights)) {
      try_form({*digits, best.block_bits});
    }
  }
  try_form({best.digits, best.block_bits, false});
  return best;
}

// A single level of carries grows with the square of its positions.
size_t bound_spline_gate_bytes(const model::Spline& spline) {
  constexpr size_t kFixedBytes = size_t{128} << 10;
  constexpr size_t kBytesPerPositionPair = 400;
  constexpr size_t kBytesPerSegment = size_t{2} << 10;
  constexpr size_t kBytesPerColumn = size_t{6} << 10;
  constexpr size_t kBytesPerBlockColumn = size_t{1} << 10;
  constexpr size_t kBytesPerTableBit = 48;
  const auto count_columns = [](const std::vector<int32_t>& entries) {
    const auto [minimum, maximum] = std::ranges::minmax(entries);
    return std::bit_width(static_cast<uint32_t>(std::max(-minimum, maximum))) + size_t{1};
  };
  const size_t position_count = spline.input_bits;
  const size_t segment_count = spline.intercepts.size();
  const size_t block_count = std::min(segment_count / 2, size_t{1} << kMaxBlockBits);
  return kFixedBytes + kBytesPerPositionPair * position_count * position_count + kBytesPerSegment * segment_count +
         (count_columns(spline.intercepts) + count_columns(spline.slopes)) *
             (kBytesPerColumn + kBytesPerBlockColumn * block_count + kBytesPerTableBit * segment_count);
}

std::shared_ptr<const OtGate> create_ot_spline_gate(const model::Spline& spline, unsigned output_bits,
                                                    GuardBit guard_bit, const CostWeights& weights) {
  const SplineGateDescription description(spline, output_bits, guard_bit);
  return description.build_gate(choose_spline_form(description, weights));
}

}  // namespace twinfer::protocol
