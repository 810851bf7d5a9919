// Times orders of the three loops of OT generation (matrix, LPN gathers, pad hash) beside trees, without the protocol.
// See journal/ot-roofline.md. Build and run:
//   g++ -O3 -std=c++20 -march=native -pthread -DLANES=2 lpn_loops.cc && ./a.out SERVERS THREADS LOG_DIMENSION
// LANES is 2 for AVX2 with VAES, and 4 for AVX-512. The output is CPU time in ns per OT.
#include <immintrin.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <thread>
#include <vector>

#define INLINE inline __attribute__((always_inline))
#define UNROLL _Pragma("GCC unroll 16")

namespace {

using Vector = long long __attribute__((vector_size(16 * LANES)));
using Words = uint32_t __attribute__((vector_size(16 * LANES), may_alias));
constexpr size_t kPartCount = 4 / LANES;  // Vectors per row.
constexpr size_t kTapCount = 10;
constexpr size_t kGroupRowCount = 512;
constexpr size_t kStepRowCount = 16;

#if LANES == 4
#define INTRINSIC(name) _mm512_##name
using Floats = __m512;
#else
#define INTRINSIC(name) _mm256_##name
using Floats = __m256;
#endif

template <size_t kCount>
INLINE void encrypt_vectors(Vector (&states)[kCount], const Vector* keys) {
  UNROLL for (Vector& state : states) { state ^= keys[0]; }
  UNROLL for (size_t round = 1; round < 10; ++round) {
    UNROLL for (Vector& state : states) { state = INTRINSIC(aesenc_epi128)(state, keys[round]); }
  }
  UNROLL for (Vector& state : states) { state = INTRINSIC(aesenclast_epi128)(state, keys[10]); }
}

INLINE Vector pack_words(const Vector* vectors) {
  const auto shuffle = [](auto left, auto right) { return INTRINSIC(shuffle_ps)((Floats)left, (Floats)right, 0x88); };
  return (Vector)shuffle(shuffle(vectors[0], vectors[1]), shuffle(vectors[2], vectors[3]));
}

struct Worker {
  Vector keys[22];
  Vector leaves[kGroupRowCount * kPartCount];
  Vector pads[2][128 * kPartCount / 4];
  Vector sum;
  Words counter;
  alignas(64) uint32_t taps[2 * kGroupRowCount / kStepRowCount][kTapCount * kStepRowCount];
  const char* table;
  uint32_t tap_mask;
};

__attribute__((noinline)) void expand_trees(Worker& worker) {
  for (size_t count = 8; count < kGroupRowCount * kPartCount; count *= 2) {
    for (size_t first = 0; first < count; first += 8) {
      Vector* nodes = worker.leaves + first;
      Vector inputs[8], states[8];
      UNROLL for (size_t index = 0; index < 8; ++index) {
        states[index] = inputs[index] =
            INTRINSIC(shuffle_epi32)(nodes[index], _MM_PERM_BADC) ^ (nodes[index] & worker.keys[21]);
      }
      encrypt_vectors(states, worker.keys);
      UNROLL for (size_t index = 0; index < 8; ++index) {
        states[index] ^= inputs[index];
        nodes[count + index] = states[index] ^ nodes[index];
        nodes[index] = states[index];
        worker.sum ^= states[index];
      }
    }
  }
}

template <size_t kRingRowCount>
INLINE uint32_t* get_taps(Worker& worker, size_t row) {
  return worker.taps[row % kRingRowCount / kStepRowCount] + row % kStepRowCount;
}

// The cost of seven words per row, and uniform taps.
INLINE void generate_taps(Worker& worker, uint32_t* taps) {
  for (size_t first = 0; first < kStepRowCount; first += 4 * LANES) {
    Vector words[7];
    UNROLL for (Vector& word : words) { word = (Vector)(worker.counter += 64); }
    encrypt_vectors(words, worker.keys + 11);
    const uint32_t mask = worker.tap_mask;
    UNROLL for (size_t tap = 0; tap < kTapCount; ++tap) {
      const Words bits =
          tap < 7 ? (Words)words[tap] : (Words)words[2 * tap - 14] >> 10 ^ (Words)words[2 * tap - 13] << 6;
      *(Words*)(taps + tap * kStepRowCount + first) = bits & mask;
    }
  }
}

template <size_t kRowCount, int kLocality>
INLINE void gather_rows(Worker& worker, size_t first_row, const uint32_t* taps, const uint32_t* later_taps) {
  const char* table = worker.table;
  UNROLL for (size_t row = 0; row < kRowCount; ++row) {
    Vector* leaves = worker.leaves + (first_row + row) * kPartCount;
    Vector values[kPartCount];
    UNROLL for (size_t part = 0; part < kPartCount; ++part) { values[part] = leaves[part]; }
    UNROLL for (size_t tap = 0; tap < kTapCount; ++tap) {
      if constexpr (kLocality >= 0) {
        __builtin_prefetch(table + later_taps[tap * kStepRowCount + row], 0, kLocality);
      }
      const char* entry = table + taps[tap * kStepRowCount + row];
      UNROLL for (size_t part = 0; part < kPartCount; ++part) { values[part] ^= ((const Vector*)entry)[part]; }
    }
    UNROLL for (size_t part = 0; part < kPartCount; ++part) { leaves[part] = values[part]; }
  }
}

// Hashes four rows. With kLocality >= 0, prefetches the lines of four later rows between the AES rounds.
template <bool kIsSender, int kLocality>
INLINE void hash_rows(Worker& worker, size_t first_row, const uint32_t* later_taps) {
  constexpr size_t kCount = 4 * kPartCount;
  constexpr size_t kPadCount = kIsSender ? 2 : 1;
  constexpr size_t kPassCount = kCount * kPadCount > 8 ? 2 : 1;
  constexpr size_t kWidth = kCount / kPassCount;
  const char* table = worker.table;
  UNROLL for (size_t pass = 0; pass < kPassCount; ++pass) {
    const Vector* cots = worker.leaves + first_row * kPartCount + pass * kWidth;
    Vector states[kWidth * kPadCount];
    UNROLL for (size_t index = 0; index < kWidth * kPadCount; ++index) {
      states[index] = cots[index % kWidth] ^ worker.keys[index < kWidth ? 0 : 21];
    }
    UNROLL for (size_t round = 1; round <= 10; ++round) {
      UNROLL for (Vector& state : states) { state = INTRINSIC(aesenc_epi128)(state, worker.keys[round]); }
      if constexpr (kLocality >= 0) {
        UNROLL for (size_t row = pass * 4 / kPassCount; row < (pass + 1) * 4 / kPassCount; ++row) {
          __builtin_prefetch(table + later_taps[(round - 1) * kStepRowCount + row], 0, kLocality);
        }
        UNROLL for (Vector& state : states) { asm volatile("" : "+v"(state)); }
      }
    }
    UNROLL for (size_t index = 0; index < kWidth; index += 4) {
      const size_t offset = (first_row % 128 * kPartCount + pass * kWidth + index) / 4;
      const Vector inputs = pack_words(cots + index);
      worker.pads[0][offset] = pack_words(states + index) ^ inputs;
      worker.pads[1][offset] = kIsSender ? pack_words(states + (kPadCount - 1) * kWidth + index) ^ inputs : inputs;
    }
  }
}

struct Variant {
  size_t chunk_row_count;    // Rows that are gathered before they are hashed.
  int gather_locality = -1;  // Of the prefetches in the gather loop; -1 for none.
  size_t gather_distance = 0;
  int hash_locality = -1;  // Of the prefetches in the hash.
  size_t hash_distance = 0;
  bool has_aes = true;  // Otherwise only the matrix and the gathers run.
};

template <Variant kVariant, bool kIsSender>
__attribute__((noinline)) void run_group(Worker& worker) {
  constexpr size_t kChunk = kVariant.chunk_row_count;
  constexpr size_t kHashedCount = kVariant.has_aes ? kChunk : 0;
  constexpr size_t kLead = (std::max(kVariant.gather_distance, kVariant.hash_distance) + 31) / 16 * 16;
  constexpr size_t kRing = std::bit_ceil(kLead + std::max(kChunk, kStepRowCount));
  if (kVariant.has_aes) {
    expand_trees(worker);
  }
  for (size_t first = 0; first < kGroupRowCount; first += kChunk) {
    for (size_t row = first; row < first + kChunk && row % kStepRowCount == 0; row += kStepRowCount) {
      generate_taps(worker, get_taps<kRing>(worker, row + kLead));
    }
    _Pragma("GCC unroll 1") for (size_t row = first; row < first + kChunk; row += 4) {
      gather_rows<4, kVariant.gather_locality>(worker, row, get_taps<kRing>(worker, row),
                                               get_taps<kRing>(worker, row + kVariant.gather_distance));
    }
    _Pragma("GCC unroll 1") for (size_t row = first; row < first + kHashedCount; row += 4) {
      hash_rows<kIsSender, kVariant.hash_locality>(worker, (row - 4) % kGroupRowCount,
                                                   get_taps<kRing>(worker, row + kVariant.hash_distance));
    }
  }
}

double get_thread_time_ns() {
  timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return 1e9 * time.tv_sec + time.tv_nsec;
}

size_t server_count, thread_count, log_dimension;
std::vector<char*> tables;  // Four per server.

// As in a session, an iteration reads one table, and its first segments write a later one.
template <Variant kVariant>
void time_variant(const char* name, uint32_t tap_mask = UINT32_MAX) {
  const size_t table_bytes = size_t{64} << log_dimension;
  const size_t segments_per_iteration = std::array{15, 35, 95, 205}[log_dimension - 16];
  std::vector<std::atomic<size_t>> next_segments(server_count);
  std::atomic<uint64_t> total_ns = 0;
  const size_t segment_count = 40 * thread_count;
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < server_count * thread_count; ++index) {
    threads.emplace_back([&, index, server = index / thread_count] {
      Worker worker{};
      for (size_t word = 0; word < sizeof(worker.keys) / 8; ++word) {
        worker.keys[word / (2 * LANES)][word % (2 * LANES)] = (word + 99 * index + 1) * 0x9e3779b97f4a7c15;
      }
      for (uint32_t lane = 0; lane < LANES; ++lane) {
        worker.counter[4 * lane] = lane;
      }
      worker.tap_mask = (table_bytes - 64) & tap_mask;
      const double start_ns = get_thread_time_ns();
      for (size_t segment; (segment = next_segments[server]++) < segment_count;) {
        const size_t iteration = segment / segments_per_iteration;
        worker.table = tables[server] + iteration % 4 * table_bytes;
        for (size_t group = 0; group < 160; ++group) {
          segment % 2 ? run_group<kVariant, true>(worker) : run_group<kVariant, false>(worker);
          const size_t offset = (segment % segments_per_iteration * 160 + group) * sizeof(worker.leaves);
          if (offset < table_bytes) {
            std::memcpy(tables[server] + (iteration + 2) % 4 * table_bytes + offset, worker.leaves,
                        sizeof(worker.leaves));
          }
        }
      }
      total_ns += get_thread_time_ns() - start_ns;
    });
  }
  threads.clear();
  std::printf("%s %.1f ", name, total_ns / (327680.0 * segment_count * server_count));
}

}  // namespace

int main(int, char** arguments) {
  server_count = std::atoi(arguments[1]);
  thread_count = std::atoi(arguments[2]);
  log_dimension = std::atoi(arguments[3]);
  for (size_t server = 0; server < server_count; ++server) {
    const size_t byte_count = size_t{256} << log_dimension;
    tables.push_back(static_cast<char*>(std::aligned_alloc(2 << 20, byte_count)));
    madvise(tables.back(), byte_count, MADV_HUGEPAGE);
    std::memset(tables.back(), 1, byte_count);
  }
  std::printf("%zux%zu k%zu: ", server_count, thread_count, log_dimension);
  time_variant<Variant{4, 3, 16}>("A");                  // The order of release 0.2.1.
  time_variant<Variant{4, 3, 4}>("B");                   // A shorter distance.
  time_variant<Variant{4, 2, 32}>("C");                  // Into L2.
  time_variant<Variant{4, -1, 0, 3, 12}>("D");           // Prefetches between the AES rounds.
  time_variant<Variant{4, -1, 0, 2, 32}>("E");           // The same into L2.
  time_variant<Variant{4, 3, 4, 2, 32}>("F");            // Both.
  time_variant<Variant{128}>("G");                       // Separate loops without prefetches.
  time_variant<Variant{128, 3, 8}>("H");                 // With prefetches.
  time_variant<Variant{128, -1, 0, 2, 128}>("I");        // The hash prefetches the next chunk into L2.
  time_variant<Variant{16, -1, 0, 3, 16}>("J");          // The same into L1, with small chunks.
  time_variant<Variant{128, -1, 0, -1, 0, false}>("g");  // G without trees and hash.
  time_variant<Variant{128, 3, 8, -1, 0, false}>("h");   // H without them.
  time_variant<Variant{128}>("G16k", 0x3fff);            // A table in L1.
  time_variant<Variant{4, 3, 16}>("A16k", 0x3fff);
  time_variant<Variant{4, 3, 16}>("A256k", 0x3ffff);  // In L2.
  std::printf("\n");
}
