// The ring-LWE parameters. The ring is Z_q[X] / (X^degree + 1) with q = 2^100. Secrets are uniform ternary, and errors
// are centred binomial with deviation 3.24. See docs/internals/generation.md for the security estimates.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace twinfer::lattice {

inline constexpr size_t kMaxDegree = 4096;
// q must be a power of two. With any other modulus, a mask is biased given the fraction that is sent.
inline constexpr unsigned kModulusBits = 100;
// The largest primes below 2^50 that are 1 modulo 2 * kMaxDegree. The first is p, the modulus of digests and keys.
inline constexpr std::array<uint64_t, 2> kPrimes = {0x3FFFFFFFFC001, 0x3FFFFFFFCC001};
inline constexpr unsigned kPrimeBits = 50;
// A public polynomial is split into limbs whose integer products with a ternary secret fit in one prime.
inline constexpr unsigned kLimbBits = 34;
inline constexpr size_t kLimbCount = 3;
// With one more bit, the rounding of the digests alone exceeds the noise budget.
inline constexpr unsigned kMaxRingBits = 38;
// An error is the number of ones in 2 * kMaxError random bits, minus kMaxError.
inline constexpr unsigned kMaxError = 21;

// A batch holds this many polynomials, interleaved: index = coefficient * kLaneCount + lane.
inline constexpr size_t kLaneCount = 8;
using LaneBitCounts = std::array<unsigned, kLaneCount>;
// The output channels that are computed together.
inline constexpr size_t kPanelWidth = 2 * kLaneCount;

// Short fractions use q = 2^64 with the same degree, secrets and errors. Reducing a sample modulo 2^100 gives such a
// sample, so that is at least as hard. Their keys and digests are the top kPrimeBits bits or fewer.
inline constexpr unsigned kShortModulusBits = 64;

// Both parties must use equal parameters.
struct Parameters {
  std::string_view id;
  size_t degree = 0;  // A power of 4, from 16 to kMaxDegree.
  // Steps are joined into one task up to this estimated duration.
  size_t task_duration_ns = 0;
};

inline constexpr Parameters kStandardParameters{.id = "rlwe-4096-100", .degree = 4096, .task_duration_ns = 1'000'000};

}  // namespace twinfer::lattice
