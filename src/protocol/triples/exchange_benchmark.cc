// One server's work on a Product's triple, as the sender and as the receiver, without its OTs and its bundle.
#include <benchmark/benchmark.h>

#include "protocol/triples/triple_exchange.h"

namespace twinfer::protocol {
namespace {

// The time depends on no value, so one block of zeros stands for all OTs.
class DiscardingStore final : public TripleStore {
 public:
  explicit DiscardingStore(const OtGate& ots) : planes_(Buffer::create_zeroed(ots.get_pad_bytes_per_block(0))) {}

  Bytes get_ot_block(size_t /*block_index*/) override { return planes_; }
  void store_blocks(TriplePart /*part*/, size_t /*first_block_index*/, std::span<const uint64_t> /*words*/) override {}
  void add_to_share(size_t /*first_block_index*/, std::span<const uint64_t> /*words*/) override {}

 private:
  Buffer planes_;
};

void time_exchange(benchmark::State& state, const TripleExchange& exchange) {
  DiscardingStore store(*exchange.get_ots());
  size_t byte_count = 0;
  for (const auto iteration : state) {
    static_cast<void>(iteration);
    byte_count = 0;
    for (size_t unit = 0; unit < exchange.get_unit_count(); ++unit) {
      Buffer message(exchange.get_message_bytes(kRole0, unit));
      exchange.write_unit(kRole0, unit, store, message);
      exchange.read_unit(kRole0, unit, store, message);
      byte_count += message.size();
    }
  }
  const auto element_count = static_cast<double>(exchange.get_element_count(kLeftMask));
  state.counters["bits/element"] = 8 * static_cast<double>(byte_count) / element_count;
  state.counters["time/element"] = {element_count,
                                    benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

void time_scalar_triple(benchmark::State& state) {
  constexpr unsigned kRingBits = 38;
  const auto vector_size = static_cast<size_t>(state.range(0));
  state.counters["chosen_digit_bits"] = choose_scalar_digit_bits(vector_size, kRingBits);
  time_exchange(state, *create_scalar_exchange(50176 / vector_size, vector_size, kRingBits, state.range(1)));
}

void time_square_triple(benchmark::State& state) {
  time_exchange(state, *create_square_exchange(65536, state.range(0)));
}

BENCHMARK(time_scalar_triple)
    ->ArgNames({"vector_size", "digit_bits"})
    ->ArgsProduct({{49, 196, 12544}, {1, 3, 4, 5, 6}});
BENCHMARK(time_square_triple)->ArgName("ring_bits")->Arg(38)->Arg(53);

}  // namespace
}  // namespace twinfer::protocol
