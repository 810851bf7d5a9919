#include "simulation/scenario.h"

#include "simulation/process.h"
#include "simulation/second_model_seeds.h"

namespace twinfer::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::array<std::string_view, kFaultKindCount> kFaultNames = {
    "server pause",     "server crash",     "pair crash",   "server drain",      "disk full",
    "sync failure",     "disk stall",       "worker stall", "one-way partition", "server isolation",
    "connection reset", "dealer crash",     "dealer pause", "dealer partition",  "supply outage",
    "client pause",     "client partition", "overload",     "malformed client"};
// What a configuration file gets at the default link rate.
constexpr size_t kDefaultConnectionCount = 125;
constexpr std::array kDiskLossNames = {"none", "unsynced writes", "old disk", "empty disk"};
constexpr std::array kModelNames = {"tiny", "residual", "random", "large residual", "scaled ResNet-18"};

config::ServerConfig generate_server_config(Generator& generator) {
  config::ServerConfig config;
  if (generator.draw_event(30)) {
    config.overlaps = {generator.draw_event(50), generator.draw_event(50), generator.draw_event(50)};
  }
  config.node.memory_limit_bytes = generator.draw_element<size_t>({2, 4, 16, 256}) << 20;
  config.tile_element_count = generator.draw_element<size_t>({1, 65536});
  config.max_batch_scan_count = generator.draw_element<size_t>({1, 2, 4});
  config.scans_per_weight_mask = generator.draw_element<size_t>({1, 1, 2, 3, 9, 4096, 4096});
  config.peer_connection_count = generator.draw_element<size_t>({1, 2, 4});
  config.pool_bundle_count = generator.draw_element<size_t>({1, 2, 4});
  config.max_running_scan_count = generator.draw_element<size_t>({1, 4, 64});
  config.max_queued_scans_per_hospital = generator.draw_element<size_t>({4, 64});
  return config;
}

Fault generate_fault(Generator& generator, const Scenario& scenario) {
  Fault fault;
  fault.kind = generator.draw_event(20) ? FaultKind::kServerCrash
                                        : static_cast<FaultKind>(generator.draw_index(kFaultKindCount));
  // Without dealers, the partner's workers are the supply.
  if (scenario.dealer_count == 0 && fault.kind >= FaultKind::kDealerCrash && fault.kind <= FaultKind::kSupplyOutage) {
    fault.kind =
        generator.draw_element({FaultKind::kServerCrash, FaultKind::kWorkerStall, FaultKind::kConnectionReset});
  }
  fault.start_time = generator.draw_duration(scenario.load_duration);
  fault.step_count = generator.draw_index(40);
  // On both sides of the silence, stall, session and disconnection timeouts.
  fault.duration = generator.draw_duration(generator.draw_element<Duration>({50ms, 700ms, 700ms, 2s, 7s, 13s}));
  fault.server_index = generator.draw_index(generator.draw_event(50) ? 2 : 2 * scenario.pair_count);
  fault.other_index = generator.draw_index(12);
  fault.disk_loss = static_cast<DiskLoss>(generator.draw_index(kDiskLossNames.size()));
  fault.stalls_connections = fault.kind == FaultKind::kOneWayPartition && fault.other_index % 4 != 0;
  return fault;
}

Contention generate_contention(Generator& generator, const Scenario& scenario) {
  Contention contention;
  for (size_t party_index = 0; party_index < 2; ++party_index) {
    contention.memory_limit_bytes[party_index] =
        scenario.server.node.memory_limit_bytes / 4 * generator.draw_element<size_t>({4, 4, 5});
    contention.session_timeouts[party_index] = generator.draw_element<Duration>({2s, 5s, 15s});
    contention.worker_thread_counts[party_index] = generator.draw_element<size_t>({1, scenario.worker_thread_count});
  }
  contention.active_model_kinds.resize(generator.draw_index(3));
  for (ModelKind& kind : contention.active_model_kinds) {
    kind = generator.draw_element({ModelKind::kTiny, scenario.model_kind});
  }
  contention.inactive_version_count =
      scenario.server.node.memory_limit_bytes <= 4 << 20 ? 200 : generator.draw_index(3);
  if (generator.draw_event(70)) {
    contention.flood_priority = generator.draw_element({admission::Priority::kLive, admission::Priority::kBackfill});
  }
  return contention;
}

}  // namespace

Scenario generate_scenario(uint64_t seed) {
  Generator generator(~seed);
  Scenario scenario;
  scenario.seed = seed;
  scenario.pair_count = generator.draw_element<size_t>({1, 1, 1, 2, 2, 3});
  scenario.dealer_count = generator.draw_element<size_t>({1, 2, 2, 3});
  scenario.dealer_count *= 1 - seed % 2;
  scenario.hospital_count = generator.draw_element<size_t>({1, 2, 3});
  if (generator.draw_event(15)) {
    scenario.model_kind = generator.draw_element({ModelKind::kResidual, ModelKind::kRandom});
  }
  scenario.server = generate_server_config(generator);
  scenario.server.pool_triple_count = seed / 2 % 3 * scenario.server.pool_bundle_count;
  if (seed / 6 % 10 == 3) {  // Not drawn, so that each seed keeps its other values.
    scenario.server.peer_connection_count = kDefaultConnectionCount;
  }
  scenario.dealer_supply_bundles_per_s = generator.draw_element<double>({0, 0, 0, 10});

  scenario.peer_link = {.delay = generator.draw_element<Duration>({100us, 15ms, 15ms}),
                        .jitter = generator.draw_element<Duration>({0ms, 2ms, 30ms}),
                        .bandwidth_mbit_s = generator.draw_element<double>({0, 20})};
  scenario.other_links = {.delay = generator.draw_element<Duration>({100us, 10ms}),
                          .jitter = generator.draw_element<Duration>({0ms, 2ms, 30ms})};
  scenario.worker_thread_count = generator.draw_element<size_t>({1, 3});
  scenario.max_task_duration = generator.draw_element<Duration>({20us, 1ms});
  scenario.max_sync_duration = generator.draw_element<Duration>({1ms, 40ms});

  if (scenario.model_kind == ModelKind::kRandom) {  // Two of the largest ones need more than 2 MiB.
    scenario.server.node.memory_limit_bytes *= 2;
  }
  // A deep model takes seconds on the slow links. One scan at a time, the backlog alone would outlast 10 s.
  const bool is_serial = !scenario.server.overlaps.interleaving || scenario.server.max_running_scan_count == 1 ||
                         scenario.server.node.memory_limit_bytes <= 8 << 20;
  if (scenario.model_kind != ModelKind::kTiny && is_serial) {
    scenario.peer_link.delay /= 10;
    scenario.peer_link.jitter /= 10;
  }

  scenario.load_duration = generator.draw_element<Duration>({500ms, 2s, 5s});
  scenario.request_count = 2 + generator.draw_index(10);
  scenario.deadline = generator.draw_element<Duration>({1s, 3s, 10s});
  if (generator.draw_event(40)) {
    scenario.publish_time = generator.draw_duration(scenario.load_duration);
    scenario.retires_first_version = generator.draw_event(50);
    if (const auto entry = kSecondModelSeeds.find(seed); entry != kSecondModelSeeds.end()) {
      scenario.second_model_seed = entry->second;
    }
  }
  scenario.faults.resize(generator.draw_element<size_t>({0, 1, 1, 1, 2, 2, 3, 3, 4, 6}));
  for (Fault& fault : scenario.faults) {
    fault = generate_fault(generator, scenario);
  }
  if (generator.draw_event(5)) {
    scenario.contention = generate_contention(generator, scenario);
  } else if (scenario.server.node.memory_limit_bytes >= 256 << 20 && generator.draw_event(6)) {
    scenario.transfers = {.input_size = generator.draw_element<uint32_t>({64, 512, 704}),
                          .mask_size = generator.draw_element<uint32_t>({64, 512, 1088}),
                          .scan_count = generator.draw_element<size_t>({1, 3}),
                          .bandwidth_mbit_s = generator.draw_element<double>({2, 5, 20})};
  }
  return scenario;
}

std::string describe_scenario(const Scenario& scenario) {
  const config::ServerConfig& server = scenario.server;
  std::string text = fmt::format(
      "seed {}: {} pairs, {} dealers, {} hospitals, {} model, scans_per_weight_mask {}, pool_bundle_count {}, "
      "max_running_scan_count {}, memory limit {} KiB, supply limit {}/s, deadline {} s",
      scenario.seed, scenario.pair_count, scenario.dealer_count, scenario.hospital_count,
      kModelNames[static_cast<size_t>(scenario.model_kind)], server.scans_per_weight_mask, server.pool_bundle_count,
      server.max_running_scan_count, server.node.memory_limit_bytes >> 10, scenario.dealer_supply_bundles_per_s,
      to_seconds(scenario.deadline));
  if (scenario.publish_time) {
    text += fmt::format("\n  {:.3f} s: second version{}", to_seconds(*scenario.publish_time),
                        scenario.retires_first_version ? ", and retirement of the first" : "");
  }
  for (const Fault& fault : scenario.faults) {
    text += fmt::format("\n  {:.3f} s and {} steps: {} for {:.3f} s, server {}, other {}, disk loss: {}{}",
                        to_seconds(fault.start_time), fault.step_count, kFaultNames[static_cast<size_t>(fault.kind)],
                        to_seconds(fault.duration), fault.server_index, fault.other_index,
                        kDiskLossNames[static_cast<size_t>(fault.disk_loss)],
                        fault.stalls_connections ? ", stalled connections" : "");
  }
  if (const auto& contention = scenario.contention) {
    text += fmt::format(
        "\n  then: limits of {} and {} KiB, session timeouts of {} and {} s, {} more active models, up to {} inactive "
        "versions, {}",
        contention->memory_limit_bytes[0] >> 10, contention->memory_limit_bytes[1] >> 10,
        contention->session_timeouts[0] / 1s, contention->session_timeouts[1] / 1s,
        contention->active_model_kinds.size(), contention->inactive_version_count,
        contention->flood_priority ? "a flood" : "no flood");
  }
  if (const auto& transfers = scenario.transfers) {
    text += fmt::format("\n  then: {} scans of input size {} and mask size {} over {} Mbit/s", transfers->scan_count,
                        transfers->input_size, transfers->mask_size, transfers->bandwidth_mbit_s);
  }
  return text;
}

}  // namespace twinfer::simulation
