#include "protocol/gates/adder_gates.h"

#include "base/check.h"
#include "protocol/gates/boolean_circuit.h"

namespace twinfer::protocol {
namespace {

// The bits of the gate's input, lowest first.
std::vector<Wire> decompose_input(GateBuilder& builder, BooleanCircuit& circuit, unsigned input_bits) {
  const std::vector<Bit> share_bits = slice_word(builder.share_input(input_bits));
  std::vector<CarryGroup> groups;
  std::vector<Wire> sum;
  for (const Bit bit : std::span(share_bits).first(input_bits)) {
    const Bit first_addend = bit & builder.share_constant(true);
    const Wire propagates = circuit.add_input(bit);
    sum.push_back(groups.empty() ? propagates : circuit.add_xor(propagates, combine_groups(circuit, groups).generates));
    groups.push_back(
        {circuit.add_and(circuit.add_input(first_addend), circuit.add_input(bit ^ first_addend)), propagates});
  }
  return sum;
}

Wire detect_all_clear(BooleanCircuit& circuit, std::span<const Wire> wires) {
  if (wires.size() == 1) {
    return circuit.add_not(wires.front());
  }
  const Wire is_low_clear = detect_all_clear(circuit, wires.first(wires.size() / 2));
  return circuit.add_and(is_low_clear, detect_all_clear(circuit, wires.subspan(wires.size() / 2)));
}

std::vector<Wire> select_wires(BooleanCircuit& circuit, Wire condition, std::span<const Wire> wires) {
  std::vector<Wire> selected;
  for (const Wire wire : wires) {
    selected.push_back(circuit.add_and(condition, wire));
  }
  return selected;
}

std::unique_ptr<Gate> compose_output(GateBuilder& builder, BooleanCircuit& circuit, std::vector<Wire> wires,
                                     unsigned output_bits, std::optional<Wire> range_bit = {}) {
  const size_t wire_count = std::min<size_t>(wires.size(), output_bits);
  wires.resize(wire_count);
  if (range_bit) {
    wires.push_back(*range_bit);
  }
  const std::vector<SharedBit> shares = circuit.evaluate_wires(wires);
  const std::vector<MaskedBit> bits = builder.open_bits({shares.begin(), shares.begin() + wire_count});
  if (range_bit) {
    builder.store_range_bit(shares.back().share);
  }
  Word output = builder.convert_to_ring(bits.front(), output_bits);
  for (unsigned index = 1; index < bits.size(); ++index) {
    output = output + (builder.convert_to_ring(bits[index], output_bits - index) << index);
  }
  return builder.build_gate(output);
}

}  // namespace

std::unique_ptr<Gate> create_adder_requantize_gate(const RequantizeWidths& widths) {
  TWINFER_CHECK(widths.shift + widths.activation_bits < widths.input_bits && widths.input_bits <= 32);
  GateBuilder builder(InputOffset::kAllowed);
  BooleanCircuit circuit(builder);
  const std::vector<Wire> input = decompose_input(builder, circuit, widths.input_bits);
  const Wire is_in_range = detect_all_clear(circuit, std::span(input).subspan(widths.shift + widths.activation_bits));
  std::vector<Wire> output =
      select_wires(circuit, is_in_range, std::span(input).subspan(widths.shift, widths.activation_bits));
  output.push_back(circuit.add_xor(circuit.add_not(input.back()), is_in_range));
  std::optional<Wire> range_bit;
  if (widths.range_check == RangeCheck::kBoth) {
    range_bit = circuit.add_not(is_in_range);
  } else if (widths.range_check != RangeCheck::kNone) {
    range_bit = widths.range_check == RangeCheck::kUpper ? output.back() : input.back();
  }
  return compose_output(builder, circuit, output, widths.output_bits, range_bit);
}

std::unique_ptr<Gate> create_adder_rectify_gate(unsigned input_bits, unsigned output_bits, InputOffset input_offset) {
  TWINFER_CHECK(input_bits >= 2 && input_bits <= 32);
  GateBuilder builder(input_offset);
  BooleanCircuit circuit(builder);
  const std::vector<Wire> input = decompose_input(builder, circuit, input_bits);
  return compose_output(builder, circuit,
                        select_wires(circuit, circuit.add_not(input.back()), std::span(input).first(input_bits - 1)),
                        output_bits);
}

}  // namespace twinfer::protocol
