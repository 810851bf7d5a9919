#include "server/client_service.h"

#include <bit>

#include "model_store/service.h"
#include "server/poll_interval.h"
#include "server/wire_format.h"
#include "wire/load_codec.h"

namespace twinfer::server {
namespace {

using namespace std::chrono_literals;

static_assert(std::endian::native == std::endian::little, "shares are copied to and from the wire as they are");

// Bounds the number of queued attempts with small inputs.
constexpr size_t kMinChargedBytes = size_t{16} << 10;
// Three hospitals can each download the largest output share.
constexpr size_t kMinOutputBudgetBytes =
    4 * (model::kMaxOutputElementCount + model::kMaxMaskElementCount) * sizeof(uint32_t);
// Reports do not pile up for a client that has stopped reading.
constexpr size_t kMaxQueuedBytesBeforeReport = size_t{64} << 10;
constexpr size_t kMaxDescriptionBytes = 1024;
constexpr Duration kReportPollInterval = 25ms;
constexpr Duration kFollowerReportInterval = 400ms;
// Equals PairChannel::kDisconnectTimeout, after which a client itself closes a connection on which no byte arrives.
constexpr Duration kTransferStallTimeout = 10s;

Error make_unread_error() {
  return make_error(ErrorCode::kResourceExhausted, "more than {} bytes of responses are unread",
                    ClientService::kMaxUnreadBytesPerHospital);
}

// The versions for which a client can use the pair without a token.
size_t count_versions_with_spare_slots(const wire::LoadReport& report) {
  return std::ranges::count_if(report.versions(), [](const auto& version) { return version.spare_slot_count() > 0; });
}

size_t get_share_bytes(const model_store::StoredModel& model) {
  return model::get_input_shape(model.version->manifest).get_element_count() * sizeof(uint32_t);
}

// The attempt is refused if `model` is null or the payload has the wrong size.
InputShare decode_input_share(const model_store::StoredModel* model, bool is_seed, Bytes payload) {
  if (is_seed) {
    SeededShare share{.element_count = model == nullptr ? 0 : get_share_bytes(*model) / sizeof(uint32_t)};
    std::copy_n(payload.begin(), std::min(payload.size(), share.seed.bytes.size()), share.seed.bytes.begin());
    return share;
  }
  RingArray share(payload.size() / sizeof(uint32_t));
  std::copy_n(payload.begin(), share.size() * sizeof(uint32_t), reinterpret_cast<uint8_t*>(share.data()));
  return share;
}

}  // namespace

class ClientService::Responder final : public AttemptClient {
 public:
  Responder(ClientService& service, uint64_t client_id, AttemptId attempt_id, ModelVersionId version_id,
            Hospital& hospital, std::string hospital_name, std::string model_name)
      : service_(service),
        client_id_(client_id),
        attempt_id_(attempt_id),
        version_id_(version_id),
        hospital_(&hospital),
        hospital_name_(std::move(hospital_name)),
        model_name_(std::move(model_name)) {
    ++hospital.queued_count;
  }
  Responder(const Responder&) = delete;
  Responder& operator=(const Responder&) = delete;
  ~Responder() override {
    Responder::release_queue_quota();
    if (Client* client = find_client()) {
      client->open_attempts.erase(attempt_id_);
    }
  }

  void set_reservations(std::shared_ptr<void> input_reservation, std::shared_ptr<void> output_reservation) {
    input_reservation_ = std::move(input_reservation);
    output_reservation_ = std::move(output_reservation);
  }
  const std::string& get_hospital_name() const { return hospital_name_; }

  void send_update(const wire::AttemptUpdate& update, Buffer payload) override {
    wire::ClientResponse response;
    *response.mutable_update() = update;
    if (update.has_output()) {
      // It outlives this responder.
      auto send_output = [&service = service_, client_id = client_id_, response = std::move(response),
                          payload = std::move(payload), reservation = std::move(output_reservation_)]() mutable {
        if (const auto entry = service.clients_.find(client_id); entry != service.clients_.end()) {
          Client& client = entry->second;
          const size_t payload_bytes = payload.size();
          client.connection->send_message(response, std::move(payload));
          client.queued_outputs.push_back(
              {client.connection->get_sent_byte_count(), payload_bytes, std::move(reservation)});
        }
      };
      service_.usage_.count_attempt(hospital_name_, model_name_, version_id_, attempt_id_,
                                    service_.lifetime_.bind_callback(std::move(send_output)));
    } else if (Client* client = find_client()) {
      client->connection->send_message(response, std::move(payload));
    }
    if (update.has_accepted()) {
      service_.offer_allocator_.record_admission(version_id_, hospital_name_, service_.server_.loop.get_time());
    }
  }
  bool is_abandoned() const override {
    const Client* client = find_client();
    return client == nullptr || client->open_attempts.at(attempt_id_).is_cancelled;
  }
  bool take_upload_progress() override {
    Client* client = find_client();
    return client != nullptr && std::exchange(client->open_attempts.at(attempt_id_).has_upload_progress, false);
  }
  void release_queue_quota() override {
    if (Hospital* hospital = std::exchange(hospital_, nullptr)) {
      --hospital->queued_count;
      input_reservation_.reset();
    }
  }

 private:
  Client* find_client() const {
    const auto client = service_.clients_.find(client_id_);
    return client == service_.clients_.end() ? nullptr : &client->second;
  }

  ClientService& service_;
  uint64_t client_id_;
  AttemptId attempt_id_;
  ModelVersionId version_id_;
  Hospital* hospital_;
  std::shared_ptr<void> input_reservation_;
  std::shared_ptr<void> output_reservation_;
  std::string hospital_name_;
  std::string model_name_;
};

void send_connection_error(transport::Connection& connection, const Error& error) {
  wire::ClientResponse response;
  *response.mutable_connection_error() = encode_error(error);
  connection.send_message(response);
}

ClientService::ClientService(ServerContext& server, UsageRecorder& usage, Callbacks callbacks)
    : server_(server),
      usage_(usage),
      supply_monitor_(server.config.location.party),
      callbacks_(std::move(callbacks)),
      receive_budget_(std::make_shared<ReceiveBudget>(server.get_input_memory_bytes())),
      output_budget_(
          std::make_shared<ReceiveBudget>(std::max(server.get_input_memory_bytes(), kMinOutputBudgetBytes))) {
  server_.loop.post(lifetime_.bind_callback([this] { broadcast_load(); }));
}

void ClientService::handle_catalog_change() {
  size_t max_share_bytes = kMinChargedBytes;
  for (const auto& [version_id, model] : server_.catalog.get_versions()) {
    max_share_bytes = std::max(max_share_bytes, get_share_bytes(*model));
  }
  receive_budget_->set_max_share_bytes(max_share_bytes);
}

void ClientService::accept_connection(std::unique_ptr<transport::Connection> connection) {
  Hospital& hospital = hospitals_[connection->get_peer().organisation];
  if (hospital.connection_count == kMaxConnectionsPerHospital) {
    send_connection_error(*connection, make_error(ErrorCode::kResourceExhausted, "{} has the maximum of {} connections",
                                                  connection->get_peer().organisation, kMaxConnectionsPerHospital));
    return;
  }
  ++hospital.connection_count;
  const uint64_t client_id = next_client_id_++;
  auto on_message = [this, client_id](const transport::Message& message) {
    if (const Status status = handle_message(client_id, message); !status.is_ok()) {
      close_client(client_id, status.get_error());
    }
  };
  auto reserve_share = [budget = receive_budget_, name = connection->get_peer().organisation](size_t byte_count) {
    return budget->reserve_share(name, std::max(byte_count, kMinChargedBytes));
  };
  connection->start_receiving({.max_header_bytes = model::kMaxHospitalHeaderBytes,
                               .max_payload_bytes = kMaxInputBytes,
                               .reserve_payload = reserve_share},
                              {.on_message = on_message,
                               .on_closed = [this, client_id](const Error& error) { close_client(client_id, error); },
                               .on_sent = nullptr});
  clients_[client_id] = {.connection = std::move(connection),
                         .upload_start_time = server_.loop.get_time(),
                         .download_start_time = server_.loop.get_time()};
  const wire::LoadReport report = callbacks_.report_load();
  send_load(client_id, report);
  // Unless the last broadcast is still current, the next poll sends the state to every client.
  if (report.is_ready() != sent_report_.is_ready()) {
    report_time_ = server_.loop.get_time() - kFollowerReportInterval;
  }
}

void ClientService::close_client(uint64_t client_id, const Error& error) {
  send_connection_error(*clients_.at(client_id).connection, error);
  --hospitals_.at(clients_.at(client_id).connection->get_peer().organisation).connection_count;
  clients_.erase(client_id);
}

size_t ClientService::count_unreserved_bytes(Client& client) const {
  size_t byte_count = client.connection->get_queued_byte_count();
  const uint64_t written_byte_count = client.connection->get_sent_byte_count() - byte_count;
  std::deque<QueuedOutput>& outputs = client.queued_outputs;
  for (; !outputs.empty() && outputs.front().end_offset <= written_byte_count; outputs.pop_front()) {
    client.download_start_time = server_.loop.get_time();
  }
  for (const QueuedOutput& output : outputs) {
    byte_count -= std::min(byte_count, output.byte_count);
  }
  return byte_count;
}

// A share holds its reservation during its transfer, so no client may prolong that indefinitely.
void ClientService::close_slow_transfers() {
  const TimePoint now = server_.loop.get_time();
  receive_budget_->expire_waiters(now);
  output_budget_->expire_waiters(now);
  for (auto next = clients_.begin(); next != clients_.end();) {
    auto& [client_id, client] = *next++;
    if (!client.connection->get_receive_progress().is_inside_payload) {
      client.upload_start_time = now;
    }
    if (client.queued_outputs.empty()) {
      client.download_start_time = now;
    }
    if (now - std::min(client.upload_start_time, client.download_start_time) > wire::kMaxTransferDuration) {
      close_client(uint64_t{client_id},
                   make_error(ErrorCode::kDeadlineExceeded, "the transfer of a share took over {} s",
                              to_seconds(wire::kMaxTransferDuration)));
    }
  }
}

Duration ClientService::TransferProgress::measure_stall(uint64_t current_byte_count, TimePoint now) {
  if (std::exchange(byte_count, current_byte_count) != current_byte_count) {
    time = now;
  }
  return now - time;
}

// A transfer without progress loses its reservation only while a refused hospital may be waiting for that budget.
void ClientService::close_stalled_transfers() {
  const TimePoint now = server_.loop.get_time();
  const bool checks_uploads = receive_budget_->has_recent_refusal();
  const bool checks_downloads = output_budget_->has_recent_refusal();
  if (!checks_uploads && !checks_downloads) {
    return;
  }
  for (auto next = clients_.begin(); next != clients_.end();) {
    auto& [client_id, client] = *next++;
    const transport::ReceiveProgress upload = client.connection->get_receive_progress();
    const bool is_upload_stalled =
        checks_uploads && upload.is_inside_payload &&
        client.upload_progress.measure_stall(upload.payload_byte_count, now) >= kTransferStallTimeout;
    const bool is_download_stalled = checks_downloads && !client.queued_outputs.empty() &&
                                     client.download_progress.measure_stall(
                                         client.connection->read_delivered_byte_count(), now) >= kTransferStallTimeout;
    if (is_upload_stalled || is_download_stalled) {
      close_client(uint64_t{client_id},
                   make_error(ErrorCode::kDeadlineExceeded, "no byte of an {} share was delivered for {} s",
                              is_upload_stalled ? "input" : "output", to_seconds(kTransferStallTimeout)));
    }
  }
}

// The connection with the most unread bytes goes first, so that the hospital's other connections stay open.
void ClientService::close_slow_readers() {
  struct Backlog {
    size_t byte_count = 0;
    std::pair<size_t, uint64_t> largest;  // One connection's bytes, and its client id.
  };
  std::map<std::string, Backlog> backlogs;
  for (auto& [client_id, client] : clients_) {
    if (const size_t byte_count = count_unreserved_bytes(client); byte_count > 0) {
      Backlog& backlog = backlogs[client.connection->get_peer().organisation];
      backlog.byte_count += byte_count;
      backlog.largest = std::max(backlog.largest, {byte_count, client_id});
    }
  }
  for (const auto& [hospital_name, backlog] : backlogs) {
    if (backlog.byte_count > kMaxUnreadBytesPerHospital) {
      close_client(backlog.largest.second, make_unread_error());
    }
  }
}

bool ClientService::has_unsent_messages() const {
  return usage_.has_waiting_outputs() || std::ranges::any_of(clients_, [](const auto& entry) {
           return entry.second.connection->get_queued_byte_count() > 0;
         });
}

Status ClientService::handle_message(uint64_t client_id, const transport::Message& message) {
  Client& client = clients_.at(client_id);
  client.upload_start_time = server_.loop.get_time();
  if (count_unreserved_bytes(client) > kMaxUnreadBytesPerHospital) {
    return make_unread_error();
  }
  TWINFER_ASSIGN_OR_RETURN(const auto request, message.parse_header<wire::ClientRequest>());
  if (request.has_attempt()) {
    return handle_attempt(client_id, request.attempt(), message);
  }
  if (const bool is_cancellation = request.has_cancelled_attempt_id();
      is_cancellation || request.has_uploading_attempt_id()) {
    TWINFER_ASSIGN_OR_RETURN(
        const AttemptId attempt_id,
        AttemptId::parse_bytes(is_cancellation ? request.cancelled_attempt_id() : request.uploading_attempt_id()));
    if (const auto attempt = client.open_attempts.find(attempt_id); attempt != client.open_attempts.end()) {
      (is_cancellation ? attempt->second.is_cancelled : attempt->second.has_upload_progress) = true;
    }
    return {};
  }
  if (request.has_demands()) {
    return handle_demands(client_id, request.demands());
  }
  if (request.has_model_query()) {
    answer_query(client, request.model_query());
    return {};
  }
  if (request.has_lifecycle_record()) {
    server_.model_store.get_records().apply_forwarded_record(request.lifecycle_record(), server_.config.node.cluster);
    return {};
  }
  if (request.has_pending_versions()) {
    client.has_pending_versions = true;
    return {};
  }
  if (request.has_description()) {
    return handle_description(client, request.description());
  }
  if (request.has_usage_counter()) {
    return usage_.add_client_counter(client.connection->get_peer().organisation, request.usage_counter());
  }
  if (request.has_usage_flush_id()) {
    client.usage_flush = {request.usage_flush_id(), usage_.request_write()};
    return {};
  }
  return make_error(ErrorCode::kProtocolViolation, "the request has no known kind");
}

void ClientService::answer_usage_flushes() {
  for (auto& [client_id, client] : clients_) {
    if (client.usage_flush && client.usage_flush->second <= usage_.get_write_count()) {
      wire::ClientResponse response;
      response.set_stored_usage_id(client.usage_flush->first);
      client.usage_flush.reset();
      client.connection->send_message(response);
    }
  }
}

void ClientService::answer_query(const Client& client, const wire::ModelQuery& query) const {
  model_store::ModelQueryResponse result = model_store::answer_model_query(server_.catalog, query);
  const std::string& hospital_name = client.connection->get_peer().organisation;
  if (const Status access = server_.catalog.get_records().check_access(query.model_name(), hospital_name);
      !access.is_ok()) {
    *result.answer.mutable_error() = encode_error(access.get_error());
    result.description = {};
  } else {
    server_.placement.describe_model(result.answer);
  }
  wire::ClientResponse response;
  *response.mutable_model_answer() = std::move(result.answer);
  client.connection->send_message(response, std::move(result.description));
}

Status ClientService::handle_description(Client& client, const wire::ClientDescription& description) {
  if (description.ByteSizeLong() > kMaxDescriptionBytes) {
    return make_error(ErrorCode::kProtocolViolation, "the client's description has {} bytes, above the limit of {}",
                      description.ByteSizeLong(), kMaxDescriptionBytes);
  }
  const bool is_first = !std::exchange(client.description, description);
  if (is_first) {
    send_servable_versions(client);
  }
  // A later description with an error answers an update, which is not repeated.
  if (is_first || description.pair_update_error().empty()) {
    send_pair_update(client);
  }
  return {};
}

void ClientService::handle_cluster_change() {
  for (const auto& [client_id, client] : clients_) {
    send_pair_update(client);
  }
}

void ClientService::send_pair_update(const Client& client) const {
  const config::PairUpdate& update = server_.config.node.cluster.pair_update;
  if (update.validity.is_ok() && client.description &&
      client.description->pairs_serial_number() < update.serial_number) {
    wire::ClientResponse response;
    response.set_pair_update(update.signed_update);
    client.connection->send_message(response);
  }
}

void ClientService::send_servable_versions(const Client& client) const {
  if (!client.description) {
    return;
  }
  wire::ClientResponse response;
  wire::ServableVersions& versions = *response.mutable_servable_versions();
  for (const ModelVersionId version_id : supply_monitor_.get_servable_versions()) {
    versions.add_version_ids(version_id.to_bytes());
  }
  client.connection->send_message(response);
}

wire::ConnectedGateways ClientService::list_gateways() const {
  wire::ConnectedGateways gateways;
  for (const auto& [client_id, client] : clients_) {
    if (client.description ? !client.description->gateway_name().empty() : client.has_pending_versions) {
      wire::ConnectedGateways::Gateway& gateway = *gateways.add_gateways();
      gateway.set_hospital_name(client.connection->get_peer().organisation);
      gateway.set_authority_key(client.connection->get_peer_authority_key());
      if (client.description) {
        *gateway.mutable_description() = *client.description;
      } else {
        gateway.mutable_description()->set_gateway_name(client.connection->get_peer().name);
        gateway.mutable_description()->set_software_version(
            fmt::format("protocol {}", client.connection->get_protocol_version()));
      }
    }
  }
  return gateways;
}

std::map<std::string, bool> ClientService::get_model_states() const {
  const model::RecordSet& records = server_.catalog.get_records();
  std::map<std::string, bool> states;
  for (const auto& [name, owner] : records.get_owners()) {
    const model::VerifiedRecord* activation = records.find_activation(name);
    if (activation != nullptr && records.find_retirement(name, activation->version_id) == nullptr) {
      states[name] = supply_monitor_.get_servable_versions().contains(activation->version_id);
    }
  }
  return states;
}

Status ClientService::handle_demands(uint64_t client_id, const wire::Demands& message) {
  const std::string& hospital_name = clients_.at(client_id).connection->get_peer().organisation;
  TWINFER_ASSIGN_OR_RETURN(admission::Demands demands, decode_demands(message));
  std::erase_if(demands, [&](const auto& entry) {
    const auto model = server_.catalog.find_version(entry.first);
    return model == nullptr ||
           !server_.catalog.get_records().check_access(model->version->manifest.name, hospital_name).is_ok();
  });
  callbacks_.on_demands(demands);
  offer_allocator_.set_demands(client_id, hospital_name, std::move(demands), server_.loop.get_time());
  return {};
}

Status ClientService::handle_attempt(uint64_t client_id, const wire::Attempt& message,
                                     const transport::Message& share) {
  const Bytes payload = share.payload;
  Client& client = clients_.at(client_id);
  TWINFER_ASSIGN_OR_RETURN(const AttemptId attempt_id, AttemptId::parse_bytes(message.attempt_id()));
  TWINFER_ASSIGN_OR_RETURN(const ModelVersionId version_id, ModelVersionId::parse_bytes(message.version_id()));
  // A refusal could not say which of the two attempts it answers.
  if (!client.open_attempts.try_emplace(attempt_id).second) {
    return make_error(ErrorCode::kProtocolViolation, "attempt id {} is in use on this connection", attempt_id.to_hex());
  }
  const std::string& hospital_name = client.connection->get_peer().organisation;
  const TimePoint now = server_.loop.get_time();
  const std::shared_ptr<const model_store::StoredModel> model = server_.catalog.find_version(version_id);
  const std::string model_name = model == nullptr ? "" : model->version->manifest.name;
  auto owned_responder = std::make_unique<Responder>(*this, client_id, attempt_id, version_id,
                                                     hospitals_.at(hospital_name), hospital_name, model_name);
  Responder& responder = *owned_responder;
  auto attempt = std::make_unique<Attempt>(
      server_,
      AttemptRequest{
          .id = attempt_id,
          .version_id = version_id,
          .hospital_name = hospital_name,
          .arrival_time = now,
          .attempt_class = {message.is_bulk(), std::chrono::milliseconds(message.request_age_ms()), message.is_probe()},
          .share_checksum = message.has_share_checksum() ? std::optional(message.share_checksum()) : std::nullopt},
      decode_input_share(model.get(), message.is_seed(), payload), std::move(owned_responder));

  if (model == nullptr) {
    attempt->send_refusal(make_error(server_.catalog.classify_missing_version(version_id),
                                     "{} does not serve model version {}", server_.config.node.identity.name,
                                     version_id.to_hex()));
  } else if (const Status access = server_.catalog.get_records().check_access(model_name, hospital_name);
             !access.is_ok()) {
    attempt->send_refusal(access.get_error(), {});
  } else if (const Status signer = server_.catalog.get_records().check_activation_signer(model_name); !signer.is_ok()) {
    attempt->send_refusal(signer.get_error(), {});
  } else if (const Status validity =
                 check_attempt(*model, message.is_seed(), payload.size() + share.discarded_payload_bytes);
             !validity.is_ok()) {
    attempt->send_refusal(validity.get_error(), {});
  } else if (const Status quota = reserve_attempt(responder, *model, share); !quota.is_ok()) {
    attempt->set_refusal_cause(RefusalCause::kQueueLimit);
    attempt->send_refusal(quota.get_error());
  } else {
    callbacks_.on_attempt(std::move(attempt));
  }
  return {};
}

Status ClientService::check_attempt(const model_store::StoredModel& model, bool is_seed, size_t payload_bytes) const {
  const size_t expected_bytes = is_seed ? sizeof(Seed::bytes) : get_share_bytes(model);
  if (payload_bytes != expected_bytes) {
    return make_error(ErrorCode::kInvalidArgument, "the input {} has {} bytes, expected {}", is_seed ? "seed" : "share",
                      payload_bytes, expected_bytes);
  }
  if (get_share_bytes(model) > server_.get_receive_memory_bytes()) {
    return make_error(ErrorCode::kResourceExhausted, "the input share has {} bytes; the memory limit allows {}",
                      get_share_bytes(model), server_.get_receive_memory_bytes());
  }
  return {};
}

Status ClientService::reserve_attempt(Responder& responder, const model_store::StoredModel& model,
                                      const transport::Message& share) {
  // The count includes this attempt.
  if (hospitals_.at(responder.get_hospital_name()).queued_count > server_.config.max_queued_scans_per_hospital) {
    return make_error(ErrorCode::kResourceExhausted, "the hospital's queue is full with {} scans",
                      server_.config.max_queued_scans_per_hospital);
  }
  if (share.discarded_payload_bytes > 0) {
    return make_error(ErrorCode::kResourceExhausted, "the server is receiving too many shares at once");
  }
  std::shared_ptr<void> output_reservation = output_budget_->reserve_share(
      responder.get_hospital_name(),
      model::get_output_element_count(model.version->manifest.program) * sizeof(uint32_t));
  if (output_reservation == nullptr) {
    return make_error(ErrorCode::kResourceExhausted, "the server holds too many unsent output shares");
  }
  responder.set_reservations(share.payload_reservation, std::move(output_reservation));
  return {};
}

void ClientService::send_load(uint64_t client_id, const wire::LoadReport& report) {
  const Client& client = clients_.at(client_id);
  wire::ClientResponse response;
  wire::LoadReport& own_report = *response.mutable_load() = report;
  const std::string& hospital_name = client.connection->get_peer().organisation;
  callbacks_.report_tokens(hospital_name, own_report);
  for (wire::VersionLoad& version : *own_report.mutable_versions()) {
    const admission::YieldDecision& yield_decision = offers_[version.version_id()].yield_decision;
    version.set_must_yield(yield_decision.must_yield(hospital_name));
    version.set_is_overloaded(yield_decision.is_overloaded(hospital_name));
    if (const uint32_t count = offers_[version.version_id()].get_count(client_id);
        count != admission::kUnlimitedOfferCount) {
      version.set_offer_count(count);
    }
  }
  const auto is_other_attempt = [&](const std::string& id_bytes) {
    return !client.open_attempts.contains(*AttemptId::parse_bytes(id_bytes));
  };
  auto& lagging_ids = *own_report.mutable_lagging_attempt_ids();
  lagging_ids.erase(std::remove_if(lagging_ids.begin(), lagging_ids.end(), is_other_attempt), lagging_ids.end());
  own_report.clear_running_attempts();
  for (const wire::LoadReport::RunningAttempt& attempt : report.running_attempts()) {
    if (!is_other_attempt(attempt.attempt_id())) {
      *own_report.add_running_attempts() = attempt;
    }
  }
  client.connection->send_message(response);
}

void ClientService::broadcast_load() {
  const TimePoint poll_time = server_.loop.get_time();
  const Duration poll_interval = std::clamp<Duration>(get_idle_poll_interval(sent_report_.versions_size()),
                                                      kReportPollInterval, admission::kReportInterval);
  server_.loop.post_after(poll_interval, lifetime_.bind_callback([this] { broadcast_load(); }));
  close_slow_readers();
  close_slow_transfers();
  close_stalled_transfers();
  answer_usage_flushes();
  const wire::LoadReport report = callbacks_.report_load();
  if (supply_monitor_.update_versions(server_.catalog, report, callbacks_.get_supply_state,
                                      server_.dealer_client.get_supply_interval(), server_.loop.get_time())) {
    for (const auto& [client_id, client] : clients_) {
      send_servable_versions(client);
    }
  }
  // Clients route by the leader's reports alone.
  const Duration interval = server_.is_leader() ? admission::kReportInterval : kFollowerReportInterval;
  const bool is_due = report.is_ready() != sent_report_.is_ready() ||
                      report.is_partner_silent() != sent_report_.is_partner_silent() ||
                      count_versions_with_spare_slots(report) > count_versions_with_spare_slots(sent_report_) ||
                      server_.loop.get_time() - report_time_ >= interval;
  if (!is_due) {
    return;
  }
  offers_.clear();
  for (const wire::VersionLoad& version : report.versions()) {
    const ModelVersionId version_id = *ModelVersionId::parse_bytes(version.version_id());
    offers_[version.version_id()] = offer_allocator_.allocate_offers(
        version_id, decode_load(report, version_id).value_or(admission::PairLoad()), server_.loop.get_time());
  }
  // The first clients to get a report win the capacity that it shows, so the order rotates.
  auto entry = std::next(clients_.begin(), ptrdiff_t(++broadcast_count_ % std::max<size_t>(clients_.size(), 1)));
  for (size_t count = 0; count < clients_.size(); ++count, ++entry) {
    entry = entry == clients_.end() ? clients_.begin() : entry;
    if (entry->second.connection->get_queued_byte_count() < kMaxQueuedBytesBeforeReport) {
      send_load(entry->first, report);
    }
  }
  sent_report_ = report;
  report_time_ = poll_time;
}

}  // namespace twinfer::server
