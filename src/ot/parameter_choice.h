// Chooses the LPN parameter set with which a server serves the most scans. A smaller table saves CPU time, because more
// of it stays in the cache, and costs traffic. See journal/lpn-set-choice.md.
#pragma once

#include "ot/parameters.h"

namespace twinfer::ot {

struct ServerHardware {
  bool has_avx512 = false;  // With VAES.
  size_t core_count = 1;
  double link_mbit_s = 1000;  // Positive.
};

// Whether the OT kernels of this process use AVX-512.
bool has_avx512_kernels();

// A saturated server's CPU time per OT, with storing and using its pads, on a host whose other cores are busy: an AMD
// Zen 5 with AVX-512, and a Zen 3 without. `parameters` is one of list_published_parameters().
double get_typical_ot_ns(const Parameters& parameters, bool has_avx512);

// The largest table whose predicted rate is within 5% of the best.
const Parameters& choose_parameters(const ServerHardware& hardware);

}  // namespace twinfer::ot
