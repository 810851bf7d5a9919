#include "protocol/gates/boolean_circuit.h"

#include <algorithm>
#include <bit>

namespace twinfer::protocol {

Wire BooleanCircuit::add_input(Bit share) {
  nodes_.push_back({.share = share});
  return nodes_.size() - 1;
}

Wire BooleanCircuit::add_node(Kind kind, Wire left, Wire right) {
  const auto [entry, is_new] = wires_.try_emplace({kind, left, right}, nodes_.size());
  if (is_new) {
    const unsigned operand_depth = std::max(nodes_[left].and_depth, nodes_[right].and_depth);
    nodes_.push_back({kind, left, right, operand_depth + (kind == Kind::kAnd ? 1 : 0)});
  }
  return entry->second;
}

std::vector<BooleanCircuit::Node*> BooleanCircuit::list_live_nodes(Kind kind, unsigned and_depth) {
  std::vector<Node*> nodes;
  for (Node& node : nodes_) {
    if (node.is_live && node.kind == kind && node.and_depth == and_depth) {
      nodes.push_back(&node);
    }
  }
  return nodes;
}

void BooleanCircuit::evaluate_and_gates(const std::vector<Node*>& gates) {
  std::vector<SharedBit> operands;
  for (const Node* gate : gates) {
    operands.push_back({nodes_[gate->left].share, builder_.get_secret_constant(false)});
    operands.push_back({nodes_[gate->right].share, builder_.get_secret_constant(false)});
  }
  const std::vector<MaskedBit> opened = builder_.open_bits(operands);
  std::vector<Bit> mask_products;
  mask_products.reserve(gates.size());
  for (size_t index = 0; index < gates.size(); ++index) {
    mask_products.push_back(opened[2 * index].mask & opened[2 * index + 1].mask);
  }
  const std::vector<Bit> product_shares = builder_.deal_bits(mask_products);
  for (size_t index = 0; index < gates.size(); ++index) {
    const MaskedBit& left = opened[2 * index];
    const MaskedBit& right = opened[2 * index + 1];
    const Bit right_share = multiply_and_add(right.opened, builder_.share_constant(true), right.mask_share);
    gates[index]->share = multiply_and_add(left.opened, right_share,
                                           multiply_and_add(right.opened, left.mask_share, product_shares[index]));
  }
}

std::vector<SharedBit> BooleanCircuit::evaluate_wires(const std::vector<Wire>& wires) {
  unsigned max_and_depth = 0;
  for (const Wire wire : wires) {
    nodes_[wire].is_live = true;
    max_and_depth = std::max(max_and_depth, nodes_[wire].and_depth);
  }
  for (auto node = nodes_.rbegin(); node != nodes_.rend(); ++node) {
    if (node->is_live && node->kind != Kind::kInput) {
      nodes_[node->left].is_live = nodes_[node->right].is_live = true;
    }
  }
  for (unsigned and_depth = 0; and_depth <= max_and_depth; ++and_depth) {
    if (and_depth > 0) {
      evaluate_and_gates(list_live_nodes(Kind::kAnd, and_depth));
    }
    for (Node* node : list_live_nodes(Kind::kXor, and_depth)) {
      node->share = nodes_[node->left].share ^ nodes_[node->right].share;
    }
  }
  std::vector<SharedBit> results;
  results.reserve(wires.size());
  for (const Wire wire : wires) {
    results.push_back({nodes_[wire].share, builder_.get_secret_constant(false)});
  }
  return results;
}

CarryGroup combine_groups(BooleanCircuit& circuit, std::span<const CarryGroup> groups) {
  if (groups.size() == 1) {
    return groups.front();
  }
  const size_t low_count = std::bit_floor(groups.size() - 1);
  const CarryGroup low = combine_groups(circuit, groups.first(low_count));
  const CarryGroup high = combine_groups(circuit, groups.subspan(low_count));
  return {circuit.add_xor(high.generates, circuit.add_and(high.propagates, low.generates)),
          circuit.add_and(high.propagates, low.propagates)};
}

}  // namespace twinfer::protocol
