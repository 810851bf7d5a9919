#include "client/pair_pool.h"

#include <algorithm>

namespace twinfer::client {
namespace {

using namespace std::chrono_literals;

// Longer than a handshake between regions. A pair whose connection fails is replaced sooner.
constexpr Duration kUnreadyReplacementDelay = 1500ms;
constexpr Duration kFailedReplacementDelay = 250ms;
constexpr Duration kShrinkDelay = 10s;
constexpr Duration kShrinkInterval = 500ms;

}  // namespace

PairPool::PairPool(EventLoop& loop, transport::Network& network, RandomSource& random, PairChannel::Observer& observer)
    : loop_(loop), network_(network), random_(random), observer_(observer) {}

Status PairPool::set_pairs(std::vector<config::PairEntry> pairs) {
  std::map<PairId, config::PairEntry> pairs_by_id;
  for (config::PairEntry& pair : pairs) {
    const std::string& organisation = pair.servers[0].identity.organisation;
    if (organisation == pair.servers[1].identity.organisation) {
      return make_error(ErrorCode::kInvalidArgument,
                        "operator {} runs both servers of pair {}, and would see the scans", organisation, pair.id);
    }
    pairs_by_id.emplace(pair.id, std::move(pair));
  }
  if (pairs_by_id.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the cluster has no pairs");
  }
  listed_pairs_ = std::move(pairs_by_id);
  update_fleet();
  return {};
}

void PairPool::set_excluded_pairs(std::set<PairId> pair_ids) {
  excluded_pair_ids_ = std::move(pair_ids);
  update_fleet();
  for (const auto& channel : retired_channels_) {
    if (const PairId pair_id = channel->get_pair().id; excluded_pair_ids_.contains(pair_id)) {
      observer_.handle_disconnection(*channel, std::nullopt,
                                     make_error(ErrorCode::kUnavailable, "pair {} failed a canary", pair_id));
    }
  }
}

void PairPool::update_fleet() {
  pairs_ = listed_pairs_;
  std::erase_if(pairs_, [&](const auto& entry) { return excluded_pair_ids_.contains(entry.first); });
  for (const PairChannel* channel : get_channels()) {
    const auto pair = pairs_.find(channel->get_pair().id);
    if (pair == pairs_.end() || pair->second.servers != channel->get_pair().servers) {
      retire_channel(channel->get_pair().id);
    }
  }
}

bool PairPool::is_listed(const config::PairEntry& pair) const {
  const auto entry = listed_pairs_.find(pair.id);
  return entry != listed_pairs_.end() && entry->second.servers == pair.servers;
}

void PairPool::update_channels(size_t request_count, bool needs_all_pairs) {
  const TimePoint now = loop_.get_time();
  for (PairChannel* channel : get_channels()) {
    channel->maintain_connections();
  }
  std::erase_if(retired_channels_, [](const auto& channel) { return channel->get_attempt_count() == 0; });
  for (const auto& channel : retired_channels_) {
    channel->maintain_connections();
  }
  const size_t unready_count = replace_unready_channels();
  for (const RequiredChannels& requirement : requirements_) {
    for (size_t count = count_serving_channels(requirement.pair_ids);
         count < requirement.count && open_random_channel(&requirement.pair_ids); ++count) {
    }
  }

  const size_t target_count = needs_all_pairs
                                  ? pairs_.size()
                                  : std::min(pairs_.size(), admission::get_subset_size(request_count) + unready_count);
  if (channels_.size() <= target_count) {
    next_shrink_time_ = now + kShrinkDelay;
  }
  while (channels_.size() < target_count) {
    open_random_channel();
  }

  if (request_count == 0 && !has_slow_pair()) {
    next_exchange_time_ = now + admission::kSubsetRotationInterval;
  }
  const bool should_exchange = now >= next_exchange_time_ && channels_.size() < pairs_.size();
  if (!should_exchange && now < next_shrink_time_) {
    return;
  }
  if (const PairChannel* channel = find_costliest_idle_channel()) {
    if (should_exchange) {
      open_random_channel();
      next_exchange_time_ = now + admission::kSubsetRotationInterval;
    } else {
      next_shrink_time_ = now + kShrinkInterval;
    }
    retire_channel(channel->get_pair().id);
  }
}

const PairChannel* PairPool::find_channel(PairId pair_id) const {
  const auto entry = channels_.find(pair_id);
  return entry == channels_.end() ? nullptr : entry->second.get();
}

bool PairPool::may_serve(PairId pair_id) const {
  const PairChannel* channel = find_channel(pair_id);
  if (channel == nullptr) {
    return pairs_.contains(pair_id);
  }
  const Duration delay = channel->has_failed() ? kFailedReplacementDelay : kUnreadyReplacementDelay;
  return loop_.get_time() - channel->get_last_ready_time() < delay || channel->is_handshaking();
}

size_t PairPool::count_serving_channels(const std::set<PairId>& pair_ids) const {
  return std::ranges::count_if(pair_ids,
                               [this](PairId pair_id) { return channels_.contains(pair_id) && may_serve(pair_id); });
}

bool PairPool::is_required(PairId pair_id) const {
  return std::ranges::any_of(requirements_, [&](const RequiredChannels& requirement) {
    return requirement.pair_ids.contains(pair_id) && count_serving_channels(requirement.pair_ids) <= requirement.count;
  });
}

std::vector<PairChannel*> PairPool::get_channels() const {
  std::vector<PairChannel*> channels;
  channels.reserve(channels_.size());
  for (const auto& [pair_id, channel] : channels_) {
    channels.push_back(channel.get());
  }
  return channels;
}

std::vector<std::pair<PairChannel*, Party>> PairPool::list_reachable_servers() const {
  std::vector<std::pair<PairChannel*, Party>> servers;
  for (PairChannel* channel : get_channels()) {
    for (const Party party : {Party::kLeader, Party::kFollower}) {
      if (channel->is_reachable(party)) {
        servers.emplace_back(channel, party);
      }
    }
  }
  return servers;
}

std::set<PairId> PairPool::list_pair_ids() const {
  std::set<PairId> pair_ids;
  for (const auto& [pair_id, pair] : listed_pairs_) {
    pair_ids.insert(pair_id);
  }
  return pair_ids;
}

size_t PairPool::count_undrained_pairs() const {
  return std::ranges::count_if(pairs_, [](const auto& entry) { return !entry.second.is_draining; });
}

bool PairPool::has_ready_pair() const {
  return std::ranges::any_of(channels_, [](const auto& entry) { return entry.second->is_ready(); });
}

Error PairPool::describe_unavailability() const {
  std::optional<Error> cause;
  if (pairs_.empty()) {
    cause = Error{ErrorCode::kUnavailable, "every pair failed a canary"};
  }
  for (const PairChannel* channel : get_channels()) {
    if (!channel->is_ready() && (channel->has_failed() || !cause)) {
      cause = channel->describe_unavailability();
    }
  }
  return make_error(ErrorCode::kUnavailable, "no pair is available{}", cause ? ": " + cause->message : "");
}

bool PairPool::open_random_channel(const std::set<PairId>* pair_ids) {
  std::vector<const config::PairEntry*> candidates;
  for (const auto& [pair_id, pair] : pairs_) {
    if (!channels_.contains(pair_id) && (pair_ids == nullptr || pair_ids->contains(pair_id))) {
      candidates.push_back(&pair);
    }
  }
  if (candidates.empty()) {
    return false;
  }
  const config::PairEntry& pair = *candidates[random_.generate_uint64() % candidates.size()];
  channels_.emplace(pair.id, std::make_unique<PairChannel>(loop_, network_, random_, pair, observer_));
  return true;
}

void PairPool::retire_channel(PairId pair_id) {
  retired_channels_.push_back(std::move(channels_.extract(pair_id).mapped()));
}

size_t PairPool::replace_unready_channels() {
  std::vector<PairChannel*> unready_channels = get_channels();
  std::erase_if(unready_channels, [this](const PairChannel* channel) { return may_serve(channel->get_pair().id); });
  std::ranges::stable_sort(unready_channels, {}, &PairChannel::get_last_ready_time);
  for (; unready_channels.size() > kMinPairCount; unready_channels.pop_back()) {
    if (!is_required(unready_channels.back()->get_pair().id) && open_random_channel()) {
      retire_channel(unready_channels.back()->get_pair().id);
    }
  }
  return unready_channels.size();
}

bool PairPool::has_slow_pair() const {
  return std::ranges::any_of(channels_, [](const auto& entry) {
    const wire::LoadReport* report = entry.second->find_leader_report();
    return report != nullptr && report->is_ready() &&
           std::chrono::microseconds(report->penalty_us()) > admission::kLagLimit;
  });
}

PairChannel* PairPool::find_costliest_idle_channel() const {
  std::vector<PairChannel*> channels = get_channels();
  std::erase_if(channels, [](const PairChannel* channel) { return !channel->is_ready(); });
  std::vector<admission::PairState> states;
  states.reserve(channels.size());
  for (const PairChannel* channel : channels) {
    states.push_back(channel->get_state(last_version_id_));
  }
  const auto is_removable = [&](size_t index) {
    return channels[index]->get_attempt_count() == 0 && !is_required(channels[index]->get_pair().id) &&
           std::ranges::none_of(retained_version_ids_,
                                [&](ModelVersionId id) { return channels[index]->has_loaded_version(id); });
  };
  const std::optional<size_t> index = admission::find_costliest_pair(states, is_removable, random_);
  return index ? channels[*index] : nullptr;
}

}  // namespace twinfer::client
