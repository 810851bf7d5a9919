#include "protocol/ot_gates/carry_network.h"

#include "base/check.h"

namespace twinfer::protocol {
namespace {

// The products of propagate bits from the top cost the square of their number, and beyond this many a split costs less.
constexpr size_t kMaxChainedLinkCount = 4;

// An operand of a formula, and the carry of the operand below it.
struct CarryLink {
  Form difference;  // That carry XOR the operand's propagating_carry.
  Form propagate;
  bool has_shared_difference = false;
};

struct LinkForms {
  Form carry;      // The XOR of each difference times the propagate bits from its link to the top.
  Form propagate;  // Of all links.
};

LinkForms chain_links(Formula& formula, std::span<const CarryLink> links, const Form& lower_carry) {
  LinkForms forms;
  for (size_t index = links.size(); index-- > 0;) {
    const CarryLink& link = links[index];
    forms.propagate =
        index + 1 == links.size() ? link.propagate : formula.multiply_forms(link.propagate, forms.propagate);
    forms.carry = forms.carry ^
                  formula.multiply_forms(index == 0 ? lower_carry ^ link.difference : link.difference, forms.propagate);
  }
  return forms;
}

size_t count_lower_links(std::span<const CarryLink> links, bool needs_propagate) {
  if (needs_propagate && links.size() <= kMaxChainedLinkCount) {
    return 0;
  }
  return (links.size() - (links[0].has_shared_difference ? 1 : 0)) / 2;
}

// A form that no other one reads costs nothing, so `needs_propagate` only selects the shape.
LinkForms multiply_links(Formula& formula, std::span<const CarryLink> links, size_t lower_count, bool needs_propagate) {
  if (lower_count == 0) {
    return chain_links(formula, links, Form());
  }
  const std::span<const CarryLink> lower_links = links.first(lower_count);
  const std::span<const CarryLink> upper_links = links.subspan(lower_count);
  const LinkForms lower =
      multiply_links(formula, lower_links, count_lower_links(lower_links, needs_propagate), needs_propagate);
  LinkForms upper;
  if (const size_t middle_count = count_lower_links(upper_links, true); middle_count == 0) {
    upper = chain_links(formula, upper_links, lower.carry);
  } else {
    upper = multiply_links(formula, upper_links, middle_count, true);
    upper.carry = upper.carry ^ formula.multiply_forms(lower.carry, upper.propagate);
  }
  return {upper.carry, formula.multiply_forms(lower.propagate, upper.propagate)};
}

}  // namespace

unsigned CarryNetwork::count_bits() const {
  unsigned bit_count = committed_bit_count + (lower ? lower->count_bits() : 0);
  for (const std::shared_ptr<const CarryNetwork>& digit : digits) {
    bit_count += digit->count_bits();
  }
  return bit_count;
}

CarryEvaluation::CarryEvaluation(const CarryNetwork& network, std::span<const Bit> bits) : network_(network) {
  const auto take_operand_bits = [&](const CarryNetwork& operand) {
    TWINFER_CHECK(operand.level_number < network.level_number);
    return std::exchange(bits, bits.subspan(operand.count_bits()));
  };
  TWINFER_CHECK(bits.size() >= network.count_bits());
  if (network.lower) {
    lower_ = std::make_unique<CarryEvaluation>(*network.lower, take_operand_bits(*network.lower));
  }
  bits_ = bits.first(network.committed_bit_count);
  bits = bits.subspan(bits_.size());
  for (const std::shared_ptr<const CarryNetwork>& digit : network.digits) {
    digits_.emplace_back(*digit, take_operand_bits(*digit));
  }
}

// A committed bit propagates if the sides' bits differ, and otherwise its carry is the late side's bit.
void CarryEvaluation::build_formula(Formula& formula, const GivenCarries& given) {
  OtGateBuilder& builder = formula.get_builder();
  const Bit zero = builder.get_constant_bit(false);
  result_ = {zero, zero, zero};
  std::vector<CarryLink> links;
  // The carry of the last operand is `carry_form_`, XOR this if it has a shared part.
  std::optional<Bit> shared_carry;
  if (lower_) {
    shared_carry =
        lower_->network_.kind == CarryNetwork::Kind::kIncomingCarry ? given.incoming_carry : lower_->get_carry();
  }
  const auto add_link = [&](Bit propagate, Bit propagating_carry) {
    if (links.empty()) {
      result_.propagating_carry = propagating_carry;
    }
    const Form carry = shared_carry ? carry_form_ ^ formula.add_input(*shared_carry) : carry_form_;
    links.push_back(
        {carry ^ (Form::create_one() & propagating_carry), formula.add_input(propagate), shared_carry.has_value()});
  };
  for (const Bit bit : bits_) {
    const Bit late_bit = bit ^ builder.get_constant_bit(builder.get_side() == formula.get_early_side());
    add_link(bit, late_bit);
    carry_form_ = Form::create_one() & late_bit;
    shared_carry.reset();
  }
  for (const CarryEvaluation& operand : digits_) {
    SharedDigit digit = operand.result_;
    if (operand.network_.kind == CarryNetwork::Kind::kTopDigit) {
      digit = {zero, given.top_propagate, zero};
      shared_carry = shared_carry.value_or(zero) ^ given.top_offset;
    }
    add_link(digit.propagate, digit.propagating_carry);
    carry_form_ = Form();
    shared_carry = digit.carry;
  }
  result_.carry = shared_carry.value_or(zero);

  // A digit's lowest link is left to the formula that reads it.
  const bool is_digit = network_.kind == CarryNetwork::Kind::kDigit;
  const std::span<const CarryLink> own_links = std::span(links).subspan(is_digit ? 1 : 0);
  TWINFER_CHECK(!is_digit || !own_links.empty());
  if (!own_links.empty()) {
    const LinkForms forms = multiply_links(formula, own_links, network_.lower_link_count, is_digit);
    carry_form_ = carry_form_ ^ forms.carry;
    propagate_form_ = is_digit ? formula.multiply_forms(links[0].propagate, forms.propagate) : Form();
  }
}

void CarryEvaluation::commit_inputs(Formula& formula, size_t level_number, const GivenCarries& given) {
  if (lower_) {
    lower_->commit_inputs(formula, level_number, given);
  }
  for (CarryEvaluation& digit : digits_) {
    digit.commit_inputs(formula, level_number, given);
  }
  if (level_number != network_.level_number) {
    return;
  }
  if (network_.kind == CarryNetwork::Kind::kHalvedDigit) {
    // While the digit propagates, the half of side 0 is rounded up exactly if its lowest bit is 1.
    OtGateBuilder& builder = formula.get_builder();
    const DigitForms digit =
        add_digits(formula, bits_, {network_.committed_bit_count}, CarryLevels::kTwoHalved, true).front();
    TWINFER_CHECK(digit.is_halved);
    carry_form_ = digit.carry.form;
    propagate_form_ = digit.propagate.form;
    result_ = {digit.carry.offset, digit.propagate.offset,
               bits_[0] ^ builder.get_constant_bit(builder.get_side() != 0)};
  } else if (network_.kind == CarryNetwork::Kind::kCarry || network_.kind == CarryNetwork::Kind::kDigit) {
    build_formula(formula, given);
  }
}

void CarryEvaluation::evaluate_level(Formula& formula, size_t level_number) {
  if (lower_) {
    lower_->evaluate_level(formula, level_number);
  }
  for (CarryEvaluation& digit : digits_) {
    digit.evaluate_level(formula, level_number);
  }
  if (level_number != network_.level_number || network_.kind == CarryNetwork::Kind::kIncomingCarry ||
      network_.kind == CarryNetwork::Kind::kTopDigit) {
    return;
  }
  result_.carry = result_.carry ^ formula.share_form(carry_form_);
  result_.propagate = result_.propagate ^ formula.share_form(propagate_form_);
  if (network_.kind == CarryNetwork::Kind::kHalvedDigit) {
    result_.propagate = result_.propagate ^ result_.carry;
  }
}

// Networks without bits stand in for the operands, and cost nothing.
OtGateCost count_root_cost(const CarryNetwork& network) {
  if (network.committed_bit_count == 0 && network.digits.empty()) {
    return {};
  }
  CarryNetwork root = network;
  root.level_number = 2;
  const auto stand_in = std::make_shared<const CarryNetwork>();
  root.lower = network.lower ? stand_in : nullptr;
  std::ranges::replace_if(
      root.digits, [](const auto& digit) { return digit->kind != CarryNetwork::Kind::kTopDigit; }, stand_in);
  return count_ot_gate_cost([&](OtGateBuilder& builder) {
    const Bit bit = extract_plane(builder.get_input(), 0);
    const std::vector<Bit> bits(root.committed_bit_count, bit);
    CarryEvaluation evaluation(root, bits);
    for (size_t level_number = 1; level_number <= root.level_number; ++level_number) {
      Formula formula(builder, 0);
      evaluation.commit_inputs(formula, level_number, {bit, bit, bit});
      evaluation.evaluate_level(formula, level_number);
    }
    return builder.get_input();
  });
}

}  // namespace twinfer::protocol
