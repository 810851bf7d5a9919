// The server's side of proto/publish.proto.
#pragma once

#include <map>
#include <memory>

#include "publish.pb.h"
#include "server/models/store.h"
#include "transport/network.h"

namespace twinfer::server {

// Serves vendors. Used on the server's event loop.
class ModelService {
 public:
  static constexpr size_t kMaxConnectionCount = 16;
  static constexpr Duration kIdleTimeout = std::chrono::minutes(5);

  ModelService(EventLoop& loop, ModelStore& store) : loop_(loop), store_(store) {}

  // Takes a new connection on which start_receiving() has not been called. Refuses a peer that is not a vendor.
  void accept_connection(std::unique_ptr<transport::Connection> connection);

 private:
  struct Vendor {
    std::unique_ptr<transport::Connection> connection;
    Lifetime idle_timer;
    Lifetime lifetime;
  };

  void handle_message(uint64_t vendor_id, transport::Message message);
  Status start_request(uint64_t vendor_id, const wire::VendorRequest& request, Buffer payload);
  void send_response(uint64_t vendor_id, const wire::VendorResponse& response);
  void restart_idle_timer(uint64_t vendor_id);

  EventLoop& loop_;
  ModelStore& store_;
  uint64_t next_vendor_id_ = 0;
  std::map<uint64_t, Vendor> vendors_;
};

struct ModelQueryResponse {
  wire::ModelAnswer answer;
  transport::Payload description;  // At most model::kMaxDescriptionBytes.
};

// Answers a hospital's untrusted query.
ModelQueryResponse answer_model_query(const ModelCatalog& catalog, const wire::ModelQuery& query);

}  // namespace twinfer::server
