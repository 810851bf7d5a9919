#include "ot/parameters.h"

#include <algorithm>

namespace twinfer::ot {

std::span<const Parameters> list_published_parameters() {
  // A segment has 327,680 OTs in every set, which take about 1 ms.
  static const auto kParameters = std::to_array<Parameters>({{"ferret_b12", &get_ristretto255(), 19, 12, 20, 205},
                                                             {"ferret_b11", &get_ristretto255(), 18, 11, 40, 95},
                                                             {"ferret_b10", &get_ristretto255(), 17, 10, 80, 35},
                                                             {"ferret_b9", &get_ristretto255(), 16, 9, 160, 15}});
  return kParameters;
}

const Parameters* find_published_parameters(size_t table_mib) {
  const std::span<const Parameters> sets = list_published_parameters();
  const auto parameters = std::ranges::find(sets, table_mib, &Parameters::get_table_mib);
  return parameters == sets.end() ? nullptr : &*parameters;
}

Digest compute_parameter_id(const Parameters& parameters) {
  const std::array<uint64_t, 7> sizes = {kTreesPerGroup,
                                         kTapCount,
                                         kBatchOtCount,

                                         parameters.log_dimension,
                                         parameters.tree_depth,
                                         parameters.groups_per_segment,
                                         parameters.max_segment_count};
  const std::string_view group_name = parameters.base_ot_group->get_name();
  return hash_parts({get_bytes("twinfer OT parameters"), get_bytes(sizes),
                     Bytes(reinterpret_cast<const uint8_t*>(group_name.data()), group_name.size())});
}

Context create_context(const Parameters& parameters, Party sender, const Nonce& leader_nonce,
                       const Nonce& follower_nonce) {
  return {hash_parts({get_bytes("twinfer OT context"), get_bytes(compute_parameter_id(parameters)), get_bytes(sender),
                      get_bytes(leader_nonce), get_bytes(follower_nonce)})};
}

}  // namespace twinfer::ot
