// The multiply-add of vectors of ring words, for each Highway target.
#if defined(TWINFER_RING_WORD_PRODUCT_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TWINFER_RING_WORD_PRODUCT_INL_H
#undef TWINFER_RING_WORD_PRODUCT_INL_H
#else
#define TWINFER_RING_WORD_PRODUCT_INL_H
#endif

#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace twinfer::ring::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// sum + left * right, in the low kRingBits bits of each lane. The higher bits differ between CPUs.
template <unsigned kRingBits, typename Vector>
HWY_INLINE Vector multiply_add_words(Vector left, Vector right, Vector sum) {
  if constexpr (kRingBits <= 32) {
    return hn::Add(sum, hn::Mul(left, right));
  } else {
#if HWY_TARGET == HWY_AVX3_DL
    // Every CPU of this target has AVX-512 IFMA, for which Highway 1.0 has neither an operation nor the attribute.
    if constexpr (kRingBits <= 52) {
      asm("vpmadd52luq %2, %1, %0" : "+v"(sum.raw) : "v"(left.raw), "v"(right.raw));
      return sum;
    }
#endif
#if HWY_TARGET == HWY_AVX2 || HWY_TARGET == HWY_NEON
    const hn::Repartition<uint32_t, hn::DFromV<Vector>> halves;
    const auto multiply_low_halves = [&](Vector first, Vector second) HWY_ATTR {
      return hn::MulEven(hn::BitCast(halves, first), hn::BitCast(halves, second));
    };
    const Vector cross_terms = hn::Add(multiply_low_halves(hn::ShiftRight<32>(left), right),
                                       multiply_low_halves(left, hn::ShiftRight<32>(right)));
    return hn::Add(hn::Add(sum, multiply_low_halves(left, right)), hn::ShiftLeft<32>(cross_terms));
#else
    return hn::Add(sum, left * right);
#endif
  }
}

}  // namespace twinfer::ring::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
