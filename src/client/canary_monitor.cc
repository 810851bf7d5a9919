#include "client/canary_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace twinfer::client {
namespace {

constexpr Duration kCanaryCheckInterval = std::chrono::milliseconds(100);
constexpr Duration kFirstCheckRetryDelay = std::chrono::seconds(1);
// Bounds the memory of a gateway that runs through many updates.
constexpr Duration kRetiredVersionIdleTimeout = std::chrono::hours(24);
// Canaries that could not be sent are made up only to this number.
constexpr double kMaxDueCanaryCount = 2;

}  // namespace

CanaryMonitor::CanaryMonitor(EventLoop& loop, Client& client, double fraction, Callback<void(PairId)> on_verdict)
    : loop_(loop),
      client_(client),
      fraction_(fraction),
      on_verdict_(std::move(on_verdict)),
      last_canary_time_(loop.get_time()) {
  if (fraction_ > 0) {
    client_.set_scan_listener([this](const auto& version, PairId pair_id) { record_scan(version, pair_id); });
    run_periodic_checks();
  }
}

bool CanaryMonitor::add_verdict(PairId pair_id, const PairVerdict& verdict) {
  const auto [entry, is_new] = verdicts_.try_emplace(pair_id, verdict);
  if (!is_new && entry->second.verdict >= verdict.verdict) {
    return false;
  }
  entry->second = verdict;
  if (verdict.verdict == CanaryVerdict::kMismatch) {
    spdlog::error(
        "not using pair {} until it is readmitted: its canary results for version {} do not match, and no "
        "majority of pairs decides",
        pair_id, verdict.version_id.to_hex());
  } else {
    spdlog::error("not using pair {} until it is readmitted: it failed the canary of version {}", pair_id,
                  verdict.version_id.to_hex());
    for (auto& [version_id, state] : versions_) {
      state.judge.remove_pair(pair_id);
    }
  }
  update_exclusions();
  return true;
}

void CanaryMonitor::require_first_checks(bool needs_comparison, std::set<PairId> compared_pair_ids) {
  if (fraction_ == 0) {
    return;
  }
  needs_comparison_ = needs_comparison;
  compared_pair_ids_ = std::move(compared_pair_ids);
  client_.set_checked_pairs(checked_pair_ids_.emplace());
  client_.set_submission_listener([this](const auto& version) { use_version(version); });
  // A request may have been submitted before.
  for (const auto& version : client_.list_requested_versions()) {
    use_version(version);
  }
}

void CanaryMonitor::update_checked_pairs(VersionState& state) {
  if (!checked_pair_ids_) {
    return;
  }
  const std::optional<CanaryBaseline> agreement = state.judge.find_baseline();
  const bool is_judged =
      std::ranges::none_of(state.pairs, [](const auto& pair) { return pair.second.has_open_canary; });
  const bool lacks_baseline =
      needs_comparison_ && !state.has_restored_baseline && client_.get_pair_pool().count_undrained_pairs() > 1;
  for (auto& [pair_id, pair] : state.pairs) {
    if (!pair.has_result || verdicts_.contains(pair_id) || checked_pair_ids_->contains(pair_id)) {
      continue;
    }
    const bool needs_second_pair = lacks_baseline && !compared_pair_ids_.contains(pair_id);
    if ((agreement && agreement->pair_ids.size() > 1) || ((agreement || is_judged) && !needs_second_pair)) {
      mark_checked(pair_id);
    } else if (is_judged && !std::exchange(pair.awaits_comparison, true)) {
      spdlog::error("{}", check_comparison(pair_id).get_error().message);
    }
  }
}

Status CanaryMonitor::check_comparison(PairId pair_id) const {
  const auto awaits_comparison = [pair_id](const auto& version) {
    const auto pair = version.second.pairs.find(pair_id);
    return pair != version.second.pairs.end() && pair->second.awaits_comparison;
  };
  if (checked_pair_ids_ && !checked_pair_ids_->contains(pair_id) && std::ranges::any_of(versions_, awaits_comparison)) {
    return make_error(ErrorCode::kUnavailable,
                      "the spool is restored, so pair {0} gets no scan until a second pair confirms its canary; if it "
                      "had no verdict, POST /v1/canaries/{0}/readmit",
                      pair_id);
  }
  return {};
}

void CanaryMonitor::mark_checked(PairId pair_id) {
  if (checked_pair_ids_ && checked_pair_ids_->insert(pair_id).second) {
    client_.set_checked_pairs(*checked_pair_ids_);
  }
}

void CanaryMonitor::readmit_pair(PairId pair_id) {
  if (!verdicts_.contains(pair_id)) {
    return;
  }
  spdlog::info("pair {} is readmitted", pair_id);
  // The earlier results of any pair with a verdict may predate the repair, and would fail this pair again.
  for (auto& [version_id, state] : versions_) {
    for (const auto& [judged_id, verdict] : verdicts_) {
      state.judge.remove_pair(judged_id);
      state.pairs[judged_id].needs_check = true;
      state.pairs[judged_id].has_result = false;
      state.pairs[judged_id].next_check_time = {};
    }
  }
  for (auto& [key, baseline] : restored_baselines_) {
    std::erase_if(baseline.pair_ids, [this](PairId id) { return verdicts_.contains(id); });
  }
  verdicts_.erase(pair_id);
  extra_canary_budget_ = kMaxExtraCanaryCount;
  update_exclusions();
}

CanaryBaselines CanaryMonitor::list_baselines() const {
  CanaryBaselines baselines = restored_baselines_;
  for (const auto& [version_id, state] : versions_) {
    // After a restart, an unchecked pair would otherwise pass by a comparison with itself.
    const auto is_checked = [this](PairId id) { return !checked_pair_ids_ || checked_pair_ids_->contains(id); };
    if (const auto baseline = state.judge.find_baseline();
        baseline && !state.baseline_key.empty() &&
        (baseline->pair_ids.empty() || std::ranges::any_of(baseline->pair_ids, is_checked))) {
      baselines[state.baseline_key] = *baseline;
    }
  }
  return baselines;
}

void CanaryMonitor::update_exclusions() {
  std::set<PairId> pair_ids;
  for (const auto& [pair_id, verdict] : verdicts_) {
    pair_ids.insert(pair_id);
  }
  client_.set_excluded_pairs(std::move(pair_ids));
}

CanaryMonitor::VersionState& CanaryMonitor::use_version(const std::shared_ptr<const model::ModelVersion>& version) {
  const auto [entry, is_new] = versions_.try_emplace(version->id, VersionState{version});
  if (is_new) {
    extra_canary_budget_ = kMaxExtraCanaryCount;
  }
  entry->second.last_scan_time = loop_.get_time();
  for (auto& [pair_id, pair] : entry->second.pairs) {
    pair.is_denied = false;
  }
  return entry->second;
}

void CanaryMonitor::record_scan(const std::shared_ptr<const model::ModelVersion>& version, PairId pair_id) {
  ++use_version(version).pairs[pair_id].unchecked_scan_count;
  due_canary_count_ = std::min(due_canary_count_ + fraction_, kMaxDueCanaryCount);
}

void CanaryMonitor::run_periodic_checks() {
  // A retired version still has the scans that were accepted before.
  std::erase_if(versions_, [&](const auto& entry) {
    return client_.is_retired(*entry.second.version) &&
           loop_.get_time() - entry.second.last_scan_time > kRetiredVersionIdleTimeout;
  });
  for (auto& [version_id, state] : versions_) {
    send_extra_canaries(state);
    update_checked_pairs(state);
  }
  if (due_canary_count_ >= 1 || loop_.get_time() - last_canary_time_ >= kMaxInterval) {
    send_regular_canary();
  }
  loop_.post_after(kCanaryCheckInterval, lifetime_.bind_callback([this] { run_periodic_checks(); }));
}

void CanaryMonitor::send_regular_canary() {
  VersionState* selected_state = nullptr;
  PairId selected_id = 0;
  size_t max_scan_count = 0;
  for (const PairChannel* channel : client_.get_pair_pool().get_channels()) {
    for (auto& [version_id, state] : versions_) {
      const PairState& pair = state.pairs[channel->get_pair().id];
      if (channel->is_ready() && !pair.has_open_canary && pair.unchecked_scan_count > max_scan_count) {
        selected_state = &state;
        selected_id = channel->get_pair().id;
        max_scan_count = pair.unchecked_scan_count;
      }
    }
  }
  if (selected_state != nullptr) {
    due_canary_count_ = std::max(due_canary_count_ - 1, 0.0);
    extra_canary_budget_ = std::min(extra_canary_budget_ + 1, kMaxExtraCanaryCount);
    send_canary(*selected_state, selected_id);
  }
}

void CanaryMonitor::send_extra_canaries(VersionState& state) {
  const TimePoint now = loop_.get_time();
  const bool needs_second_result = std::ranges::any_of(state.pairs, [this](const auto& pair) {
    return pair.second.awaits_comparison && !check_comparison(pair.first).is_ok();
  });
  for (const PairChannel* channel : client_.get_pair_pool().get_channels()) {
    PairState& pair = state.pairs[channel->get_pair().id];
    // A first check needs no budget, which only scans refill. It has one result per pair and version.
    const bool is_first_check =
        checked_pair_ids_ && !checked_pair_ids_->contains(channel->get_pair().id) && !pair.has_result;
    const bool is_host = client_.get_placements().is_host(channel->get_pair().id, *state.version);
    if (!channel->is_ready()) {
      pair.needs_check = true;  // A new session opens a new weight mask.
    } else if (pair.needs_check && !pair.has_open_canary && (!pair.is_denied || needs_second_result) &&
               now >= pair.next_check_time && (is_first_check || (extra_canary_budget_ > 0 && is_host)) &&
               now - state.last_scan_time <= kMaxInterval) {
      extra_canary_budget_ -= is_first_check ? 0 : 1;
      send_canary(state, channel->get_pair().id);
    }
  }
}

void CanaryMonitor::send_canary(VersionState& state, PairId pair_id) {
  Result<RingArray> input = model::create_canary_input(state.version->manifest);
  state.pairs[pair_id] = {.needs_check = false, .has_open_canary = input.is_ok()};
  last_canary_time_ = loop_.get_time();
  if (!input.is_ok()) {
    spdlog::error("cannot create the canary of version {}: {}", state.version->id.to_hex(), input.get_error().message);
    mark_checked(pair_id);
    return;
  }
  if (state.baseline_key.empty()) {
    // Another release may quantize the input differently. Before release 0.3.0, a result's digest lacked the
    // out-of-range bit, and this one the suffix. The results of a version with a commitment are compared as
    // commitments.
    const std::optional<model::Digest> commitment = model::find_canary_commitment(state.version->manifest, *input);
    const Bytes input_bytes(reinterpret_cast<const uint8_t*>(input->data()), input->size() * sizeof(uint32_t));
    state.baseline_key = fmt::format(
        "{:02x}", fmt::join(model::compute_digest({state.version->id.bytes, input_bytes,
                                                   model::view_as_bytes(commitment ? "commitment" : "logits and bit")}),
                            ""));
    CanaryBaseline& baseline = restored_baselines_[state.baseline_key];
    std::erase_if(baseline.pair_ids, [this](PairId id) { return verdicts_.contains(id); });
    state.judge = CanaryJudge(baseline, commitment);
    state.has_restored_baseline = !baseline.pair_ids.empty();
    restored_baselines_.erase(state.baseline_key);
  }
  ++sent_count_;
  client_.submit_request(
      {.version = state.version, .input = *std::move(input), .deadline = kDeadline, .pair_id = pair_id},
      lifetime_.bind_callback([this, pair_id](const Response& response) { handle_response(pair_id, response); }));
}

void CanaryMonitor::handle_response(PairId pair_id, const Response& response) {
  const auto entry = versions_.find(response.version_id);
  if (entry == versions_.end()) {
    return;
  }
  VersionState& state = entry->second;
  PairState& pair = state.pairs[pair_id];
  pair.has_open_canary = false;
  pair.has_result = response.result.is_ok();
  if (!response.result.is_ok()) {
    pair.needs_check = true;
    const bool holds_scans = checked_pair_ids_ && !checked_pair_ids_->contains(pair_id);
    pair.next_check_time = loop_.get_time() + (holds_scans ? kFirstCheckRetryDelay : kDeadline);
    if (holds_scans && response.result.get_error().code == ErrorCode::kPermissionDenied) {
      pair.is_denied = true;
      client_.deny_waiting_requests(response.version_id, pair_id, response.result.get_error());
    }
  } else if (state.judge.add_result(
                 pair_id, (state.judge.has_vendor_result() ? response.result->commitment : response.result->digest)
                              .value_or(model::Digest{}))) {
    extra_canary_budget_ = kMaxExtraCanaryCount;
    send_extra_canaries(state);
  }
  const size_t open_count =
      std::ranges::count_if(state.pairs, [](const auto& other) { return other.second.has_open_canary; });
  for (const auto& [judged_id, verdict] : state.judge.judge_pairs(open_count)) {
    if (add_verdict(judged_id, {verdict, response.version_id})) {
      on_verdict_(judged_id);
    }
  }
  update_checked_pairs(state);
}

}  // namespace twinfer::client
