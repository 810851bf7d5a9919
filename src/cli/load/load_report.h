// What happened to each request of `twinfer load`: verification, the history and the summary.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "cli/load/load_models.h"
#include "client/client.h"

namespace twinfer::cli {

// Times count from the start of the run.
struct RequestRecord {
  ScheduledRequest scheduled;
  double submission_time_s = 0;
  double completion_time_s = 0;
  TimePoint scheduled_time;
  const LoadModel* model = nullptr;          // Null if the request ended before it was bound to a version.
  std::optional<client::Response> response;  // Absent while unanswered.
  bool uses_gateway = false;
  bool is_mismatch = false;

  bool has_succeeded() const { return response && response->result.is_ok(); }
  double get_latency_s() const { return completion_time_s - scheduled.time_s; }
};

// Evaluates the reference for every result on all cores, and sets `is_mismatch`.
void verify_results(std::vector<RequestRecord>& records);

nlohmann::ordered_json describe_record(const RequestRecord& record, const std::string& scan, double start_unix_time_s);

// The throughput divides by the later of `duration_s` and the last result.
nlohmann::ordered_json summarize_records(const std::vector<RequestRecord>& records, double duration_s);

}  // namespace twinfer::cli
