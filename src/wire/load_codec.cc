#include "wire/load_codec.h"

#include <algorithm>

namespace twinfer {

using std::chrono::microseconds;
using std::chrono::milliseconds;

namespace {

// Of all versions together, so that the message fits a hospital's header.
constexpr size_t kMaxEncodedDeadlineCount = 1024;
constexpr float kMaxGroupScanCount = 1e9F;

uint32_t encode_milliseconds(Duration duration) {
  return static_cast<uint32_t>(std::clamp<int64_t>(duration / milliseconds(1), 0, UINT32_MAX));
}

Result<admission::LateRequests> decode_late_requests(const wire::Demands::Demand& entry) {
  const bool is_count_valid = entry.group_scan_count() >= 0 && entry.group_scan_count() <= kMaxGroupScanCount;
  if (!is_count_valid || size_t(entry.deadlines_ms_size()) > admission::kMaxDeadlineGroupCount ||
      !std::ranges::is_sorted(entry.deadlines_ms())) {
    return make_error(ErrorCode::kProtocolViolation,
                      "a demand has {} deadlines for {} scans each; expected at most {} ascending ones for 0 to {}",
                      entry.deadlines_ms_size(), entry.group_scan_count(), admission::kMaxDeadlineGroupCount,
                      kMaxGroupScanCount);
  }
  admission::LateRequests requests{.group_scan_count = entry.group_scan_count(),
                                   .expiring_age = milliseconds(entry.expiring_age_ms())};
  for (const uint32_t deadline_ms : entry.deadlines_ms()) {
    requests.deadlines.emplace_back(milliseconds(deadline_ms));
  }
  if (requests.deadlines.empty() && (entry.is_expiring() || entry.is_due())) {  // Protocol 10.
    requests.deadlines.push_back(entry.is_expiring() ? Duration::zero() : admission::kMinBacklogAge / 2);
  }
  return requests;
}

}  // namespace

uint32_t encode_microseconds(Duration duration) {
  return static_cast<uint32_t>(std::clamp<int64_t>(duration / microseconds(1), 0, UINT32_MAX));
}

void encode_load(const admission::PairLoad& load, wire::VersionLoad& message) {
  message.set_target_us(encode_microseconds(load.target));
  message.set_idle_latency_us(encode_microseconds(load.idle_latency));
  message.set_is_profile_current(load.is_profile_current);
  message.set_penalty_us(encode_microseconds(load.penalty));
  message.set_delay_ratio_per_mille(static_cast<uint32_t>(std::min(1000 * load.delay_ratio, 1e9)));
  message.set_backlog_us(encode_microseconds(load.backlog));
  message.set_scan_time_us(encode_microseconds(load.scan_time));
  message.set_pool_deficit_per_mille(static_cast<uint32_t>(1000 * load.pool_deficit));
  message.set_slot_count(load.slot_count);
  message.set_spare_slot_count(load.spare_slot_count);
  message.set_scarcest_resource(static_cast<uint32_t>(load.scarcest_resource));
}

std::optional<admission::PairLoad> decode_load(const wire::LoadReport& report, ModelVersionId version_id) {
  const auto version = std::ranges::find(report.versions(), version_id.to_bytes(), &wire::VersionLoad::version_id);
  if (version == report.versions().end()) {
    return std::nullopt;
  }
  constexpr auto kLastResource = static_cast<uint32_t>(admission::Resource::kScanLimit);
  return admission::PairLoad{
      .target = microseconds(version->target_us()),
      .idle_latency = microseconds(version->idle_latency_us()),
      .is_profile_current = version->is_profile_current(),
      .penalty = microseconds(version->has_penalty_us() ? version->penalty_us() : report.penalty_us()),
      .delay_ratio = version->delay_ratio_per_mille() / 1000.0,
      .backlog = microseconds(version->backlog_us()),
      .scan_time = microseconds(version->scan_time_us()),
      .pool_deficit = std::min(version->pool_deficit_per_mille() / 1000.0, 1.0),
      .running_count = report.running_scan_count(),
      .slot_count = version->slot_count(),
      .spare_slot_count = version->spare_slot_count(),
      .scarcest_resource = static_cast<admission::Resource>(std::min(version->scarcest_resource(), kLastResource)),
      .token_count = report.token_count(),
      .offer_count = version->has_offer_count() ? version->offer_count() : admission::kUnlimitedOfferCount,
      .must_yield = version->must_yield(),
      .is_overloaded = version->is_overloaded()};
}

wire::Demands encode_demands(const admission::Demands& demands) {
  wire::Demands message;
  for (const auto& [version_id, demand] : demands) {
    wire::Demands::Demand& entry = *message.add_versions();
    entry.set_version_id(version_id.to_bytes());
    entry.set_priority(static_cast<uint32_t>(demand.priority));
    entry.set_age_ms(encode_milliseconds(demand.age));
    entry.set_is_expiring(demand.get_first_deadline() < admission::kDefaultLatencyTarget);
    entry.set_is_due(demand.get_first_deadline() < admission::kMinBacklogAge);
    const admission::LateRequests& requests = demand.late_requests;
    const size_t deadline_count = std::min(requests.deadlines.size(), kMaxEncodedDeadlineCount / demands.size());
    for (size_t index = 0; index < deadline_count; ++index) {
      entry.add_deadlines_ms(encode_milliseconds(requests.deadlines[index]));
    }
    entry.set_group_scan_count(static_cast<float>(requests.group_scan_count));
    entry.set_expiring_age_ms(encode_milliseconds(requests.expiring_age));
  }
  return message;
}

Result<admission::Demands> decode_demands(const wire::Demands& message) {
  admission::Demands demands;
  for (const wire::Demands::Demand& entry : message.versions()) {
    TWINFER_ASSIGN_OR_RETURN(const ModelVersionId version_id, ModelVersionId::parse_bytes(entry.version_id()));
    if (entry.priority() > static_cast<uint32_t>(admission::Priority::kBackfill)) {
      return make_error(ErrorCode::kProtocolViolation, "a demand has the unknown priority {}", entry.priority());
    }
    TWINFER_ASSIGN_OR_RETURN(admission::LateRequests late_requests, decode_late_requests(entry));
    demands[version_id] = {static_cast<admission::Priority>(entry.priority()), milliseconds(entry.age_ms()),
                           std::move(late_requests)};
  }
  return demands;
}

}  // namespace twinfer
