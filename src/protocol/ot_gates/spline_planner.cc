#include "protocol/ot_gates/spline_planner.h"

#include <algorithm>
#include <bit>
#include <map>
#include <mutex>
#include <set>

namespace twinfer::protocol {
namespace {

constexpr unsigned kMaxWindowLevelCount = 3;
constexpr unsigned kMaxSplineLevelCount = kNominalSplineLevelCount + kLongGateFlightCount;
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

// The blocks, the rings and the carries have independent costs, so each is measured with the others fixed. The most
// blocks and three levels of carries fit every spline.
SplineOptions::SplineOptions(const SplineGateDescription& description, const CostWeights& weights) : weights_(weights) {
  std::vector<Option> variants;
  const auto measure_variant = [&](const SplineForm& form) {
    const OtGateCost cost =
        count_ot_gate_cost([&](OtGateBuilder& builder) { return description.describe_gate(builder, form); },
                           description.get_input_count());
    if (cost.is_feasible()) {
      variants.push_back({form, cost.get_usage()});
    }
  };
  const WindowDigits digits = choose_window_digits(description.get_fields(), kMaxWindowLevelCount, weights).value();
  for (unsigned block_bits = 0; block_bits <= kMaxBlockBits && block_bits < description.get_index_bits();
       ++block_bits) {
    measure_variant({digits, block_bits});
  }
  options_ = std::exchange(variants, {});
  const Option base = options_.at(0);
  // Combines each option with what each variant changes in `base`.
  const auto combine_variants = [&](auto SplineForm::*member) {
    for (const Option& option : std::vector(options_)) {
      for (const Option& variant : variants) {
        Option& combined = options_.emplace_back(option);
        combined.form.*member = variant.form.*member;
        for (const auto field : {&GateUsage::online_bits, &GateUsage::ot_count, &GateUsage::flight_count}) {
          combined.usage.*field += variant.usage.*field - base.usage.*field;
        }
      }
    }
    variants.clear();
  };
  measure_variant({digits, base.form.block_bits, SplineRings::kOutput});
  measure_variant({digits, base.form.block_bits, SplineRings::kSplit});
  combine_variants(&SplineForm::rings);
  for (unsigned level_count = 1; level_count < kMaxWindowLevelCount; ++level_count) {
    if (const auto other_digits = choose_window_digits(description.get_fields(), level_count, weights)) {
      measure_variant({*other_digits, base.form.block_bits});
    }
  }
  combine_variants(&SplineForm::digits);
  // A side stores at most two bits for each sent one.
  std::erase_if(options_,
                [](const Option& option) { return 2 * option.usage.online_bits * kPlaneBytes > kMaxChunkBytes; });
}

const SplineOptions::Option* SplineOptions::find_cheapest(unsigned level_count) const {
  const auto rank_option = [&](const Option& option) {
    return std::pair(option.usage.flight_count > level_count + 1, weights_.ignore_flights().weigh_usage(option.usage));
  };
  const Option& best = *std::ranges::min_element(options_, {}, rank_option);
  return rank_option(best).first ? nullptr : &best;
}

std::optional<uint64_t> SplineOptions::weigh_levels(unsigned level_count) const {
  const Option* option = find_cheapest(level_count);
  if (option == nullptr) {
    return std::nullopt;
  }
  GateUsage usage = option->usage;
  usage.flight_count = level_count;
  return weights_.weigh_usage(usage, kNominalSplineLevelCount);
}

unsigned choose_spline_level_count(std::span<const ParallelSpline> gates) {
  using Cost = unsigned __int128;
  std::pair<Cost, unsigned> best{~Cost{0}, kMaxSplineLevelCount};
  for (unsigned level_count = 1; level_count <= kMaxSplineLevelCount; ++level_count) {
    Cost total = 0;
    const bool is_feasible = std::ranges::all_of(gates, [&](const ParallelSpline& gate) {
      const std::optional<uint64_t> cost = gate.options.weigh_levels(level_count);
      total += Cost{cost.value_or(0)} * gate.block_count;
      return cost.has_value();
    });
    if (is_feasible) {
      best = std::min(best, {total, level_count});
    }
  }
  return best.second;
}

SplineForm choose_spline_form(const SplineGateDescription& description, const CostWeights& weights) {
  const ParallelSpline gate{SplineOptions(description, weights)};
  return gate.options.choose_form(choose_spline_level_count({&gate, 1}));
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
