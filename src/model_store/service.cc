#include "model_store/service.h"

#include <spdlog/spdlog.h>

#include "wire/error_codec.h"

namespace twinfer::model_store {
namespace {

// A peer that does not read its responses is disconnected.
constexpr size_t kMaxQueuedResponseBytes = 8 * model::kUploadChunkBytes;
// Holds 4,096 retirements of one name, each with 8 KiB of signatures and certificates.
constexpr size_t kMaxProposalBytes = size_t{32} << 20;
// An upload waits this long for the server to catch up. The vendor makes three attempts, and so waits about as long as
// for a vote.
constexpr Duration kUploadWaitTimeout = std::chrono::seconds(5);
constexpr Duration kUploadWaitPollInterval = std::chrono::milliseconds(20);

// A server that is catching up would serve the share without the restriction or the retirement that its disk may lack.
// `lifetime` is that of the request's connection.
void wait_until_caught_up(EventLoop& loop, const RegisterStore& registers, Lifetime& lifetime, Duration remaining_time,
                          Callback<void(const Status&)> on_done) {
  if (!registers.is_catching_up()) {
    on_done(Status());
  } else if (remaining_time <= Duration::zero()) {
    on_done(make_error(ErrorCode::kUnavailable,
                       "it is catching up, and needs one server of its operator that has caught up, or all of them"));
  } else {
    auto poll_again = [&loop, &registers, &lifetime, remaining_time, on_done = std::move(on_done)]() mutable {
      wait_until_caught_up(loop, registers, lifetime, remaining_time - kUploadWaitPollInterval, std::move(on_done));
    };
    loop.post_after(kUploadWaitPollInterval, lifetime.bind_callback(std::move(poll_again)));
  }
}

wire::VendorResponse make_response(const Error& error) {
  wire::VendorResponse response;
  *response.mutable_error() = encode_error(error);
  return response;
}

void set_value(wire::VendorResponse& response, const Result<wire::UploadProgress>& progress) {
  *response.mutable_progress() = *progress;
}
void set_value(wire::VendorResponse& response, const Result<wire::ModelInventory>& inventory) {
  *response.mutable_inventory() = *inventory;
}
void set_value(wire::VendorResponse& response, const Result<wire::Vote>& vote) { *response.mutable_vote() = *vote; }
void set_value(wire::VendorResponse& response, const Status& /*status*/) { response.set_is_record_durable(true); }

Result<std::shared_ptr<const StoredModel>> find_queried_model(const ModelCatalog& catalog,
                                                              const wire::ModelQuery& query) {
  const std::string& name = query.model_name();
  TWINFER_RETURN_IF_ERROR(model::validate_model_name(name));
  TWINFER_RETURN_IF_ERROR(catalog.check_caught_up());
  if (query.version_id().empty()) {
    if (auto model = catalog.find_active_version(name)) {
      return model;
    }
    const model::VerifiedRecord* activation = catalog.get_records().find_activation(name);
    if (catalog.classify_missing_version(
            activation == nullptr ? std::nullopt : std::optional(activation->version_id)) == ErrorCode::kUnavailable) {
      return make_error(
          ErrorCode::kUnavailable,
          "model '{}' has no active version on this server until its share is loaded, copied or published again", name);
    }
    return make_error(ErrorCode::kNotFound,
                      "model '{}' has no active version on this server; its vendor must publish and activate one",
                      name);
  }
  TWINFER_ASSIGN_OR_RETURN(const auto version_id, ModelVersionId::parse_bytes(query.version_id()));
  if (catalog.get_records().find_stored_retirement(name, version_id) != nullptr) {
    return make_error(ErrorCode::kNotFound, "version {} of model '{}' is retired", version_id.to_hex(), name);
  }
  if (auto model = catalog.find_version(version_id); model && model->version->manifest.name == name) {
    TWINFER_RETURN_IF_ERROR(catalog.get_records().check_activation_signer(name));
    return model;
  }
  return make_error(catalog.classify_missing_version(version_id), "model '{}' has no version {} on this server", name,
                    version_id.to_hex());
}

}  // namespace

bool ModelService::serves_peer(const identity::Identity& peer) const {
  return peer.role == identity::Role::kVendor ||
         (peer.role == identity::Role::kServer && peer.organisation == organisation_);
}

void ModelService::accept_connection(std::unique_ptr<transport::Connection> connection) {
  const identity::Identity& peer = connection->get_peer();
  if (!serves_peer(peer)) {
    connection->send_message(make_response(make_error(
        ErrorCode::kPermissionDenied, "{} is neither a vendor nor a server of {}", peer.to_string(), organisation_)));
    return;
  }
  const auto has_same_role = [&](const auto& entry) { return entry.second.connection->get_peer().role == peer.role; };
  const size_t max_count = peer.role == identity::Role::kVendor ? kMaxVendorConnectionCount : kMaxServerConnectionCount;
  if (static_cast<size_t>(std::ranges::count_if(peers_, has_same_role)) >= max_count) {
    connection->send_message(
        make_response(make_error(ErrorCode::kResourceExhausted, "the server already has {} {} connections", max_count,
                                 identity::get_role_name(peer.role))));
    return;
  }
  const uint64_t peer_id = next_peer_id_++;
  connection->start_receiving(
      {.max_header_bytes = kMaxProposalBytes, .max_payload_bytes = model::kUploadChunkBytes},
      {.on_message = [this, peer_id](transport::Message message) { handle_message(peer_id, std::move(message)); },
       .on_closed = [this, peer_id](const Error& /*error*/) { peers_.erase(peer_id); }});
  peers_[peer_id].connection = std::move(connection);
  restart_idle_timer(peer_id);
}

void ModelService::handle_message(uint64_t peer_id, transport::Message message) {
  // One request at a time bounds the memory of a connection and keeps its responses in order.
  peers_.at(peer_id).connection->set_receiving_paused(true);
  const auto request = message.parse_header<wire::VendorRequest>();
  const Status status =
      request.is_ok() ? start_request(peer_id, *request, std::move(message.payload)) : request.get_error();
  if (!status.is_ok()) {
    send_response(peer_id, make_response(status.get_error()));
  }
}

Status ModelService::start_request(uint64_t peer_id, const wire::VendorRequest& request, Buffer payload) {
  const identity::Identity& peer = peers_.at(peer_id).connection->get_peer();
  if (request.has_ledger_exchange() && request.ledger_exchange().server_name() != peer.name) {
    return make_error(ErrorCode::kPermissionDenied, "{} may only copy its own ledger", peer.to_string());
  }
  if ((request.has_usage_cursor() || request.has_failed_checks() || request.has_ledger_exchange()) &&
      peer.role == identity::Role::kServer && handle_server_request_) {
    handle_server_request_(
        request, peers_.at(peer_id).lifetime.bind_callback(
                     [this, peer_id](const wire::VendorResponse& response) { send_response(peer_id, response); }));
    return {};
  }
  if (!request.has_get_inventory() && request.has_read_chunk() != (peer.role == identity::Role::kServer)) {
    return make_error(ErrorCode::kPermissionDenied, "{} may not {} models", peer.to_string(),
                      request.has_read_chunk() ? "read" : "change");
  }
  const bool is_change =
      request.has_apply_record() || request.has_prepare() || request.has_accept() || request.has_commit();
  auto on_done = peers_.at(peer_id).lifetime.bind_callback([this, peer_id, peer, is_change](const auto& result) {
    wire::VendorResponse response;
    if (result.is_ok()) {
      set_value(response, result);
    } else {
      if (is_change) {
        spdlog::warn("cannot apply a lifecycle record from {}: {}", peer.to_string(), result.get_error().message);
      }
      response = make_response(result.get_error());
    }
    send_response(peer_id, response);
  });
  if (request.has_begin_upload()) {
    TWINFER_ASSIGN_OR_RETURN(const auto version_id, ModelVersionId::parse_bytes(request.begin_upload().version_id()));
    auto begin_upload = [this, upload = request.begin_upload(), version_id, on_done](const Status& status) mutable {
      status.is_ok() ? store_.get_shares().begin_upload(upload.model_name(), version_id, upload.byte_count(),
                                                        /*is_copy=*/false, on_done)
                     : on_done(status);
    };
    wait_until_caught_up(loop_, store_.get_registers(), peers_.at(peer_id).lifetime, kUploadWaitTimeout,
                         std::move(begin_upload));
  } else if (request.has_upload_chunk()) {
    TWINFER_ASSIGN_OR_RETURN(const auto version_id, ModelVersionId::parse_bytes(request.upload_chunk().version_id()));
    store_.get_shares().write_chunk(version_id, request.upload_chunk().byte_count(), std::move(payload), on_done);
  } else if (request.has_finish_upload()) {
    TWINFER_ASSIGN_OR_RETURN(const auto version_id, ModelVersionId::parse_bytes(request.finish_upload().version_id()));
    store_.get_shares().finish_upload(version_id, peer.organisation, on_done);
  } else if (request.has_apply_record()) {
    TWINFER_ASSIGN_OR_RETURN(const auto record, model::parse_lifecycle_record(request.apply_record()));
    if (record.kind != model::RecordKind::kClaim) {
      return make_error(ErrorCode::kInvalidArgument, "{} needs prepare, accept and commit",
                        model::describe_record(record));
    }
    store_.get_records().apply_record(request.apply_record(), on_done);
  } else if (request.has_prepare()) {
    store_.get_registers().promise_ballot(request.prepare(), peer.organisation, on_done);
  } else if (request.has_accept()) {
    command_log_.add_commands(peer.organisation, request.accept(), loop_.get_time());
    store_.get_registers().accept_proposal(request.accept(), peer.organisation, on_done);
  } else if (request.has_commit()) {
    store_.get_records().commit_records(
        request.commit(), [this, organisation = peer.organisation, on_done](const Status& status) mutable {
          status.is_ok() ? on_done(Result<wire::ModelInventory>(store_.get_inventory(organisation))) : on_done(status);
        });
  } else if (request.has_read_chunk()) {
    TWINFER_ASSIGN_OR_RETURN(const auto version_id, ModelVersionId::parse_bytes(request.read_chunk().version_id()));
    store_.get_shares().read_chunk(version_id, request.read_chunk().byte_count(),
                                   peers_.at(peer_id).lifetime.bind_callback([this, peer_id](Result<Buffer> chunk) {
                                     wire::VendorResponse response;
                                     response.set_has_chunk(true);
                                     chunk.is_ok() ? send_response(peer_id, response, *std::move(chunk))
                                                   : send_response(peer_id, make_response(chunk.get_error()));
                                   }));
  } else if (request.has_version_id_to_prepare()) {
    TWINFER_ASSIGN_OR_RETURN(const auto version_id, ModelVersionId::parse_bytes(request.version_id_to_prepare()));
    wire::VendorResponse response;
    const bool is_available = store_.get_shares().is_owner(peer.organisation, version_id);
    const std::optional<Duration> extension = is_available ? plan_preparation_(version_id) : Duration::zero();
    if (!extension) {
      response.set_is_prepared(true);
      response.set_is_unplaced(true);
      send_response(peer_id, response);
      return {};
    }
    response.set_preparation_extension_ms(static_cast<uint32_t>(*extension / std::chrono::milliseconds(1)));
    const bool is_prepared = is_available && prepare_activation_(version_id);
    // Final, even if the pair serves nothing.
    const bool is_abandoned = !is_prepared && (!is_available || abandon_preparation_(version_id));
    response.set_is_prepared(is_prepared || is_abandoned);
    response.set_lacks_bundles(is_abandoned || (!is_prepared && lacks_bundles_(version_id)));
    response.set_serves_no_version(!is_abandoned && serves_no_version_(version_id));
    send_response(peer_id, response);
  } else if (request.has_get_inventory()) {
    const auto vendor = peer.role == identity::Role::kVendor ? std::optional(peer.organisation) : std::nullopt;
    auto send_inventory = [this, vendor, on_done](Result<wire::ModelInventory> inventory) mutable {
      if (inventory.is_ok() && vendor) {
        command_log_.list_commands(*vendor, loop_.get_time(), *inventory);
      }
      on_done(inventory);
    };
    // The store's queue may be planning a version, and it holds nothing that this server has confirmed.
    store_.is_loaded() ? send_inventory(store_.get_inventory(vendor))
                       : store_.request_inventory(peers_.at(peer_id).lifetime.bind_callback(send_inventory), vendor);
  } else {
    return make_error(ErrorCode::kProtocolViolation, "the vendor request has an unknown kind");
  }
  return {};
}

void ModelService::send_response(uint64_t peer_id, const wire::VendorResponse& response, Buffer payload) {
  transport::Connection& connection = *peers_.at(peer_id).connection;
  if (connection.get_queued_byte_count() > kMaxQueuedResponseBytes) {
    peers_.erase(peer_id);
    return;
  }
  connection.send_message(response, std::move(payload));
  connection.set_receiving_paused(false);
  restart_idle_timer(peer_id);
}

void ModelService::restart_idle_timer(uint64_t peer_id) {
  Peer& peer = peers_.at(peer_id);
  peer.idle_timer.cancel_callbacks();
  loop_.post_after(kIdleTimeout, peer.idle_timer.bind_callback([this, peer_id] { peers_.erase(peer_id); }));
}

ModelQueryResponse answer_model_query(const ModelCatalog& catalog, const wire::ModelQuery& query) {
  ModelQueryResponse response;
  *response.answer.mutable_query() = query;
  const Result<ModelVersionId> version_id = ModelVersionId::parse_bytes(query.version_id());
  for (const model::VerifiedRecord* record : catalog.get_records().list_current_records(
           query.model_name(), version_id.is_ok() ? std::optional(*version_id) : std::nullopt)) {
    *response.answer.add_records() = record->signed_record;
  }
  if (const auto model = find_queried_model(catalog, query); model.is_ok()) {
    const std::shared_ptr<const model::ModelVersion>& version = (*model)->version;
    response.answer.set_version_id(version->id.to_bytes());
    if (query.cached_version_id() != response.answer.version_id()) {
      response.description = {version, model::view_as_bytes(version->description)};
    }
  } else {
    *response.answer.mutable_error() = encode_error(model.get_error());
  }
  return response;
}

}  // namespace twinfer::model_store
