// Block i of a stream is the encryption of the little-endian fields (i: 64 bits, gate_index: 32, stream_index: 32).
#include "ring/prg.h"

#include <openssl/evp.h>

#include <bit>
#include <memory>

#include "base/check.h"
#include "ring/elementwise.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "ring/prg.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace twinfer::ring::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kAesBlockBytes = 16;

#if HWY_TARGET == HWY_SCALAR || HWY_TARGET == HWY_EMU128

constexpr uint32_t kLowBitOfEachByte = 0x01010101;

// Four products in GF(2^8), one per byte.
uint32_t multiply_bytes(uint32_t left, uint32_t right) {
  uint32_t product = 0;
  for (unsigned bit = 0; bit < 8; ++bit) {
    product ^= left & (((right >> bit) & kLowBitOfEachByte) * 0xff);
    left = ((left & 0x7f7f7f7f) << 1) ^ (((left >> 7) & kLowBitOfEachByte) * 0x1b);
  }
  return product;
}

// The AES S-box on each byte (FIPS 197, section 5.1.1), without key-dependent memory addresses.
uint32_t substitute_bytes(uint32_t word) {
  uint32_t inverse = kLowBitOfEachByte;  // word^254
  for (unsigned bit = 1; bit < 8; ++bit) {
    word = multiply_bytes(word, word);
    inverse = multiply_bytes(inverse, word);
  }
  uint32_t result = 0x63636363;
  for (unsigned rotation = 0; rotation < 5; ++rotation) {
    result ^= inverse;
    inverse = ((inverse & 0x7f7f7f7f) << 1) | ((inverse >> 7) & kLowBitOfEachByte);
  }
  return result;
}

// These targets have no AES instructions. The first round key is the key.
void encrypt_counters(const uint8_t* round_keys, uint64_t stream, uint64_t block_index, MutableBytes output) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(EVP_CIPHER_CTX_new(),
                                                                                EVP_CIPHER_CTX_free);
  TWINFER_CHECK(context && EVP_EncryptInit_ex(context.get(), EVP_aes_128_ecb(), nullptr, round_keys, nullptr) == 1);
  constexpr size_t kChunkBytes = 16384;
  for (size_t chunk_offset = 0; chunk_offset < output.size(); chunk_offset += kChunkBytes) {
    uint8_t* chunk = output.data() + chunk_offset;
    int byte_count = static_cast<int>(std::min(kChunkBytes, output.size() - chunk_offset));
    for (int offset = 0; offset < byte_count; offset += kAesBlockBytes) {
      const uint64_t counter[2] = {block_index++, stream};
      std::memcpy(chunk + offset, counter, kAesBlockBytes);
    }
    TWINFER_CHECK(EVP_EncryptUpdate(context.get(), chunk, &byte_count, chunk, byte_count) == 1);
  }
}

#else

// Without VAES, Highway would split a wider vector in every round.
constexpr size_t kVectorBytes = HWY_TARGET == HWY_AVX3_DL ? 64 : kAesBlockBytes;
using ByteTag = hn::FixedTag<uint8_t, kVectorBytes>;
using CounterTag = hn::Repartition<uint64_t, ByteTag>;

// The AES S-box on each byte. If all columns of a state are equal, its last round shifts nothing.
HWY_INLINE uint32_t substitute_bytes(uint32_t word) {
  const hn::FixedTag<uint32_t, 4> word_tag;
  const hn::FixedTag<uint8_t, kAesBlockBytes> tag;
  return hn::GetLane(hn::BitCast(word_tag, hn::AESLastRound(hn::BitCast(tag, hn::Set(word_tag, word)), hn::Zero(tag))));
}

// Encrypts kVectorCount vectors at a time, to cover the latency of a round, and passes the rest to a narrower loop.
template <size_t kVectorCount>
HWY_INLINE void encrypt_vectors(const uint8_t* round_keys, hn::Vec<CounterTag> counter, uint8_t* output,
                                size_t byte_count) {
  const ByteTag tag;
  alignas(16) static constexpr uint64_t kIncrement[2] = {kVectorBytes / kAesBlockBytes, 0};
  const auto increment = hn::LoadDup128(CounterTag(), kIncrement);
  for (; byte_count >= kVectorCount * kVectorBytes; byte_count -= kVectorCount * kVectorBytes) {
    hn::Vec<ByteTag> states[kVectorCount];
    for (auto& state : states) {
      state = hn::Xor(hn::BitCast(tag, counter), hn::LoadDup128(tag, round_keys));
      counter = hn::Add(counter, increment);
    }
#pragma GCC unroll 9
    for (size_t round = 1; round < 10; ++round) {
      const auto round_key = hn::LoadDup128(tag, round_keys + round * kAesBlockBytes);
      for (auto& state : states) {
        state = hn::AESRound(state, round_key);
      }
    }
    const auto last_key = hn::LoadDup128(tag, round_keys + 10 * kAesBlockBytes);
    for (const auto& state : states) {
      hn::StoreU(hn::AESLastRound(state, last_key), tag, output);
      output += kVectorBytes;
    }
  }
  if constexpr (kVectorCount * kVectorBytes > 64) {
    if (byte_count > 0) {
      encrypt_vectors<kVectorCount / 2>(round_keys, counter, output, byte_count);
    }
  }
}

void encrypt_counters(const uint8_t* round_keys, uint64_t stream, uint64_t block_index, MutableBytes output) {
  const CounterTag tag;
  const auto block_indices = hn::Add(hn::Set(tag, block_index), hn::ShiftRight<1>(hn::Iota(tag, 0)));
  encrypt_vectors<8>(round_keys, hn::OddEven(hn::Set(tag, stream), block_indices), output.data(), output.size());
}

#endif

// The key expansion of FIPS 197, section 5.2.
void expand_key(const uint8_t* key, uint8_t* round_keys) {
  uint32_t words[4];
  std::memcpy(words, key, sizeof(words));
  std::memcpy(round_keys, key, sizeof(words));
  for (const uint32_t round_constant : {0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36}) {
    words[0] ^= substitute_bytes(std::rotr(words[3], 8)) ^ round_constant;
    words[1] ^= words[0];
    words[2] ^= words[1];
    words[3] ^= words[2];
    round_keys += sizeof(words);
    std::memcpy(round_keys, words, sizeof(words));
  }
}

}  // namespace twinfer::ring::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinfer::ring {

static_assert(std::endian::native == std::endian::little);

HWY_EXPORT(expand_key);
HWY_EXPORT(encrypt_counters);

Prg::Prg(const Seed& seed) {
  HWY_DYNAMIC_DISPATCH(expand_key)(seed.bytes.data(), reinterpret_cast<uint8_t*>(&round_keys_));
  checksum_ = compute_array_checksum(round_keys_);
}

Prg::~Prg() {
  check_key();
  explicit_bzero(&round_keys_, sizeof(round_keys_));
  explicit_bzero(&checksum_, sizeof(checksum_));
}

void Prg::check_key() const { check_memory_integrity(compute_array_checksum(round_keys_) == checksum_, "a key"); }

void Prg::fill_bytes(StreamId stream, uint64_t byte_offset, MutableBytes output) const {
  TWINFER_CHECK(byte_offset % 64 == 0 && output.size() % 64 == 0);
  const auto* round_keys = reinterpret_cast<const uint8_t*>(&round_keys_);
  const uint64_t stream_fields = (uint64_t{stream.stream_index} << 32) | stream.gate_index;
  HWY_DYNAMIC_DISPATCH(encrypt_counters)(round_keys, stream_fields, byte_offset / 16, output);
}

}  // namespace twinfer::ring
#endif
