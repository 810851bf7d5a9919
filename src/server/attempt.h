// One attempt on one server, from the arrival of its share to its answer.
#pragma once

#include <memory>
#include <string>
#include <variant>

#include "admission/decision.h"
#include "base/buffer.h"
#include "client.pb.h"
#include "pipeline/phase_clock.h"
#include "server/context.h"

namespace twinfer::server {

// Where an attempt's answers go.
class AttemptClient {
 public:
  virtual ~AttemptClient() = default;

  virtual void send_update(const wire::AttemptUpdate& update, Buffer payload) = 0;
  // True if the client has cancelled the attempt or disconnected.
  virtual bool is_abandoned() const = 0;
  // True if the client has reported progress of the other share's upload since the last call.
  virtual bool take_upload_progress() = 0;
  // The attempt no longer counts against its hospital's queue.
  virtual void release_queue_quota() = 0;
};

struct AttemptRequest {
  AttemptId id;
  ModelVersionId version_id;
  std::string hospital_name;
  TimePoint arrival_time;
  admission::AttemptClass attempt_class;  // As the client states it.
  std::optional<uint64_t> share_checksum;
};

struct SeededShare {
  Seed seed;
  size_t element_count = 0;
};
// A seed is expanded only when its attempt is accepted.
using InputShare = std::variant<RingArray, SeededShare>;

inline constexpr Duration kDefaultRetryDelay = std::chrono::milliseconds(500);

// Sends exactly one final answer: if it has sent none at its destruction, a refusal or, after acceptance, a failure.
class Attempt {
 public:
  Attempt(ServerContext& server, AttemptRequest request, InputShare input_share, std::unique_ptr<AttemptClient> client)
      : server_(server),
        request_(std::move(request)),
        input_share_(std::move(input_share)),
        client_(std::move(client)) {}
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;
  ~Attempt();

  const AttemptRequest& get_request() const { return request_; }
  bool is_abandoned() const { return client_->is_abandoned(); }
  bool take_upload_progress() { return client_->take_upload_progress(); }
  // Returns false if the attempt was already marked.
  bool mark_withdrawn() { return !std::exchange(is_withdrawn_, true); }

  // For the metrics of the next refusal, if its error code does not imply the cause.
  void set_refusal_cause(RefusalCause cause) { refusal_cause_ = cause; }
  // A `retry_delay` of zero says that no retry can succeed. The share stays valid.
  void send_refusal(const Error& error, Duration retry_delay = kDefaultRetryDelay);
  // The attempt has its bundle, and waits for the ledgers.
  void record_admission() { admission_time_ = server_.loop.get_time(); }
  void record_evaluation(const pipeline::ScanPhases& phases) { evaluation_phases_ = phases; }
  // Returns the input share.
  RingArray send_acceptance();
  // Sends a failure, or before the acceptance a refusal, and no later answer. A refused share is overwritten, so a scan
  // that the partner still starts runs on public values instead.
  void abort_attempt(const Error& error);
  // Sends a failure instead unless `is_output_intact` and the input share had its checksum.
  void send_output(BundleId bundle_id, const RingArray& output_share, const std::string& canary_key,
                   bool is_output_intact);

 private:
  void send_failure(const Error& error);
  void report_phases(BundleId bundle_id) const;
  void send_update(wire::AttemptUpdate update, prometheus::Counter& counter, Buffer payload = {});

  ServerContext& server_;
  AttemptRequest request_;
  InputShare input_share_;
  std::unique_ptr<AttemptClient> client_;
  TimePoint admission_time_ = request_.arrival_time;
  std::optional<TimePoint> acceptance_time_;
  pipeline::ScanPhases evaluation_phases_;
  std::optional<RefusalCause> refusal_cause_;
  bool is_input_intact_ = true;
  bool is_answered_ = false;
  bool is_withdrawn_ = false;
};

}  // namespace twinfer::server
