// Divides a pair's spare capacity among the clients whose requests wait for it. The requests stay in the clients, and
// an offer reserves nothing: it only tells one client to send, so that the others do not race for the same capacity.
#pragma once

#include <map>
#include <string>

#include "admission/deadline_density.h"
#include "admission/decision.h"
#include "base/ids.h"

namespace twinfer::admission {

using ClientKey = uint64_t;

enum class Priority { kUrgent, kLive, kBackfill };

// The request of one version that a client would send next.
struct Demand {
  Priority priority = Priority::kLive;
  // Zero for a recent request, which goes before the backlog of an outage or an overload.
  Duration age{};
  LateRequests late_requests;  // All urgent and live ones of the version.

  // The time until the first deadline of `late_requests`, if it has one.
  Duration get_first_deadline() const {
    return late_requests.deadlines.empty() ? Duration::max() : late_requests.deadlines.front();
  }
  // Whether it waits until the pool has its reserve for new scans.
  bool can_wait() const {
    return priority == Priority::kBackfill ||
           (priority == Priority::kLive && age > Duration::zero() && get_first_deadline() >= kMinBacklogAge);
  }
};
using Demands = std::map<ModelVersionId, Demand>;

// The offers of one report for one version.
struct Offers {
  std::map<ClientKey, uint32_t> scan_counts;  // Has every client that waits.
  YieldDecision yield_decision;

  // Any client may use the spare capacity for which none waits.
  uint32_t get_count(ClientKey key) const;
};

class OfferAllocator {
 public:
  // Replaces the client's demands. They expire after kLagLimit.
  void set_demands(ClientKey key, const std::string& hospital_name, Demands demands, TimePoint now);
  // The leader has started a scan of the version.
  void record_admission(ModelVersionId version_id, const std::string& hospital_name, TimePoint now);
  // Call it once per report and version.
  Offers allocate_offers(ModelVersionId version_id, const PairLoad& load, TimePoint now);

 private:
  struct WaitingClient {
    std::string hospital_name;
    Demands demands;
    TimePoint update_time;
  };

  // A version with waiting clients that has a bundle and memory, but has started no scan since `start_time`. An offer
  // does not end that, since another version's scan may take the same capacity first.
  struct BlockedVersion {
    TimePoint start_time;
    TimePoint update_time;  // Of its last demand.
    bool has_only_backfill = false;
    size_t offered_report_count = 0;
    TimePoint offer_time = TimePoint::min();
    Duration target{};
  };

  // Requires a waiting client.
  YieldDecision update_yielding(ModelVersionId version_id, const PairLoad& load, bool has_only_backfill, TimePoint now);
  // Whether the rest of the pool is for new scans. It is not if the version has started none for its latency target.
  bool is_pool_reserved(ModelVersionId version_id, const PairLoad& load, TimePoint now) const;
  // Whether the version must leave the spare capacity to a blocked one whose last offer is not before `min_offer_time`.
  bool must_yield(ModelVersionId version_id, bool has_only_backfill, Duration target, TimePoint now,
                  TimePoint min_offer_time = TimePoint::min()) const;

  std::map<ModelVersionId, BlockedVersion> blocked_versions_;
  std::map<ModelVersionId, TimePoint> admission_times_;  // The last ones within kMinBacklogAge.
  std::map<ModelVersionId, DeadlineMonitor> monitors_;
  std::map<ClientKey, WaitingClient> clients_;
  std::map<std::string, uint64_t> last_offer_numbers_;  // By hospital.
  uint64_t offer_number_ = 0;
};

}  // namespace twinfer::admission
