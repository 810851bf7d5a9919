#include "dealer/dealer_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "dealer/material_cache.h"
#include "dealer/order.h"

namespace twinfer::dealer {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaintenanceInterval = 100ms;
constexpr double kMeanRetryDelayS = 0.4;
constexpr size_t kMaxUnlistedDealerCount = 256;

// Where the pairs would repeat the same disjoint groups of dealers, each repetition is shifted by one, so that load can
// move between all dealers.
size_t get_first_dealer_index(size_t pair_index, size_t dealer_count) {
  const size_t position = pair_index * DealerClient::kDealersPerRegion;
  return (position + position / std::lcm(dealer_count, DealerClient::kDealersPerRegion)) % dealer_count;
}

void send_heartbeat(transport::Connection& connection) {
  wire::DealerRequest request;
  *request.mutable_heartbeat() = get_own_evaluation();
  connection.send_message(request);
}

}  // namespace

DealerClient::DealerClient(EventLoop& loop, transport::Network& network, RandomSource& random,
                           config::ServerLocation location, const std::vector<config::DealerEntry>& dealers)
    : loop_(loop), network_(network), random_(random), party_(location.party) {
  set_dealers(location, dealers);
  maintain_links();
  exchange_heartbeats();
}

void DealerClient::set_dealers(config::ServerLocation location, const std::vector<config::DealerEntry>& dealers) {
  auto previous_links = std::exchange(links_, {});
  preferences_ = {};
  unlisted_dealer_names_.clear();
  for (const config::DealerEntry& dealer : dealers) {
    const std::string& name = dealer.endpoint.identity.name;
    const auto previous = previous_links.find(name);
    if (previous != previous_links.end() && previous->second->dealer.endpoint == dealer.endpoint &&
        previous->second->dealer.region == dealer.region) {
      links_.insert(previous_links.extract(previous));
    } else {
      links_[name] = std::make_unique<Link>();
      links_[name]->dealer = dealer;
      links_[name]->disconnection_time = loop_.get_time();
    }
    // A reload authenticates only the open connections again.
    links_[name]->revocation_time = links_[name]->disconnection_time;
    if (!dealer.is_draining) {
      preferences_[get_party_index(dealer.region)].push_back(links_[name].get());
    }
  }
  for (std::vector<Link*>& links : preferences_) {
    if (!links.empty()) {
      std::rotate(links.begin(), links.begin() + get_first_dealer_index(location.pair_index, links.size()),
                  links.end());
    }
  }
  for (auto& [name, link] : previous_links) {
    fail_link(*link, make_error(ErrorCode::kUnavailable, "its entry in the cluster file changed"));
  }
}

std::vector<std::string> DealerClient::list_failed_dealers() const {
  std::vector<std::string> names(unlisted_dealer_names_.begin(), unlisted_dealer_names_.end());
  for (const auto& [name, link] : links_) {
    if (link->has_failed) {
      names.push_back(name);
    }
  }
  return names;
}

bool DealerClient::Link::lacks_memory(const protocol::Plan& plan) const {
  return memory_limit_bytes > 0 && !fits_dealer_memory(plan, memory_limit_bytes);
}

std::vector<DealerInfo> DealerClient::list_replacement_dealers(const protocol::Plan& plan,
                                                               std::set<std::string> refusing_names) const {
  for (const auto& [name, link] : links_) {
    if (link->lacks_memory(plan)) {
      refusing_names.insert(name);
    }
  }
  const std::vector<Link*> selected_links = select_links();
  std::vector<DealerInfo> dealers;
  for (const Link* link : select_links(refusing_names)) {
    if (std::ranges::count(selected_links, link) == 0 && !link->lacks_memory(plan)) {
      dealers.push_back({link->dealer.endpoint.identity.name, link->dealer.region,
                         !link->has_failed && !has_failed_at_partner(*link)});
    }
  }
  return dealers;
}

Duration DealerClient::get_supply_interval() const {
  std::optional<Duration> interval;
  for (const auto& [name, link] : links_) {
    if (link->is_usable()) {
      interval = std::min(link->supply_interval, interval.value_or(Duration::max()));
    }
  }
  return interval.value_or(Duration::zero());
}

bool DealerClient::exceeds_memory_limits(const protocol::Plan& plan) const {
  bool has_available_dealer = false;
  for (const auto& preferred_links : preferences_) {
    for (const Link* link : preferred_links) {
      if (link->is_usable() && !has_failed_at_partner(*link)) {
        if (!link->lacks_memory(plan)) {
          return false;
        }
        has_available_dealer = true;
      }
    }
  }
  return has_available_dealer;
}

std::vector<DealerInfo> DealerClient::get_dealers() const {
  std::vector<DealerInfo> dealers;
  for (const Link* link : select_links()) {
    dealers.push_back(
        {link->dealer.endpoint.identity.name, link->dealer.region, link->is_usable() && !has_failed_at_partner(*link)});
  }
  return dealers;
}

void DealerClient::request_bundle(BundleRequest request, Callback<void(Result<protocol::BundleHalf>)> on_done) {
  const BundleId bundle_id = request.bundle_id;
  const auto [position, is_new] = pending_.emplace(bundle_id, PendingBundle{std::move(request), std::move(on_done)});
  TWINFER_CHECK(is_new);
  PendingBundle& bundle = position->second;
  const auto link = links_.find(bundle.request.dealer_name);
  if (link == links_.end()) {
    if (unlisted_dealer_names_.size() < kMaxUnlistedDealerCount &&
        identity::validate_name(bundle.request.dealer_name).is_ok()) {
      unlisted_dealer_names_.insert(bundle.request.dealer_name);
    }
    post_failure(
        bundle, make_error(ErrorCode::kNotFound, "dealer '{}' is not in the cluster file", bundle.request.dealer_name));
  } else if (link->second->is_usable()) {
    send_order(*link->second, bundle.request);
  } else if (!link->second->connection && !link->second->is_connecting) {
    connect_link(*link->second);
  }
}

void DealerClient::set_due_time(const std::string& dealer_name, BundleId bundle_id, TimePoint due_time) {
  const auto link = links_.find(dealer_name);
  if (link != links_.end() && link->second->is_usable()) {
    wire::DealerRequest message;
    message.mutable_due_time()->set_bundle_id(bundle_id.to_bytes());
    message.mutable_due_time()->set_remaining_ms(
        static_cast<uint32_t>(std::max(due_time - loop_.get_time(), Duration::zero()) / 1ms));
    link->second->connection->send_message(message);
  }
}

TimePoint DealerClient::get_progress_time(const std::string& dealer_name) const {
  const auto link = links_.find(dealer_name);
  return link == links_.end() ? TimePoint() : link->second->progress_time;
}

TimePoint DealerClient::get_revocation_time(const std::string& dealer_name) const {
  const auto link = links_.find(dealer_name);
  return link == links_.end() ? TimePoint::max() : link->second->revocation_time;
}

void DealerClient::cancel_bundle(BundleId bundle_id) {
  const auto bundle = pending_.extract(bundle_id);
  const auto link = bundle ? links_.find(bundle.mapped().request.dealer_name) : links_.end();
  if (link != links_.end() && link->second->is_usable()) {
    wire::DealerRequest message;
    message.set_cancelled_bundle_id(bundle_id.to_bytes());
    link->second->connection->send_message(message);
  }
}

std::vector<DealerClient::Link*> DealerClient::select_links(const std::set<std::string>& refusing_names) const {
  std::vector<Link*> selected;
  for (const std::vector<Link*>& links : preferences_) {
    size_t working_count = 0;
    for (size_t index = 0; index < links.size() && working_count < kDealersPerRegion; ++index) {
      selected.push_back(links[index]);
      const bool is_refusing = refusing_names.contains(links[index]->dealer.endpoint.identity.name);
      working_count += is_refusing || links[index]->has_failed || has_failed_at_partner(*links[index]) ? 0 : 1;
    }
  }
  return selected;
}

void DealerClient::maintain_links() {
  const std::vector<Link*> selected_links = select_links();
  for (const auto& [name, link] : links_) {
    if ((link->has_failed || std::ranges::count(selected_links, link.get()) > 0) && !link->connection &&
        !link->is_connecting && loop_.get_time() >= link->retry_time) {
      connect_link(*link);
    }
  }
  loop_.post_after(kMaintenanceInterval, lifetime_.bind_callback([this] { maintain_links(); }));
}

void DealerClient::exchange_heartbeats() {
  for (auto& [name, link] : links_) {
    if (link->connection == nullptr) {
      continue;
    }
    if (const Status status = link->heartbeat.check_silence(); status.is_ok()) {
      send_heartbeat(*link->connection);
    } else {
      fail_link(*link, status.get_error());
    }
  }
  loop_.post_after(Heartbeat::kInterval, lifetime_.bind_callback([this] { exchange_heartbeats(); }));
}

void DealerClient::connect_link(Link& link) {
  link.is_connecting = true;
  network_.connect_to(link.dealer.endpoint,
                      link.lifetime.bind_callback([this, &link](Result<std::unique_ptr<transport::Connection>> result) {
                        link.is_connecting = false;
                        if (result.is_ok()) {
                          adopt_connection(link, *std::move(result));
                        } else {
                          fail_link(link, result.get_error());
                        }
                      }));
}

void DealerClient::adopt_connection(Link& link, std::unique_ptr<transport::Connection> connection) {
  link.connection = std::move(connection);
  link.heartbeat = {};
  link.connection->start_receiving({.max_payload_bytes = protocol::kMaxChunkBytes},
                                   {.on_message =
                                        [this, &link](transport::Message message) {
                                          const Status status = handle_message(link, std::move(message));
                                          if (!status.is_ok()) {
                                            fail_link(link, status.get_error());
                                          }
                                        },
                                    .on_closed = [this, &link](const Error& error) { fail_link(link, error); }});
  send_heartbeat(*link.connection);
}

void DealerClient::start_ordering(Link& link) {
  link.has_failed = false;
  for (const auto& [bundle_id, bundle] : pending_) {
    if (bundle.request.dealer_name == link.dealer.endpoint.identity.name) {
      send_order(link, bundle.request);
    }
  }
}

void DealerClient::fail_link(Link& link, const Error& cause) {
  const std::string& name = link.dealer.endpoint.identity.name;
  const Error error = make_error(ErrorCode::kUnavailable, "dealer {} is unavailable: {}", name, cause.message);
  if (!std::exchange(link.has_failed, true)) {
    spdlog::warn("{}", error.message);
  }
  if (link.connection != nullptr) {
    link.disconnection_time = loop_.get_time();
  }
  if (cause.code == ErrorCode::kPermissionDenied) {
    link.revocation_time = link.disconnection_time;
  }
  link.connection.reset();
  link.retry_time = loop_.get_time() + from_seconds(kMeanRetryDelayS * (0.5 + random_.generate_fraction()));
  for (auto& [bundle_id, bundle] : pending_) {
    if (bundle.request.dealer_name == name) {
      post_failure(bundle, error);
    }
  }
}

void DealerClient::send_order(Link& link, const BundleRequest& request) {
  wire::DealerRequest message;
  *message.mutable_order() = serialize_order(request, random_);
  const std::string& description = *request.version_description;
  link.connection->send_message(message, {request.version_description,
                                          {reinterpret_cast<const uint8_t*>(description.data()), description.size()}});
}

Status DealerClient::handle_message(Link& link, transport::Message message) {
  TWINFER_ASSIGN_OR_RETURN(const auto response, message.parse_header<wire::DealerResponse>());
  const bool was_usable = link.is_usable();
  TWINFER_RETURN_IF_ERROR(link.heartbeat.handle_message(response.has_heartbeat() ? &response.heartbeat() : nullptr));
  if (!was_usable) {
    start_ordering(link);
  }
  if (response.has_heartbeat()) {
    link.memory_limit_bytes = response.memory_limit_bytes();
    link.supply_interval = std::chrono::milliseconds(response.supply_interval_ms());
    return {};
  }
  if (response.is_progress_report()) {
    link.progress_time = loop_.get_time();
    return {};
  }
  TWINFER_ASSIGN_OR_RETURN(const BundleId bundle_id, BundleId::parse_bytes(response.bundle_id()));
  const std::string& name = link.dealer.endpoint.identity.name;
  const auto position = pending_.find(bundle_id);
  if (position == pending_.end() || position->second.request.dealer_name != name) {
    return {};  // Cancelled or finished.
  }
  if (response.has_error()) {
    const bool is_transient = response.error().code() == static_cast<uint32_t>(ErrorCode::kUnavailable);
    finish_bundle(bundle_id, make_error(is_transient ? ErrorCode::kUnavailable : kOrderRefusalCode, "dealer {}: {}",
                                        name, response.error().message()));
    return {};
  }
  std::optional<protocol::BundleHalf>& half = position->second.half;
  const std::vector<size_t>& chunk_byte_counts = position->second.request.plan->chunk_byte_counts[protocol::kRole1];
  const bool holds_corrections = link.dealer.region == party_;
  if (response.has_seed() && !half && response.seed().has_corrections() == holds_corrections) {
    TWINFER_ASSIGN_OR_RETURN(const Seed seed, parse_seed(response.seed().seed()));
    half = {seed,
            holds_corrections ? protocol::kRole1 : protocol::kRole0,
            {},
            std::make_shared<protocol::ChunkChecksums>()};
  } else if (response.has_chunk_index() && half && response.chunk_index() == half->chunks.size() &&
             message.payload.size() == chunk_byte_counts[half->chunks.size()]) {
    half->chunks.push_back(std::move(message.payload));
    half->checksums->add_chunks(half->chunks);
    if (response.has_chunk_checksum() && response.chunk_checksum() != half->checksums->get_last_checksum()) {
      const Error error =
          make_error(ErrorCode::kUnavailable, "a chunk has changed in the memory of dealer {} or of this server", name);
      spdlog::error("{}", error.message);
      finish_bundle(bundle_id, error);
      return {};
    }
  } else {
    return make_error(ErrorCode::kProtocolViolation,
                      "a message for bundle {} is out of order, has the wrong size, or is for the other region",
                      bundle_id.to_hex());
  }
  if (!holds_corrections || half->chunks.size() == chunk_byte_counts.size()) {
    finish_bundle(bundle_id, *std::move(half));
  }
  return {};
}

void DealerClient::finish_bundle(BundleId bundle_id, Result<protocol::BundleHalf> result) {
  if (auto bundle = pending_.extract(bundle_id)) {
    bundle.mapped().on_done(std::move(result));
  }
}

void DealerClient::post_failure(PendingBundle& bundle, Error error) {
  bundle.request.dealer_name.clear();  // No link orders it again.
  loop_.post(lifetime_.bind_callback(
      [this, bundle_id = bundle.request.bundle_id, error = std::move(error)] { finish_bundle(bundle_id, error); }));
}

}  // namespace twinfer::dealer
