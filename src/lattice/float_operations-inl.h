// Float64 operations that give the same bits on every Highway target.
#if defined(TWINFER_LATTICE_FLOAT_OPERATIONS_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef TWINFER_LATTICE_FLOAT_OPERATIONS_INL_H_
#undef TWINFER_LATTICE_FLOAT_OPERATIONS_INL_H_
#else
#define TWINFER_LATTICE_FLOAT_OPERATIONS_INL_H_
#endif

#include <hwy/highway.h>

#include <cmath>

#include "lattice/parameters.h"
#include "lattice/prefetch.h"

#ifdef __FAST_MATH__
#error "The modular product needs IEEE 754 rounding."
#endif

HWY_BEFORE_NAMESPACE();
namespace twinfer::lattice::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Highway's portable targets do not fuse MulAdd.
#if HWY_TARGET == HWY_SCALAR || HWY_TARGET == HWY_EMU128
using FloatTag = hn::CappedTag<double, 1>;
using Floats = hn::Vec<FloatTag>;
HWY_INLINE Floats multiply_add(Floats left, Floats right, Floats addend) {
  return hn::Set(FloatTag(), std::fma(hn::GetLane(left), hn::GetLane(right), hn::GetLane(addend)));
}
HWY_INLINE Floats multiply_subtract(Floats left, Floats right, Floats subtrahend) {
  return multiply_add(left, right, hn::Neg(subtrahend));
}
HWY_INLINE Floats subtract_product(Floats left, Floats right, Floats minuend) {
  return multiply_add(hn::Neg(left), right, minuend);
}
#else
static_assert(HWY_NATIVE_FMA);
using FloatTag = hn::CappedTag<double, kLaneCount>;
using Floats = hn::Vec<FloatTag>;
HWY_INLINE Floats multiply_add(Floats left, Floats right, Floats addend) { return hn::MulAdd(left, right, addend); }
HWY_INLINE Floats multiply_subtract(Floats left, Floats right, Floats subtrahend) {
  return hn::MulSub(left, right, subtrahend);
}
HWY_INLINE Floats subtract_product(Floats left, Floats right, Floats minuend) {
  return hn::NegMulAdd(left, right, minuend);
}
#endif

using IntegerTag = hn::Rebind<int64_t, FloatTag>;
using WordTag = hn::Rebind<uint64_t, FloatTag>;
using Integers = hn::Vec<IntegerTag>;
using Words = hn::Vec<WordTag>;

inline constexpr size_t kVectorSize = hn::MaxLanes(FloatTag());
// Adding this leaves the nearest integer in the low bits of the significand.
inline constexpr double kRoundingConstant = 0x1.8p52;

HWY_INLINE Floats broadcast_float(double value) { return hn::Set(FloatTag(), value); }
HWY_INLINE Floats load_floats(const double* values) { return hn::LoadU(FloatTag(), values); }
HWY_INLINE void store_floats(Floats values, double* output) { hn::StoreU(values, FloatTag(), output); }
HWY_INLINE Words broadcast_word(uint64_t value) { return hn::Set(WordTag(), value); }

// These require magnitudes below 2^51. Words are in two's complement.
HWY_INLINE Floats round_floats(Floats values) {
  return (values + broadcast_float(kRoundingConstant)) - broadcast_float(kRoundingConstant);
}
HWY_INLINE Words round_to_words(Floats values) {
  const Floats constant = broadcast_float(kRoundingConstant);
  return hn::BitCast(WordTag(), values + constant) - hn::BitCast(WordTag(), constant);
}
HWY_INLINE Floats convert_to_floats(Words values) {
  const Floats constant = broadcast_float(kRoundingConstant);
  return hn::BitCast(FloatTag(), values + hn::BitCast(WordTag(), constant)) - constant;
}

HWY_INLINE void add_words(Words values, uint64_t* sums) {
  hn::StoreU(hn::LoadU(WordTag(), sums) + values, WordTag(), sums);
}

// Without the table look-ups of a portable population count.
HWY_INLINE Words sample_errors(const uint64_t* random_words) {
  Words counts = hn::ShiftRight<64 - 2 * kMaxError>(hn::LoadU(WordTag(), random_words));
  counts = counts - (hn::ShiftRight<1>(counts) & broadcast_word(0x555555555555));
  const Words pairs = broadcast_word(0x333333333333);
  counts = (counts & pairs) + (hn::ShiftRight<2>(counts) & pairs);
  counts = (counts + hn::ShiftRight<4>(counts)) & broadcast_word(0x0f0f0f0f0f0f);
  counts = counts + hn::ShiftRight<24>(counts);
  counts = counts + hn::ShiftRight<8>(counts) + hn::ShiftRight<16>(counts);
  return (counts & broadcast_word(0xff)) - broadcast_word(kMaxError);
}

// For the loops over public polynomials and digests, which come from memory.
HWY_INLINE void prefetch_ahead(const double* values) { prefetch_element(values, 512); }

}  // namespace twinfer::lattice::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
