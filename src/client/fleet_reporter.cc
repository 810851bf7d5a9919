#include "client/fleet_reporter.h"

#include <spdlog/spdlog.h>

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
    }
    description_.mutable_description()->set_pairs_serial_number(owner_->get_cluster().pair_update.serial_number);
    description_.mutable_description()->clear_pair_update_error();
    broadcast_description();
  }
}

// The server may have crashed before it wrote the last counts, or may replace one that did.
void FleetReporter::handle_connection(PairChannel& channel, Party party) const {
  if (owner_ != nullptr) {
    channel.send_request(party, description_);
  }
  for (const auto& [key, counter] : counters_.get_counters()) {
    send_counter(channel, party, counter);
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

void FleetReporter::count_request(PairChannel& channel, const model::ModelVersion& version,
                                  const std::string& vendor_name, AttemptId attempt_id) {
  const wire::UsageCounter& counter = counters_.increment_counter(
      {.day = get_day_(), .model_name = version.manifest.name, .version_id = version.id.to_bytes()}, attempt_id,
      vendor_name);
  for (const Party party : {Party::kLeader, Party::kFollower}) {
    send_counter(channel, party, counter);
  }
}

void FleetReporter::broadcast_description() {
  for (PairChannel* channel : pool_.get_channels()) {
    for (const Party party : {Party::kLeader, Party::kFollower}) {
      channel->send_request(party, description_);
    }
  }
}

}  // namespace twinfer::client
