// The pairs to which a client is connected.
//
// The pool is a random subset of the fleet whose size follows the client's own demand, so a client's connections do
// not grow with the fleet, and one busy client can still reach every pair. While it has requests or a slow pair, the
// costliest unused pair is exchanged for another. An unready pair gets a substitute and stays connected, so that its
// load returns when it recovers. It also covers the pairs of each model in use that is not on all of them.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "client/pair_channel.h"

namespace twinfer::client {

// The pool has `count` pairs of `pair_ids` that may serve, or else all of them.
struct RequiredChannels {
  std::set<PairId> pair_ids;
  size_t count = 0;
};

class PairPool {
 public:
  static constexpr size_t kMinPairCount = admission::kMinSubsetSize;

  PairPool(EventLoop& loop, transport::Network& network, RandomSource& random, PairChannel::Observer& observer);

  // Replaces the fleet. Attempts on a removed pair run to their end.
  Status set_pairs(std::vector<config::PairEntry> pairs);
  // Removes these pairs from the fleet, and ends their attempts through the observer.
  void set_excluded_pairs(std::set<PairId> pair_ids);
  bool is_listed(const config::PairEntry& pair) const;
  // The pairs that are not excluded.
  size_t get_fleet_size() const { return pairs_.size(); }
  size_t count_undrained_pairs() const;
  // These two include the excluded ones.
  size_t count_listed_pairs() const { return listed_pairs_.size(); }
  std::set<PairId> list_pair_ids() const;
  // A channel to a pair that has one of these versions is not closed for its cost, since other pairs may lack it.
  void set_retained_versions(std::set<ModelVersionId> version_ids) { retained_version_ids_ = std::move(version_ids); }
  void set_required_channels(std::vector<RequiredChannels> requirements) { requirements_ = std::move(requirements); }

  // Checks the channels' timeouts, and opens and closes channels. Called periodically, never from an Observer.
  void update_channels(size_t request_count, bool needs_all_pairs);
  // Its costs decide which pair is exchanged or closed.
  void set_routed_version(ModelVersionId version_id) { last_version_id_ = version_id; }

  // Requires that get_channels() has the pair.
  PairChannel& get_channel(PairId pair_id) const { return *channels_.at(pair_id); }
  const PairChannel* find_channel(PairId pair_id) const;
  // False if the pair is not in the fleet, or has been unready for long enough to get a substitute.
  bool may_serve(PairId pair_id) const;
  // The channels that may take new work, ready or not.
  std::vector<PairChannel*> get_channels() const;
  std::vector<std::pair<PairChannel*, Party>> list_reachable_servers() const;
  bool has_ready_pair() const;
  // Why no pair is ready.
  Error describe_unavailability() const;

 private:
  void update_fleet();
  // Of `pair_ids`, unless that is null. Returns false if all of them have a channel.
  bool open_random_channel(const std::set<PairId>* pair_ids = nullptr);
  size_t count_serving_channels(const std::set<PairId>& pair_ids) const;
  bool is_required(PairId pair_id) const;
  void retire_channel(PairId pair_id);
  // Returns the number of unready channels that stay open, which is at most kMinPairCount.
  size_t replace_unready_channels();
  bool has_slow_pair() const;
  PairChannel* find_costliest_idle_channel() const;

  EventLoop& loop_;
  transport::Network& network_;
  RandomSource& random_;
  PairChannel::Observer& observer_;
  std::map<PairId, config::PairEntry> listed_pairs_;
  std::set<PairId> excluded_pair_ids_;
  std::map<PairId, config::PairEntry> pairs_;  // Listed and not excluded.
  std::set<ModelVersionId> retained_version_ids_;
  std::vector<RequiredChannels> requirements_;
  std::map<PairId, std::unique_ptr<PairChannel>> channels_;
  std::vector<std::unique_ptr<PairChannel>> retired_channels_;  // Closed once their attempts have ended.
  ModelVersionId last_version_id_;
  TimePoint next_exchange_time_;
  TimePoint next_shrink_time_;
};

}  // namespace twinfer::client
