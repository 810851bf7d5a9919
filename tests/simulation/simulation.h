// One deterministic run of production servers, dealers, clients and a publisher. See docs/internals/reliability.md.
#pragma once

#include "simulation/cluster.h"
#include "simulation/hospital.h"
#include "simulation/malformed_client.h"

namespace twinfer::simulation {

struct Outcome {
  std::optional<std::string> violation;
  uint64_t transcript_hash = 0;
  WireCounters wire;
  size_t request_count = 0;
  size_t succeeded_count = 0;
  // From the end of the last fault until every pair has admitted and finished a scan.
  Duration recovery_time{};
  bool has_oversized_version = false;
  size_t peak_memory_bytes = 0;  // Of the server with the highest peak.
};

class Simulation {
 public:
  static constexpr Duration kRecoveryTimeout = std::chrono::seconds(10);

  // Starts the nodes, rolls out the first version and connects the hospitals.
  explicit Simulation(Scenario scenario);

  // Starts the scenario's load, and runs until its last fault has ended.
  void run_load();
  // Checks that the service recovers, and then that everything is answered and the ledgers agree.
  Outcome finish_run();

  // Publishes a further model. Returns false if the servers refuse it for lack of memory.
  bool publish_model(const std::string& name, ModelKind kind, bool must_activate);
  // Publishes and activates the model "large", whose shares have the sizes of `transfers`. Returns false if the servers
  // refuse it.
  bool publish_large_model(const Transfers& transfers);
  // Starts `fault` now, and schedules its end.
  void start_fault(const Fault& fault);
  // Runs until `condition` holds, a promise is violated or `timeout` has passed. Returns the condition.
  bool run_until(const std::function<bool()>& condition, Duration timeout);
  void run_for(Duration duration);

  Environment& get_environment() { return environment_; }
  Cluster& get_cluster() { return cluster_; }
  Vendor& get_vendor() { return vendor_; }
  Hospital& get_hospital(size_t index) { return hospitals_[index % hospitals_.size()]; }
  size_t count_replaced_disks() const { return replaced_disks_[0].size() + replaced_disks_[1].size(); }

 private:
  void schedule_request(Duration delay, size_t hospital_index);
  void set_fault_active(const Fault& fault, bool is_active);
  void set_server_fault_active(const Fault& fault, bool is_active);
  void set_dealer_fault_active(const Fault& fault, bool is_active);
  void set_client_fault_active(const Fault& fault, bool is_active);
  void set_server_running(size_t index, bool is_running, DiskLoss disk_loss);
  void drain_server(size_t index);
  Duration check_recovery();
  bool wait_for_publication(const std::function<void(Callback<void(bool)>)>& start_publication);
  void check_oversized_version();
  void restart_servers(const Contention& contention);
  // Each pair must return a result of each model.
  void check_progress(const std::vector<std::string>& model_names);
  void check_contention(const Contention& contention);
  // Each scan must get its result from one evaluation, or from two if TransferBudget::is_duplicate_cheap() can hold for
  // its shares on this link. Another hospital's scans must stay timely.
  void check_transfers(const Transfers& transfers);
  void check_quiescence();
  // Returns the highest peak of any server.
  size_t check_peak_memory();

  Scenario scenario_;
  size_t active_fault_count_ = 0;
  Environment environment_;
  Cluster cluster_;
  Vendor vendor_;
  std::deque<Hospital> hospitals_;
  std::list<MalformedClient> malformed_clients_;
  TimePoint load_end_time_;
  std::array<std::set<size_t>, 2> replaced_disks_;  // Server indices, by party.
};

Outcome run_scenario(const Scenario& scenario);

}  // namespace twinfer::simulation
