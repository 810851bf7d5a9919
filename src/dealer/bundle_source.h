// Where a server gets its halves of bundles. The triple pool knows only this interface.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/ids.h"
#include "protocol/bundle.h"

namespace twinfer::dealer {

// Both servers of a pair make the same request, each once and with its own seed.
struct BundleRequest {
  std::string supplier_name;
  SessionId session_id;
  BundleId bundle_id;
  ModelVersionId version_id;
  // The public description that hashes to `version_id`, serialized, and its plan.
  std::shared_ptr<const std::string> version_description;
  std::shared_ptr<const protocol::Plan> plan;
  WeightMaskId weight_mask_id;
  Seed weight_mask_seed;
  protocol::WeightUse weight_mask_use = protocol::WeightUse::kRepeated;
  // The supplier may spread the delivery over the longer duration of the two requests.
  Duration pacing_duration{};
};

struct Supplier {
  std::string name;
  Party corrected_party = Party::kLeader;  // The party in the supplier's region.
  bool is_connected = false;
};

// Used on the server's event loop.
class BundleSource {
 public:
  virtual ~BundleSource() = default;

  // The few suppliers that this pair draws on, of both regions where possible.
  virtual std::vector<Supplier> get_suppliers() const = 0;

  // Calls `on_done` once, never inside this call, unless the request is cancelled. The half without corrections can
  // arrive long before the other half, which may still fail. The caller sets the timeout and reserves the memory.
  virtual void request_bundle(BundleRequest request, Callback<void(Result<protocol::BundleHalf>)> on_done) = 0;

  // Moves the end of a requested bundle's pacing. It also applies to the partner's half after this server's has
  // arrived.
  virtual void set_due_time(const std::string& supplier_name, BundleId bundle_id, TimePoint due_time) = 0;

  // When the supplier last reported that it sends corrections to this pair. Only the leader gets reports.
  virtual TimePoint get_progress_time(const std::string& supplier_name) const = 0;

  // Drops the callback and everything received. Does nothing for a finished request.
  virtual void cancel_bundle(BundleId bundle_id) = 0;
};

}  // namespace twinfer::dealer
