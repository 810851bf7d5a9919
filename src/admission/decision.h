// Whether a pair starts a scan now. The leader decides with its own state, and a client predicts the decision from the
// last report with the same function.
#pragma once

#include <array>
#include <string_view>

#include "admission/parameters.h"

namespace twinfer::admission {

// What a scan needs one unit of.
enum class Resource { kBundles, kMemory, kScanLimit };

// In scans.
struct ResourceLevel {
  size_t free_count = 0;
  size_t capacity = 0;
};
using ResourceLevels = std::array<ResourceLevel, 3>;  // By Resource.

inline constexpr uint32_t kUnlimitedOfferCount = UINT32_MAX;

// One pair, as it concerns the next scans of one model version from one hospital.
struct PairLoad {
  Duration target = kDefaultLatencyTarget;
  Duration idle_latency{};  // Half of the target until a scan has finished.
  bool is_profile_current =
      false;                // A scan has finished within kProfileLifetime, and the pair has not recovered since.
  Duration penalty{};       // By how much a scan would now exceed the idle latency without any backlog.
  double delay_ratio = 0;   // See DelayEstimator. `penalty` includes what the idle latency does not.
  Duration backlog{};       // The time that the pair needs for the bytes that would go before a new scan's.
  Duration scan_time{};     // What one more scan adds to the backlog.
  double pool_deficit = 0;  // The fraction of the pool's bundles and triples that is missing.
  uint32_t running_count = 0;
  uint32_t slot_count = 0;        // The scans for which all resources suffice.
  uint32_t spare_slot_count = 0;  // The same without the reserve.
  Resource scarcest_resource = Resource::kBundles;
  uint32_t token_count = 0;
  uint32_t offer_count = kUnlimitedOfferCount;  // The scans for which this client may use the spare capacity.
  bool must_yield = false;                      // See YieldDecision.
  bool is_overloaded = false;                   // Likewise.

  Duration get_spare_backlog() const { return from_seconds(kSpareFraction * to_seconds(target - idle_latency)); }
  // What a new scan could lose and still meet the target. One report interval is left for the shares' way to the pair
  // and back.
  Duration get_slack() const { return target - idle_latency - backlog - kReportInterval; }
  // Sets the slots. Requires the fields before them: an idle pair starts one scan of any class
  // on its reserve, and a fast pair needs less reserve.
  void set_resources(const ResourceLevels& levels);
  void set_pool_deficit(const ResourceLevel& pool);
  // Accounts for scans that the load does not include yet.
  void add_scans(uint32_t scan_count);
};

struct AttemptClass {
  bool is_bulk = false;
  Duration age{};          // The part of the target that a live scan has already used.
  bool is_probe = false;   // Asks only for the cause of a wait, and is always refused.
  bool can_yield = false;  // It would pass requests with an earlier deadline. Only its client knows that.
};

enum class Decision {
  kAdmitLive,  // On a token.
  kAdmitSpare,
  kNoBundle,
  kNoMemory,
  kScanLimit,
  kNoToken,
  kBacklog,
};

inline bool is_admitted(Decision decision) {
  return decision == Decision::kAdmitLive || decision == Decision::kAdmitSpare;
}

Decision decide_admission(const PairLoad& load, const AttemptClass& attempt);
// The bulk scans that the pair would admit now.
uint32_t count_spare_scans(PairLoad load);
// Requires a refusal.
std::string_view describe_refusal(Decision decision);

}  // namespace twinfer::admission
