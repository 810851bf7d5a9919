#include "ring/elementwise.h"

#include "base/check.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "ring/elementwise.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace twinfer::ring::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

void multiply_add_values(std::span<const uint32_t> values, uint32_t multiplier, uint32_t* sum) {
  const hn::ScalableTag<uint32_t> tag;
  size_t index = 0;
  for (; index + hn::Lanes(tag) <= values.size(); index += hn::Lanes(tag)) {
    const auto product = hn::Mul(hn::LoadU(tag, &values[index]), hn::Set(tag, multiplier));
    hn::StoreU(hn::Add(hn::LoadU(tag, sum + index), product), tag, sum + index);
  }
  for (; index < values.size(); ++index) {
    sum[index] += multiplier * values[index];
  }
}

}  // namespace twinfer::ring::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinfer::ring {

HWY_EXPORT(multiply_add_values);

void multiply_add(std::span<const uint32_t> values, uint32_t multiplier, std::span<uint32_t> sum) {
  TWINFER_CHECK(values.size() == sum.size());
  HWY_DYNAMIC_DISPATCH(multiply_add_values)(values, multiplier, sum.data());
}

}  // namespace twinfer::ring
#endif
