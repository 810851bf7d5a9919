#include "ot/parameters.h"

namespace twinfer::ot {

const Parameters& get_ferret_b12_parameters() {
  static const Parameters kParameters{.base_ot_group = &get_ristretto255(),
                                      .log_dimension = 19,
                                      .tree_depth = 12,
                                      .groups_per_segment = 5,
                                      .max_segment_count = 820};
  return kParameters;
}

const Parameters& get_ferret_b11_parameters() {
  static const Parameters kParameters{.base_ot_group = &get_ristretto255(),
                                      .log_dimension = 18,
                                      .tree_depth = 11,
                                      .groups_per_segment = 10,
                                      .max_segment_count = 380};
  return kParameters;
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
