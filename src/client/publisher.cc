#include "client/publisher.h"

#include <algorithm>

namespace twinfer::client {
namespace {

// 8 MiB of chunks fill 2 Gbit/s at a round trip of 30 ms.
constexpr size_t kMaxPendingRequestCount = 8;
constexpr Duration kResponseTimeout = std::chrono::seconds(60);
// From the answers of a majority, which show every confirmed record. A stalled server must not delay a rollback.
constexpr Duration kListingTimeout = std::chrono::seconds(10);
constexpr int kMaxAttemptCount = 3;
constexpr Duration kPreparationTimeout = std::chrono::seconds(30);
constexpr Duration kPreparationPollInterval = std::chrono::milliseconds(100);
// An activation does not wait for the slowest of this many pairs, which clients then avoid.
constexpr size_t kPairsPerUnpreparedPair = 8;
constexpr size_t kMinCopiesPerOperator = 2;
// The least distance of reserved sequence numbers. Renewals and changes without a reservation take those in between.
constexpr uint64_t kReservedSequenceStep = 1000;

bool is_transient(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kDataLoss || code == ErrorCode::kFailedPrecondition;
}

void set_upload(wire::Upload& upload, ModelVersionId version_id, size_t byte_count) {
  upload.set_version_id(version_id.to_bytes());
  upload.set_byte_count(byte_count);
}

// The smallest step, so that a later change that `listing` lacks still wins.
uint64_t get_next_sequence(const ModelListing& listing, const model::LifecycleRecord& record) {
  return std::min(record.sequence, listing.max_sequences.at(record.model_name)) + 1;
}

Error describe_failures(std::string summary, const ServerReport& report) {
  constexpr size_t kMaxListedFailureCount = 8;
  for (size_t index = 0; index < std::min(report.failures.size(), kMaxListedFailureCount); ++index) {
    summary += "\n  " + report.failures[index].message;
  }
  return {ErrorCode::kUnavailable, std::move(summary)};
}

}  // namespace

Publisher::Publisher(EventLoop& loop, transport::Network& network, const std::vector<config::PairEntry>& pairs,
                     std::string organisation, const identity::Signer& signer,
                     const identity::SignatureVerifier& verifier, wire::ClusterScope scope)
    : loop_(loop),
      network_(network),
      organisation_(std::move(organisation)),
      signer_(signer),
      verifier_(verifier),
      scope_(std::move(scope)) {
  for (const config::PairEntry& pair : pairs) {
    servers_.push_back({{pair.id, 0}, pair.servers[0]});
    servers_.push_back({{pair.id, 1}, pair.servers[1]});
  }
}

void Publisher::run_on_servers(std::function<void(Server&)> start, Callback<void(ServerReport)> on_done,
                               const std::function<bool(const Server&)>& is_skipped) {
  TWINFER_CHECK(!on_servers_done_);
  start_server_ = std::move(start);
  on_servers_done_ = std::move(on_done);
  report_ = {};
  for (Server& server : servers_) {
    server = {{server.pair_id, server.party_index}, server.endpoint};
    is_skipped&& is_skipped(server) ? finish_server(server, {}) : connect_server(server);
  }
}

void Publisher::resume_announcing_link(Server& server) {
  auto& link = announcing_links_.at(&server);
  if (!link.is_ok() || !(*link)->is_open()) {
    finish_server(server, link.is_ok() ? make_error(ErrorCode::kUnavailable, "the connection ended during the command")
                                       : link.get_error());
    return;
  }
  server.link = *std::move(link);
  server.link->set_failure_callback([this, &server](const Error& error) { finish_server(server, error); });
  start_server_(server);
}

void Publisher::connect_server(Server& server) {
  if (uses_announcing_links_) {
    resume_announcing_link(server);
    return;
  }
  ++server.attempt_count;
  server.was_connected = false;
  server.sent_count = 0;
  server.link = std::make_unique<transport::ModelStoreLink>(
      loop_, network_, server.endpoint, kResponseTimeout,
      [this, &server] {
        server.was_connected = true;
        start_server_(server);
      },
      [this, &server](const Error& error) { finish_server(server, error); });
}

void Publisher::finish_server(Server& server, const Status& status) {
  server.link.reset();
  server.poll_timer.reset();
  if (status.is_ok()) {
    ++report_.server_counts[server.party_index];
    server.has_succeeded = true;
  } else if (server.was_connected && is_transient(status.get_error().code) && server.attempt_count < kMaxAttemptCount) {
    connect_server(server);
  } else {
    server.failure = status.get_error();
    report_.failures.push_back(add_context(status.get_error(), server.endpoint.identity.name));
  }
  if (report_.server_counts[0] + report_.server_counts[1] + report_.failures.size() == servers_.size()) {
    listing_timer_.cancel_callbacks();
    loop_.post(lifetime_.bind_callback([this] { std::exchange(on_servers_done_, nullptr)(std::move(report_)); }));
  }
}

// The leader with the lowest pair id decides between two halves.
bool Publisher::has_majority() const {
  const size_t success_count = std::ranges::count_if(servers_, &Server::has_succeeded);
  const bool has_tie_breaker = std::ranges::min_element(servers_, {}, &Server::pair_id)->has_succeeded;
  return 2 * success_count + (has_tie_breaker ? 1 : 0) > servers_.size();
}

Status Publisher::check_quorum(const ServerReport& report, bool needs_majority) const {
  // Servers copy only from their own operator.
  std::map<std::string, std::pair<size_t, size_t>> counts;
  for (const Server& server : servers_) {
    auto& [success_count, server_count] = counts[server.endpoint.identity.organisation];
    success_count += server.has_succeeded ? 1 : 0;
    ++server_count;
  }
  // A server serves only with its partner, which enforces the records and passes them on.
  for (size_t index = 0; index < servers_.size(); ++index) {
    auto& count = counts.at(servers_[index].endpoint.identity.organisation);
    const size_t partner_count = counts.at(servers_[index ^ 1].endpoint.identity.organisation).first;
    if (count.second == 1 && partner_count >= kMinCopiesPerOperator &&
        report.server_counts[servers_[index].party_index] >= kMinCopiesPerOperator) {
      count.second = 0;
    }
  }
  for (const auto& [organisation, count] : counts) {
    if (count.first < std::min(kMinCopiesPerOperator, count.second)) {
      return make_error(ErrorCode::kUnavailable, "only {} of the {} servers of {} stored it", count.first, count.second,
                        organisation);
    }
  }
  if (needs_majority && !has_majority()) {
    return make_error(ErrorCode::kUnavailable, "only {} of {} servers stored it, which is no majority",
                      std::ranges::count_if(servers_, &Server::has_succeeded), servers_.size());
  }
  return {};
}

Result<ServerReport> Publisher::confirm_report(ServerReport report, bool needs_majority) const {
  if (const Status quorum = check_quorum(report, needs_majority); !quorum.is_ok()) {
    const bool is_stored = std::ranges::max(report.server_counts) > 0;
    return describe_failures(
        fmt::format("not confirmed: {}{}", quorum.get_error().message,
                    is_stored ? "; the change is in force where it is stored, so repeat the command" : ""),
        report);
  }
  return report;
}

void Publisher::publish_version(const std::array<model::ModelShare, 2>& shares, ReportCallback on_done) {
  upload_version_ = shares[0].version;
  outgoing_records_ = {
      model::sign_lifecycle_record({model::RecordKind::kClaim, upload_version_->manifest.name}, signer_, scope_)};
  for (const model::ModelShare& share : shares) {
    share_files_[get_party_index(share.party)] = std::make_shared<const Buffer>(model::serialize_share(share));
  }
  run_on_servers([this](Server& server) { begin_upload(server); },
                 [this, on_done = std::move(on_done)](ServerReport report) mutable {
                   on_done(confirm_report(std::move(report), /*needs_majority=*/false));
                 });
}

double Publisher::get_upload_progress() const {
  double fraction_sum = 0;
  for (const Server& server : servers_) {
    if (const auto& file = share_files_[server.party_index]) {
      fraction_sum += static_cast<double>(server.received_byte_count) / file->size();
    }
  }
  return fraction_sum / servers_.size();
}

void Publisher::begin_upload(Server& server) {
  const size_t file_size = share_files_[server.party_index]->size();
  wire::VendorRequest request;
  *request.mutable_apply_record() = outgoing_records_.front();
  server.link->send_request(request, {}, [](const wire::VendorResponse& /*response*/, Buffer) {});
  set_upload(*request.mutable_begin_upload(), upload_version_->id, file_size);
  request.mutable_begin_upload()->set_model_name(upload_version_->manifest.name);
  server.link->send_request(request, {}, [this, &server, file_size](const wire::VendorResponse& response, Buffer) {
    server.received_byte_count = std::min<size_t>(response.progress().received_byte_count(), file_size);
    server.sent_count = server.received_byte_count;
    continue_upload(server);
  });
}

void Publisher::continue_upload(Server& server) {
  const std::shared_ptr<const Buffer>& file = share_files_[server.party_index];
  wire::VendorRequest request;
  while (server.sent_count < file->size() && server.link->get_pending_count() < kMaxPendingRequestCount) {
    const Bytes chunk =
        Bytes(*file).subspan(server.sent_count, std::min(model::kUploadChunkBytes, file->size() - server.sent_count));
    set_upload(*request.mutable_upload_chunk(), upload_version_->id, server.sent_count);
    server.sent_count += chunk.size();
    server.link->send_request(request, {file, chunk},
                              [this, &server, end = server.sent_count](const auto& /*response*/, Buffer) {
                                server.received_byte_count = end;
                                continue_upload(server);
                              });
  }
  if (server.link->get_pending_count() == 0) {
    set_upload(*request.mutable_finish_upload(), upload_version_->id, 0);
    server.link->send_request(request, {}, [this, &server](const wire::VendorResponse& response, Buffer) {
      finish_server(server, response.progress().is_stored()
                                ? Status()
                                : make_error(ErrorCode::kProtocolViolation, "the server did not confirm the share"));
    });
  }
}

void Publisher::request_inventory(Server& server, Task on_received) {
  wire::VendorRequest request;
  request.set_get_inventory(true);
  server.link->send_request(
      request, {},
      [&server, on_received = std::move(on_received)](const wire::VendorResponse& response, Buffer) mutable {
        server.inventory = response.inventory();
        on_received();
      });
}

void Publisher::finish_listing(Server& server) {
  if (report_.server_counts[0] + report_.server_counts[1] == servers_.size() / 2) {
    loop_.post_after(kListingTimeout, listing_timer_.bind_callback([this] {
      finish_open_servers(make_error(ErrorCode::kDeadlineExceeded, "no response within {} s of most other servers'",
                                     to_seconds(kListingTimeout)));
    }));
  }
  finish_server(server, {});
}

void Publisher::list_models(Callback<void(Result<ModelListing>)> on_done) {
  run_on_servers(
      [this](Server& server) { request_inventory(server, [this, &server] { finish_listing(server); }); },
      [this, on_done = std::move(on_done)](ServerReport report) mutable {
        if (report.failures.size() == servers_.size()) {
          on_done(describe_failures("no server answered", report));
          return;
        }
        ModelListing listing = merge_inventories({servers_.begin(), servers_.end()}, organisation_, verifier_);
        listing.report = std::move(report);
        listing.has_majority = has_majority();
        on_done(std::move(listing));
      });
}

Status Publisher::check_activation(const ModelListing& listing, ModelVersionId version_id) {
  const VersionStatus status =
      listing.versions.contains(version_id) ? listing.versions.at(version_id) : VersionStatus();
  // An unreachable server must not prevent a rollback.
  const auto has_enough_copies = [&](size_t party_index) {
    return status.server_counts[party_index] >=
           std::min(kMinCopiesPerOperator, listing.report.server_counts[party_index]);
  };
  if (status.is_retired) {
    return make_error(ErrorCode::kFailedPrecondition, "version {} is retired; publish with --new-version",
                      version_id.to_hex());
  }
  if (!has_enough_copies(0) || !has_enough_copies(1) || status.ready_pair_ids.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "version {} is on only {} reachable servers of party 0 and {} of party 1; publish it again",
                      version_id.to_hex(), status.server_counts[0], status.server_counts[1]);
  }
  return {};
}

Result<model::LifecycleRecord> Publisher::complete_change(const ModelListing& listing,
                                                          model::LifecycleRecord change) const {
  const auto version = listing.versions.find(change.version_id);
  if (change.has_version()) {
    if (version == listing.versions.end()) {
      return make_error(ErrorCode::kNotFound, "no reachable server has version {}", change.version_id.to_hex());
    }
    change.model_name = version->second.model_name;
  }
  TWINFER_RETURN_IF_ERROR(check_owner(listing, change.model_name));
  if (change.kind == model::RecordKind::kActivation) {
    TWINFER_RETURN_IF_ERROR(check_activation(listing, change.version_id));
  } else if (const auto* retirement = listing.records.find_retirement(change.model_name, change.version_id)) {
    change.is_forced |= retirement->is_forced;
  }
  const auto entry = listing.max_sequences.find(change.model_name);
  const uint64_t max_sequence = entry == listing.max_sequences.end() ? 0 : entry->second;
  if (max_sequence == UINT64_MAX) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a record of model {} has the highest sequence number; revoke the certificate that signed it",
                      change.model_name);
  }
  change.sequence =
      std::max(change.sequence, max_sequence + std::min(kReservedSequenceStep, UINT64_MAX - max_sequence));
  return change;
}

void Publisher::post_error(const Error& error, ReportCallback on_done) {
  loop_.post(lifetime_.bind_callback([error, on_done = std::move(on_done)]() mutable { on_done(error); }));
}

void Publisher::change_version(const ModelListing& listing, model::LifecycleRecord change, ReportCallback on_done,
                               bool requires_bundles) {
  const Result<model::LifecycleRecord> record = complete_change(listing, std::move(change));
  if (!record.is_ok()) {
    post_error(record.get_error(), std::move(on_done));
    return;
  }
  const auto previous = listing.records.get_records().find(model::get_record_key(*record));
  unreserved_sequence_ =
      previous == listing.records.get_records().end() ? 1 : get_next_sequence(listing, previous->second);
  can_reserve_sequence_ = listing.has_majority;
  const auto is_replaced = [&](const auto& entry) {
    return entry.second.is_active && entry.second.model_name == record->model_name && entry.first != record->version_id;
  };
  if (record->kind != model::RecordKind::kActivation || std::ranges::none_of(listing.versions, is_replaced)) {
    const model::VerifiedRecord* activation = listing.records.find_activation(record->model_name);
    const bool was_activated = activation != nullptr && activation->version_id == record->version_id;
    if (record->kind == model::RecordKind::kRetirement && !was_activated) {
      announce_change(*record, std::move(on_done));
    } else {
      send_change(*record, /*keeps_active_version=*/record->kind == model::RecordKind::kActivation, std::move(on_done));
    }
    return;
  }
  auto on_prepared = [this, requires_bundles, record = *record,
                      on_done = std::move(on_done)](bool is_unprepared) mutable {
    if (is_unprepared && requires_bundles) {
      on_done(
          make_error(ErrorCode::kUnavailable,
                     "version {0} is not activated, because no pair got its bundles; check the logs "
                     "of the servers and dealers and repeat the command, or run `twinfer model activate {0} --force`",
                     record.version_id.to_hex()));
      return;
    }
    announce_change(record, std::move(on_done));
  };
  prepare_activation(listing.versions.at(record->version_id), record->version_id, std::move(on_prepared));
}

void Publisher::prepare_activation(const VersionStatus& status, ModelVersionId version_id,
                                   Callback<void(bool)> on_done) {
  loop_.post_after(kPreparationTimeout, preparation_timer_.bind_callback([this] { finish_open_servers(); }));
  run_on_servers([=, this](Server& server) { poll_preparation(server, version_id); },
                 [this, on_done = std::move(on_done)](const ServerReport& /*report*/) mutable {
                   preparation_timer_.cancel_callbacks();
                   on_done(std::ranges::count(servers_, std::optional(false), &Server::lacks_bundles) == 0);
                 },
                 [&](const Server& server) {
                   return server.party_index != get_party_index(Party::kLeader) ||
                          std::ranges::count(status.ready_pair_ids, server.pair_id) == 0;
                 });
}

void Publisher::finish_open_servers(const Status& status) {
  for (Server& server : servers_) {
    if (server.link != nullptr) {
      finish_server(server, status);
    }
  }
}

void Publisher::poll_preparation(Server& server, ModelVersionId version_id) {
  wire::VendorRequest request;
  request.set_version_id_to_prepare(version_id.to_bytes());
  server.link->send_request(request, {}, [=, this, &server](const wire::VendorResponse& response, Buffer) {
    // A pair may serve nothing for a moment, in an overload or a short outage, so its previous answer stays.
    if (!response.serves_no_version()) {
      server.lacks_bundles = response.lacks_bundles();
    }
    const bool has_any_bundle = std::ranges::count(servers_, std::optional(false), &Server::lacks_bundles) > 0;
    if (response.is_prepared() && (has_any_bundle || !response.serves_no_version())) {
      finish_server(server, {});
    } else {
      server.poll_timer = std::make_unique<Lifetime>();
      loop_.post_after(kPreparationPollInterval,
                       server.poll_timer->bind_callback([=, this, &server] { poll_preparation(server, version_id); }));
    }
    const size_t open_count =
        std::ranges::count_if(servers_, [](const Server& entry) { return entry.link != nullptr; });
    if (open_count * kPairsPerUnpreparedPair <= servers_.size() / 2 && has_any_bundle) {
      finish_open_servers();
    }
  });
}

void Publisher::announce_change(const model::LifecycleRecord& record, ReportCallback on_done) {
  wire::VendorRequest request;
  request.set_get_inventory(true);
  request.mutable_announced_change()->set_kind(static_cast<wire::LifecycleRecord::Kind>(record.kind));
  request.mutable_announced_change()->set_version_id(record.version_id.to_bytes());
  const auto send_announcement = [this, request](Server& server) {
    server.link->send_request(request, {}, [this, &server](const wire::VendorResponse& response, Buffer) {
      server.inventory = response.inventory();
      server.has_conflicting_change = response.has_conflicting_change();
      server.link->ignore_failure();
      announcing_links_.emplace(&server, std::move(server.link));
      finish_listing(server);
    });
  };
  ReportCallback finish_change = [this, on_done = std::move(on_done)](Result<ServerReport> report) mutable {
    announcing_links_.clear();
    uses_announcing_links_ = false;
    on_done(std::move(report));
  };
  run_on_servers(send_announcement,
                 [this, record, finish_change = std::move(finish_change)](ServerReport report) mutable {
                   for (const Server& server : servers_) {
                     if (server.failure) {
                       announcing_links_.emplace(&server, *server.failure);
                     }
                   }
                   const Status status = check_announced_change(record, std::move(report));
                   status.is_ok() ? send_change(record, /*keeps_active_version=*/true, std::move(finish_change))
                                  : finish_change(status.get_error());
                 });
}

Status Publisher::check_announced_change(const model::LifecycleRecord& record, ServerReport report) const {
  if (report.failures.size() == servers_.size()) {
    return describe_failures("no server answered", report);
  }
  const bool is_activation = record.kind == model::RecordKind::kActivation;
  if (std::ranges::any_of(servers_, &Server::has_conflicting_change)) {
    return make_error(ErrorCode::kFailedPrecondition, "another command is {} version {}, so this one changed nothing",
                      is_activation ? "retiring" : "activating", record.version_id.to_hex());
  }
  ModelListing listing = merge_inventories({servers_.begin(), servers_.end()}, organisation_, verifier_);
  listing.report = std::move(report);
  if (is_activation) {
    return check_activation(listing, record.version_id);
  }
  if (!has_majority()) {
    return describe_failures(
        fmt::format(
            "version {} is not retired, because no majority of the servers answered, and the others may have it active",
            record.version_id.to_hex()),
        listing.report);
  }
  if (listing.versions[record.version_id].is_active) {
    return make_error(ErrorCode::kFailedPrecondition, "version {} is active by now, so it is not retired",
                      record.version_id.to_hex());
  }
  return {};
}

void Publisher::reserve_sequence(const model::LifecycleRecord& record, Callback<void(bool)> on_done) {
  if (!can_reserve_sequence_) {
    on_done(false);
    return;
  }
  wire::VendorRequest request;
  *request.mutable_apply_record() =
      model::sign_lifecycle_record({model::RecordKind::kClaim, record.model_name, record.sequence}, signer_, scope_);
  const auto send_claim = [this, request](Server& server) {
    server.link->send_request(request, {}, [this, &server](const wire::VendorResponse& /*response*/, Buffer) {
      finish_server(server, {});
      if (has_majority()) {
        finish_open_servers();
      }
    });
  };
  run_on_servers(send_claim, [this, on_done = std::move(on_done)](const ServerReport& /*report*/) mutable {
    on_done(has_majority());
  });
}

void Publisher::send_change(const model::LifecycleRecord& change, bool keeps_active_version, ReportCallback on_done) {
  if (!change.is_replaceable()) {
    distribute_change(change, keeps_active_version, std::move(on_done));
    return;
  }
  auto on_reserved = [this, record = change, keeps_active_version,
                      on_done = std::move(on_done)](bool is_reserved) mutable {
    record.sequence = is_reserved ? record.sequence : unreserved_sequence_;
    auto on_sent = [is_reserved, on_done = std::move(on_done)](Result<ServerReport> report) mutable {
      if (report.is_ok() && !is_reserved) {
        report = describe_failures(
            "not confirmed: no majority of the servers stored the change's sequence number before it; the change is in "
            "force where it is stored, so repeat the command",
            *report);
      }
      on_done(std::move(report));
    };
    distribute_change(record, keeps_active_version, std::move(on_sent));
  };
  reserve_sequence(change, std::move(on_reserved));
}

void Publisher::distribute_change(const model::LifecycleRecord& record, bool keeps_active_version,
                                  ReportCallback on_done) {
  const auto count_announcements = [this](bool is_open) -> size_t {
    return std::ranges::count_if(announcing_links_, [=](const auto& entry) {
      return entry.second.is_ok() && (*entry.second)->is_open() == is_open;
    });
  };
  if (count_announcements(false) > 0 && 2 * count_announcements(true) <= servers_.size()) {
    post_error(make_error(ErrorCode::kUnavailable,
                          "{} is not sent, because too many connections ended during the command; repeat it",
                          model::describe_record(record)),
               std::move(on_done));
    return;
  }
  outgoing_records_ = {model::sign_lifecycle_record(record, signer_, scope_)};
  uses_announcing_links_ = !announcing_links_.empty();
  distribute_records([=, this, on_done = std::move(on_done)](Result<ServerReport> report) mutable {
    if (report.is_ok() && keeps_active_version) {
      const model::RecordSet records =
          merge_inventories({servers_.begin(), servers_.end()}, organisation_, verifier_).records;
      const model::VerifiedRecord* activation = records.find_activation(record.model_name);
      if (activation != nullptr && activation->version_id == record.version_id &&
          records.find_retirement(record.model_name, record.version_id) != nullptr) {
        report = make_error(ErrorCode::kFailedPrecondition,
                            "version {} is both activated and retired, so model {} is out of service; activate another "
                            "version",
                            record.version_id.to_hex(), record.model_name);
      }
    }
    if (report.is_ok() && record.kind == model::RecordKind::kRetirement) {
      report->retaining_server_count = std::ranges::count_if(servers_, [&](const Server& server) {
        return std::ranges::count(server.inventory.versions(), record.version_id.to_bytes(),
                                  &wire::StoredVersion::version_id) > 0;
      });
    }
    on_done(std::move(report));
  });
}

void Publisher::renew_records(const ModelListing& listing, bool includes_revoked, ReportCallback on_done) {
  if (!listing.has_majority) {
    post_error(
        describe_failures(
            "nothing is renewed, because no majority of the servers answered, and the others may have later records",
            listing.report),
        std::move(on_done));
    return;
  }
  outgoing_records_.clear();
  std::string skipped_records;
  for (const auto& [key, record] : listing.records.get_records()) {
    if (record.signer.identity.organisation != organisation_) {
      continue;
    }
    // A claim changes nothing that hospitals get, so it is safe to renew whoever held the key.
    if (record.signer.is_revoked && !includes_revoked && record.kind != model::RecordKind::kClaim) {
      skipped_records += fmt::format("\n  {}, signed by {}", model::describe_record(record), record.signer.to_string());
      continue;
    }
    model::LifecycleRecord renewal = static_cast<const model::LifecycleRecord&>(record);
    renewal.sequence = get_next_sequence(listing, record);
    outgoing_records_.push_back(model::sign_lifecycle_record(renewal, signer_, scope_));
  }
  if (outgoing_records_.empty() && skipped_records.empty()) {
    post_error(make_error(ErrorCode::kNotFound,
                          "nothing to renew: no server has a record of {} that the cluster file accepts; if its "
                          "previous CA is removed, activate each model again",
                          organisation_),
               std::move(on_done));
    return;
  }
  distribute_records([skipped_records, on_done = std::move(on_done)](Result<ServerReport> report) mutable {
    if (report.is_ok() && !skipped_records.empty()) {
      report = make_error(ErrorCode::kFailedPrecondition,
                          "these records are revoked, have no effect and were not renewed; if all of them are your "
                          "own, pass --include-revoked, and otherwise activate and retire versions again:{}",
                          skipped_records);
    }
    on_done(std::move(report));
  });
}

void Publisher::distribute_records(ReportCallback on_done) {
  run_on_servers([this](Server& server) { send_records(server); },
                 [this, on_done = std::move(on_done)](ServerReport report) mutable {
                   // A superseding record spreads to the other servers, so no quorum outweighs it.
                   if (std::ranges::any_of(servers_, &Server::has_superseding_record)) {
                     on_done(describe_failures("not in force: another record supersedes the change", report));
                   } else {
                     on_done(confirm_report(std::move(report), /*needs_majority=*/true));
                   }
                 });
}

void Publisher::send_records(Server& server) {
  while (server.sent_count < outgoing_records_.size() && server.link->get_pending_count() < kMaxPendingRequestCount) {
    wire::VendorRequest request;
    *request.mutable_apply_record() = outgoing_records_[server.sent_count++];
    server.link->send_request(request, {}, [this, &server](const auto& /*response*/, Buffer) { send_records(server); });
  }
  if (server.link->get_pending_count() == 0) {
    request_inventory(server, [this, &server] { finish_server(server, check_records_in_force(server)); });
  }
}

Status Publisher::check_records_in_force(Server& server) const {
  std::map<std::string, model::LifecycleRecord> records_in_force;
  for (const wire::SignedRecord& signed_record : server.inventory.records()) {
    TWINFER_ASSIGN_OR_RETURN(const model::LifecycleRecord record, model::parse_lifecycle_record(signed_record));
    records_in_force.emplace(model::get_record_key(record), record);
  }
  for (const wire::SignedRecord& signed_record : outgoing_records_) {
    const model::LifecycleRecord record = *model::parse_lifecycle_record(signed_record);
    const auto entry = records_in_force.find(model::get_record_key(record));
    if (entry == records_in_force.end()) {
      return make_error(ErrorCode::kProtocolViolation, "the server's inventory lacks {}",
                        model::describe_record(record));
    }
    if (entry->second != record) {
      server.has_superseding_record = true;
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is in force, with sequence {}; the change has sequence {}. Repeat the command with the "
                        "current cluster file",
                        model::describe_record(entry->second), entry->second.sequence, record.sequence);
    }
  }
  return {};
}

}  // namespace twinfer::client
