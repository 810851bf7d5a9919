// The phases without faults, in which publications and several models compete for the servers' memory.
#include "simulation/simulation.h"

namespace twinfer::simulation {
namespace {

using namespace std::chrono_literals;

// An activation waits for bundles for at most 30 s.
constexpr Duration kPublicationTimeout = 40s;
constexpr Duration kProgressDeadline = 30s;
constexpr size_t kFloodRequestCount = 6;

// Keeps kFloodRequestCount requests open until `token` expires.
void run_flood(EventLoop& loop, Hospital& hospital, admission::Priority priority, const std::weak_ptr<void>& token) {
  if (token.expired()) {
    return;
  }
  while (hospital.get_open_request_count() < kFloodRequestCount) {
    hospital.submit_scan(10s, priority);
  }
  loop.post_after(200ms, [&loop, &hospital, priority, token] { run_flood(loop, hospital, priority, token); });
}

}  // namespace

bool Simulation::wait_for_publication(const std::function<void(Callback<void(bool)>)>& start_publication) {
  const auto is_stored = std::make_shared<std::optional<bool>>();
  start_publication([is_stored](bool value) { *is_stored = value; });
  if (!run_until([&] { return is_stored->has_value(); }, kPublicationTimeout)) {
    environment_.checker.report_violation(promise::kRecovery, "a publication did not finish");
  }
  return is_stored->value_or(false);
}

bool Simulation::publish_model(const std::string& name, ModelKind kind, bool must_activate) {
  return wait_for_publication([&](Callback<void(bool)> on_done) {
    vendor_.publish_other_model(name, kind, must_activate, std::move(on_done));
  });
}

void Simulation::check_oversized_version() {
  if (wait_for_publication(
          [this](Callback<void(bool)> on_done) { vendor_.publish_oversized_version(std::move(on_done)); })) {
    environment_.checker.report_violation(promise::kBoundedMemory, "the servers stored a version that does not fit");
  }
  if (vendor_.has_version()) {
    check_progress({vendor_.get_latest_version().get_description().manifest.name});
  }
}

void Simulation::restart_servers(const Contention& contention) {
  check_peak_memory();
  for (size_t index = 0; index < cluster_.get_servers().size(); ++index) {
    config::ServerConfig& config = cluster_.get_servers()[index].config;
    config.node.memory_limit_bytes = contention.memory_limit_bytes[index % 2];
    config.node.worker_thread_count = contention.worker_thread_counts[index % 2];
    config.session_timeout = contention.session_timeouts[index % 2];
    cluster_.kill_server(index, DiskLoss::kNone);
    cluster_.start_server(index);
  }
  run_for(3s);
}

// Each pair has one of the last hospitals to itself.
void Simulation::check_progress(const std::vector<std::string>& model_names) {
  std::vector<const RequestRecord*> records;
  for (size_t index = hospitals_.size() - scenario_.pair_count; index < hospitals_.size(); ++index) {
    for (const std::string& name : model_names) {
      hospitals_[index].submit_model_scan(name, kProgressDeadline, admission::Priority::kLive);
      records.push_back(&hospitals_[index].get_history().back());
    }
  }
  for (const RequestRecord* record : records) {
    run_until([record] { return record->response_time.has_value(); }, 2 * kProgressDeadline);
    if (record->status != client::RequestStatus::kSucceeded) {
      environment_.checker.report_violation(
          promise::kProgress,
          fmt::format("version {} has no result: {}", record->version_id.to_hex(), record->error_message));
    }
  }
}

void Simulation::check_contention(const Contention& contention) {
  restart_servers(contention);
  std::vector model_names{vendor_.get_latest_version().get_description().manifest.name};
  check_progress(model_names);
  const auto count_sessions = [this] {
    size_t session_count = 0;
    for (const ServerNode& node : cluster_.get_servers()) {
      session_count += node.ledger->get_watermarks()->size();
    }
    return session_count;
  };
  const size_t initial_session_count = count_sessions();

  for (const ModelKind kind : contention.active_model_kinds) {
    if (const std::string name = fmt::format("active{}", model_names.size()); publish_model(name, kind, true)) {
      model_names.push_back(name);
    }
  }
  check_progress(model_names);
  for (size_t count = 0;
       count < contention.inactive_version_count && publish_model("inactive", ModelKind::kTiny, false);) {
    ++count;
  }
  auto flood_token = std::make_shared<bool>();
  if (contention.flood_priority) {
    run_flood(environment_.loop, hospitals_.front(), *contention.flood_priority, flood_token);
    run_for(2s);
  }
  check_progress(model_names);
  flood_token.reset();
  check_quiescence();
  if (count_sessions() != initial_session_count) {
    environment_.checker.report_violation(promise::kIsolation, "a session ended without a fault");
  }
}

}  // namespace twinfer::simulation
