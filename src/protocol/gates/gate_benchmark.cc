// Elements per second of each participant of each gate.
#include <benchmark/benchmark.h>

#include <string>

#include "base/check.h"
#include "protocol/gates/gate.h"
#include "protocol/testing/gate_runner.h"
#include "ring/bit_packing.h"
#include "ring/instruction_set.h"

namespace twinfer::protocol {
namespace {

// One that fits the L2 cache, and one that exceeds the L3 cache.
constexpr std::array<int64_t, 2> kElementCounts = {1 << 13, 1 << 21};

enum class Participant { kCorrectedParty, kSeededParty, kDealer };

void measure_gate(benchmark::State& state, const std::shared_ptr<const Gate>& gate, bool has_input_offset,
                  Participant participant) {
  testing::GateRunner runner(
      *gate, std::vector<int64_t>(state.range(0)), 32,
      {.has_input_offset = has_input_offset, .dealer_tile_block_count = 16, .party_tile_block_counts = {16, 16}});
  runner.run_protocol();
  while (state.KeepRunning()) {
    if (participant == Participant::kDealer) {
      runner.deal_corrections();
      continue;
    }
    for (size_t round_index = 0; round_index <= gate->get_cost().online_bits_per_flight.size(); ++round_index) {
      runner.evaluate_round(participant == Participant::kCorrectedParty ? 0 : 1, round_index);
    }
  }
  state.counters["state_bits"] = static_cast<double>(gate->get_state_bytes_per_block()) / ring::kBlockBytesPerBit;
  state.SetItemsProcessed(state.iterations() * state.range(0));
}

void register_gate(const std::string& name, const std::shared_ptr<const Gate>& gate, bool has_input_offset) {
  for (const auto& [suffix, participant] : {std::pair{"/corrected_party", Participant::kCorrectedParty},
                                            {"/seeded_party", Participant::kSeededParty},
                                            {"/dealer", Participant::kDealer}}) {
    benchmark::RegisterBenchmark((name + suffix).c_str(), measure_gate, gate, has_input_offset, participant)
        ->Arg(kElementCounts[0])
        ->Arg(kElementCounts[1])
        ->Unit(benchmark::kMicrosecond);
  }
}

bool register_gates() {
  TWINFER_CHECK(ring::restrict_instruction_set_from_environment().is_ok());
  benchmark::AddCustomContext("target", std::string(ring::get_active_target_name()));
  register_gate("requantize", create_requantize_gate({26, 12, 10, 26}), true);
  register_gate("rectify", create_rectify_gate(11, 11, InputOffset::kAbsent), false);
  register_gate("widening_rectify", create_rectify_gate(11, 26, InputOffset::kAbsent), false);
  register_gate("truncate", create_truncate_gate({11, 15}), true);
  register_gate("extend", create_extend_gate(11, 26, InputOffset::kAbsent), false);
  return true;
}

[[maybe_unused]] const bool kIsRegistered = register_gates();

}  // namespace
}  // namespace twinfer::protocol
