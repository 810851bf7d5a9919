// Two servers that speak proto/client.proto and evaluate in the clear, with injectable faults.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "client.pb.h"
#include "config/cluster_config.h"
#include "identity/testing/fake_signature.h"
#include "model/evaluator.h"
#include "model/lifecycle.h"
#include "model/testing/test_models.h"
#include "model/version.h"
#include "transport/testing/simulated_network.h"

namespace twinfer::client::testing {

struct FakeModel {
  std::shared_ptr<const model::ModelVersion> version;
  model::Evaluator evaluator;
  std::array<std::string, 2> canary_keys;
};

// A version of the model "tiny".
FakeModel create_fake_model(uint64_t seed);
FakeModel create_fake_model(uint64_t seed, const model::CompiledModel& compiled);

// The signer's name is `organisation`.
wire::SignedRecord sign_record(const model::ModelVersion& version, model::RecordKind kind, uint64_t sequence,
                               const std::string& organisation = "vendor");

class FakePair {
 public:
  struct ReceivedAttempt {
    wire::Attempt header;
    std::optional<size_t> seed_party_index;
    TimePoint time;
    std::array<std::vector<uint32_t>, 2> shares;
    std::array<transport::Connection*, 2> connections{};
  };

  // `models` outlives the pair. The last one that `activation_sequence` counts is active.
  FakePair(EventLoop& loop, transport::testing::SimulatedInternet& internet, uint32_t id,
           const std::vector<FakeModel>& models);

  const config::PairEntry& get_entry() const { return entry_; }

  Duration service_time = std::chrono::seconds(1);
  uint64_t activation_sequence = 1;
  uint32_t background_scan_count = 0;
  uint32_t bundle_count = 1000;
  Duration idle_latency{};
  Duration scan_time = std::chrono::milliseconds(1);  // The backlog per running scan.
  Duration penalty{};
  double delay_ratio = 0;
  double pool_deficit = 0;
  std::optional<Duration> remaining_time;  // Of every attempt.
  bool reports_lag = false;                // Of every attempt.
  bool is_ready = true;
  bool is_partner_silent = false;  // Also delays the outputs.
  bool drops_attempts = false;
  std::optional<wire::AttemptRefused> refusal;
  std::function<void(wire::OutputShare&, Buffer&)> corrupt_follower_output;
  std::function<void(const std::vector<uint32_t>& input, std::vector<int64_t>& logits)> edit_logits;
  std::optional<std::string> forged_description;

  std::map<std::string, ReceivedAttempt> attempts;
  bool has_demand = false;
  std::set<std::string> cancelled_attempt_ids;
  std::vector<model::LifecycleRecord> received_records;

 private:
  void accept_connection(size_t party_index, std::unique_ptr<transport::Connection> connection);
  void send_load_report(transport::Connection& connection) const;
  void report_load_periodically();
  void answer_query(transport::Connection& connection, const wire::ModelQuery& query) const;
  void handle_share(size_t party_index, transport::Connection& connection, const wire::Attempt& header, Bytes payload);
  void send_outputs(const ReceivedAttempt& attempt);

  EventLoop& loop_;
  const std::vector<FakeModel>& models_;
  config::PairEntry entry_;
  std::array<std::unique_ptr<transport::Network>, 2> networks_;
  std::array<std::unique_ptr<transport::Listener>, 2> listeners_;
  std::vector<std::unique_ptr<transport::Connection>> connections_;
  uint32_t running_scan_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinfer::client::testing
