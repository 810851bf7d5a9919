#include "compiler/float_kernels.h"

#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "compiler/float_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace twinfer::compiler::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Calls `function(tag, index)` for whole vectors of `count` elements, and then for each remaining element.
template <typename Function>
HWY_INLINE void visit_vectors(size_t count, const Function& function) {
  const hn::ScalableTag<float> tag;
  size_t index = 0;
  for (; index + hn::Lanes(tag) <= count; index += hn::Lanes(tag)) {
    function(tag, index);
  }
  for (; index < count; ++index) {
    function(hn::CappedTag<float, 1>(), index);
  }
}

template <bool kComputesSlopes>
HWY_INLINE void interpolate_table(const FunctionTable table, std::span<const float> inputs, std::span<float> results) {
  const auto segment_count = static_cast<float>(table.residuals.size() - 2);
  visit_vectors(inputs.size(), [&](auto tag, size_t index) HWY_ATTR {
    const auto input = hn::LoadU(tag, inputs.data() + index);
    const auto scaled = hn::Mul(table.is_rectifier ? hn::Abs(input) : input, hn::Set(tag, table.segments_per_unit));
    // NaN fails the comparison, and so gives an index too.
    const auto position =
        hn::Min(hn::IfThenElseZero(hn::Gt(scaled, hn::Zero(tag)), scaled), hn::Set(tag, segment_count));
    const auto segment = hn::ConvertTo(hn::RebindToSigned<decltype(tag)>(), position);
    const auto start = hn::GatherIndex(tag, table.residuals.data(), segment);
    const auto rise = hn::Sub(hn::GatherIndex(tag, table.residuals.data() + 1, segment), start);
    const auto is_negative = hn::Lt(input, hn::Zero(tag));
    if constexpr (kComputesSlopes) {
      const auto slope = hn::Mul(rise, hn::Set(tag, table.segments_per_unit));
      const auto result = table.is_rectifier
                              ? hn::IfThenElse(is_negative, hn::Neg(slope), hn::Add(slope, hn::Set(tag, 1)))
                              : hn::IfThenZeroElse(is_negative, slope);
      hn::StoreU(result, tag, results.data() + index);
    } else {
      const auto residual = hn::MulAdd(rise, hn::Sub(position, hn::ConvertTo(tag, segment)), start);
      // The product keeps NaN and infinity, which calibration reports.
      const auto result =
          hn::MulAdd(hn::IfThenZeroElse(is_negative, input), hn::Set(tag, table.is_rectifier ? 1 : 0), residual);
      hn::StoreU(result, tag, results.data() + index);
    }
  });
}

void run_interpolate_values(const FunctionTable& table, std::span<const float> inputs, std::span<float> values) {
  interpolate_table<false>(table, inputs, values);
}

void run_interpolate_slopes(const FunctionTable& table, std::span<const float> inputs, std::span<float> slopes) {
  interpolate_table<true>(table, inputs, slopes);
}

void run_add_elementwise_products(const float* left, const float* right, size_t count, float* sums) {
  visit_vectors(count, [&](auto tag, size_t index) HWY_ATTR {
    hn::StoreU(hn::MulAdd(hn::LoadU(tag, left + index), hn::LoadU(tag, right + index), hn::LoadU(tag, sums + index)),
               tag, sums + index);
  });
}

bool run_raise_column_peaks(std::span<const float> rows, std::span<float> peaks) {
  bool is_finite = true;
  for (size_t offset = 0; offset < rows.size(); offset += peaks.size()) {
    visit_vectors(peaks.size(), [&](auto tag, size_t index) HWY_ATTR {
      const auto magnitude = hn::Abs(hn::LoadU(tag, rows.data() + offset + index));
      is_finite &= hn::AllTrue(tag, hn::Lt(magnitude, hn::Set(tag, INFINITY)));
      hn::StoreU(hn::Max(magnitude, hn::LoadU(tag, peaks.data() + index)), tag, peaks.data() + index);
    });
  }
  return is_finite;
}

}  // namespace twinfer::compiler::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinfer::compiler {

HWY_EXPORT(run_interpolate_values);
HWY_EXPORT(run_interpolate_slopes);
HWY_EXPORT(run_add_elementwise_products);
HWY_EXPORT(run_raise_column_peaks);

void interpolate_values(const FunctionTable& table, std::span<const float> inputs, std::span<float> values) {
  HWY_DYNAMIC_DISPATCH(run_interpolate_values)(table, inputs, values);
}

void interpolate_slopes(const FunctionTable& table, std::span<const float> inputs, std::span<float> slopes) {
  HWY_DYNAMIC_DISPATCH(run_interpolate_slopes)(table, inputs, slopes);
}

void add_elementwise_products(const float* left, const float* right, size_t count, float* sums) {
  HWY_DYNAMIC_DISPATCH(run_add_elementwise_products)(left, right, count, sums);
}

bool raise_column_peaks(std::span<const float> rows, std::span<float> peaks) {
  return HWY_DYNAMIC_DISPATCH(run_raise_column_peaks)(rows, peaks);
}

}  // namespace twinfer::compiler
#endif
