#include "ot/parameter_choice.h"

#include <algorithm>

#include "ot/kernels.h"

namespace twinfer::ot {
namespace {

// In the order of list_published_parameters(). A server cannot measure them at its start, because they depend on what
// shares its L3 cache under load.
constexpr std::array kAvx2OtTimesNs{48.0, 31.0, 20.0, 15.0};
constexpr std::array kAvx512OtTimesNs{24.0, 15.5, 12.0, 10.5};

// What ResNet-18 needs beside its OTs, per OT: the bits that it sends each way, and its CPU time as a multiple of an
// OT's with the smallest table.
constexpr double kOtherBitsPerOt = 3.8;
constexpr double kOtherTimeFactor = 0.3;

// A smaller table sends up to a tenth more per scan, which a smaller gain does not pay for.
constexpr double kMinGainOfSmallerTable = 1.05;

// Each direction sends the corrections of half of the OTs.
double get_bits_per_ot(const Parameters& parameters) {
  const size_t group_count = parameters.max_segment_count * parameters.groups_per_segment;
  return static_cast<double>(group_count * parameters.get_corrections_per_group() * kBlockBits) /
         static_cast<double>(2 * (group_count - parameters.get_base_group_count()) * parameters.get_group_size());
}

}  // namespace

bool has_avx512_kernels() { return get_kernels().lane_count == 4; }

double get_typical_ot_ns(const Parameters& parameters, bool has_avx512) {
  const auto set_index = static_cast<size_t>(&parameters - list_published_parameters().data());
  return (has_avx512 ? kAvx512OtTimesNs : kAvx2OtTimesNs).at(set_index);
}

const Parameters& choose_parameters(const ServerHardware& hardware) {
  const std::span<const Parameters> sets = list_published_parameters();
  const double other_ns = kOtherTimeFactor * get_typical_ot_ns(sets.back(), hardware.has_avx512);
  // Per OT, at the busier of the cores and the link.
  const auto get_scan_ns = [&](const Parameters& parameters) {
    const double cpu_ns = get_typical_ot_ns(parameters, hardware.has_avx512) + other_ns;
    return std::max(cpu_ns / static_cast<double>(hardware.core_count),
                    (get_bits_per_ot(parameters) + kOtherBitsPerOt) * 1000 / hardware.link_mbit_s);
  };
  const double max_scan_ns = kMinGainOfSmallerTable * get_scan_ns(*std::ranges::min_element(sets, {}, get_scan_ns));
  return *std::ranges::find_if(sets, [&](const Parameters& set) { return get_scan_ns(set) <= max_scan_ns; });
}

}  // namespace twinfer::ot
