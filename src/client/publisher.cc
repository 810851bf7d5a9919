#include "client/publisher.h"

#include <algorithm>

#include "client/record_changes.h"

namespace twinfer::client {
namespace {

// 8 MiB of chunks fill 2 Gbit/s at a round trip of 30 ms.
constexpr size_t kMaxPendingRequestCount = 8;
// The running uploads' next chunks total at most this, plus the chunks that were confirmed in kUploadRateDuration.
constexpr size_t kMinUploadWindowBytes = 2 * kMinCopiesPerOperator * model::kUploadChunkBytes;
// An upload without progress for this long also leaves the window, so that a stalled server delays no other.
constexpr Duration kUploadRateDuration = std::chrono::seconds(2);
constexpr Duration kUploadCheckInterval = std::chrono::milliseconds(250);
// A waiting server is asked again what it has, which also keeps its connection open.
constexpr Duration kWaitingUploadPollInterval = std::chrono::seconds(3);
// From the answers of a majority, which show every confirmed record. A stalled server must not delay a rollback.
constexpr Duration kListingTimeout = std::chrono::seconds(10);
constexpr int kMaxInventoryRequestCount = 3;
constexpr Duration kPreparationTimeout = std::chrono::seconds(30);
// No server may delay a rollback for longer.
constexpr Duration kMaxPreparationExtension = std::chrono::minutes(10);
constexpr Duration kPreparationPollInterval = std::chrono::milliseconds(100);
// An activation does not wait for the slowest of this many pairs, which clients then avoid.
constexpr size_t kPairsPerUnpreparedPair = 8;

void set_upload(wire::Upload& upload, ModelVersionId version_id, size_t byte_count) {
  upload.set_version_id(version_id.to_bytes());
  upload.set_byte_count(byte_count);
}

std::vector<const ServerInventory*> list_answers(const QuorumCall& call) {
  std::vector<const ServerInventory*> inventories;
  for (const QuorumCall::Server& server : call.get_servers()) {
    if (server.has_succeeded) {
      inventories.push_back(&server);
    }
  }
  return inventories;
}

Status check_listing_majority(const ModelListing& listing) {
  if (!listing.has_majority) {
    return describe_failures("nothing is changed, because no majority of the servers answered", listing.report);
  }
  return {};
}

Status check_activation(const ModelListing& listing, ModelVersionId version_id) {
  const VersionStatus status =
      listing.versions.contains(version_id) ? listing.versions.at(version_id) : VersionStatus();
  // An unreachable server must not prevent a rollback.
  const auto has_enough_copies = [&](size_t party_index) {
    return status.server_counts[party_index] >=
           std::min(kMinCopiesPerOperator, listing.report.server_counts[party_index]);
  };
  TWINFER_RETURN_IF_ERROR(check_not_retired(listing.records, status.model_name, version_id));
  if (!has_enough_copies(0) || !has_enough_copies(1) || status.ready_pair_ids.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "version {} is on only {} reachable servers of party 0 and {} of party 1; publish it again",
                      version_id.to_hex(), status.server_counts[0], status.server_counts[1]);
  }
  return {};
}

}  // namespace

Publisher::Publisher(EventLoop& loop, transport::Network& network, const std::vector<config::PairEntry>& pairs,
                     std::string organisation, const identity::Signer& signer,
                     const identity::SignatureVerifier& verifier, wire::ClusterScope scope)
    : loop_(loop),
      vendor_{std::move(organisation), signer, verifier, std::move(scope)},
      call_(loop, network, pairs),
      proposer_(loop, call_, vendor_) {}

void Publisher::publish_version(const std::array<model::ModelShare, 2>& shares, ReportCallback on_done) {
  upload_version_ = shares[0].version;
  upload_claim_ = model::sign_lifecycle_record({model::RecordKind::kClaim, upload_version_->manifest.name},
                                               vendor_.signer, vendor_.scope);
  for (const model::ModelShare& share : shares) {
    share_files_[get_party_index(share.party)] = std::make_shared<const Buffer>(model::serialize_share(share));
  }
  uploads_.assign(call_.get_servers().size(), {});
  loop_.post_after(kUploadCheckInterval, call_timer_.bind_callback([this] { run_upload_checks(); }));
  call_.call_servers(
      [this](Server& server) {
        wire::VendorRequest request;
        *request.mutable_apply_record() = upload_claim_;
        server.link->send_request(request, {}, [](const wire::VendorResponse& /*response*/, Buffer) {});
        begin_upload(server);
      },
      [this, on_done = std::move(on_done)](ServerReport report) mutable {
        call_timer_.cancel_callbacks();
        if (const Status copies = call_.check_copies(report); !copies.is_ok()) {
          on_done(describe_failures(fmt::format("not confirmed: {}, so repeat the command", copies.get_error().message),
                                    report));
          return;
        }
        on_done(std::move(report));
      });
}

double Publisher::get_upload_progress() const {
  double fraction_sum = 0;
  for (const Server& server : call_.get_servers()) {
    if (const auto& file = share_files_[server.party_index]) {
      fraction_sum += static_cast<double>(uploads_[server.index].received_byte_count) / file->size();
    }
  }
  return fraction_sum / call_.get_servers().size();
}

void Publisher::begin_upload(Server& server) {
  const size_t file_size = share_files_[server.party_index]->size();
  uploads_[server.index] = {.received_byte_count = uploads_[server.index].received_byte_count};
  wire::VendorRequest request;
  set_upload(*request.mutable_begin_upload(), upload_version_->id, file_size);
  request.mutable_begin_upload()->set_model_name(upload_version_->manifest.name);
  server.link->send_request(request, {}, [this, &server, file_size](const wire::VendorResponse& response, Buffer) {
    const size_t byte_count = std::min<size_t>(response.progress().received_byte_count(), file_size);
    uploads_[server.index] = {byte_count, byte_count, byte_count < file_size, loop_.get_time()};
    byte_count < file_size ? start_waiting_uploads() : continue_upload(server);
  });
}

void Publisher::run_upload_checks() {
  loop_.post_after(kUploadCheckInterval, call_timer_.bind_callback([this] { run_upload_checks(); }));
  start_waiting_uploads();
  for (Server& server : call_.get_servers()) {
    UploadState& upload = uploads_[server.index];
    if (server.link == nullptr || !server.was_connected) {
      continue;
    }
    if (upload.is_waiting && loop_.get_time() - upload.progress_time >= kWaitingUploadPollInterval) {
      begin_upload(server);
    } else if (upload.sent_byte_count > upload.received_byte_count && server.link->check_upload_progress()) {
      upload.progress_time = loop_.get_time();
    }
  }
}

void Publisher::start_waiting_uploads() {
  const TimePoint now = loop_.get_time();
  std::erase_if(confirmed_chunks_, [&](const auto& chunk) { return now - chunk.first > kUploadRateDuration; });
  size_t window_bytes = kMinUploadWindowBytes;
  for (const auto& [time, byte_count] : confirmed_chunks_) {
    window_bytes += byte_count;
  }
  const auto count_running_bytes = [&](const Server& server) -> size_t {
    const UploadState& upload = uploads_[server.index];
    const bool is_running = server.link != nullptr && upload.sent_byte_count > upload.received_byte_count &&
                            now - upload.progress_time <= kUploadRateDuration;
    return is_running ? std::min(upload.sent_byte_count - upload.received_byte_count, model::kUploadChunkBytes) : 0;
  };
  size_t running_bytes = 0;
  for (const Server& server : call_.get_servers()) {
    running_bytes += count_running_bytes(server);
  }
  for (Server& server : call_.get_servers()) {
    UploadState& upload = uploads_[server.index];
    if (running_bytes < window_bytes && upload.is_waiting && server.link != nullptr && server.was_connected) {
      upload.is_waiting = false;
      upload.progress_time = now;
      continue_upload(server);
      running_bytes += count_running_bytes(server);
    }
  }
}

void Publisher::continue_upload(Server& server) {
  const std::shared_ptr<const Buffer>& file = share_files_[server.party_index];
  size_t& sent_byte_count = uploads_[server.index].sent_byte_count;
  wire::VendorRequest request;
  while (sent_byte_count < file->size() && server.link->get_pending_count() < kMaxPendingRequestCount) {
    const Bytes chunk =
        Bytes(*file).subspan(sent_byte_count, std::min(model::kUploadChunkBytes, file->size() - sent_byte_count));
    set_upload(*request.mutable_upload_chunk(), upload_version_->id, sent_byte_count);
    sent_byte_count += chunk.size();
    server.link->send_request(
        request, {file, chunk},
        [this, &server, end = sent_byte_count, size = chunk.size()](const wire::VendorResponse& response, Buffer) {
          UploadState& upload = uploads_[server.index];
          if (response.progress().is_stored()) {
            upload.sent_byte_count = share_files_[server.party_index]->size();
          }
          upload.received_byte_count = end;
          upload.progress_time = loop_.get_time();
          confirmed_chunks_.emplace_back(loop_.get_time(), size);
          continue_upload(server);
          start_waiting_uploads();
        });
  }
  if (server.link->get_pending_count() == 0) {
    uploads_[server.index].received_byte_count = file->size();
    set_upload(*request.mutable_finish_upload(), upload_version_->id, 0);
    server.link->send_request(request, {}, [this, &server](const wire::VendorResponse& response, Buffer) {
      call_.finish_server(server, response.progress().is_stored() ? Status()
                                                                  : make_error(ErrorCode::kProtocolViolation,
                                                                               "the server did not confirm the share"));
    });
  }
}

void Publisher::request_inventory(Server& server, int request_count) {
  wire::VendorRequest request;
  request.set_get_inventory(true);
  const TimePoint request_time = loop_.get_time();
  server.link->send_request(request, {}, [=, this, &server](const wire::VendorResponse& response, Buffer) {
    server.inventory = response.inventory();
    server.authority_key = server.link->get_peer_authority_key();
    server.inventory_time = request_time + (loop_.get_time() - request_time) / 2;
    // The server measured the ages at some time during the request. If that decides which command started first,
    // the request is repeated, since it may have stalled in one direction.
    const auto is_ambiguous = [&](uint32_t age_ms) {
      const TimePoint tie_time = command_start_time_ + std::chrono::milliseconds(age_ms);
      return request_time <= tie_time && tie_time < loop_.get_time();
    };
    if (request_count < kMaxInventoryRequestCount &&
        (std::ranges::any_of(server.inventory.command_ages(), is_ambiguous, &wire::CommandAge::age_ms) ||
         (server.inventory.has_command_log_age_ms() && is_ambiguous(server.inventory.command_log_age_ms())))) {
      request_inventory(server, request_count + 1);
      return;
    }
    const bool had_majority = call_.has_majority();
    call_.finish_server(server, {});
    if (!had_majority && call_.has_majority()) {
      listing_baseline_ = collect_baseline();  // A later answer may show a later command's change.
      loop_.post_after(kListingTimeout, call_timer_.bind_callback([this] {
        call_.finish_open_servers(make_error(ErrorCode::kDeadlineExceeded,
                                             "no response within {} s of most other servers'",
                                             to_seconds(kListingTimeout)));
      }));
    }
  });
}

Baseline Publisher::collect_baseline() const {
  return create_baseline(list_answers(call_), call_.has_majority(), command_start_time_);
}

void Publisher::list_models(Callback<void(Result<ModelListing>)> on_done, std::optional<TimePoint> start_time) {
  command_start_time_ = start_time.value_or(loop_.get_time());
  call_.call_servers([this](Server& server) { request_inventory(server, 1); },
                     [this, on_done = std::move(on_done)](ServerReport report) mutable {
                       call_timer_.cancel_callbacks();
                       if (report.failures.size() == call_.get_servers().size()) {
                         on_done(describe_failures("no server answered", report));
                         return;
                       }
                       ModelListing listing =
                           merge_inventories(call_.list_inventories(), vendor_.organisation, vendor_.verifier);
                       listing.report = std::move(report);
                       listing.has_majority = call_.has_majority();
                       listing.baseline = listing.has_majority ? std::move(listing_baseline_) : collect_baseline();
                       listing.baseline.command_order =
                           order_commands(list_answers(call_), call_.get_servers().size(), command_start_time_);
                       on_done(std::move(listing));
                     });
}

Result<model::LifecycleRecord> Publisher::complete_change(const ModelListing& listing,
                                                          model::LifecycleRecord change) const {
  TWINFER_RETURN_IF_ERROR(check_listing_majority(listing));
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
  }
  // The listing may have more servers' records than a majority's votes.
  if (const auto entry = listing.max_sequences.find(change.model_name); entry != listing.max_sequences.end()) {
    TWINFER_ASSIGN_OR_RETURN(const uint64_t sequence, get_next_sequence(change.model_name, entry->second));
    change.sequence = std::max(change.sequence, sequence);
  }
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
  const auto is_replaced = [&](const auto& entry) {
    return entry.second.is_active && entry.second.model_name == record->model_name && entry.first != record->version_id;
  };
  if (record->kind != model::RecordKind::kActivation || std::ranges::none_of(listing.versions, is_replaced)) {
    propose_change(listing.baseline, *record, is_activated(listing.records, *record), std::move(on_done));
    return;
  }
  auto on_prepared = [this, requires_bundles, baseline = listing.baseline, record = *record,
                      on_done = std::move(on_done)](bool is_unprepared) mutable {
    if (is_unprepared && requires_bundles) {
      on_done(
          make_error(ErrorCode::kUnavailable,
                     "version {0} is not activated, because no pair got its bundles; check the logs "
                     "of the servers and dealers and repeat the command, or run `twinfer model activate {0} --force`",
                     record.version_id.to_hex()));
      return;
    }
    propose_change(baseline, record, /*was_activated=*/false, std::move(on_done));
  };
  prepare_activation(listing.versions.at(record->version_id), record->version_id, std::move(on_prepared));
}

void Publisher::prepare_activation(const VersionStatus& status, ModelVersionId version_id,
                                   Callback<void(bool)> on_done) {
  lacks_bundles_.assign(call_.get_servers().size(), std::nullopt);
  unplaced_indexes_.clear();
  preparation_start_time_ = loop_.get_time();
  preparation_extension_ = {};
  schedule_preparation_timeout(kPreparationTimeout);
  call_.call_servers([=, this](Server& server) { poll_preparation(server, version_id); },
                     [this, on_done = std::move(on_done)](const ServerReport& /*report*/) mutable {
                       call_timer_.cancel_callbacks();
                       on_done(std::ranges::count(lacks_bundles_, std::optional(false)) == 0);
                     },
                     [&](const Server& server) {
                       return server.party_index != get_party_index(Party::kLeader) ||
                              std::ranges::count(status.ready_pair_ids, server.pair_id) == 0;
                     });
}

void Publisher::schedule_preparation_timeout(Duration delay) {
  loop_.post_after(delay, call_timer_.bind_callback([this] {
    const Duration remaining_time =
        preparation_start_time_ + kPreparationTimeout + preparation_extension_ - loop_.get_time();
    remaining_time > Duration::zero() ? schedule_preparation_timeout(remaining_time) : call_.finish_open_servers();
  }));
}

void Publisher::poll_preparation(Server& server, ModelVersionId version_id) {
  wire::VendorRequest request;
  request.set_version_id_to_prepare(version_id.to_bytes());
  server.link->send_request(request, {}, [=, this, &server](const wire::VendorResponse& response, Buffer) {
    preparation_extension_ = std::clamp<Duration>(std::chrono::milliseconds(response.preparation_extension_ms()),
                                                  preparation_extension_, kMaxPreparationExtension);
    // A pair may serve nothing for a moment, in an overload or a short outage, so its previous answer stays.
    if (response.is_unplaced()) {
      unplaced_indexes_.insert(server.index);
    } else if (!response.serves_no_version()) {
      lacks_bundles_[server.index] = response.lacks_bundles();
    }
    const bool has_any_bundle = std::ranges::count(lacks_bundles_, std::optional(false)) > 0;
    if (response.is_prepared() && (has_any_bundle || !response.serves_no_version())) {
      call_.finish_server(server, {});
    } else {
      server.timer = std::make_unique<Lifetime>();
      loop_.post_after(kPreparationPollInterval,
                       server.timer->bind_callback([=, this, &server] { poll_preparation(server, version_id); }));
    }
    const size_t open_count =
        std::ranges::count_if(call_.get_servers(), [](const Server& entry) { return entry.link != nullptr; });
    if (open_count * kPairsPerUnpreparedPair + unplaced_indexes_.size() <= call_.get_servers().size() / 2 &&
        has_any_bundle) {
      call_.finish_open_servers();
    }
  });
}

void Publisher::propose_change(const Baseline& baseline, const model::LifecycleRecord& record, bool was_activated,
                               ReportCallback on_done) {
  auto on_committed = [this, record, was_activated, on_done = std::move(on_done)](Result<ServerReport> report) mutable {
    // A server outside the majority can hold a record that release 0.2.1 or an earlier one left unconfirmed.
    const model::RecordSet records =
        merge_inventories(call_.list_inventories(), vendor_.organisation, vendor_.verifier).records;
    const bool stops_model = record.kind == model::RecordKind::kRetirement && was_activated;
    if (report.is_ok() && !stops_model && is_activated(records, record) &&
        records.find_retirement(record.model_name, record.version_id) != nullptr) {
      report = make_error(ErrorCode::kFailedPrecondition,
                          "version {} is both activated and retired, so model {} is out of service; activate another "
                          "version",
                          record.version_id.to_hex(), record.model_name);
    }
    if (report.is_ok() && record.kind == model::RecordKind::kRetirement) {
      report->retaining_server_count = std::ranges::count_if(call_.get_servers(), [&](const Server& server) {
        return std::ranges::count(server.inventory.versions(), record.version_id.to_bytes(),
                                  &wire::StoredVersion::version_id) > 0;
      });
    }
    for (const Server& server : call_.get_servers()) {
      if (report.is_ok() && record.kind == model::RecordKind::kActivation &&
          server.inventory.has_placement_shortage()) {
        report->placement_shortage = server.inventory.placement_shortage();
      }
    }
    on_done(std::move(report));
  };
  proposer_.change_register(
      record.model_name, baseline,
      [=](const RegisterValue& value) { return plan_change(value, record, was_activated); }, std::move(on_committed));
}

void Publisher::renew_records(const ModelListing& listing, bool includes_revoked, ReportCallback on_done) {
  if (const Status majority = check_listing_majority(listing); !majority.is_ok()) {
    post_error(majority.get_error(), std::move(on_done));
    return;
  }
  std::map<std::string, uint64_t> max_sequences;
  for (const auto& [key, record] : listing.records.get_records()) {
    if (record.signer.identity.organisation == vendor_.organisation) {
      max_sequences[record.model_name] = listing.max_sequences.at(record.model_name);
    }
  }
  if (max_sequences.empty()) {
    post_error(make_error(ErrorCode::kNotFound,
                          "nothing to renew: no server has a record of {} that the cluster file accepts; if its "
                          "previous CA is removed, activate each model again",
                          vendor_.organisation),
               std::move(on_done));
    return;
  }
  skipped_records_.clear();
  listed_key_sequences_ = listing.max_key_sequences;
  renew_next_name(listing.baseline, std::move(max_sequences), includes_revoked, std::move(on_done));
}

void Publisher::renew_next_name(const Baseline& baseline, std::map<std::string, uint64_t> max_sequences,
                                bool includes_revoked, ReportCallback on_done) {
  const std::pair<std::string, uint64_t> entry = *max_sequences.begin();
  max_sequences.erase(entry.first);
  const auto update = [=, this](RegisterValue value) {
    value.max_sequence = std::max(value.max_sequence, entry.second);
    for (const auto& [key, sequence] : listed_key_sequences_) {
      value.max_key_sequences[key] = std::max(value.max_key_sequences[key], sequence);
    }
    return plan_renewal(value, entry.first, includes_revoked, skipped_records_);
  };
  auto on_renewed = [this, baseline, max_sequences = std::move(max_sequences), includes_revoked,
                     on_done = std::move(on_done)](Result<ServerReport> report) mutable {
    if (report.is_ok() && !max_sequences.empty()) {
      renew_next_name(baseline, std::move(max_sequences), includes_revoked, std::move(on_done));
      return;
    }
    if (report.is_ok() && !skipped_records_.empty()) {
      report = make_error(
          ErrorCode::kFailedPrecondition,
          "these records are revoked or name a retired version, and were not renewed; if all of them are your "
          "own, pass --include-revoked, and otherwise activate and retire versions again:\n  {}",
          fmt::join(skipped_records_, "\n  "));
    }
    on_done(std::move(report));
  };
  proposer_.change_register(entry.first, baseline, update, std::move(on_renewed));
}

}  // namespace twinfer::client
