#include "cli/load/load_report.h"

#include <algorithm>

#include "base/worker_pool.h"
#include "cli/hospital_runtime.h"
#include "cli/load/gateway_upload.h"
#include "cli/scan_output.h"
#include "model/scan_input.h"

namespace twinfer::cli {
namespace {

// The nearest-rank percentile of `request_count` requests, in which each one without a latency ranks last.
nlohmann::ordered_json get_percentile(const std::vector<double>& sorted_latencies_s, size_t request_count,
                                      size_t percent) {
  const size_t rank = (request_count * percent + 99) / 100;
  if (rank == 0 || rank > sorted_latencies_s.size()) {
    return nullptr;
  }
  return sorted_latencies_s[rank - 1];
}

Result<model::Evaluation> evaluate_reference(const RequestRecord& record, imaging::DecoderPool& decoders) {
  const LoadModel& model = *record.model;
  if (!record.uses_gateway) {
    return model.evaluator.evaluate_with_clamp_count(model.create_input(record.scheduled.scan_index));
  }
  TWINFER_ASSIGN_OR_RETURN(const std::string file, create_upload(model, record.scheduled.scan_index));
  TWINFER_ASSIGN_OR_RETURN(const RingArray input, model::prepare_scan(decoders, model.compiled.manifest, file));
  return model.evaluator.evaluate_with_clamp_count(input);
}

// Times count from the request's scheduled time.
nlohmann::ordered_json describe_attempt(const client::AttemptSummary& attempt, TimePoint scheduled_time) {
  nlohmann::ordered_json description = {{"pair", attempt.pair_id},
                                        {"start_s", to_seconds(attempt.start_time - scheduled_time)}};
  if (attempt.acceptance_time) {
    description["acceptance_s"] = to_seconds(*attempt.acceptance_time - scheduled_time);
  }
  description["end_s"] = to_seconds(attempt.end_time - scheduled_time);
  if (!attempt.status.is_ok()) {
    description["error"] = attempt.status.get_error().message;
  }
  return description;
}

}  // namespace

void verify_results(std::vector<RequestRecord>& records) {
  imaging::DecoderPool decoders({.process_count = get_available_core_count()});
  run_in_parallel(records.size(), [&](size_t index) {
    RequestRecord& record = records[index];
    if (record.response && record.response->result.is_ok()) {
      const auto expected = evaluate_reference(record, decoders);
      record.is_mismatch = !expected.is_ok() || !client::matches_evaluation(*record.response->result, *expected);
    }
  });
}

nlohmann::ordered_json describe_record(const RequestRecord& record, const std::string& scan, double start_unix_time_s) {
  nlohmann::ordered_json line = {{"time_s", record.scheduled.time_s},
                                 {"hospital", record.scheduled.hospital},
                                 {"scan_index", record.scheduled.scan_index},
                                 {"model", record.scheduled.model},
                                 {"scan", scan},
                                 {"status", "unanswered"}};
  if (record.response) {
    const client::Response& response = *record.response;
    const model::Manifest no_manifest;
    line.update(describe_response(scan, record.model ? record.model->compiled.manifest : no_manifest, response,
                                  from_seconds(record.get_latency_s())));
    if (!record.model) {
      line["model_version"] = nullptr;
    }
    line["attempt_count"] = response.attempt_count;
    for (const client::AttemptSummary& attempt : response.attempts) {
      line["attempts"].push_back(describe_attempt(attempt, record.scheduled_time));
    }
    line["pair"] = response.pair_id ? nlohmann::ordered_json(*response.pair_id) : nullptr;
    if (response.result.is_ok()) {
      line["bundle_id"] =
          record.uses_gateway ? nlohmann::ordered_json() : nlohmann::ordered_json(response.result->bundle_id.to_hex());
      line["matches_reference"] = !record.is_mismatch;
    }
    line["completion_unix_time_s"] = start_unix_time_s + record.completion_time_s;
  }
  line["submission_unix_time_s"] = start_unix_time_s + record.submission_time_s;
  return line;
}

nlohmann::ordered_json summarize_records(const std::vector<RequestRecord>& records, double duration_s) {
  const auto count_status = [&](client::RequestStatus status) {
    return std::ranges::count_if(
        records, [&](const RequestRecord& record) { return record.response && record.response->status == status; });
  };
  std::vector<double> latencies_s;
  double max_submission_lag_s = 0;
  size_t retried_count = 0;
  for (const RequestRecord& record : records) {
    max_submission_lag_s = std::max(max_submission_lag_s, record.submission_time_s - record.scheduled.time_s);
    retried_count += record.response && record.response->attempt_count > 1 ? 1 : 0;
    if (record.has_succeeded() && !record.is_mismatch) {
      latencies_s.push_back(record.get_latency_s());
      duration_s = std::max(duration_s, record.completion_time_s);
    }
  }
  std::ranges::sort(latencies_s);
  return {{"submitted_count", records.size()},
          {"succeeded_count", count_status(client::RequestStatus::kSucceeded)},
          {"failed_count", count_status(client::RequestStatus::kFailed)},
          {"refused_count", count_status(client::RequestStatus::kRefused)},
          {"unanswered_count", std::ranges::count_if(records, [](const auto& record) { return !record.response; })},
          {"mismatch_count", std::ranges::count(records, true, &RequestRecord::is_mismatch)},
          {"retried_count", retried_count},
          {"throughput_scans_per_s", latencies_s.empty() ? 0.0 : latencies_s.size() / duration_s},
          {"latency_p50_s", get_percentile(latencies_s, records.size(), 50)},
          {"latency_p99_s", get_percentile(latencies_s, records.size(), 99)},
          {"max_submission_lag_s", max_submission_lag_s}};
}

}  // namespace twinfer::cli
