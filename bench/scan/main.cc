// Times the arithmetic of whole scans on one thread: the dealer and both parties, without a network or a scheduler.
#include <fmt/core.h>

#include <ctime>
#include <map>

#include "../model_benchmark.h"
#include "base/buffer_cache.h"
#include "base/testing/seeded_random.h"
#include "model/testing/test_models.h"
#include "protocol/scan_evaluation.h"
#include "protocol/testing/dealing.h"
#include "protocol/testing/ideal_bundle.h"

namespace twinfer::protocol {
namespace {

constexpr size_t kScanCount = 15;
constexpr size_t kTileBlockCount = 64;

class TaskTimes {
 public:
  template <typename Body>
  void time_task(std::string_view group, std::string_view part, const Body& body) {
    const auto start_time = std::clock();
    body();
    const double duration_ms = 1000.0 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
    for (const std::string& name : {std::string(group), fmt::format("{}: {}", group, part)}) {
      Row& row = rows_[name];
      row.total_ms[scan_index_] += duration_ms;
      row.longest_ms[scan_index_] = std::max(row.longest_ms[scan_index_], duration_ms);
    }
  }

  void finish_scan() { ++scan_index_; }

  void print_table() {
    fmt::print(
        "\n| Per scan | Minimum ms | Median ms | Maximum ms | Longest task, median ms |\n|---|---|---|---|---|\n");
    for (auto& [name, row] : rows_) {
      std::ranges::sort(row.total_ms);
      std::ranges::sort(row.longest_ms);
      fmt::print("| {} | {:.1f} | {:.1f} | {:.1f} | {:.2f} |\n", name, row.total_ms.front(),
                 row.total_ms[kScanCount / 2], row.total_ms.back(), row.longest_ms[kScanCount / 2]);
    }
  }

 private:
  struct Row {
    std::array<double, kScanCount> total_ms{};
    std::array<double, kScanCount> longest_ms{};
  };

  std::map<std::string, Row> rows_;
  size_t scan_index_ = 0;
};

std::vector<ring::Range> list_tiles(size_t unit_count, size_t tile_unit_count) {
  std::vector<ring::Range> tiles;
  for (size_t begin = 0; begin < unit_count; begin += tile_unit_count) {
    tiles.push_back({begin, std::min(unit_count, begin + tile_unit_count)});
  }
  return tiles;
}

// Times the leader's side. The leader receives its own messages, which takes the same time as the partner's.
void time_weight_opening(const std::shared_ptr<const PartyModel>& model, const Seed& seed, TaskTimes& times) {
  constexpr std::string_view kGroup = "Server's fresh weight mask";
  auto weights = std::make_unique<OpenedWeights>(model, seed);
  const std::vector<WeightLayer>& layers = model->get_plan().weight_layers;
  for (size_t index = 0; index < layers.size(); ++index) {
    for (const ring::Range units : list_tiles(layers[index].unit_count, kTileBlockCount)) {
      Buffer message(units.get_size() * layers[index].message_bytes_per_unit);
      times.time_task(kGroup, "write", [&] { weights->write_message(index, units, message); });
      times.time_task(kGroup, "receive", [&] { weights->receive_message(index, units, message); });
    }
    times.time_task(kGroup, "receive", [&] { weights->finish_layer(index); });
  }
  times.time_task(kGroup, "wipe", [&] { weights.reset(); });
}

// The follower gets the corrections.
std::array<BundleHalf, 2> time_dealer(const std::shared_ptr<const Plan>& plan,
                                      std::shared_ptr<const DealerWeightMask> mask, std::string_view group,
                                      RandomSource& random, TaskTimes& times) {
  std::array<BundleHalf, 2> halves{BundleHalf{random.generate_seed()}, BundleHalf{random.generate_seed(), true}};
  auto generator =
      std::make_unique<BundleGenerator>(plan, std::move(mask), halves[0].seed, halves[1].seed, Party::kFollower);
  while (generator->has_next_chunk()) {
    times.time_task(group, "chunks", [&] { halves[1].chunks.push_back(generator->generate_next_chunk()); });
    // A dealer frees each chunk once it is sent, so the next one reuses its memory.
    halves[1].chunks.back() = Buffer::copy_from(halves[1].chunks.back());
  }
  times.time_task(group, "wipe", [&] { generator.reset(); });
  return halves;
}

std::string_view classify_stage(const Stage& stage) {
  if (stage.kind == StageKind::kConvolution) {
    return "convolutions";
  }
  return stage.name.find(" round ") != std::string::npos ? "gates" : "other";
}

void time_stages(const Plan& plan, const ByRole<ScanEvaluation*>& evaluations, TaskTimes& times) {
  const ByRole<std::string_view> names = plan.mode == Mode::kDealer
                                             ? ByRole<std::string_view>{"Seed only", "With corrections"}
                                             : ByRole<std::string_view>{"No dealer, role 0", "No dealer, role 1"};
  std::map<std::tuple<size_t, StageIndex, size_t>, Buffer> messages;  // By sender, stage and first unit.
  for (StageIndex index = 0; index < plan.stages.size(); ++index) {
    const Stage& stage = plan.stages[index];
    const size_t tile_unit_count = stage.kind == StageKind::kConvolution ? 1 : kTileBlockCount;
    for (size_t party = 0; party < 2; ++party) {
      for (const ring::Range units : list_tiles(stage.unit_count, tile_unit_count)) {
        times.time_task(names[party], classify_stage(stage), [&] {
          const Buffer received =
              stage.received_stage ? std::move(messages[{1 - party, *stage.received_stage, units.begin}]) : Buffer();
          Buffer& message = messages[{party, index, units.begin}];
          message = Buffer(units.get_size() * stage.message_bytes_per_unit[party]);
          evaluations[party]->run_stage(index, units, received, message);
        });
      }
    }
  }
}

// The leader has role 0. Role 0 stores constant pads once more, which times the transposition without the OTs.
ByRole<BundleHalf> time_pair_bundle(const Plan& plan, const DealerWeightMask& mask, RandomSource& random,
                                    TaskTimes& times) {
  constexpr std::string_view kGroup = "No dealer, filling a bundle";
  {
    BundleDraft draft(plan.pair_bundle, kRole0);
    const RingArray words = RingArray::create_zeroed(kMaxPadWordCount * ring::kBlockElementCount);
    for (const Role receiver_role : kRoles) {
      for (const ring::Range tile : list_tiles(plan.pair_bundle->count_ot_blocks(receiver_role), 1024)) {
        times.time_task(kGroup, "store pads", [&] {
          for (size_t index = tile.begin; index < tile.end; ++index) {
            receiver_role == kRole0
                ? draft.store_receiver_pads(index, std::span(words).first<ring::kBlockElementCount>(), words)
                : draft.store_sender_pads(index, words, words);
          }
        });
      }
    }
  }
  return testing::generate_ideal_bundle(plan, mask, kRole0, random);
}

void print_cost(std::string_view name, const Cost& cost) {
  fmt::print(
      "{}: {} flights; by role, {:.2f} and {:.2f} MB sent, {:.1f} and {:.1f} MB stored, {:.1f}M and {:.1f}M OTs\n",
      name, cost.flight_count, cost.sent_bytes[kRole0] / 1e6, cost.sent_bytes[kRole1] / 1e6,
      cost.bundle_bytes[kRole0] / 1e6, cost.bundle_bytes[kRole1] / 1e6, cost.ot_counts[kRole0] / 1e6,
      cost.ot_counts[kRole1] / 1e6);
}

Status measure_scans(const model::CompiledModel& model) {
  const model::Program& program = model.manifest.program;
  TWINFER_ASSIGN_OR_RETURN(const auto plan, create_plan(program));
  twinfer::testing::SeededRandom random(1);
  const testing::PartyModels models = testing::create_party_models(model, random);
  const testing::PartyModels pair_models = testing::create_party_models(model, random, Mode::kPair);
  print_cost("With a dealer", plan->cost);
  print_cost("No dealer", pair_models[0]->get_plan().cost);
  const std::array seeds{random.generate_seed(), random.generate_seed()};
  const auto weights = testing::open_weights(models, seeds);
  const auto pair_weights = testing::open_weights(pair_models, seeds);
  const auto mask = std::make_shared<const DealerWeightMask>(*plan, seeds[0], seeds[1], WeightUse::kRepeated);
  const RingArray input = model::testing::generate_input(program, 1);
  const testing::ScanResult expected = testing::evaluate_plaintext(model, input);

  get_buffer_cache().set_limits({.cached_bytes = SIZE_MAX});  // Only the first scan has page faults.
  TaskTimes times;
  const auto time_scan = [&](const testing::PartyModels& parties, const auto& party_weights,
                             ByRole<BundleHalf> halves) {
    std::array<RingArray, 2> shares = testing::share_values(input, random);
    const Seed range_key = random.generate_seed();
    ScanEvaluation leader(parties[0], party_weights[0], std::move(halves[0]), std::move(shares[0]), range_key);
    ScanEvaluation follower(parties[1], party_weights[1], std::move(halves[1]), std::move(shares[1]), range_key);
    time_stages(parties[0]->get_plan(), {&leader, &follower}, times);
    TWINFER_CHECK(testing::combine_outputs(program, leader.get_output_share(), follower.get_output_share()) ==
                  expected);
  };
  for (size_t scan_index = 0; scan_index < kScanCount; ++scan_index) {
    time_weight_opening(models[0], seeds[0], times);
    constexpr std::string_view kFreshGroup = "Dealer with a fresh weight mask";
    std::shared_ptr<const DealerWeightMask> fresh_mask;
    times.time_task(kFreshGroup, "start", [&] {
      fresh_mask = std::make_shared<const DealerWeightMask>(*plan, seeds[0], seeds[1], WeightUse::kOnce);
    });
    time_dealer(plan, std::move(fresh_mask), kFreshGroup, random, times);

    time_scan(models, weights, time_dealer(plan, mask, "Dealer with a cached weight mask", random, times));
    times.time_task("No dealer, planning with cached digits", "lower",
                    [&] { (void)create_plan(program, Mode::kPair); });
    time_scan(pair_models, pair_weights, time_pair_bundle(pair_models[0]->get_plan(), *mask, random, times));
    times.finish_scan();
  }
  times.print_table();
  return {};
}

}  // namespace
}  // namespace twinfer::protocol

int main(int argument_count, char** arguments) {
  return twinfer::run_model_benchmark(std::span(arguments, argument_count),
                                      "Times the arithmetic of the dealer and of both servers for a model.",
                                      twinfer::protocol::measure_scans);
}
