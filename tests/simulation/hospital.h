// A hospital that drives the production client, and compares each response with the plaintext evaluation.
#pragma once

#include "client/client.h"
#include "simulation/vendor.h"

namespace twinfer::simulation {

struct RequestRecord {
  TimePoint submission_time;
  std::optional<TimePoint> response_time;
  client::RequestStatus status = client::RequestStatus::kFailed;
  ModelVersionId version_id;
  uint32_t attempt_count = 0;
  size_t accepted_attempt_count = 0;
  std::optional<client::PairId> pair_id;
  std::string error_message;
  std::optional<Duration> retry_delay;
  bool is_wrong = false;
  bool is_out_of_range = false;
};

class Hospital {
 public:
  Hospital(Environment& environment, const std::string& name, const Vendor& vendor,
           const std::vector<config::PairEntry>& pairs, bool counts_usage = false);

  // Submits a scan for the active version. Every fourth scan is the same, so that a reused mask repeats on the wire.
  // Without a `priority`, it draws one.
  void submit_scan(Duration deadline, std::optional<admission::Priority> priority = {});
  void submit_model_scan(const std::string& model_name, Duration deadline, std::optional<admission::Priority> priority);
  // Returns whether a scan that was submitted since `start_time` has a result of the latest version. If not, submits
  // one unless one is open.
  bool probe_service(TimePoint start_time);

  const std::string& get_name() const { return name_; }
  client::Client& get_client() { return *client_; }
  ProcessLoop& get_loop() { return process_.loop; }
  const std::deque<RequestRecord>& get_history() const { return history_; }
  size_t get_open_request_count() const { return open_request_count_; }

 private:
  void submit_request(RequestRecord& record, const client::VersionResult& resolved, Duration deadline,
                      std::optional<admission::Priority> priority);
  void finish_request(RequestRecord& record);

  Environment& environment_;
  std::string name_;
  const Vendor& vendor_;
  Process process_;
  identity::testing::FakeSignatureVerifier verifier_;
  std::unique_ptr<client::Client> client_;
  std::deque<RequestRecord> history_;
  size_t open_request_count_ = 0;
};

}  // namespace twinfer::simulation
