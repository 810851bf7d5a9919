// Straight-line programs over one block of ring::kBlockElementCount elements, and their SIMD interpreter.
//
// A plane holds one bit of each element in 64 bytes: element 16 * j + lane is bit j of the lane's 32-bit word. A word
// register holds one uint32 per element and spans 32 planes. Neither control flow nor addresses depend on data.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/buffer.h"
#include "ring/bit_packing.h"
#include "ring/prg.h"
#include "ring/range.h"

namespace twinfer::protocol {

inline constexpr size_t kPlaneBytes = ring::kBlockBytesPerBit;
inline constexpr size_t kLanesPerPlane = kPlaneBytes / sizeof(uint32_t);
inline constexpr uint16_t kPlanesPerWord = 32;
inline constexpr uint16_t kAllBitsSet = UINT16_MAX;  // As the argument of a constant.

// The buffers of a tile. Each has the same number of planes for every block.
enum Port : uint8_t { kValuesPort, kCorrectionsPort, kStatePort, kMessagePort, kRangeBitPort, kPortCount };

// a, b, c and d are the operands.
enum class Opcode : uint8_t {
  kConstant,      // Every 32-bit word is `argument`, sign-extended.
  kRoleConstant,  // The same for the party that holds the corrections, and zero for the other party.
  kRandom,        // Stream `argument` of PRG `prg_index`.
  kLoad,          // From `port`, or zero if that input is empty.
  kUnpack,        // A word of `bit_count` bits from `port`.
  kLoadShare,     // kLoad for the party that holds the corrections, and kRandom for the other party.
  kUnpackShare,   // kUnpack for the party that holds the corrections, and kRandom for the other party.
  kStore,         // a to `port`.
  kStoreXor,      // Plane a ^ b to the corrections.
  kPack,          // The low `bit_count` bits of word a to `port`.
  kCombineBits,   // ((a ^ b) & c) ^ d, which covers XOR, AND and the multiplexer.
  kSliceWord,     // Plane k is bit k of word a.
  kExtractPlane,  // Bit `argument` of word a.
  kAddWords,
  kSubtractWords,
  kMultiplyWords,
  kCompareWords,  // 1 where a < b, and 0 elsewhere.
  kExtractBits,   // The `bit_count` bits of word a from bit `argument` on.
  kShiftLeft,     // a << argument.
  kSelectWords,   // Word b where plane a is set, and word c elsewhere.
  kEnd,
};

struct Instruction {
  Opcode opcode = Opcode::kConstant;
  Port port = kValuesPort;
  uint8_t prg_index = 0;
  uint8_t bit_count = 0;
  uint16_t plane_count = 1;  // Of the result, or of the operand of kStore.
  uint16_t port_offset = 0;  // In planes, within the block.
  uint16_t argument = 0;
  uint16_t result = 0;  // Registers are offsets in the scratch memory, in planes.
  std::array<uint16_t, 4> operands{};

  auto operator<=>(const Instruction&) const = default;
};

inline Instruction describe_access(Opcode opcode, Port port, size_t port_offset, unsigned bit_count = 0) {
  return {.opcode = opcode,
          .port = port,
          .bit_count = static_cast<uint8_t>(bit_count),
          .port_offset = static_cast<uint16_t>(port_offset)};
}

inline Bytes view_bytes(std::span<const uint32_t> words) {
  return {reinterpret_cast<const uint8_t*>(words.data()), words.size_bytes()};
}

inline Bytes view_bytes(std::span<const uint64_t> words) {
  return {reinterpret_cast<const uint8_t*>(words.data()), words.size_bytes()};
}

inline MutableBytes view_mutable_bytes(std::span<uint32_t> words) {
  return {reinterpret_cast<uint8_t*>(words.data()), words.size_bytes()};
}

struct BlockProgram {
  std::vector<Instruction> instructions;  // The last is kEnd.
  size_t scratch_plane_count = 0;
};

struct TileBuffers {
  uint32_t gate_index = 0;
  ring::Range blocks;
  std::array<const ring::Prg*, 2> prgs{};
  bool holds_corrections = false;
  std::array<Bytes, kPortCount> inputs;
  std::array<MutableBytes, kPortCount> outputs;
};

// Runs `program` on each block of `tile`, which must not be empty.
void run_block_program(const BlockProgram& program, const TileBuffers& tile);

// Writes bit k of one block of `words` to the plane `plane_indexes[k]` of `planes`. Both are 64-byte aligned.
// Returns the sum of the written planes' ring::compute_array_checksum().
uint64_t scatter_planes(std::span<const uint32_t, ring::kBlockElementCount> words,
                        std::span<const uint16_t> plane_indexes, MutableBytes planes);

}  // namespace twinfer::protocol
