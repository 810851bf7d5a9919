// Boolean formulas of any depth over XOR-shared bits, in one level. The early side commits its share of each input, and
// the late side sends one bit for each product of such a share and a value that it knows.
//
// For u = coefficient & left and v = right, with the late side's shares u_1 and v_1:
//
//   u & v = (u_0 & v_0) ^ (u_1 & v_1) ^ (v_1 & u) ^ (u_1 & v).
//
// The last two terms are lower nodes with coefficients that the late side knows, so the recursion needs no further
// commitment. It runs while the gate is built, and leaves only AND and XOR on planes. This is the idea of evaluating
// formulas with one round of OTs (Kilian, "Founding cryptography on oblivious transfer", 1988). The recursion on shares
// is new and unaudited.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "protocol/ot_gates/ot_gate_builder.h"

namespace twinfer::protocol {

// A bit that only the late side knows, or the public 1 if empty. No result depends on the early side's value.
using Coefficient = std::optional<Bit>;

// An XOR of nodes of one Formula, each with a coefficient. Copies share one evaluation.
class Form {
 public:
  using Terms = std::map<size_t, Coefficient>;

  // The constant 0.
  Form() : Form(Terms()) {}
  explicit Form(Terms terms) : terms_(std::make_shared<const Terms>(std::move(terms))) {}
  static Form create_one() { return Form(Terms{{0, Coefficient()}}); }

  const std::shared_ptr<const Terms>& get_terms() const { return terms_; }

 private:
  std::shared_ptr<const Terms> terms_;
};

Form operator^(const Form& left, const Form& right);
Form operator&(const Form& form, const Coefficient& factor);

class Formula {
 public:
  // Starts a level.
  explicit Formula(OtGateBuilder& builder) : Formula(builder, builder.start_level()) {}
  // Shares a level that has started.
  Formula(OtGateBuilder& builder, Side early_side) : builder_(builder), early_side_(early_side), nodes_(1) {}

  OtGateBuilder& get_builder() const { return builder_; }
  Side get_early_side() const { return early_side_; }

  // One OT and one bit. Must precede the first share_form(), since it would otherwise take two more flights.
  Form add_input(Bit share);
  std::vector<Form> add_inputs(std::span<const Bit> shares);
  // The AND of at least one form. A product evaluates its left operand twice as often as its right one, so the smaller
  // operands come first.
  Form multiply_forms(std::span<const Form> forms);
  Form multiply_forms(const Form& left, const Form& right);
  // Returns XOR shares. Costs one bit for each input that it reaches with a secret coefficient.
  Bit share_form(const Form& form);

 private:
  struct Product {
    Form left;
    Form right;
  };
  // Node 0 is the constant 1.
  using Node = std::variant<std::monostate, Commitment, Product>;

  Form add_node(Node node);

  OtGateBuilder& builder_;
  Side early_side_;
  std::vector<Node> nodes_;
  std::map<std::shared_ptr<const Form::Terms>, Bit> shares_;
};

}  // namespace twinfer::protocol
