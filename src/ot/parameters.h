// The sizes of OT generation. Both parties must use equal parameters. See docs/internals/generation.md.
#pragma once

#include <span>
#include <string_view>

#include "base/ids.h"
#include "ot/group.h"
#include "ot/hash.h"
#include "ring/range.h"

namespace twinfer::ot {

// Each tree of a group is the noise of another LPN instance. The instances have independent secrets and share one
// matrix, so that a tap reads one whole cache line.
inline constexpr size_t kTreesPerGroup = 4;
inline constexpr size_t kTapCount = 10;       // The weight of a row of the LPN matrix.
inline constexpr size_t kBatchOtCount = 512;  // OTs whose pads share one hash key.

// Sizes count correlated OTs (COTs). An iteration consists of segments, a segment of groups, and a group of trees.
struct Parameters {
  std::string_view name;
  const Group* base_ot_group = nullptr;
  size_t log_dimension = 0;  // Of an instance's secret. At most 19.
  size_t tree_depth = 0;     // At least 7, so that a group holds whole batches.
  size_t groups_per_segment = 0;
  size_t max_segment_count = 0;  // Per iteration.

  size_t get_group_size() const { return kTreesPerGroup << tree_depth; }
  size_t get_batches_per_group() const { return get_group_size() / kBatchOtCount; }
  size_t get_tree_cots_per_group() const { return kTreesPerGroup * tree_depth; }
  size_t get_corrections_per_group() const { return kTreesPerGroup * (tree_depth - 1); }

  // A base holds, in order: the LPN table, one COT per level of each tree, and kBlockBits mask COTs per segment.
  size_t get_table_size() const { return kTreesPerGroup << log_dimension; }
  size_t get_table_mib() const { return get_table_size() * sizeof(Block) >> 20; }
  size_t get_tree_offset(size_t segment_index) const {
    return get_table_size() + segment_index * groups_per_segment * get_tree_cots_per_group();
  }
  size_t get_mask_offset(size_t segment_index) const {
    return get_tree_offset(max_segment_count) + segment_index * kBlockBits;
  }
  size_t get_base_group_count() const {
    return ring::divide_rounding_up(get_mask_offset(max_segment_count), get_group_size());
  }
  size_t get_base_size() const { return get_base_group_count() * get_group_size(); }
};

// emp-ot's sets ferret_b12, ferret_b11, ferret_b10 and ferret_b9. Each halves the table of the previous one, and sends
// almost twice as much.
std::span<const Parameters> list_published_parameters();
// Null if no published set has such a table.
const Parameters* find_published_parameters(size_t table_mib);
inline const Parameters& get_ferret_b12_parameters() { return list_published_parameters()[0]; }
inline const Parameters& get_ferret_b11_parameters() { return list_published_parameters()[1]; }

// Covers every field but the name.
Digest compute_parameter_id(const Parameters& parameters);

// One fresh value per party and session.
using Nonce = std::array<Block, 2>;

Context create_context(const Parameters& parameters, Party sender, const Nonce& leader_nonce,
                       const Nonce& follower_nonce);

}  // namespace twinfer::ot
