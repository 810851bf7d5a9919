#include "protocol/gates/circuit.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>

#include "base/check.h"
#include "ring/elementwise.h"

namespace twinfer::protocol {
namespace {

bool is_sink(const Instruction& instruction) {
  return instruction.opcode == Opcode::kStore || instruction.opcode == Opcode::kStoreXor ||
         instruction.opcode == Opcode::kPack;
}

// Constants, pseudorandom values and corrections or pads are available in every round, so they never enter the state.
bool is_reloadable(const Circuit::Node& node) {
  const Opcode opcode = node.instruction.opcode;
  return node.operands.empty() &&
         ((opcode != Opcode::kLoad && opcode != Opcode::kUnpack) || node.instruction.port == kCorrectionsPort);
}

// Such a word is packed in the state.
bool is_narrow_word(const Instruction& instruction) {
  return instruction.opcode == Opcode::kExtractBits && instruction.bit_count > 0;
}

struct NodeKey {
  Instruction instruction;
  Operands operands;

  bool operator==(const NodeKey&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const NodeKey& key) {  // NOLINT(readability-identifier-naming)
    for (const Operand& operand : key.operands) {
      hash = Hash::combine(std::move(hash), uint64_t{operand.node_index} << 16 | operand.plane_index);
    }
    return Hash::combine(std::move(hash), key.instruction.opcode, key.instruction.port_offset,
                         key.instruction.argument);
  }
};

// First-fit allocation of consecutive planes.
class PlaneAllocator {
 public:
  uint16_t allocate_planes(size_t plane_count) {
    size_t begin = dense_range_count_ == 0 ? 0 : used_ranges_[dense_range_count_ - 1].end;
    for (; dense_range_count_ < used_ranges_.size() && used_ranges_[dense_range_count_].begin == begin;
         ++dense_range_count_) {
      begin = used_ranges_[dense_range_count_].end;
    }
    auto next = used_ranges_.begin() + static_cast<ptrdiff_t>(dense_range_count_);
    for (; next != used_ranges_.end() && next->begin - begin < plane_count; ++next) {
      begin = next->end;
    }
    used_ranges_.insert(next, {static_cast<uint16_t>(begin), static_cast<uint16_t>(begin + plane_count)});
    peak_plane_count_ = std::max(peak_plane_count_, begin + plane_count);
    TWINFER_CHECK(peak_plane_count_ <= UINT16_MAX);
    return begin;
  }
  void release_planes(size_t begin) {
    const auto next = used_ranges_.erase(std::ranges::lower_bound(used_ranges_, begin, {}, &PlaneRange::begin));
    dense_range_count_ = std::min<size_t>(dense_range_count_, next - used_ranges_.begin());
  }
  size_t get_peak_plane_count() const { return peak_plane_count_; }

 private:
  struct PlaneRange {
    uint16_t begin = 0;
    uint16_t end = 0;
  };

  std::vector<PlaneRange> used_ranges_;  // In ascending order.
  size_t dense_range_count_ = 0;         // No gap precedes these first ranges.
  size_t peak_plane_count_ = 0;
};

class Compiler {
 public:
  Compiler(const std::vector<Circuit::Node>& nodes, size_t round_count)
      : nodes_(nodes), values_(nodes.size(), Value{.use_counts = UseCounts(round_count)}) {
    for (size_t node_index = nodes.size(); node_index-- > 0;) {
      if (is_live(node_index)) {
        for (const Operand& operand : nodes[node_index].operands) {
          ++values_[operand.node_index].use_counts[nodes[node_index].round_index];
        }
      }
    }
  }

  BlockProgram compile_round(size_t round_index) {
    round_index_ = round_index;
    scratch_ = {};
    for (size_t node_index = 0; node_index < nodes_.size(); ++node_index) {
      const Circuit::Node& node = nodes_[node_index];
      if (node.round_index == round_index && !is_reloadable(node) && is_live(node_index)) {
        emit_node(node_index);
      }
    }
    instructions_.push_back({.opcode = Opcode::kEnd});
    return {std::exchange(instructions_, {}), scratch_.get_peak_plane_count()};
  }

  size_t get_state_plane_count() const { return state_.get_peak_plane_count(); }

 private:
  using UseCounts = absl::InlinedVector<uint32_t, 10>;

  struct Value {
    UseCounts use_counts;  // The remaining uses in each round.
    std::optional<uint16_t> scratch_offset;
    uint16_t state_offset = 0;
  };

  bool is_used_from(size_t node_index, size_t first_round_index) const {
    const auto& use_counts = values_[node_index].use_counts;
    return std::any_of(use_counts.begin() + first_round_index, use_counts.end(), [](size_t count) { return count; });
  }

  bool is_live(size_t node_index) const {
    return is_sink(nodes_[node_index].instruction) || is_used_from(node_index, 0);
  }

  uint16_t emit_definition(size_t node_index, Instruction instruction) {
    instruction.result = scratch_.allocate_planes(instruction.plane_count);
    values_[node_index].scratch_offset = instruction.result;
    instructions_.push_back(instruction);
    return instruction.result;
  }

  Instruction describe_state_access(size_t node_index, Opcode plain_opcode, Opcode packed_opcode) const {
    const Instruction& definition = nodes_[node_index].instruction;
    return {.opcode = is_narrow_word(definition) ? packed_opcode : plain_opcode,
            .port = kStatePort,
            .bit_count = definition.bit_count,
            .plane_count = definition.plane_count,
            .port_offset = values_[node_index].state_offset};
  }

  // Loading at the first use keeps the scratch memory small.
  uint16_t load_value(size_t node_index) {
    const Value& value = values_[node_index];
    const Circuit::Node& node = nodes_[node_index];
    if (value.scratch_offset) {
      return *value.scratch_offset;
    }
    if (is_reloadable(node)) {
      return emit_definition(node_index, node.instruction);
    }
    if (!is_used_from(node_index, round_index_ + 1)) {
      state_.release_planes(value.state_offset);
    }
    return emit_definition(node_index, describe_state_access(node_index, Opcode::kLoad, Opcode::kUnpack));
  }

  void release_if_unused(size_t node_index) {
    Value& value = values_[node_index];
    if (value.use_counts[round_index_] == 0 && value.scratch_offset) {
      scratch_.release_planes(*value.scratch_offset);
      value.scratch_offset.reset();
    }
  }

  void emit_node(size_t node_index) {
    const Circuit::Node& node = nodes_[node_index];
    Instruction instruction = node.instruction;
    for (size_t index = 0; index < node.operands.size(); ++index) {
      instruction.operands[index] = load_value(node.operands[index].node_index) + node.operands[index].plane_index;
    }
    if (is_sink(instruction)) {
      instructions_.push_back(instruction);
    } else {
      save_if_used_later(node_index, emit_definition(node_index, instruction));
      release_if_unused(node_index);
    }
    release_operands(node);
  }

  void release_operands(const Circuit::Node& node) {
    for (const Operand& operand : node.operands) {
      --values_[operand.node_index].use_counts[round_index_];
      release_if_unused(operand.node_index);
    }
  }

  void save_if_used_later(size_t node_index, uint16_t scratch_offset) {
    if (is_used_from(node_index, round_index_ + 1)) {
      const Instruction& definition = nodes_[node_index].instruction;
      values_[node_index].state_offset =
          state_.allocate_planes(is_narrow_word(definition) ? definition.bit_count : definition.plane_count);
      instructions_.push_back(describe_state_access(node_index, Opcode::kStore, Opcode::kPack));
      instructions_.back().operands = {scratch_offset};
    }
  }

  const std::vector<Circuit::Node>& nodes_;
  std::vector<Value> values_;
  PlaneAllocator state_;
  PlaneAllocator scratch_;
  size_t round_index_ = 0;
  std::vector<Instruction> instructions_;
};

Bit combine_bits(Bit a, Bit b, Bit c, Bit d) {
  TWINFER_CHECK(a.circuit == b.circuit && a.circuit == c.circuit && a.circuit == d.circuit);
  return {a.circuit, a.circuit->record_instruction({.opcode = Opcode::kCombineBits},
                                                   {a.operand, b.operand, c.operand, d.operand})};
}

Word combine_words(Opcode opcode, Word a, Word b) {
  TWINFER_CHECK(a.circuit == b.circuit);
  return a.circuit->record_word({.opcode = opcode}, {a.operand, b.operand});
}

bool is_wide(const Word& word) { return word.circuit->get_word_bits() > kPlanesPerWord; }

// These three ignore the upper half.
Word shift_half(Word word, unsigned shift) {
  return word.circuit->record_word({.opcode = Opcode::kShiftLeft, .argument = static_cast<uint16_t>(shift)},
                                   {word.operand});
}

Word extract_from_half(Word word, unsigned offset, unsigned bit_count) {
  return word.circuit->record_word({.opcode = Opcode::kExtractBits,
                                    .bit_count = static_cast<uint8_t>(bit_count),
                                    .argument = static_cast<uint16_t>(offset)},
                                   {word.operand});
}

Word select_half(Bit condition, Word if_set, Word if_clear) {
  return condition.circuit->record_word({.opcode = Opcode::kSelectWords},
                                        {condition.operand, if_set.operand, if_clear.operand});
}

// At most 32 bits of a word of a wide circuit.
Word extract_across_halves(Word word, unsigned offset, unsigned bit_count) {
  if (offset >= kPlanesPerWord) {
    return extract_from_half(get_half(word, 1), offset - kPlanesPerWord, bit_count);
  }
  if (offset + bit_count <= kPlanesPerWord || offset == 0 || !word.high) {
    return extract_from_half(word, offset, bit_count);
  }
  const Word joined = combine_words(Opcode::kAddWords, extract_from_half(word, offset, kPlanesPerWord - offset),
                                    shift_half(get_half(word, 1), kPlanesPerWord - offset));
  return extract_from_half(joined, 0, bit_count);
}

}  // namespace

struct Circuit::NodeIndexes : absl::flat_hash_map<NodeKey, uint32_t> {};

Circuit::Circuit(CircuitKind kind) : kind_(kind), node_indexes_(std::make_unique<NodeIndexes>()) {}

Circuit::~Circuit() = default;

Operand Circuit::record_instruction(const Instruction& instruction, Operands operands) {
  if (kind_ == CircuitKind::kUnrecorded) {
    return {unrecorded_node_count_++};
  }
  Node node{instruction, operands, round_index_};
  // A port's contents change between the rounds, so equal accesses are distinct nodes.
  if (!is_sink(instruction) && (is_reloadable(node) || !operands.empty())) {
    const auto [entry, is_new] = node_indexes_->try_emplace(NodeKey{instruction, std::move(operands)}, nodes_.size());
    if (!is_new) {
      return {entry->second};
    }
  }
  nodes_.push_back(std::move(node));
  return {static_cast<uint32_t>(nodes_.size() - 1)};
}

std::vector<Bit> Circuit::record_bits(const Instruction& instruction, Operands operands) {
  const Operand first = record_instruction(instruction, std::move(operands));
  std::vector<Bit> bits;
  bits.reserve(instruction.plane_count);
  for (uint16_t plane_index = 0; plane_index < instruction.plane_count; ++plane_index) {
    bits.push_back({this, {first.node_index, plane_index}});
  }
  return bits;
}

Word Circuit::record_word(Instruction instruction, Operands operands) {
  instruction.plane_count = kPlanesPerWord;
  return {this, record_instruction(instruction, std::move(operands))};
}

Bit Circuit::get_constant_bit(bool value) {
  std::optional<Operand>& constant = constant_bits_[value];
  if (!constant) {
    constant = record_instruction({.opcode = Opcode::kConstant, .argument = value ? kAllBitsSet : uint16_t{0}});
  }
  return {this, *constant};
}

Word Circuit::get_constant_word(uint16_t value) {
  return {this, record_instruction({.opcode = Opcode::kConstant, .plane_count = kPlanesPerWord, .argument = value})};
}

uint64_t CompiledCircuit::compute_checksum() const {
  uint64_t checksum = ring::compute_array_checksum(rounds) + state_plane_count;
  for (const BlockProgram& round : rounds) {
    checksum += ring::compute_array_checksum(round.instructions);
  }
  return checksum;
}

size_t CompiledCircuit::get_memory_bytes() const {
  size_t byte_count = rounds.capacity() * sizeof(BlockProgram);
  for (const BlockProgram& round : rounds) {
    byte_count += round.instructions.capacity() * sizeof(Instruction);
  }
  return byte_count;
}

CompiledCircuit Circuit::compile_rounds() const {
  TWINFER_CHECK(kind_ != CircuitKind::kUnrecorded);
  Compiler compiler(nodes_, round_index_ + 1);
  CompiledCircuit compiled;
  for (size_t round_index = 0; round_index <= round_index_; ++round_index) {
    compiled.rounds.push_back(compiler.compile_round(round_index));
    compiled.rounds.back().instructions.shrink_to_fit();
  }
  compiled.state_plane_count = compiler.get_state_plane_count();
  return compiled;
}

Bit multiply_and_add(Bit a, Bit b, Bit addend) {
  const Bit zero = a.circuit->get_constant_bit(false);
  const Bit one = a.circuit->get_constant_bit(true);
  if (a == zero || b == zero) {
    return addend;
  }
  if (addend == zero && (a == one || b == one)) {
    return a == one ? b : a;
  }
  return combine_bits(a, zero, b, addend);
}

Bit operator^(Bit a, Bit b) { return multiply_and_add(a, a.circuit->get_constant_bit(true), b); }
Bit operator&(Bit a, Bit b) { return multiply_and_add(a, b, a.circuit->get_constant_bit(false)); }
Bit operator~(Bit a) { return a ^ a.circuit->get_constant_bit(true); }
Bit select_bit(Bit condition, Bit if_set, Bit if_clear) { return combine_bits(if_set, if_clear, condition, if_clear); }

Word get_half(Word word, size_t half_index) {
  if (half_index == 0) {
    return {word.circuit, word.operand};
  }
  return word.high ? Word{word.circuit, *word.high} : word.circuit->get_constant_word(0);
}

Word operator+(Word a, Word b) {
  Word sum = combine_words(Opcode::kAddWords, a, b);
  if (is_wide(a)) {
    Word high = combine_words(Opcode::kCompareWords, sum, a);
    for (const Word& term : {a, b}) {
      high = term.high ? combine_words(Opcode::kAddWords, high, get_half(term, 1)) : high;
    }
    sum.high = high.operand;
  }
  return sum;
}

Word operator-(Word a, Word b) {
  Word difference = combine_words(Opcode::kSubtractWords, a, b);
  if (is_wide(a)) {
    const Word high = combine_words(Opcode::kSubtractWords, get_half(a, 1), combine_words(Opcode::kCompareWords, a, b));
    difference.high = (b.high ? combine_words(Opcode::kSubtractWords, high, get_half(b, 1)) : high).operand;
  }
  return difference;
}

Word operator-(Word word) { return word.circuit->get_constant_word(0) - word; }

Word operator*(Word a, Word b) {
  TWINFER_CHECK(!is_wide(a));
  return combine_words(Opcode::kMultiplyWords, a, b);
}

// By the factor's non-adjacent form.
Word multiply_by_constant(Word word, int64_t factor) {
  std::optional<Word> product;
  for (unsigned shift = 0; factor != 0 && shift < word.circuit->get_word_bits(); ++shift, factor /= 2) {
    if (factor % 2 != 0) {
      const bool is_added = (factor & 3) == 1;
      const Word term = shift == 0 ? word : word << shift;
      if (product) {
        product = is_added ? *product + term : *product - term;
      } else {
        product = is_added ? term : -term;
      }
      factor += is_added ? -1 : 1;
    }
  }
  return product ? *product : word.circuit->get_constant_word(0);
}

Word operator<<(Word word, unsigned shift) {
  TWINFER_CHECK(shift < word.circuit->get_word_bits());
  if (!is_wide(word)) {
    return shift_half(word, shift);
  }
  if (shift == 0) {
    return word;
  }
  if (shift >= kPlanesPerWord) {
    return {word.circuit, word.circuit->get_constant_word(0).operand, shift_half(word, shift - kPlanesPerWord).operand};
  }
  return {word.circuit, shift_half(word, shift).operand,
          extract_across_halves(word, kPlanesPerWord - shift, kPlanesPerWord).operand};
}

Word extract_bits(Word word, unsigned offset, unsigned bit_count) {
  TWINFER_CHECK(offset < word.circuit->get_word_bits() && bit_count <= word.circuit->get_word_bits());
  Word result = extract_across_halves(word, offset, std::min<unsigned>(bit_count, kPlanesPerWord));
  if (bit_count > kPlanesPerWord && offset < kPlanesPerWord && word.high) {
    result.high = extract_from_half(get_half(word, 1), offset, bit_count - kPlanesPerWord).operand;
  }
  return result;
}

Word select_word(Bit condition, Word if_set, Word if_clear) {
  TWINFER_CHECK(condition.circuit == if_set.circuit && condition.circuit == if_clear.circuit);
  for (const bool value : {false, true}) {
    if (condition == condition.circuit->get_constant_bit(value)) {
      return value ? if_set : if_clear;
    }
  }
  Word result = select_half(condition, if_set, if_clear);
  if (if_set.high || if_clear.high) {
    const Word high_if_set = get_half(if_set, 1);
    result.high = select_half(condition, high_if_set, get_half(if_clear, 1)).operand;
  }
  return result;
}

Word operator*(Bit bit, Word word) { return select_word(bit, word, word.circuit->get_constant_word(0)); }

Word convert_to_word(Bit bit) { return bit * bit.circuit->get_constant_word(1); }

Bit extract_plane(Word word, unsigned bit_index) {
  TWINFER_CHECK(bit_index < word.circuit->get_word_bits());
  return {word.circuit,
          word.circuit->record_instruction(
              {.opcode = Opcode::kExtractPlane, .argument = static_cast<uint16_t>(bit_index % kPlanesPerWord)},
              {get_half(word, bit_index / kPlanesPerWord).operand})};
}

std::vector<Bit> slice_word(Word word) {
  std::vector<Bit> bits;
  for (size_t half_index = 0; half_index < count_halves(word.circuit->get_word_bits()); ++half_index) {
    const std::vector<Bit> half = word.circuit->record_bits(
        {.opcode = Opcode::kSliceWord, .plane_count = kPlanesPerWord}, {get_half(word, half_index).operand});
    bits.insert(bits.end(), half.begin(), half.end());
  }
  return bits;
}

}  // namespace twinfer::protocol
