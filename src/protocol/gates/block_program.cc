#include "protocol/gates/block_program.h"

#include <bit>
#include <cstring>

#include "base/check.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "protocol/gates/block_program.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must precede highway.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace twinfer::protocol {
namespace HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Tag = hn::CappedTag<uint32_t, kLanesPerPlane>;
using Vector = hn::Vec<Tag>;
constexpr Tag kTag;

HWY_INLINE void fill_planes(uint32_t value, size_t plane_count, uint32_t* result) {
  for (size_t index = 0; index < plane_count * kLanesPerPlane; index += hn::Lanes(kTag)) {
    hn::Store(hn::Set(kTag, value), kTag, result + index);
  }
}

HWY_INLINE void copy_planes(const uint32_t* source, size_t plane_count, uint32_t* result) {
  for (size_t index = 0; index < plane_count * kLanesPerPlane; index += hn::Lanes(kTag)) {
    hn::StoreU(hn::LoadU(kTag, source + index), kTag, result + index);
  }
}

HWY_INLINE void combine_bits(const uint32_t* a, const uint32_t* b, const uint32_t* c, const uint32_t* d,
                             uint32_t* result) {
  for (size_t lane = 0; lane < kLanesPerPlane; lane += hn::Lanes(kTag)) {
    const Vector difference = hn::Xor(hn::Load(kTag, a + lane), hn::Load(kTag, b + lane));
    hn::Store(hn::Xor(hn::And(difference, hn::Load(kTag, c + lane)), hn::Load(kTag, d + lane)), kTag, result + lane);
  }
}

// Executes consecutive kCombineBits instructions and returns the next instruction. Most instructions have this opcode.
HWY_INLINE const Instruction* combine_bit_run(const Instruction* instruction, uint32_t* scratch) {
  for (; instruction->opcode == Opcode::kCombineBits; ++instruction) {
    const auto& [a, b, c, d] = instruction->operands;
    combine_bits(scratch + a * kLanesPerPlane, scratch + b * kLanesPerPlane, scratch + c * kLanesPerPlane,
                 scratch + d * kLanesPerPlane, scratch + instruction->result * kLanesPerPlane);
  }
  return instruction;
}

// The stages kSize, kSize / 2, ..., kStride of a 32x32 bit transposition in each lane, on the rows 0, kStride,
// 2 * kStride, ... A stage swaps the off-diagonal squares of kSize x kSize bits.
template <int kSize, int kStride, size_t kRowCount>
HWY_INLINE void swap_squares(Vector (&rows)[kRowCount]) {
  const Vector mask = hn::Set(kTag, UINT32_MAX / ((1U << kSize) + 1));
  constexpr size_t kDistance = kSize / kStride;
#pragma GCC unroll 32
  for (size_t index = 0; index < kRowCount; ++index) {
    if ((index & kDistance) == 0) {
      const Vector difference = hn::And(hn::Xor(hn::ShiftRight<kSize>(rows[index]), rows[index + kDistance]), mask);
      rows[index] = hn::Xor(rows[index], hn::ShiftLeft<kSize>(difference));
      rows[index + kDistance] = hn::Xor(rows[index + kDistance], difference);
    }
  }
  if constexpr (kSize > kStride) {
    swap_squares<kSize / 2, kStride>(rows);
  }
}

// Runs several stages in registers, for one load and one store of each row.
template <int kSize, int kStride>
HWY_INLINE void transpose_rows(const uint32_t* source, uint32_t* result) {
  constexpr size_t kRowCount = 2 * kSize / kStride;
  for (size_t group = 0; group < ring::kBlockElementCount; group += 2 * kSize * kLanesPerPlane) {
    for (size_t first = group; first < group + kStride * kLanesPerPlane; first += hn::Lanes(kTag)) {
      Vector rows[kRowCount];
#pragma GCC unroll 8
      for (size_t index = 0; index < kRowCount; ++index) {
        rows[index] = hn::Load(kTag, source + first + index * kStride * kLanesPerPlane);
      }
      swap_squares<kSize, kStride>(rows);
#pragma GCC unroll 8
      for (size_t index = 0; index < kRowCount; ++index) {
        hn::Store(rows[index], kTag, result + first + index * kStride * kLanesPerPlane);
      }
    }
  }
}

HWY_INLINE void slice_word(const uint32_t* word, uint32_t* planes) {
  transpose_rows<16, 4>(word, planes);
  transpose_rows<2, 1>(planes, planes);
}

HWY_INLINE void extract_plane(const uint32_t* word, unsigned bit_index, uint32_t* plane) {
  for (size_t lane = 0; lane < kLanesPerPlane; lane += hn::Lanes(kTag)) {
    Vector bits = hn::Zero(kTag);
#pragma GCC unroll 32
    for (size_t row = 0; row < kPlanesPerWord; ++row) {
      const auto is_set =
          hn::TestBit(hn::Load(kTag, word + row * kLanesPerPlane + lane), hn::Set(kTag, 1U << bit_index));
      bits = hn::Or(bits, hn::IfThenElseZero(is_set, hn::Set(kTag, 1U << row)));
    }
    hn::Store(bits, kTag, plane + lane);
  }
}

// Only the low kWidth bits of each row are transposed, so 32 / kWidth rows first merge into one.
template <int kWidth>
void extract_low_planes(const uint32_t* word, std::span<const uint16_t> plane_indexes, uint32_t* planes) {
  for (size_t lane = 0; lane < kLanesPerPlane; lane += hn::Lanes(kTag)) {
    Vector rows[kWidth];
#pragma GCC unroll 32
    for (int row = 0; row < int{kPlanesPerWord}; ++row) {
      const Vector bits = hn::And(hn::Load(kTag, word + row * kLanesPerPlane + lane),
                                  hn::Set(kTag, UINT32_MAX >> (kPlanesPerWord - kWidth)));
      rows[row % kWidth] =
          row < kWidth ? bits : hn::Or(rows[row % kWidth], hn::ShiftLeftSame(bits, row / kWidth * kWidth));
    }
    if constexpr (kWidth > 1) {
      swap_squares<kWidth / 2, 1>(rows);
    }
#pragma GCC unroll 32
    for (size_t index = 0; index < kWidth; ++index) {
      if (index < plane_indexes.size()) {
        hn::Store(rows[index], kTag, planes + plane_indexes[index] * kLanesPerPlane + lane);
      }
    }
  }
}

HWY_INLINE void select_words(const uint32_t* plane, const uint32_t* if_set, const uint32_t* if_clear,
                             uint32_t* result) {
  for (size_t lane = 0; lane < kLanesPerPlane; lane += hn::Lanes(kTag)) {
    const Vector bits = hn::Load(kTag, plane + lane);
#pragma GCC unroll 32
    for (size_t row = 0; row < kPlanesPerWord; ++row) {
      const size_t index = row * kLanesPerPlane + lane;
      const auto is_set = hn::TestBit(bits, hn::Set(kTag, 1U << row));
      hn::Store(hn::IfThenElse(is_set, hn::Load(kTag, if_set + index), hn::Load(kTag, if_clear + index)), kTag,
                result + index);
    }
  }
}

template <Opcode kOpcode>
HWY_INLINE void transform_words(const Instruction& instruction, const uint32_t* a, const uint32_t* b,
                                uint32_t* result) {
  const int shift = instruction.argument;
  const Vector mask = hn::Set(kTag, static_cast<uint32_t>((uint64_t{1} << instruction.bit_count) - 1));
#pragma GCC unroll 8
  for (size_t index = 0; index < ring::kBlockElementCount; index += hn::Lanes(kTag)) {
    Vector value = hn::Load(kTag, a + index);
    if constexpr (kOpcode == Opcode::kAddWords) {
      value = hn::Add(value, hn::Load(kTag, b + index));
    } else if constexpr (kOpcode == Opcode::kSubtractWords) {
      value = hn::Sub(value, hn::Load(kTag, b + index));
    } else if constexpr (kOpcode == Opcode::kMultiplyWords) {
      value = hn::Mul(value, hn::Load(kTag, b + index));
    } else if constexpr (kOpcode == Opcode::kCompareWords) {
      value = hn::IfThenElseZero(hn::Lt(value, hn::Load(kTag, b + index)), hn::Set(kTag, 1));
    } else if constexpr (kOpcode == Opcode::kExtractBits) {
      value = hn::And(hn::ShiftRightSame(value, shift), mask);
    } else {
      value = hn::ShiftLeftSame(value, shift);
    }
    hn::Store(value, kTag, result + index);
  }
}

// `address` may be past the end of the tile, where the next tile usually starts.
HWY_INLINE void prefetch_planes(uintptr_t address, size_t plane_count) {
  for (size_t index = 0; index < plane_count; ++index) {
    __builtin_prefetch(std::bit_cast<const void*>(address + index * kPlaneBytes), 0, 2);
  }
}

// The part of a tile's buffers that belongs to one block.
class BlockPorts {
 public:
  explicit BlockPorts(const TileBuffers& tile) : tile_(tile), block_index_(tile.blocks.begin) {
    for (size_t port = 0; port < kPortCount; ++port) {
      inputs_[port] = tile.inputs[port].data();
      outputs_[port] = tile.outputs[port].data();
      input_strides_[port] = tile.inputs[port].size() / tile.blocks.get_size();
      output_strides_[port] = tile.outputs[port].size() / tile.blocks.get_size();
    }
  }

  void advance_block() {
    ++block_index_;
    for (size_t port = 0; port < kPortCount; ++port) {
      inputs_[port] += input_strides_[port];
      outputs_[port] += output_strides_[port];
    }
  }

  void generate_random(const Instruction& instruction, uint32_t* result) const {
    const size_t word_count = instruction.plane_count * kLanesPerPlane;
    tile_.prgs[instruction.prg_index]->fill_words({tile_.gate_index, instruction.argument}, block_index_ * word_count,
                                                  {result, word_count});
  }

  void load_planes(const Instruction& instruction, uint32_t* result) const {
    if (tile_.inputs[instruction.port].empty()) {
      fill_planes(0, instruction.plane_count, result);
    } else {
      copy_planes(reinterpret_cast<const uint32_t*>(get_input(instruction, instruction.plane_count)),
                  instruction.plane_count, result);
    }
  }

  void store_planes(const Instruction& instruction, const uint32_t* planes) const {
    copy_planes(planes, instruction.plane_count,
                reinterpret_cast<uint32_t*>(get_output(instruction, instruction.plane_count)));
  }

  // Executes consecutive kStoreXor instructions and returns the next instruction.
  const Instruction* store_xor_planes(const Instruction* instruction, const uint32_t* scratch) const {
    uint8_t* const corrections = outputs_[kCorrectionsPort];
    const size_t stride = output_strides_[kCorrectionsPort];
    for (; instruction->opcode == Opcode::kStoreXor; ++instruction) {
      const uint32_t* a = scratch + instruction->operands[0] * kLanesPerPlane;
      const uint32_t* b = scratch + instruction->operands[1] * kLanesPerPlane;
      auto* plane = reinterpret_cast<uint32_t*>(corrections + instruction->port_offset * kPlaneBytes);
      prefetch_planes(reinterpret_cast<uintptr_t>(plane) + stride, 1);
      for (size_t lane = 0; lane < kLanesPerPlane; lane += hn::Lanes(kTag)) {
        hn::StoreU(hn::Xor(hn::Load(kTag, a + lane), hn::Load(kTag, b + lane)), kTag, plane + lane);
      }
    }
    return instruction;
  }

  void unpack_word(const Instruction& instruction, uint32_t* result) const {
    ring::unpack_bits({get_input(instruction, instruction.bit_count), instruction.bit_count * kPlaneBytes},
                      instruction.bit_count, {result, ring::kBlockElementCount});
  }

  void pack_word(const Instruction& instruction, const uint32_t* word) const {
    ring::pack_bits({word, ring::kBlockElementCount}, instruction.bit_count,
                    {get_output(instruction, instruction.bit_count), instruction.bit_count * kPlaneBytes});
  }

 private:
  // Both return the instruction's planes and prefetch the same planes of the next block. A round reads only parts of
  // each block, which the hardware prefetcher does not predict.
  const uint8_t* get_input(const Instruction& instruction, size_t plane_count) const {
    const uint8_t* planes = inputs_[instruction.port] + instruction.port_offset * kPlaneBytes;
    prefetch_planes(reinterpret_cast<uintptr_t>(planes) + input_strides_[instruction.port], plane_count);
    return planes;
  }
  uint8_t* get_output(const Instruction& instruction, size_t plane_count) const {
    uint8_t* planes = outputs_[instruction.port] + instruction.port_offset * kPlaneBytes;
    prefetch_planes(reinterpret_cast<uintptr_t>(planes) + output_strides_[instruction.port], plane_count);
    return planes;
  }

  const TileBuffers& tile_;
  size_t block_index_;
  std::array<const uint8_t*, kPortCount> inputs_{};
  std::array<uint8_t*, kPortCount> outputs_{};
  std::array<size_t, kPortCount> input_strides_{};
  std::array<size_t, kPortCount> output_strides_{};
};

HWY_INLINE void execute_instruction(const Instruction& instruction, const BlockPorts& ports, bool holds_corrections,
                                    uint32_t* scratch) {
  uint32_t* result = scratch + instruction.result * kLanesPerPlane;
  const uint32_t* a = scratch + instruction.operands[0] * kLanesPerPlane;
  const uint32_t* b = scratch + instruction.operands[1] * kLanesPerPlane;
  const uint32_t* c = scratch + instruction.operands[2] * kLanesPerPlane;
  const auto constant = static_cast<uint32_t>(static_cast<int16_t>(instruction.argument));
  switch (instruction.opcode) {
    case Opcode::kConstant:
      return fill_planes(constant, instruction.plane_count, result);
    case Opcode::kRoleConstant:
      return fill_planes(holds_corrections ? constant : 0, instruction.plane_count, result);
    case Opcode::kRandom:
      return ports.generate_random(instruction, result);
    case Opcode::kLoad:
      return ports.load_planes(instruction, result);
    case Opcode::kUnpack:
      return ports.unpack_word(instruction, result);
    case Opcode::kLoadShare:
      return holds_corrections ? ports.load_planes(instruction, result) : ports.generate_random(instruction, result);
    case Opcode::kUnpackShare:
      return holds_corrections ? ports.unpack_word(instruction, result) : ports.generate_random(instruction, result);
    case Opcode::kStore:
      return ports.store_planes(instruction, a);
    case Opcode::kPack:
      return ports.pack_word(instruction, a);
    case Opcode::kSliceWord:
      return slice_word(a, result);
    case Opcode::kExtractPlane:
      return extract_plane(a, instruction.argument, result);
    case Opcode::kAddWords:
      return transform_words<Opcode::kAddWords>(instruction, a, b, result);
    case Opcode::kSubtractWords:
      return transform_words<Opcode::kSubtractWords>(instruction, a, b, result);
    case Opcode::kMultiplyWords:
      return transform_words<Opcode::kMultiplyWords>(instruction, a, b, result);
    case Opcode::kCompareWords:
      return transform_words<Opcode::kCompareWords>(instruction, a, b, result);
    case Opcode::kExtractBits:
      return transform_words<Opcode::kExtractBits>(instruction, a, b, result);
    case Opcode::kShiftLeft:
      return transform_words<Opcode::kShiftLeft>(instruction, a, b, result);
    case Opcode::kSelectWords:
      return select_words(a, b, c, result);
    case Opcode::kCombineBits:
    case Opcode::kStoreXor:
    case Opcode::kEnd:
      return;
  }
}

}  // namespace

void run_blocks(const BlockProgram& program, const TileBuffers& tile, uint32_t* scratch) {
  BlockPorts ports(tile);
  for (size_t count = tile.blocks.get_size(); count > 0; --count, ports.advance_block()) {
    for (const Instruction* instruction = program.instructions.data(); instruction->opcode != Opcode::kEnd;) {
      if (instruction->opcode == Opcode::kCombineBits) {
        instruction = combine_bit_run(instruction, scratch);
      } else if (instruction->opcode == Opcode::kStoreXor) {
        instruction = ports.store_xor_planes(instruction, scratch);
      } else {
        execute_instruction(*instruction++, ports, tile.holds_corrections, scratch);
      }
    }
  }
}

uint64_t extract_planes(const uint32_t* word, std::span<const uint16_t> plane_indexes, uint32_t* planes) {
  constexpr std::array kKernels{extract_low_planes<1>, extract_low_planes<2>,  extract_low_planes<4>,
                                extract_low_planes<8>, extract_low_planes<16>, extract_low_planes<32>};
  kKernels[std::countr_zero(std::bit_ceil(plane_indexes.size()))](word, plane_indexes, planes);
  uint64_t checksum = 0;
  for (const uint16_t plane_index : plane_indexes) {
#pragma GCC unroll 8
    for (size_t lane = 0; lane < kLanesPerPlane; lane += 2) {
      uint64_t pair = 0;
      std::memcpy(&pair, planes + plane_index * kLanesPerPlane + lane, sizeof(pair));
      checksum += pair;
    }
  }
  return checksum;
}

}  // namespace HWY_NAMESPACE
}  // namespace twinfer::protocol
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinfer::protocol {

HWY_EXPORT(run_blocks);
HWY_EXPORT(extract_planes);

uint64_t scatter_planes(std::span<const uint32_t, ring::kBlockElementCount> words,
                        std::span<const uint16_t> plane_indexes, MutableBytes planes) {
  TWINFER_CHECK(plane_indexes.size() <= kPlanesPerWord);
  return HWY_DYNAMIC_DISPATCH(extract_planes)(words.data(), plane_indexes, reinterpret_cast<uint32_t*>(planes.data()));
}

void run_block_program(const BlockProgram& program, const TileBuffers& tile) {
  RingArray scratch(program.scratch_plane_count * kPlaneBytes / sizeof(uint32_t));
  HWY_DYNAMIC_DISPATCH(run_blocks)(program, tile, scratch.data());
}

}  // namespace twinfer::protocol
#endif
