#include "client/fleet_reporter.h"

#include <spdlog/spdlog.h>

#include "wire/protocol_versions.h"

namespace twinfer::client {
namespace {

void send_counter(PairChannel& channel, Party party, const wire::UsageCounter& counter) {
  wire::ClientRequest request;
  *request.mutable_usage_counter() = counter;
  channel.send_request(party, request);
}

}  // namespace

void FleetReporter::follow_pair_updates(config::ClusterOwner& owner, const std::string& gateway_name) {
  owner_ = &owner;
  description_.mutable_description()->set_software_version(TWINFER_VERSION);
  description_.mutable_description()->set_gateway_name(gateway_name);
  handle_cluster_change();
}

void FleetReporter::handle_cluster_change() {
  if (owner_ != nullptr) {
    const wire::ClusterScope scope = config::create_cluster_scope(owner_->get_cluster());
    if (!config::is_same_cluster(std::exchange(counted_scope_, scope), scope)) {
      counters_ = usage::LocalCounters(wire::UsageCounter::SOURCE_CLIENT);
      stored_counters_.clear();
    }
    description_.mutable_description()->set_pairs_serial_number(owner_->get_cluster().pair_update.serial_number);
    description_.mutable_description()->clear_pair_update_error();
    broadcast_description();
  }
}

// The server may have crashed before it wrote the last counts, or may replace one that did.
void FleetReporter::handle_connection(PairChannel& channel, Party party) {
  if (owner_ != nullptr) {
    channel.send_request(party, description_);
  }
  send_counters(channel, party);
}

void FleetReporter::send_counters(PairChannel& channel, Party party) {
  if (!defers_counts_) {
    for (const auto& [key, counter] : counters_.get_counters()) {
      send_counter(channel, party, counter);
    }
  }
  for (const auto& [id, counter] : stored_counters_) {
    send_counter(channel, party, counter);
  }
  if (flush_ == nullptr) {
    return;
  }
  if (channel.get_protocol_version(party) >= wire::kFirstClientVersionWithUsageFlush) {
    wire::ClientRequest request;
    request.set_usage_flush_id(flush_id_);
    channel.send_request(party, request);
  } else {  // An earlier server confirms nothing.
    handle_stored_usage(channel, party, flush_id_);
  }
}

void FleetReporter::flush_usage(Callback<void(Status)> on_done) {
  TWINFER_CHECK(flush_ == nullptr);
  const auto servers = pool_.list_reachable_servers();
  ++flush_id_;
  flush_ = std::make_unique<Flush>();
  flush_->on_done = std::move(on_done);
  const bool has_counters = !stored_counters_.empty() || (!defers_counts_ && !counters_.get_counters().empty());
  if (!has_counters) {
    finish_flush();
    return;
  }
  flush_->required_count = std::clamp<size_t>(servers.size(), 1, 2);
  loop_.post_after(kFlushTimeout, flush_->timer.bind_callback([this] { finish_flush(); }));
  // A server may seem silent only because this process was paused.
  for (PairChannel* channel : pool_.get_channels()) {
    for (const Party party : {Party::kLeader, Party::kFollower}) {
      if (channel->get_protocol_version(party) > 0) {
        send_counters(*channel, party);
      }
    }
  }
}

void FleetReporter::handle_stored_usage(const PairChannel& channel, Party party, uint64_t flush_id) {
  if (flush_ != nullptr && flush_id == flush_id_) {
    flush_->confirming_servers.emplace(channel.get_pair().id, party);
    if (flush_->confirming_servers.size() >= flush_->required_count) {
      finish_flush();
    }
  }
}

void FleetReporter::finish_flush() {
  Status status;
  if (flush_->required_count > 0 && flush_->confirming_servers.empty()) {
    status = make_error(ErrorCode::kUnavailable, "no server confirmed the usage counts within {} s",
                        to_seconds(kFlushTimeout));
  }
  loop_.post(lifetime_.bind_callback([on_done = std::move(flush_->on_done), status]() mutable { on_done(status); }));
  flush_.reset();
}

void FleetReporter::defer_counts(UsageListener on_canary) {
  defers_counts_ = true;
  on_canary_ = std::move(on_canary);
}

void FleetReporter::report_stored_counters(const std::vector<wire::StoredUsageCounter>& counters) {
  std::map<std::string, wire::UsageCounter> previous_counters = std::exchange(stored_counters_, {});
  for (const wire::StoredUsageCounter& stored : counters) {
    const wire::UsageCounter& counter = stored.counter();
    if (wire::ClusterScope scope; !scope.ParseFromString(stored.scope()) ||
                                  !config::is_same_cluster(scope, counted_scope_) ||
                                  counter.hospital_name() != hospital_name_) {
      continue;
    }
    stored_counters_[counter.id()] = counter;
    if (counter.count() > previous_counters[counter.id()].count()) {
      for (PairChannel* channel : pool_.get_channels()) {
        send_counter(*channel, Party::kLeader, counter);
        send_counter(*channel, Party::kFollower, counter);
      }
    }
  }
}

void FleetReporter::handle_pair_update(const std::string& signed_update) {
  const Status status = owner_ == nullptr ? Status() : owner_->apply_pair_update(signed_update);
  // Each connected server sends the update, so an old serial number is normal.
  if (status.is_ok() || status.get_error().code == ErrorCode::kFailedPrecondition ||
      status.get_error().message == description_.description().pair_update_error()) {
    return;
  }
  spdlog::warn("refusing a pair update: {}", status.get_error().message);
  description_.mutable_description()->set_pair_update_error(status.get_error().message);
  broadcast_description();
}

wire::StoredUsageCounter FleetReporter::count_request(PairChannel& channel, const model::ModelVersion& version,
                                                      const std::string& vendor_name, AttemptId attempt_id,
                                                      bool is_canary) {
  const wire::UsageCounter& counter = counters_.increment_counter(
      {.day = get_day_(), .model_name = version.manifest.name, .version_id = version.id.to_bytes()}, attempt_id,
      vendor_name);
  wire::StoredUsageCounter usage;
  *usage.mutable_counter() = counter;
  usage.mutable_counter()->set_hospital_name(hospital_name_);
  usage.set_scope(counted_scope_.SerializeAsString());
  if (!defers_counts_) {
    send_counter(channel, Party::kLeader, counter);
    send_counter(channel, Party::kFollower, counter);
  } else if (is_canary) {
    loop_.post(lifetime_.bind_callback([this, usage] { on_canary_(usage); }));
  }
  return usage;
}

void FleetReporter::broadcast_description() {
  for (PairChannel* channel : pool_.get_channels()) {
    for (const Party party : {Party::kLeader, Party::kFollower}) {
      channel->send_request(party, description_);
    }
  }
}

}  // namespace twinfer::client
