// AES-128 in counter mode, with random access. The output is the same on every CPU.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/random.h"

namespace twinfer::ring {

// Each use of a seed has its own stream, so no two uses share a counter.
struct StreamId {
  uint32_t gate_index = 0;
  uint32_t stream_index = 0;
};

// Immutable, thread-safe and wiped at destruction.
class Prg {
 public:
  explicit Prg(const Seed& seed);
  ~Prg();

  // Aborts the process if a bit of the key has flipped. The destructor calls it.
  void check_key() const;

  // Writes the bytes of `stream` from `byte_offset` on. The offset and the size are multiples of 64.
  void fill_bytes(StreamId stream, uint64_t byte_offset, MutableBytes output) const;

  // Writes the 32-bit words of `stream` from `word_offset` on. The offset and the size are multiples of 16.
  void fill_words(StreamId stream, uint64_t word_offset, std::span<uint32_t> output) const {
    fill_bytes(stream, word_offset * sizeof(uint32_t),
               {reinterpret_cast<uint8_t*>(output.data()), output.size_bytes()});
  }

  // Likewise for 64-bit words, and multiples of 8.
  void fill_words(StreamId stream, uint64_t word_offset, std::span<uint64_t> output) const {
    fill_bytes(stream, word_offset * sizeof(uint64_t),
               {reinterpret_cast<uint8_t*>(output.data()), output.size_bytes()});
  }

 private:
  alignas(16) std::array<std::array<uint8_t, 16>, 11> round_keys_;
  uint64_t checksum_;
};

}  // namespace twinfer::ring
