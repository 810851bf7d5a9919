#include "digit_tree_gate.h"

#include "protocol/gates/boolean_circuit.h"
#include "protocol/gates/requantize_gate.h"

namespace twinfer::protocol {
namespace {

// One group per digit. The carry out of all of them is [opened `relation` mask].
std::vector<CarryGroup> compare_digits(GateBuilder& builder, BooleanCircuit& circuit, const MaskedInput& input,
                                       unsigned offset, unsigned bit_count, unsigned digit_bits, Relation relation) {
  std::vector<CarryGroup> groups;
  for (const unsigned width : split_evenly(bit_count, ring::divide_rounding_up(bit_count, digit_bits))) {
    const ThresholdTable table(builder, std::span(input.mask_bits).subspan(offset, width));
    const auto digit = std::span(input.opened_bits).subspan(offset, width);
    const Bit is_greater = table.look_up_entry(digit, 0);
    const Bit is_not_less = table.look_up_entry(digit, 1);
    const bool accepts_equal = groups.empty() && relation == Relation::kGreaterOrEqual;
    groups.push_back(
        {circuit.add_input(accepts_equal ? is_not_less : is_greater), circuit.add_input(is_greater ^ is_not_less)});
    offset += width;
  }
  return groups;
}

}  // namespace

std::unique_ptr<Gate> create_digit_tree_gate(const RequantizeWidths& widths, unsigned digit_bits) {
  return create_requantize_gate(widths, [&](GateBuilder& builder, const MaskedInput& input) {
    BooleanCircuit circuit(builder);
    const auto low = compare_digits(builder, circuit, input, 0, widths.shift, digit_bits, Relation::kGreaterOrEqual);
    auto range =
        compare_digits(builder, circuit, input, widths.shift, widths.activation_bits, digit_bits, Relation::kGreater);

    const unsigned high_offset = widths.shift + widths.activation_bits;
    const auto digit = std::span(input.opened_bits).subspan(high_offset, widths.input_bits - 1 - high_offset);
    const ThresholdTable table(builder, std::span(input.mask_bits).subspan(high_offset, digit.size()));
    const Bit previous_entry = table.look_up_entry(digit, -1);
    const Bit is_greater = table.look_up_entry(digit, 0);
    range.push_back({circuit.add_input(previous_entry ^ is_greater),
                     circuit.add_input(previous_entry ^ table.look_up_entry(digit, 1))});
    const SharedBit is_positive{is_greater ^ input.next_bit_share, input.mask_bits[widths.input_bits - 1]};

    const Wire has_no_borrow =
        low.empty() ? circuit.add_input(builder.share_constant(true)) : combine_groups(circuit, low).generates;
    const std::vector<SharedBit> bits =
        circuit.evaluate_wires({combine_groups(circuit, range).generates, has_no_borrow});
    return RangeBits{bits[0], is_positive, bits[1]};
  });
}

}  // namespace twinfer::protocol
