#include "admission/decision.h"

#include <algorithm>

#include "base/check.h"

namespace twinfer::admission {
namespace {

Decision decide_spare_admission(const PairLoad& load) {
  if (load.spare_slot_count == 0) {
    constexpr std::array kByResource{Decision::kNoBundle, Decision::kNoMemory, Decision::kScanLimit};
    return kByResource.at(static_cast<size_t>(load.scarcest_resource));
  }
  // The scan itself must fit too. On a slow link it counts as half of the limit, so that scans still overlap.
  const Duration limit = load.get_spare_backlog();
  if (load.backlog + std::min(load.scan_time, limit / 2) <= limit && load.offer_count > 0) {
    return Decision::kAdmitSpare;
  }
  return Decision::kBacklog;
}

}  // namespace

void PairLoad::set_resources(const ResourceLevels& levels) {
  std::array<std::pair<size_t, size_t>, std::tuple_size_v<ResourceLevels>> counts;  // Spare, then free.
  // The pair replaces this many scans before its next report, so a live scan gets their resources almost at once.
  // A few scans of a fast model may be a burst from the pool, which says nothing about the supply's rate.
  const auto turnover_count =
      !is_profile_current
          ? 0
          : static_cast<size_t>(running_count * kReportInterval / std::max(idle_latency + backlog, kBufferedTime));
  const size_t max_reserve_count = kStudyScanCount - std::min<size_t>(kStudyScanCount, turnover_count);
  std::ranges::transform(levels, counts.begin(), [&](const ResourceLevel& level) {
    const auto fraction_count = static_cast<size_t>(kMaxReserveFraction * static_cast<double>(level.capacity));
    const size_t reserve_count = std::min(max_reserve_count, fraction_count);
    const size_t min_spare_count = std::min<size_t>(level.free_count, running_count == 0 ? 1 : 0);
    return std::pair(std::max(level.free_count - std::min(level.free_count, reserve_count), min_spare_count),
                     level.free_count);
  });
  auto* const scarcest = std::ranges::min_element(counts);
  scarcest_resource = static_cast<Resource>(scarcest - counts.begin());
  spare_slot_count = static_cast<uint32_t>(scarcest->first);
  slot_count = static_cast<uint32_t>(std::ranges::min(levels, {}, &ResourceLevel::free_count).free_count);
}

void PairLoad::set_pool_deficit(const ResourceLevel& pool) {
  pool_deficit = pool.free_count >= pool.capacity
                     ? 0
                     : 1 - static_cast<double>(pool.free_count) / static_cast<double>(pool.capacity);
}

void PairLoad::add_scans(uint32_t scan_count) {
  backlog += scan_count * scan_time;
  running_count += scan_count;
  for (uint32_t* count : {&slot_count, &spare_slot_count, &token_count, &offer_count}) {
    *count -= std::min(*count, scan_count);
  }
}

Decision decide_admission(const PairLoad& load, const AttemptClass& attempt) {
  if (attempt.is_probe) {  // The cause is what runs out first.
    PairLoad full_load = load;
    full_load.add_scans(count_spare_scans(load));
    return decide_spare_admission(full_load);
  }
  if (attempt.can_yield && load.must_yield) {
    return Decision::kBacklog;
  }
  const bool is_timely = !attempt.is_bulk && attempt.age <= load.get_slack();
  if (is_timely && load.slot_count > 0 && load.token_count > 0) {
    return Decision::kAdmitLive;
  }
  const Decision decision = decide_spare_admission(load);
  return is_timely && decision == Decision::kBacklog ? Decision::kNoToken : decision;
}

uint32_t count_spare_scans(PairLoad load) {
  uint32_t count = 0;
  for (; is_admitted(decide_spare_admission(load)); ++count) {
    load.add_scans(1);
  }
  return count;
}

std::string_view describe_refusal(Decision decision) {
  TWINFER_CHECK(!is_admitted(decision));
  switch (decision) {
    case Decision::kNoBundle:
      return "the triple pool is empty, or at its reserve for live scans";
    case Decision::kNoMemory:
      return "the running scans use all of memory_limit_mib";
    case Decision::kScanLimit:
      return "the pair is at max_running_scan_count";
    case Decision::kNoToken:
      return "the pair is overloaded, and the hospital is above its guaranteed rate";
    default:
      return "the pair is overloaded";
  }
}

}  // namespace twinfer::admission
