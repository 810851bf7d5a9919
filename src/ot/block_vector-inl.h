// Vectors of blocks and AES-128 on them, for one Highway target. A kernel file includes this once per target.
#if defined(TWINFER_OT_BLOCK_VECTOR_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TWINFER_OT_BLOCK_VECTOR_INL_H
#undef TWINFER_OT_BLOCK_VECTOR_INL_H
#else
#define TWINFER_OT_BLOCK_VECTOR_INL_H
#endif

#include <hwy/highway.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>

#include "base/check.h"
#include "ot/block.h"

// An array of vectors stays in registers only if every loop over it is unrolled.
#define TWINFER_UNROLL _Pragma("GCC unroll 16")
// Keeps a long loop body within the processor's cache of decoded instructions.
#define TWINFER_NO_UNROLL _Pragma("GCC unroll 1")

HWY_BEFORE_NAMESPACE();
namespace twinfer::ot::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

inline constexpr size_t kAesRoundCount = 10;

struct IgnoreRound {
  HWY_INLINE void operator()(size_t) const {}
};

#if HWY_TARGET == HWY_SCALAR || HWY_TARGET == HWY_EMU128

// The lanes of the widest vector, which may lack AES instructions.
inline constexpr size_t kMaxLaneCount = 1;

// These targets have no AES instructions. The Highway version below documents the methods.
template <size_t kLanes>
struct BlockVector {
  static_assert(kLanes == 1);
  static constexpr size_t kLaneCount = 1;
  Block value;

  static BlockVector load_blocks(const Block* blocks) { return {*blocks}; }
  static BlockVector broadcast_block(const Block& block) { return {block}; }
  void store_blocks(Block* blocks) const { *blocks = value; }

  BlockVector operator^(BlockVector other) const { return {value ^ other.value}; }
  BlockVector extend_sum(BlockVector other) const { return *this ^ other; }
  BlockVector operator&(BlockVector other) const {
    return {{value.low & other.value.low, value.high & other.value.high}};
  }
  BlockVector operator+(BlockVector other) const {
    return {{value.low + other.value.low, value.high + other.value.high}};
  }
  BlockVector shift_halves(int count) const {
    return {count >= 0 ? Block{value.low << count, value.high << count}
                       : Block{value.low >> -count, value.high >> -count}};
  }
  bool has_zero_word() const { return std::ranges::count(std::bit_cast<std::array<uint32_t, 4>>(value), 0) > 0; }
  BlockVector drop_low_word() const { return {{value.low >> 32 | value.high << 32, value.high >> 32}}; }
  BlockVector swap_halves() const { return {{value.high, value.low}}; }
  BlockVector get_choice_masks() const { return {Block{UINT64_MAX, UINT64_MAX}.multiply_by_bit(value.low & 1)}; }
  BlockVector keep_if_equal(BlockVector left, BlockVector right) const {
    const uint64_t difference = left.value.low ^ right.value.low;
    return {value.multiply_by_bit(((difference | -difference) >> 63) ^ 1)};
  }
  BlockVector multiply_low_halves(BlockVector other) const {
    Block product{value.low & -(other.value.low & 1), 0};
    for (unsigned bit = 1; bit < 64; ++bit) {
      product ^= Block{value.low << bit, value.low >> (64 - bit)}.multiply_by_bit((other.value.low >> bit) & 1);
    }
    return {product};
  }
  BlockVector multiply_high_halves(BlockVector other) const {
    return swap_halves().multiply_low_halves(other.swap_halves());
  }
  static BlockVector pack_low_words(const BlockVector* vectors) {
    return {{(vectors[0].value.low & UINT32_MAX) | vectors[1].value.low << 32,
             (vectors[2].value.low & UINT32_MAX) | vectors[3].value.low << 32}};
  }
  void store_words(uint32_t* words) const { std::memcpy(words, &value, sizeof(value)); }
};

template <typename Vector>
class Cipher {
 public:
  explicit Cipher(Vector key) {
    TWINFER_CHECK(state_ && EVP_EncryptInit_ex(state_.get(), EVP_aes_128_ecb(), nullptr, get_bytes(key.value).data(),
                                               nullptr) == 1);
  }

  template <size_t kCount, typename Callback = IgnoreRound>
  void encrypt_vectors(Vector (&states)[kCount], const Callback& on_round = {}) const {
    for (size_t round_index = 0; round_index < kAesRoundCount; ++round_index) {
      on_round(round_index);
    }
    auto* bytes = reinterpret_cast<uint8_t*>(states);
    int byte_count = sizeof(states);
    TWINFER_CHECK(EVP_EncryptUpdate(state_.get(), bytes, &byte_count, bytes, byte_count) == 1);
  }

 private:
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> state_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

#else

inline constexpr size_t kMaxLaneCount = std::min<size_t>(HWY_MAX_BYTES / sizeof(Block), 4);

// Every method treats the lanes, of one block each, separately.
template <size_t kLanes>
struct BlockVector {
  static constexpr size_t kLaneCount = kLanes;
  using Tag = hn::FixedTag<uint64_t, 2 * kLanes>;
  using ByteTag = hn::Repartition<uint8_t, Tag>;
  using WordTag = hn::Repartition<uint32_t, Tag>;
  hn::Vec<Tag> value;

  static HWY_INLINE BlockVector load_blocks(const Block* blocks) { return {hn::LoadU(Tag(), &blocks->low)}; }
  static HWY_INLINE BlockVector broadcast_block(const Block& block) { return {hn::LoadDup128(Tag(), &block.low)}; }
  HWY_INLINE void store_blocks(Block* blocks) const { hn::StoreU(value, Tag(), &blocks->low); }

  HWY_INLINE BlockVector operator^(BlockVector other) const { return {hn::Xor(value, other.value)}; }
  // The same as ^. GCC 12 would turn a chain of those into a tree, whose loads are instructions of their own.
  HWY_INLINE BlockVector extend_sum(BlockVector other) const {
    BlockVector sum = *this ^ other;
#if HWY_ARCH_X86 && HWY_COMPILER_GCC_ACTUAL
    asm("" : "+v"(sum.value.raw));
#endif
    return sum;
  }
  HWY_INLINE BlockVector operator&(BlockVector other) const { return {hn::And(value, other.value)}; }
  // Adds the low halves and the high halves, without a carry between them.
  HWY_INLINE BlockVector operator+(BlockVector other) const { return {hn::Add(value, other.value)}; }
  // To the left, or to the right if `count` is negative.
  HWY_INLINE BlockVector shift_halves(int count) const {
    return {count >= 0 ? hn::ShiftLeftSame(value, count) : hn::ShiftRightSame(value, -count)};
  }
  // Of 32 bits, in any lane.
  HWY_INLINE bool has_zero_word() const {
    const WordTag tag;
    return !hn::AllFalse(tag, hn::Eq(hn::BitCast(tag, value), hn::Zero(tag)));
  }
  // Shifts the whole block right by 32 bits.
  HWY_INLINE BlockVector drop_low_word() const { return {hn::ShiftRightBytes<4>(Tag(), value)}; }
  HWY_INLINE BlockVector swap_halves() const { return {hn::Shuffle01(value)}; }
  // Copies bit 0 to all bits.
  HWY_INLINE BlockVector get_choice_masks() const {
    return {hn::Sub(hn::Zero(Tag()), hn::And(hn::DupEven(value), hn::Set(Tag(), 1)))};
  }
  // Zero where `left` and `right` differ. Each holds its integer in both halves.
  HWY_INLINE BlockVector keep_if_equal(BlockVector left, BlockVector right) const {
    return {hn::IfThenElseZero(hn::Eq(left.value, right.value), value)};
  }

  // Highway 1.0 splits 256-bit AES rounds and carry-less products unless the target is AVX3_DL, although processors
  // such as Zen 3 have those instructions without AVX-512. So AVX2 vectors of two lanes, which get_kernels() selects
  // only on such processors, name the instructions.
  static constexpr bool kNamesInstructions = HWY_TARGET == HWY_AVX2 && kLanes == 2;

  HWY_INLINE BlockVector multiply_low_halves(BlockVector other) const {
    if constexpr (kNamesInstructions) {
      asm("vpclmulqdq $0x00, %2, %1, %0" : "=x"(other.value.raw) : "x"(value.raw), "x"(other.value.raw));
      return other;
    } else {
      return {hn::CLMulLower(value, other.value)};
    }
  }
  HWY_INLINE BlockVector multiply_high_halves(BlockVector other) const {
    if constexpr (kNamesInstructions) {
      asm("vpclmulqdq $0x11, %2, %1, %0" : "=x"(other.value.raw) : "x"(value.raw), "x"(other.value.raw));
      return other;
    } else {
      return {hn::CLMulUpper(value, other.value)};
    }
  }
  HWY_INLINE BlockVector apply_round(BlockVector key) const {
    if constexpr (kNamesInstructions) {
      asm("vaesenc %2, %1, %0" : "=x"(key.value.raw) : "x"(value.raw), "x"(key.value.raw));
      return key;
    } else {
      return convert_from_bytes(hn::AESRound(convert_to_bytes(), key.convert_to_bytes()));
    }
  }
  HWY_INLINE BlockVector apply_last_round(BlockVector key) const {
    if constexpr (kNamesInstructions) {
      asm("vaesenclast %2, %1, %0" : "=x"(key.value.raw) : "x"(value.raw), "x"(key.value.raw));
      return key;
    } else {
      return convert_from_bytes(hn::AESLastRound(convert_to_bytes(), key.convert_to_bytes()));
    }
  }

  // Word i of each lane is the low 32 bits of that lane of vectors[i], for i below 4.
  static HWY_INLINE BlockVector pack_low_words(const BlockVector* vectors) {
    const auto get_words = [vectors](size_t index) HWY_ATTR { return hn::BitCast(WordTag(), vectors[index].value); };
    return {hn::InterleaveLower(hn::BitCast(Tag(), hn::InterleaveLower(get_words(0), get_words(1))),
                                hn::BitCast(Tag(), hn::InterleaveLower(get_words(2), get_words(3))))};
  }
  // GCC 12 copies an AVX2 vector in pieces, through the stack, if std::memcpy() stores it.
  HWY_INLINE void store_words(uint32_t* words) const { hn::StoreU(hn::BitCast(WordTag(), value), WordTag(), words); }

  HWY_INLINE hn::Vec<ByteTag> convert_to_bytes() const { return hn::BitCast(ByteTag(), value); }
  static HWY_INLINE BlockVector convert_from_bytes(hn::Vec<ByteTag> bytes) { return {hn::BitCast(Tag(), bytes)}; }
};

// AES-128 with one key per lane. Wiped at destruction.
template <typename Vector>
class Cipher {
 public:
  // The key expansion of FIPS 197, section 5.2. With four equal columns, ShiftRows has no effect, so the last round
  // computes SubWord and adds the round constant.
  HWY_INLINE explicit Cipher(Vector key) {
    constexpr uint64_t kRotatedLastWords = 0x0c0f0e0d0c0f0e0d;
    const auto rotation = Vector::broadcast_block({kRotatedLastWords, kRotatedLastWords}).convert_to_bytes();
    const typename Vector::ByteTag tag;
    round_keys_[0] = key;
    uint64_t round_constant = 0x0000000100000001;
    TWINFER_UNROLL
    for (size_t round = 1; round <= kAesRoundCount; ++round) {
      auto bytes = key.convert_to_bytes();
      const Vector rotated = Vector::convert_from_bytes(hn::TableLookupBytes(bytes, rotation));
      bytes = hn::Xor(bytes, hn::ShiftLeftBytes<4>(tag, bytes));
      bytes = hn::Xor(bytes, hn::ShiftLeftBytes<8>(tag, bytes));
      key = Vector::convert_from_bytes(bytes) ^
            rotated.apply_last_round(Vector::broadcast_block({round_constant, round_constant}));
      round_keys_[round] = key;
      round_constant = round == 8 ? 0x0000001b0000001b : 2 * round_constant;
    }
  }
  ~Cipher() { explicit_bzero(&round_keys_, sizeof(round_keys_)); }

  // Calls `on_round` with the index of each round, between the rounds' instructions.
  template <size_t kCount, typename Callback = IgnoreRound>
  HWY_INLINE void encrypt_vectors(Vector (&states)[kCount], const Callback& on_round = {}) const {
    TWINFER_UNROLL
    for (Vector& state : states) {
      state = state ^ round_keys_[0];
    }
    TWINFER_UNROLL
    for (size_t round = 1; round <= kAesRoundCount; ++round) {
      on_round(round - 1);
      TWINFER_UNROLL
      for (Vector& state : states) {
        state =
            round < kAesRoundCount ? state.apply_round(round_keys_[round]) : state.apply_last_round(round_keys_[round]);
      }
    }
  }

 private:
  Vector round_keys_[kAesRoundCount + 1];
};

#endif

}  // namespace twinfer::ot::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
