#include "admission/deadline_density.h"

#include <algorithm>
#include <cmath>

namespace twinfer::admission {
namespace {

// The capacity and the shares are the means of this many admissions.
constexpr size_t kAdmissionSampleCount = 32;
constexpr double kWindowGrowthFactor = 1.25;
constexpr double kMaxWindowSeconds = 24 * 3600;

using Clients = LateRequestsByHospital::mapped_type;

double count_late_scans(const Clients& clients, Duration max_deadline, Duration target) {
  double count = 0;
  for (const LateRequests* client : clients) {
    const auto group_count = std::ranges::upper_bound(client->deadlines, max_deadline) - client->deadlines.begin();
    // A due request has no time to choose among the pairs, so it counts in full at each.
    const bool is_due = group_count > 0 && client->deadlines.front() < get_due_time(target);
    count += std::max(static_cast<double>(group_count) * client->group_scan_count, is_due ? 1.0 : 0.0);
  }
  return count;
}

// The last deadline.
Duration get_horizon(const Clients& clients, Duration target) {
  Duration horizon = 2 * target;
  for (const LateRequests* client : clients) {
    horizon = client->deadlines.empty() ? horizon : std::max(horizon, client->deadlines.back());
  }
  return horizon;
}

// Whether the last of the late requests would expire at this rate.
bool exceeds_rate(const Clients& clients, double scans_per_s, Duration target) {
  const Duration horizon = get_horizon(clients, target);
  return count_late_scans(clients, horizon, target) > scans_per_s * to_seconds(horizon);
}

// Whether the requests that cannot wait for a pair's restart exceed the capacity, within their hospitals' shares.
bool has_excess_of_short_deadlines(const LateRequestsByHospital& late_requests, double scans_per_s, Duration target) {
  Duration horizon{};
  for (const auto& [name, clients] : late_requests) {
    horizon = std::max(horizon, get_horizon(clients, target));
  }
  const double capacity = scans_per_s * to_seconds(horizon);
  double count = 0;
  for (const auto& [name, clients] : late_requests) {
    count += std::min(count_late_scans(clients, horizon, target), kTokenRateFraction * capacity);
  }
  return horizon <= kMinBacklogAge && count > capacity;
}

}  // namespace

void DeadlineMonitor::ExpirySeries::record_expiry(Duration age, TimePoint now) {
  if (now >= end_time) {
    *this = {.start_time = now};
  }
  end_time = now + std::max(age, kMinBacklogAge);
  is_overload |= to_seconds(now - start_time) >= kOverloadDeadlineFraction * to_seconds(age);
}

void DeadlineMonitor::record_admission(const std::string& hospital_name, TimePoint now) {
  admissions_.emplace_back(now, hospital_name);
  if (admissions_.size() > kAdmissionSampleCount) {
    start_time_ = admissions_.front().first;
    admissions_.pop_front();
  }
}

bool DeadlineMonitor::has_share(const std::string& hospital_name) const {
  const auto count = std::ranges::count(admissions_, hospital_name, &std::pair<TimePoint, std::string>::second);
  return count > 0 && static_cast<double>(count) >= kTokenRateFraction * static_cast<double>(admissions_.size());
}

YieldDecision DeadlineMonitor::decide_yielding(const LateRequestsByHospital& late_requests, const PairLoad& load,
                                               TimePoint now) {
  update_time_ = now;
  // One study at the pair's rate in bytes is the prior.
  const Duration duration = std::max(now - start_time_ + kStudyScanCount * load.scan_time, kReportInterval);
  const double scans_per_s = static_cast<double>(admissions_.size() + kStudyScanCount) / to_seconds(duration);
  YieldDecision decision;
  detect_overload(late_requests, scans_per_s, load.target, decision);
  if (!decision.is_pair_overloaded) {
    check_densities(late_requests, scans_per_s, load.target, decision);
  }
  // A flood's due requests take no token from another hospital's backlog.
  if (std::ranges::any_of(late_requests, [&](const auto& entry) {
        return !decision.flooding_hospitals.contains(entry.first) &&
               count_late_scans(entry.second, Duration::max(), load.target) > 0;
      })) {
    decision.overloaded_hospitals = decision.flooding_hospitals;
  }
  return decision;
}

void DeadlineMonitor::detect_overload(const LateRequestsByHospital& late_requests, double scans_per_s, Duration target,
                                      YieldDecision& decision) {
  const TimePoint now = update_time_;
  for (const auto& [name, clients] : late_requests) {
    if (const Duration age = std::ranges::max(clients, {}, &LateRequests::expiring_age)->expiring_age;
        age > Duration::zero()) {
      hospital_expiries_[name].record_expiry(age, now);
      if (!has_share(name) && !exceeds_rate(clients, kTokenRateFraction * scans_per_s, target)) {
        pair_expiries_.record_expiry(age, now);
      }
    }
    if (exceeds_rate(clients, scans_per_s, target)) {
      decision.flooding_hospitals.insert(name);
    }
  }
  std::erase_if(hospital_expiries_, [now](const auto& entry) { return now >= entry.second.end_time; });
  for (const auto& [name, expiries] : hospital_expiries_) {
    if (expiries.is_overload) {
      decision.overloaded_hospitals.insert(name);
      decision.flooding_hospitals.insert(name);
    }
  }
  // The first seconds may follow an outage, and do not show the capacity yet.
  if (admissions_.size() >= kAdmissionSampleCount / 2 &&
      has_excess_of_short_deadlines(late_requests, scans_per_s, target)) {
    pair_expiries_.record_expiry({}, now);
  }
  decision.is_pair_overloaded = pair_expiries_.is_overload && now < pair_expiries_.end_time;
}

// A window's length is the number of scans that the pair can start in it.
void DeadlineMonitor::check_densities(const LateRequestsByHospital& late_requests, double scans_per_s, Duration target,
                                      YieldDecision& decision) const {
  struct Backlog {
    const std::string& name;
    const Clients& clients;
    bool is_flood = false;
    bool has_share = false;
    double own_count = 0;  // What counts only against its own new scans.
  };
  std::vector<Backlog> backlogs;
  double total_count = 0;
  Duration first_deadline = Duration::max();
  for (const auto& [name, clients] : late_requests) {
    backlogs.push_back({name, clients, decision.flooding_hospitals.contains(name), has_share(name)});
    total_count += count_late_scans(clients, Duration::max(), target);
    for (const LateRequests* client : clients) {
      first_deadline = client->deadlines.empty() ? first_deadline : std::min(first_deadline, client->deadlines.front());
    }
  }
  // No hospital yields for a window outside these bounds.
  const double min_capacity = std::max(scans_per_s * to_seconds(first_deadline - target), 1.0);
  const double max_capacity =
      std::min(total_count / (kMaxDeadlineDensity - kTokenRateFraction), scans_per_s * kMaxWindowSeconds);
  for (int index = 0; min_capacity * std::pow(kWindowGrowthFactor, index) < max_capacity; ++index) {
    const double capacity = min_capacity * std::pow(kWindowGrowthFactor, index);
    const Duration window_end = target + from_seconds(capacity / scans_per_s) + std::chrono::milliseconds(1);
    const double share = kTokenRateFraction * capacity;
    double excess_count = -kMaxDeadlineDensity * capacity;
    for (Backlog& backlog : backlogs) {
      const double count = count_late_scans(backlog.clients, window_end, target);
      const double protected_count = backlog.is_flood ? 0 : backlog.has_share ? std::min(count, share) : count;
      excess_count += protected_count;
      backlog.own_count = decision.is_overloaded(backlog.name) ? 0 : count - protected_count;
    }
    if (excess_count > 0) {
      decision.must_all_yield = true;
      return;
    }
    for (const Backlog& backlog : backlogs) {
      // A flood's new scans take its share, so it yields before the others.
      if (excess_count + std::max(backlog.own_count, backlog.is_flood ? share : 0) > 0) {
        decision.yielding_hospitals.insert(backlog.name);
      }
    }
  }
}

}  // namespace twinfer::admission
