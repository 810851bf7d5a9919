// A hospital that speaks proto/client.proto directly, never retries, and records each server's answers.
#pragma once

#include <map>
#include <optional>

#include "server/testing/pair_harness.h"

namespace twinfer::server::testing {

struct AttemptHistory {
  struct Answer {
    bool is_accepted = false;
    size_t final_update_count = 0;
    wire::AttemptUpdate final_update;
    std::vector<uint32_t> output_share;
    TimePoint time;
  };

  TimePoint submission_time;
  std::array<Answer, 2> answers;  // By party.

  bool is_answered() const { return answers[0].final_update_count > 0 && answers[1].final_update_count > 0; }
  bool has_outputs() const { return answers[0].final_update.has_output() && answers[1].final_update.has_output(); }
  Duration get_latency() const { return std::max(answers[0].time, answers[1].time) - submission_time; }
  // Requires has_outputs().
  std::vector<int64_t> get_logits(const model::Program& program) const;
};

class TestHospital {
 public:
  // Connects to both servers, which takes simulated time.
  TestHospital(PairHarness& harness, const std::string& name, identity::Role role = identity::Role::kHospital);

  void connect_to_server(Party party);
  transport::Connection& get_connection(Party party) { return *connections_[get_party_index(party)]; }
  void send_request(Party party, const wire::ClientRequest& request, Buffer payload = {});
  // Splits `input` afresh and sends the shares to `parties`.
  AttemptId submit_scan(ModelVersionId version_id, const RingArray& input,
                        const std::vector<Party>& parties = {Party::kLeader, Party::kFollower});

  const AttemptHistory& get_history(AttemptId attempt_id) const { return histories_.at(attempt_id); }
  const std::map<AttemptId, AttemptHistory>& get_histories() const { return histories_; }
  const wire::LoadReport& get_load(Party party) const { return loads_[get_party_index(party)]; }
  const wire::Error& get_connection_error(Party party) const { return connection_errors_[get_party_index(party)]; }
  // Runs the simulation until both servers have answered every attempt.
  bool wait_for_answers(Duration timeout = std::chrono::seconds(30));

 private:
  void handle_response(size_t party_index, const transport::Message& message);

  PairHarness& harness_;
  std::unique_ptr<transport::Network> network_;
  std::array<std::unique_ptr<transport::Connection>, 2> connections_;
  std::array<wire::LoadReport, 2> loads_;
  std::array<wire::Error, 2> connection_errors_;
  std::map<AttemptId, AttemptHistory> histories_;
  size_t final_update_count_ = 0;
};

}  // namespace twinfer::server::testing
