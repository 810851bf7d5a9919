// Chooses the LPN parameter set with which a server serves the most scans. A smaller table saves CPU time, because more
// of it stays in the cache, and costs traffic. See journal/lpn-set-choice.md.
#pragma once

#include <vector>

#include "ot/parameters.h"

namespace twinfer::ot {

// The CPU time of one OT at this machine, in nanoseconds, for each of list_published_parameters(). Runs `thread_count`
// threads for some tens of milliseconds, and takes less memory than the bases of a session with the largest set.
std::vector<double> measure_ot_times(size_t thread_count);

// The largest table whose predicted rate is within 5% of the best.
// `ot_times_ns` is a result of measure_ot_times(). `link_mbit_s` is positive.
const Parameters& choose_parameters(std::span<const double> ot_times_ns, size_t core_count, double link_mbit_s);

}  // namespace twinfer::ot
