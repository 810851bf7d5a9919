// A server's connections to dealers.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "config/cluster_config.h"
#include "dealer.pb.h"
#include "dealer/bundle_request.h"
#include "dealer/heartbeat.h"
#include "transport/network.h"

namespace twinfer::dealer {

// Keeps connections to kDealersPerRegion dealers of each region, and replaces unreachable ones by the next in the
// cluster file. Consecutive pairs start at different dealers, so each dealer caches the weight masks of only a few.
class DealerClient {
 public:
  static constexpr size_t kDealersPerRegion = 2;

  DealerClient(EventLoop& loop, transport::Network& network, RandomSource& random, config::ServerLocation location,
               const std::vector<config::DealerEntry>& dealers);

  // Applies a reloaded cluster file. Requests to a removed or changed dealer fail; a draining one finishes them.
  void set_dealers(config::ServerLocation location, const std::vector<config::DealerEntry>& dealers);

  // A bundle needs both servers' connections to its dealer, so each server also replaces the dealers that its partner
  // cannot reach. The list has the failed dealers, to which this server keeps connecting, and the requested ones that
  // its cluster file lacks.
  std::vector<std::string> list_failed_dealers() const;
  void set_partner_failures(std::set<std::string> dealer_names) { partner_failures_ = std::move(dealer_names); }

  // The dealers beyond get_dealers() that replace `refusing_names` for the version of `plan`. Other versions do not use
  // them, so that each dealer still caches few weight masks. The first request to one opens its connection.
  std::vector<DealerInfo> list_replacement_dealers(const protocol::Plan& plan,
                                                   std::set<std::string> refusing_names) const;

  // True if there is an available dealer, and each has reported a memory limit that is too low for `plan`.
  bool exceeds_memory_limits(const protocol::Plan& plan) const;
  // The shortest time between this pair's bundles that a usable dealer's supply limit allows. Zero without such a
  // dealer.
  Duration get_supply_interval() const;

  // These mean what their namesakes in supply/bundle_source.h do.
  std::vector<DealerInfo> get_dealers() const;
  void request_bundle(BundleRequest request, Callback<void(Result<protocol::BundleHalf>)> on_done);
  void set_due_time(const std::string& dealer_name, BundleId bundle_id, TimePoint due_time);
  TimePoint get_progress_time(const std::string& dealer_name) const;
  TimePoint get_revocation_time(const std::string& dealer_name) const;
  void cancel_bundle(BundleId bundle_id);

 private:
  struct Link {
    config::DealerEntry dealer;
    std::unique_ptr<transport::Connection> connection;
    Heartbeat heartbeat;
    bool is_connecting = false;
    bool has_failed = false;  // Since it was last usable.
    TimePoint retry_time;
    TimePoint progress_time;
    TimePoint disconnection_time;  // The last one, or the creation of the link.
    TimePoint revocation_time;
    size_t memory_limit_bytes = 0;  // 0 if the dealer reports none.
    Duration supply_interval{};
    Lifetime lifetime;

    bool is_usable() const { return connection != nullptr && heartbeat.is_peer_verified(); }
    bool lacks_memory(const protocol::Plan& plan) const;
  };
  struct PendingBundle {
    BundleRequest request;
    Callback<void(Result<protocol::BundleHalf>)> on_done;
    std::optional<protocol::BundleHalf> half;  // From the arrival of the seed.
  };

  // Per region, the preferred dealers up to the last one that is needed for kDealersPerRegion working ones.
  // Those in `refusing_names` do not count as working.
  std::vector<Link*> select_links(const std::set<std::string>& refusing_names = {}) const;
  bool has_failed_at_partner(const Link& link) const {
    return partner_failures_.contains(link.dealer.endpoint.identity.name);
  }
  void maintain_links();
  void exchange_heartbeats();
  void connect_link(Link& link);
  void adopt_connection(Link& link, std::unique_ptr<transport::Connection> connection);
  void start_ordering(Link& link);
  void fail_link(Link& link, const Error& cause);
  void send_order(Link& link, const BundleRequest& request);
  Status handle_message(Link& link, transport::Message message);
  void finish_bundle(BundleId bundle_id, Result<protocol::BundleHalf> result);
  // Calls the bundle's callback from a later task, unless the bundle is cancelled first.
  void post_failure(PendingBundle& bundle, Error error);

  EventLoop& loop_;
  transport::Network& network_;
  RandomSource& random_;
  Party party_;
  std::map<std::string, std::unique_ptr<Link>> links_;
  std::array<std::vector<Link*>, 2> preferences_;  // By region.
  std::set<std::string> partner_failures_;
  std::set<std::string> unlisted_dealer_names_;  // Requested since the last reload.
  std::map<BundleId, PendingBundle> pending_;
  Lifetime lifetime_;
};

}  // namespace twinfer::dealer
