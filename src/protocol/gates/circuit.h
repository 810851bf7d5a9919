// Records one participant's element-wise computation and compiles it to one BlockProgram per round. Compilation merges
// equal expressions, drops unused ones, allocates registers and passes values between rounds through the state port.
// A value belongs to the round in which it is recorded, so an early extract_bits() makes the state smaller.
#pragma once

#include <absl/container/inlined_vector.h>

#include <compare>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "protocol/gates/block_program.h"

namespace twinfer::protocol {

class Circuit;

// A plane of the result of a recorded instruction.
struct Operand {
  uint32_t node_index = 0;
  uint16_t plane_index = 0;

  auto operator<=>(const Operand&) const = default;
};

using Operands = absl::InlinedVector<Operand, 4>;

// One bit per element. The operands of an operation must belong to the same circuit.
struct Bit {
  Circuit* circuit = nullptr;
  Operand operand;

  bool operator==(const Bit&) const = default;
};

// One element of Z_2^32 per element, or of Z_2^64 in a wide circuit. Each half is a register of its own, so an upper
// half that no result depends on is never computed.
struct Word {
  Circuit* circuit = nullptr;
  Operand operand;
  std::optional<Operand> high;  // The upper 32 bits. Empty if they are 0.
};

enum class CircuitKind {
  kNarrow,
  kWide,
  kUnrecorded,  // Accepts what a wide circuit does, and cannot be compiled. For a planner that needs only costs.
};

// The 32-bit halves that hold `bit_count` bits.
constexpr size_t count_halves(unsigned bit_count) { return bit_count > kPlanesPerWord ? 2 : 1; }

struct CompiledCircuit {
  std::vector<BlockProgram> rounds;
  size_t state_plane_count = 0;

  size_t get_memory_bytes() const;
  uint64_t compute_checksum() const;
};

class Circuit {
 public:
  struct Node {
    Instruction instruction;  // Without registers.
    Operands operands;
    size_t round_index = 0;
  };

  explicit Circuit(CircuitKind kind = CircuitKind::kNarrow);
  ~Circuit();
  Circuit(const Circuit&) = delete;
  Circuit& operator=(const Circuit&) = delete;

  unsigned get_word_bits() const { return kind_ == CircuitKind::kNarrow ? 32 : 64; }

  Operand record_instruction(const Instruction& instruction, Operands operands = {});
  // Returns the instruction's `plane_count` planes.
  std::vector<Bit> record_bits(const Instruction& instruction, Operands operands = {});
  Word record_word(Instruction instruction, Operands operands = {});

  Bit get_constant_bit(bool value);
  Word get_constant_word(uint16_t value);

  // In topological order.
  const std::vector<Node>& get_nodes() const { return nodes_; }

  void start_next_round() { ++round_index_; }
  CompiledCircuit compile_rounds() const;

 private:
  CircuitKind kind_;
  uint32_t unrecorded_node_count_ = 0;
  std::vector<Node> nodes_;
  struct NodeIndexes;
  std::unique_ptr<NodeIndexes> node_indexes_;
  std::array<std::optional<Operand>, 2> constant_bits_;
  size_t round_index_ = 0;
};

Bit operator^(Bit a, Bit b);
Bit operator&(Bit a, Bit b);
Bit operator~(Bit a);
// (a & b) ^ addend in one instruction.
Bit multiply_and_add(Bit a, Bit b, Bit addend);
Bit select_bit(Bit condition, Bit if_set, Bit if_clear);

Word operator+(Word a, Word b);
Word operator-(Word a, Word b);
Word operator-(Word word);
// Only in a narrow circuit.
Word operator*(Word a, Word b);
Word multiply_by_constant(Word word, int64_t factor);
Word operator<<(Word word, unsigned shift);
Word extract_bits(Word word, unsigned offset, unsigned bit_count);
Word select_word(Bit condition, Word if_set, Word if_clear);
// bit * word.
Word operator*(Bit bit, Word word);
// 0 or 1.
Word convert_to_word(Bit bit);
// Half 0 is the lower one.
Word get_half(Word word, size_t half_index);
// All bits of `word`, lowest first.
std::vector<Bit> slice_word(Word word);
Bit extract_plane(Word word, unsigned bit_index);

}  // namespace twinfer::protocol
