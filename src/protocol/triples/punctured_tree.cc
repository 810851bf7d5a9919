#include "protocol/triples/punctured_tree.h"

#include <bit>

namespace twinfer::protocol {
namespace {

// node ^= addend if `bit` is 1.
void add_node(const TreeNode& addend, uint32_t bit, TreeNode& node) {
  for (size_t index = 0; index < node.size(); ++index) {
    node[index] ^= addend[index] & (0 - bit);
  }
}

// Both are below 2^31.
uint32_t compare_equal(uint32_t left, uint32_t right) { return ((left ^ right) - 1) >> 31; }

}  // namespace

void PuncturedTree::start_as_sender(uint64_t salt, const NodePair& pads) {
  salt_ = salt;
  leaf_count_ = 2;
  nodes_[0] = pads[1];
  nodes_[1] = pads[0];
}

void PuncturedTree::start_as_receiver(uint64_t salt, const TreeNode& pad, uint32_t choice) {
  start_as_sender(salt, {pad, pad});
  punctured_index_ = choice;
}

NodePair PuncturedTree::add_sender_level(const NodePair& pads) {
  const NodePair sums = split_leaves();
  NodePair message = {derive_nodes(pads[0], copy_index_)[0], derive_nodes(pads[1], copy_index_)[0]};
  add_node(sums[1], 1, message[0]);
  add_node(sums[0], 1, message[1]);
  return message;
}

void PuncturedTree::add_receiver_level(const TreeNode& pad, uint32_t choice, const NodePair& message) {
  const auto side_size = static_cast<uint32_t>(leaf_count_);
  const NodePair sums = split_leaves();
  // The own sum of the other side differs from the sender's only in the child of the punctured node.
  TreeNode difference = derive_nodes(pad, copy_index_)[0];
  for (const uint32_t bit : {0U, 1U}) {
    add_node(message[bit], compare_equal(choice, bit), difference);
    add_node(sums[1 - bit], compare_equal(choice, bit), difference);
  }
  const uint32_t sibling_index = punctured_index_ + (1 - choice) * side_size;
  for (uint32_t index = 0; index < leaf_count_; ++index) {
    add_node(difference, compare_equal(index, sibling_index), nodes_[index]);
  }
  punctured_index_ += choice * side_size;
}

void PuncturedTree::expand_leaf(size_t index, uint64_t byte_offset, MutableBytes output) const {
  expand_seed(nodes_[index], byte_offset, output);
}

void PuncturedTree::expand_seed(const TreeNode& seed, uint64_t byte_offset, MutableBytes output) const {
  ring::Prg(Seed{std::bit_cast<decltype(Seed::bytes)>(seed)})
      .fill_bytes(std::bit_cast<ring::StreamId>(salt_), byte_offset, output);
}

NodePair PuncturedTree::derive_nodes(const TreeNode& seed, uint64_t index) const {
  std::array<NodePair, 2> nodes{};  // The generator's smallest output.
  expand_seed(seed, index * sizeof(nodes), {reinterpret_cast<uint8_t*>(nodes.data()), sizeof(nodes)});
  return nodes[0];
}

NodePair PuncturedTree::split_leaves() {
  NodePair sums{};
  for (size_t index = 0; index < leaf_count_; ++index) {
    const NodePair children = derive_nodes(nodes_[index], 0);
    for (const size_t side : {0, 1}) {
      nodes_[index + side * leaf_count_] = children[side];
      add_node(children[side], 1, sums[side]);
    }
  }
  leaf_count_ *= 2;
  return sums;
}

}  // namespace twinfer::protocol
