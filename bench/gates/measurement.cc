#include "measurement.h"

#include <fmt/core.h>

#include <ctime>
#include <limits>
#include <numeric>

#include "protocol/testing/gate_runner.h"

namespace twinfer::protocol {
namespace {

constexpr int kRepetitionCount = 9;
constexpr size_t kTileBlockCount = 16;

template <typename Body>
double measure_shortest_ms(const Body& body) {
  std::clock_t shortest = std::numeric_limits<std::clock_t>::max();
  for (int repetition = 0; repetition < kRepetitionCount; ++repetition) {
    const std::clock_t start_time = std::clock();
    body();
    shortest = std::min(shortest, std::clock() - start_time);
  }
  return 1000.0 * static_cast<double>(shortest) / CLOCKS_PER_SEC;
}

struct Totals {
  size_t flight_count = 0;
  double online_bits = 0;
  double dealer_bits = 0;
  double party_ms = 0;  // The mean of the two parties.
  double dealer_ms = 0;
};

void add_use(const GateUse& use, Totals& totals) {
  const GateCost& cost = use.gate->get_cost();
  const std::vector<unsigned>& flights = cost.online_bits_per_flight;
  totals.flight_count += use.is_parallel ? 0 : flights.size();
  totals.online_bits += use.element_count * std::accumulate(flights.begin(), flights.end(), 0.0);
  totals.dealer_bits += use.element_count * (cost.dealer_bits + use.extra_dealer_bits);

  testing::GateRunner runner(*use.gate, std::vector<int64_t>(use.element_count * use.input_count), 32,
                             {.has_input_offset = use.input_offset != InputOffset::kAbsent,
                              .input_count = use.input_count,
                              .dealer_tile_block_count = kTileBlockCount,
                              .party_tile_block_counts = {kTileBlockCount, kTileBlockCount}});
  totals.dealer_ms += measure_shortest_ms([&] { runner.deal_corrections(); });
  totals.party_ms += 0.5 * measure_shortest_ms([&] {
                       for (size_t round_index = 0; round_index <= flights.size(); ++round_index) {
                         runner.evaluate_round(0, round_index);
                         runner.evaluate_round(1, round_index);
                       }
                     });
}

}  // namespace

void print_table_header(const std::string& title) {
  fmt::print(
      "\n| {} | Flights | Online MB | Dealer MB | Server ms | Dealer ms | Online bits | Dealer bits | Server ns | "
      "Dealer ns |\n|---|---|---|---|---|---|---|---|---|---|\n",
      title);
}

void print_table_row(const std::string& name, const std::vector<GateUse>& uses, size_t element_count) {
  Totals totals;
  for (const GateUse& use : uses) {
    add_use(use, totals);
  }
  const auto count = static_cast<double>(element_count);
  fmt::print("| {} | {} | {:.2f} | {:.1f} | {:.1f} | {:.1f} | {:.1f} | {:.0f} | {:.1f} | {:.1f} |\n", name,
             totals.flight_count, totals.online_bits / 8e6, totals.dealer_bits / 8e6, totals.party_ms, totals.dealer_ms,
             totals.online_bits / count, totals.dealer_bits / count, totals.party_ms * 1e6 / count,
             totals.dealer_ms * 1e6 / count);
}

}  // namespace twinfer::protocol
