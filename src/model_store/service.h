// The server's side of proto/publish.proto.
#pragma once

#include <map>
#include <memory>

#include "model_store/command_log.h"
#include "model_store/store.h"
#include "publish.pb.h"
#include "transport/network.h"

namespace twinfer::model_store {

// Serves vendors, and the other servers of this operator. Used on the server's event loop.
class ModelService {
 public:
  static constexpr size_t kMaxVendorConnectionCount = 16;
  // A starting server that is refused would miss this one's records.
  static constexpr size_t kMaxServerConnectionCount = 64;
  static constexpr Duration kIdleTimeout = std::chrono::minutes(5);

  // `prepare_activation` returns whether the vendor need not wait any longer. `abandon_preparation` returns
  // whether the pair cannot get bundles of the version, however long the vendor waits.
  ModelService(
      EventLoop& loop, ModelStore& store, std::string organisation,
      Callback<bool(ModelVersionId)> prepare_activation = [](ModelVersionId) { return true; },
      Callback<bool(ModelVersionId)> lacks_bundles = [](ModelVersionId) { return false; },
      Callback<bool(ModelVersionId)> abandon_preparation = [](ModelVersionId) { return false; })
      : loop_(loop),
        store_(store),
        organisation_(std::move(organisation)),
        prepare_activation_(std::move(prepare_activation)),
        lacks_bundles_(std::move(lacks_bundles)),
        abandon_preparation_(std::move(abandon_preparation)) {}

  bool serves_peer(const identity::Identity& peer) const;

  // Takes a new connection on which start_receiving() has not been called. Refuses a peer that it does not serve.
  void accept_connection(std::unique_ptr<transport::Connection> connection);

  // `serves_no_version` returns whether the pair is unready or has no bundle of any version, and has consumed none of
  // the prepared one.
  void set_idle_check(Callback<bool(ModelVersionId)> serves_no_version) {
    serves_no_version_ = std::move(serves_no_version);
  }
  // `plan_preparation` returns nothing unless this pair is among those that serve the stored version's model. Otherwise
  // it returns by how much the preparation may exceed the usual time.
  void set_preparation_planner(Callback<std::optional<Duration>(ModelVersionId)> plan_preparation) {
    plan_preparation_ = std::move(plan_preparation);
  }
  // Answers `usage_cursor`, `failed_checks` and `ledger_exchange`, which are refused without it.
  using ServerRequestHandler = Callback<void(const wire::VendorRequest&, Callback<void(wire::VendorResponse)>)>;
  void set_server_request_handler(ServerRequestHandler handler) { handle_server_request_ = std::move(handler); }

 private:
  struct Peer {
    std::unique_ptr<transport::Connection> connection;
    Lifetime idle_timer;
    Lifetime lifetime;
  };

  void handle_message(uint64_t peer_id, transport::Message message);
  Status start_request(uint64_t peer_id, const wire::VendorRequest& request, Buffer payload);
  void send_response(uint64_t peer_id, const wire::VendorResponse& response, Buffer payload = {});
  void restart_idle_timer(uint64_t peer_id);

  EventLoop& loop_;
  ModelStore& store_;
  std::string organisation_;
  Callback<bool(ModelVersionId)> prepare_activation_;
  Callback<bool(ModelVersionId)> lacks_bundles_;
  Callback<bool(ModelVersionId)> abandon_preparation_;
  ServerRequestHandler handle_server_request_;
  CommandLog command_log_{loop_.get_time()};
  uint64_t next_peer_id_ = 0;
  std::map<uint64_t, Peer> peers_;
  Callback<bool(ModelVersionId)> serves_no_version_ = [](ModelVersionId) { return false; };
  Callback<std::optional<Duration>(ModelVersionId)> plan_preparation_ = [](ModelVersionId) { return Duration::zero(); };
};

struct ModelQueryResponse {
  wire::ModelAnswer answer;
  transport::Payload description;  // At most model::kMaxDescriptionBytes.
};

// Answers a hospital's untrusted query.
ModelQueryResponse answer_model_query(const ModelCatalog& catalog, const wire::ModelQuery& query);

}  // namespace twinfer::model_store
