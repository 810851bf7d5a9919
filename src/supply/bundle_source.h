// Where one server gets its halves of bundles during one session: from dealers, or by generating them with its partner.
// Both servers of a pair make the same calls in the same order, each with its own seeds.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "dealer/bundle_request.h"
#include "supply/supplied_model.h"

namespace twinfer::supply {

using dealer::DealerInfo;

// One server's secret for one weight mask.
struct WeightMask {
  WeightMaskId id;
  std::shared_ptr<const SuppliedModel> model;
  StoredSeed seed;
};

struct BundleOrder {
  BundleId bundle_id;
  std::string dealer_name;
  // The time over which the source may spread its traffic. The leader's value applies.
  Duration pacing_duration{};
  // Only without dealers. The other orders pass this one in the OT stream, on the workers and on the link.
  bool is_preemptible = false;
  // Set only at the leader, for a preemptible order with pads. It must make the follower call add_pad_part(), in
  // sequence with the orders.
  std::function<void(size_t iteration_count)> announce_pad_part;
};

// Used on the server's event loop.
class BundleSource {
 public:
  virtual ~BundleSource() = default;

  virtual Status check_readiness() const = 0;
  // What the source holds for the whole session.
  virtual size_t get_memory_bytes() const = 0;
  // The few dealers that this pair draws on, of both regions where possible.
  virtual std::vector<DealerInfo> get_dealers() const = 0;
  // The same for a preemptible order, which counts against no limit of the other orders.
  virtual std::vector<DealerInfo> get_preemptible_dealers() const { return {}; }
  // Why the dealers do not meet the demand.
  virtual std::string explain_shortage() const = 0;
  // If false, an order or a mask's preparation runs to its end and holds its memory meanwhile, and a failure of either
  // ends the session.
  virtual bool can_abort_work() const = 0;

  // If SuppliedModel::shares_digests(), both servers must then agree on whether the version has an unreleased mask.
  virtual void announce_weight_mask(const WeightMask& /*mask*/) {}
  // Follows the announcement, and precedes the mask's orders, which wait for its end. May call `on_prepared` inside
  // this call.
  virtual Status prepare_weight_mask(const WeightMask& mask, Duration pacing_duration, Task on_prepared) = 0;
  // Does nothing unless `due_time` is earlier than that of the mask's preparation.
  virtual void advance_due_time(WeightMaskId mask_id, TimePoint due_time) = 0;
  virtual void release_weight_mask(WeightMaskId mask_id) = 0;

  // Calls `on_done` once, never inside this call, unless the order is cancelled. One half can be complete long before
  // the other, which may still fail. The caller sets the timeout and reserves the memory. An error ends the session.
  virtual Status request_bundle(const WeightMask& mask, const BundleOrder& order,
                                Callback<void(Result<protocol::BundleHalf>)> on_done) = 0;
  // Generates only the bundle's triples, and keeps them until request_bundle() or cancel_bundle() names the bundle.
  // Calls `on_done` as request_bundle() does.
  virtual Status request_triples(const WeightMask& /*mask*/, const BundleOrder& order, Task /*on_done*/) {
    return make_error(ErrorCode::kProtocolViolation, "a dealer cannot supply only the triples of bundle {}",
                      order.bundle_id.to_hex());
  }
  // Appends the next `iteration_count` iterations of a preemptible order's pads to the follower's OT stream.
  virtual Status add_pad_part(BundleId bundle_id, size_t /*iteration_count*/) {
    return make_error(ErrorCode::kProtocolViolation, "bundle {} of a dealer has no pads", bundle_id.to_hex());
  }
  // Moves the end of an order's pacing, also for the partner's half.
  virtual void advance_due_time(const BundleOrder& order, TimePoint due_time) = 0;
  // When the dealer last reported that it works for this pair. Only the leader gets reports.
  virtual TimePoint get_progress_time(const std::string& dealer_name) const = 0;
  // Bundles that the dealer delivered up to this time must not be used, since the cluster file may no longer accept it.
  virtual TimePoint get_revocation_time(const std::string& /*dealer_name*/) const { return TimePoint::min(); }
  // Drops the callback and everything received. Does nothing for a finished order.
  virtual void cancel_bundle(BundleId bundle_id) = 0;
};

}  // namespace twinfer::supply
