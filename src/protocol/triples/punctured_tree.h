// A GGM tree from one random OT per level. The sender has all its leaves, and the receiver all but the one whose index
// has its choice bits. No branch or address depends on a seed or a choice.
#pragma once

#include <array>
#include <span>

#include "base/buffer.h"
#include "ring/prg.h"

namespace twinfer::protocol {

inline constexpr unsigned kMaxTreeDepth = 6;

using TreeNode = std::array<uint32_t, 4>;
using NodePair = std::array<TreeNode, 2>;

class PuncturedTree {
 public:
  // Parties that build one tree several times use another `copy_index` each time, so that no message repeats.
  explicit PuncturedTree(uint32_t copy_index = 0) : copy_index_(copy_index), nodes_(size_t{1} << kMaxTreeDepth) {}

  // Each starts a tree, with the first level's OT. Every expansion of a node or a leaf uses `salt` as its stream.
  // Without a distinct one per tree, one guess of a seed could be tested against all trees at once.
  void start_as_sender(uint64_t salt, const NodePair& pads);
  void start_as_receiver(uint64_t salt, const TreeNode& pad, uint32_t choice);

  // Each adds a level. The sender returns its message: for each choice, the sum of the nodes on the other side, under
  // a mask from that choice's pad.
  NodePair add_sender_level(const NodePair& pads);
  void add_receiver_level(const TreeNode& pad, uint32_t choice, const NodePair& message);

  size_t get_leaf_count() const { return leaf_count_; }
  // The index of the leaf that the receiver lacks. That leaf has an arbitrary value.
  uint32_t get_punctured_index() const { return punctured_index_; }
  // The leaf's pseudorandom bytes. See ring::Prg::fill_bytes().
  void expand_leaf(size_t index, uint64_t byte_offset, MutableBytes output) const;

 private:
  void expand_seed(const TreeNode& seed, uint64_t byte_offset, MutableBytes output) const;
  // The first two nodes of the seed's 64 bytes with that index.
  NodePair derive_nodes(const TreeNode& seed, uint64_t index) const;
  // Node i gets the children i and i + leaf_count_. Returns the sums of those two sides.
  NodePair split_leaves();

  uint32_t copy_index_;
  SecretArray<TreeNode> nodes_;
  size_t leaf_count_ = 0;
  uint64_t salt_ = 0;
  uint32_t punctured_index_ = 0;
};

}  // namespace twinfer::protocol
