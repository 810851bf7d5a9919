// A circuit of XOR and two-input AND gates on XOR shares. Evaluation takes one flight for each level of AND gates.
// Equal gates are merged, and gates that no result depends on cost nothing.
#pragma once

#include <map>
#include <span>
#include <tuple>
#include <vector>

#include "protocol/gates/gate_builder.h"

namespace twinfer::protocol {

using Wire = size_t;

class BooleanCircuit {
 public:
  explicit BooleanCircuit(GateBuilder& builder) : builder_(builder), one_(add_input(builder.share_constant(true))) {}

  Wire add_input(Bit share);
  Wire add_xor(Wire left, Wire right) { return add_node(Kind::kXor, left, right); }
  Wire add_and(Wire left, Wire right) { return add_node(Kind::kAnd, left, right); }
  Wire add_not(Wire wire) { return add_xor(wire, one_); }

  // Call it once.
  std::vector<SharedBit> evaluate_wires(const std::vector<Wire>& wires);

 private:
  enum class Kind { kInput, kXor, kAnd };

  struct Node {
    Kind kind = Kind::kInput;
    Wire left = 0;
    Wire right = 0;
    unsigned and_depth = 0;
    bool is_live = false;
    Bit share;
  };

  Wire add_node(Kind kind, Wire left, Wire right);
  std::vector<Node*> list_live_nodes(Kind kind, unsigned and_depth);
  void evaluate_and_gates(const std::vector<Node*>& gates);

  GateBuilder& builder_;
  std::vector<Node> nodes_;
  std::map<std::tuple<Kind, Wire, Wire>, Wire> wires_;
  Wire one_;
};

struct CarryGroup {
  Wire generates;
  Wire propagates;
};

// Combines adjacent groups, lowest first, in Sklansky's tree, so that all prefixes of `groups` share gates.
CarryGroup combine_groups(BooleanCircuit& circuit, std::span<const CarryGroup> groups);

}  // namespace twinfer::protocol
