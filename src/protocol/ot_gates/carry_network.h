// The carry out of the sum of the two sides' own shares, in any number of levels.
//
// A network is a tree of formulas. Each continues a lower carry through bits that it commits itself, and then through
// digits that earlier levels have evaluated. A committed bit takes one OT, and so does each shared bit that a formula
// reads. So a chain of formulas takes the fewest OTs, and a tree of small digits the fewest bits. New and unaudited.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "protocol/ot_gates/carries.h"

namespace twinfer::protocol {

// Immutable.
struct CarryNetwork {
  enum class Kind {
    kCarry,          // A formula that gives a carry.
    kDigit,          // A formula that also gives a propagate bit, and has no `lower`.
    kHalvedDigit,    // Of 2 to kMaxHalvedDigitBits committed bits. See add_digits().
    kIncomingCarry,  // GivenCarries::incoming_carry.
    kTopDigit,       // The last two members of GivenCarries. Follows another operand.
  };

  Kind kind = Kind::kCarry;
  // The level after which both sides have their shares, from 1. Those of `lower` and `digits` are smaller.
  size_t level_number = 1;
  // The operands, lowest first. Without `lower`, the incoming carry is 0.
  std::shared_ptr<const CarryNetwork> lower;
  unsigned committed_bit_count = 0;
  std::vector<std::shared_ptr<const CarryNetwork>> digits;
  // How many of the formula's lowest links are one factor of its outermost product. Changes only the cost.
  size_t lower_link_count = 0;

  // With those of the operands.
  unsigned count_bits() const;
};

// The outgoing carry is carry ^ (propagate & (incoming carry ^ propagating_carry)).
struct SharedDigit {
  Bit carry;              // An XOR share.
  Bit propagate;          // An XOR share.
  Bit propagating_carry;  // Equal at both sides if the digit propagates.
};

// The XOR shares that a network reads beside its bits. Each must be set before the level that reads it.
struct GivenCarries {
  Bit incoming_carry;
  // The outgoing carry is top_propagate & (the carry below ^ top_offset).
  Bit top_propagate;
  Bit top_offset;
};

// Several networks may share their levels. In each level, all of them commit before any evaluates.
class CarryEvaluation {
 public:
  // `bits` are this side's, from the network's lowest one on. Both arguments must outlive this object.
  CarryEvaluation(const CarryNetwork& network, std::span<const Bit> bits);

  void commit_inputs(Formula& formula, size_t level_number, const GivenCarries& given = {});
  void evaluate_level(Formula& formula, size_t level_number);
  // An XOR share. Requires the evaluation of the network's last level.
  Bit get_carry() const { return result_.carry; }

 private:
  void build_formula(Formula& formula, const GivenCarries& given);

  const CarryNetwork& network_;
  std::span<const Bit> bits_;  // The committed ones.
  std::unique_ptr<CarryEvaluation> lower_;
  std::vector<CarryEvaluation> digits_;
  Form carry_form_;
  Form propagate_form_;
  SharedDigit result_;  // Until the evaluation, what is XORed with the shares of the two forms.
};

// The cost of the root of `network` alone.
OtGateCost count_root_cost(const CarryNetwork& network);

}  // namespace twinfer::protocol
