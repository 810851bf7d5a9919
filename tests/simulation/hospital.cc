#include "simulation/hospital.h"

#include <spdlog/spdlog.h>

#include "model/testing/test_models.h"

namespace twinfer::simulation {
namespace {

Bytes view_words(std::span<const uint32_t> words) {
  return {reinterpret_cast<const uint8_t*>(words.data()), words.size_bytes()};
}

}  // namespace

Hospital::Hospital(Environment& environment, const std::string& name, const Vendor& vendor,
                   const std::vector<config::PairEntry>& pairs, bool counts_usage)
    : environment_(environment),
      name_(name),
      vendor_(vendor),
      process_(environment, {identity::Role::kHospital, name, name}),
      client_(*client::Client::create(process_.loop, process_.network, process_.random, verifier_, pairs,
                                      {.get_day = counts_usage ? usage::get_current_day : +[] { return 0U; }})) {}

void Hospital::submit_scan(Duration deadline, std::optional<admission::Priority> priority) {
  submit_model_scan(vendor_.get_latest_version().get_description().manifest.name, deadline, priority);
}

void Hospital::submit_model_scan(const std::string& model_name, Duration deadline,
                                 std::optional<admission::Priority> priority) {
  RequestRecord& record = history_.emplace_back(RequestRecord{.submission_time = environment_.loop.get_time()});
  ++open_request_count_;
  process_.loop.post([this, &record, model_name, deadline, priority] {
    client_->resolve_model(model_name, std::nullopt,
                           [this, &record, deadline, priority](const client::VersionResult& resolved) {
                             submit_request(record, resolved, deadline, priority);
                           });
  });
}

bool Hospital::probe_service(TimePoint start_time) {
  bool has_open_probe = false;
  for (auto record = history_.rbegin(); record != history_.rend() && record->submission_time >= start_time; ++record) {
    if (record->status == client::RequestStatus::kSucceeded &&
        record->version_id == vendor_.get_latest_version().get_description().id) {
      return true;
    }
    has_open_probe |= !record->response_time;
  }
  if (!has_open_probe) {
    submit_scan(std::chrono::seconds(1));
  }
  return false;
}

void Hospital::submit_request(RequestRecord& record, const client::VersionResult& resolved, Duration deadline,
                              std::optional<admission::Priority> priority) {
  if (!resolved.is_ok()) {
    record.error_message = resolved.get_error().message;
    finish_request(record);
    return;
  }
  record.version_id = (*resolved)->id;
  const Version* version = vendor_.find_version(record.version_id);
  TWINFER_CHECK(version != nullptr);
  Generator& generator = environment_.generator;
  RingArray input = model::testing::generate_input((*resolved)->manifest.program,
                                                   generator.draw_event(25) ? 0 : generator.draw_seed());
  model::Evaluation expected = *version->evaluator.evaluate_with_clamp_count(input);
  const std::vector<int64_t>& expected_logits = expected.logits_fixed_point;
  environment_.checker.add_plaintext(view_words(input));
  environment_.checker.add_plaintext(view_words(std::vector<uint32_t>(expected_logits.begin(), expected_logits.end())));

  auto on_done = [this, &record, expected = std::move(expected)](const client::Response& response) {
    record.status = response.status;
    record.pair_id = response.pair_id;
    record.retry_delay = response.retry_delay;
    record.attempt_count = response.attempt_count;
    record.accepted_attempt_count = std::ranges::count_if(
        response.attempts, [](const auto& attempt) { return attempt.acceptance_time.has_value(); });
    record.is_wrong = response.result.is_ok() && !client::matches_evaluation(*response.result, expected);
    record.is_out_of_range = response.result.is_ok() && response.result->is_out_of_range;
    if (response.version_id != record.version_id) {
      environment_.checker.report_violation(promise::kOneVersion, "the response names another version");
    } else if (record.is_wrong && environment_.expects_exact_results) {
      environment_.checker.report_violation(promise::kExact, "the logits differ from the plaintext evaluation");
    } else if (!response.result.is_ok()) {
      record.error_message = response.result.get_error().message;
    }
    finish_request(record);
  };
  const auto drawn_priority = generator.draw_element(
      {admission::Priority::kLive, admission::Priority::kUrgent, admission::Priority::kBackfill});
  client_->submit_request({*resolved, std::move(input), deadline, priority.value_or(drawn_priority)},
                          std::move(on_done));
}

void Hospital::finish_request(RequestRecord& record) {
  if (std::exchange(record.response_time, environment_.loop.get_time())) {
    environment_.checker.report_violation(promise::kAnswered, "a request is answered twice");
  }
  --open_request_count_;
  spdlog::debug("{}: request from {:.3f} s to {:.3f} s, {} attempts: {}", name_,
                to_seconds(record.submission_time.time_since_epoch()),
                to_seconds(environment_.loop.get_time().time_since_epoch()), record.attempt_count,
                record.error_message.empty() ? "exact" : record.error_message);
}

}  // namespace twinfer::simulation
