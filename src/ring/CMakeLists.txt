find_package(hwy REQUIRED)
twinfer_add_module(ring NO_UNITY_BUILD LIBRARIES twinfer_base hwy::hwy OpenSSL::Crypto TEST_LIBRARIES twinfer_base_testing)

# Public, so that every module compiles the same Highway targets: AVX-512 with and without VAES, AVX2, NEON and scalar
# code. Kernels keep vectors in arrays, which SVE's sizeless types do not allow.
target_compile_definitions(
  twinfer_ring PUBLIC HWY_WANT_AVX3_DL
                      "HWY_DISABLED_TARGETS=(HWY_SSSE3|HWY_SSE4|HWY_SVE|HWY_SVE2|HWY_SVE_256|HWY_SVE2_128)")
