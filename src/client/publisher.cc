#include "client/publisher.h"

#include <algorithm>

namespace twinfer::client {
namespace {

// 8 MiB of chunks fill 2 Gbit/s at a round trip of 30 ms.
constexpr size_t kMaxPendingRequestCount = 8;
constexpr Duration kResponseTimeout = std::chrono::seconds(60);
constexpr int kMaxAttemptCount = 3;

bool is_transient(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kDataLoss || code == ErrorCode::kFailedPrecondition;
}

void set_upload(wire::Upload& upload, ModelVersionId version_id, size_t byte_count) {
  upload.set_version_id(version_id.to_bytes());
  upload.set_byte_count(byte_count);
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
                     const identity::Signer& signer, const identity::SignatureVerifier& verifier)
    : loop_(loop), network_(network), signer_(signer), verifier_(verifier) {
  for (const config::PairEntry& pair : pairs) {
    servers_.push_back({pair.servers[0], pair.id, 0});
    servers_.push_back({pair.servers[1], pair.id, 1});
  }
}

void Publisher::run_on_servers(std::function<void(Server&)> start, Callback<void(ServerReport)> on_done) {
  TWINFER_CHECK(!on_servers_done_);
  start_server_ = std::move(start);
  on_servers_done_ = std::move(on_done);
  report_ = {};
  for (Server& server : servers_) {
    server = {server.endpoint, server.pair_id, server.party_index};
    connect_server(server);
  }
}

void Publisher::connect_server(Server& server) {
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
  if (status.is_ok()) {
    ++report_.server_counts[server.party_index];
  } else if (server.was_connected && is_transient(status.get_error().code) && server.attempt_count < kMaxAttemptCount) {
    connect_server(server);
  } else {
    report_.failures.push_back(add_context(status.get_error(), server.endpoint.identity.name));
  }
  if (report_.server_counts[0] + report_.server_counts[1] + report_.failures.size() == servers_.size()) {
    loop_.post(lifetime_.bind_callback([this] { std::exchange(on_servers_done_, nullptr)(std::move(report_)); }));
  }
}

bool Publisher::has_quorum(const std::array<size_t, 2>& server_counts) const {
  return std::ranges::min(server_counts) >= std::min<size_t>(2, servers_.size() / 2);
}

Result<ServerReport> Publisher::confirm_report(ServerReport report) const {
  if (!has_quorum(report.server_counts)) {
    return describe_failures(
        fmt::format("not confirmed: only {} servers of party 0 and {} of party 1 stored it, of {} each",
                    report.server_counts[0], report.server_counts[1], servers_.size() / 2),
        report);
  }
  return report;
}

void Publisher::publish_version(const std::array<model::ModelShare, 2>& shares, ReportCallback on_done) {
  upload_version_id_ = shares[0].version->id;
  for (const model::ModelShare& share : shares) {
    share_files_[get_party_index(share.party)] = std::make_shared<const Buffer>(model::serialize_share(share));
  }
  run_on_servers([this](Server& server) { begin_upload(server); },
                 [this, on_done = std::move(on_done)](ServerReport report) mutable {
                   on_done(confirm_report(std::move(report)));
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
  set_upload(*request.mutable_begin_upload(), upload_version_id_, file_size);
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
    set_upload(*request.mutable_upload_chunk(), upload_version_id_, server.sent_count);
    server.sent_count += chunk.size();
    server.link->send_request(request, {file, chunk},
                              [this, &server, end = server.sent_count](const auto& /*response*/, Buffer) {
                                server.received_byte_count = end;
                                continue_upload(server);
                              });
  }
  if (server.link->get_pending_count() == 0) {
    set_upload(*request.mutable_finish_upload(), upload_version_id_, 0);
    server.link->send_request(request, {}, [this, &server](const wire::VendorResponse& response, Buffer) {
      finish_server(server, response.progress().is_stored()
                                ? Status()
                                : make_error(ErrorCode::kProtocolViolation, "the server did not confirm the share"));
    });
  }
}

void Publisher::list_models(Callback<void(Result<ModelListing>)> on_done) {
  run_on_servers(
      [this](Server& server) {
        wire::VendorRequest request;
        request.set_get_inventory(true);
        server.link->send_request(request, {}, [this, &server](const wire::VendorResponse& response, Buffer) {
          server.inventory = response.inventory();
          finish_server(server, {});
        });
      },
      [this, on_done = std::move(on_done)](ServerReport report) mutable {
        on_done(merge_inventories(std::move(report)));
      });
}

Result<ModelListing> Publisher::merge_inventories(ServerReport report) const {
  if (report.failures.size() == servers_.size()) {
    return describe_failures("no server answered", report);
  }
  ModelListing listing{std::move(report)};
  std::set<std::string> verified_records;
  std::set<std::pair<size_t, ModelVersionId>> pair_versions;
  for (size_t index = 0; index < servers_.size(); ++index) {
    for (const wire::StoredVersion& version : servers_[index].inventory.versions()) {
      const auto version_id = ModelVersionId::parse_bytes(version.version_id());
      if (version_id.is_ok() && model::validate_model_name(version.model_name()).is_ok()) {
        VersionStatus& status = listing.versions[*version_id];
        status.model_name = version.model_name();
        ++status.server_counts[servers_[index].party_index];
        if (!pair_versions.emplace(index / 2, *version_id).second) {
          status.ready_pair_ids.push_back(servers_[index].pair_id);
        }
      }
    }
    for (const wire::SignedRecord& signed_record : servers_[index].inventory.records()) {
      if (verified_records.contains(signed_record.record())) {
        continue;
      }
      if (const auto record = model::verify_lifecycle_record(signed_record, verifier_); record.is_ok()) {
        verified_records.insert(signed_record.record());
        const auto [entry, is_new] =
            listing.records.try_emplace(model::get_record_key(*record), *record, signed_record);
        if (model::is_later_record(*record, entry->second.first)) {
          entry->second = {*record, signed_record};
        }
      }
    }
  }
  for (const auto& [key, entry] : listing.records) {
    VersionStatus& status = listing.versions[entry.first.version_id];
    status.model_name = entry.first.model_name;
    status.is_retired |= entry.first.kind == model::RecordKind::kRetirement;
    status.is_active = !status.is_retired;
  }
  return listing;
}

Status Publisher::check_activation(const VersionStatus& status, ModelVersionId version_id) const {
  if (status.is_retired) {
    return make_error(ErrorCode::kFailedPrecondition, "version {} is retired; publish with --new-version",
                      version_id.to_hex());
  }
  if (!has_quorum(status.server_counts) || status.ready_pair_ids.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "version {} is on only {} reachable servers of party 0 and {} of party 1; publish it again",
                      version_id.to_hex(), status.server_counts[0], status.server_counts[1]);
  }
  return {};
}

void Publisher::change_version(const ModelListing& listing, model::RecordKind kind, ModelVersionId version_id,
                               uint64_t minimum_sequence, ReportCallback on_done) {
  const auto version = listing.versions.find(version_id);
  Status status;
  if (version == listing.versions.end()) {
    status = make_error(ErrorCode::kNotFound, "no reachable server has version {}", version_id.to_hex());
  } else if (kind == model::RecordKind::kActivation) {
    status = check_activation(version->second, version_id);
  }
  if (!status.is_ok()) {
    loop_.post(
        lifetime_.bind_callback([status, on_done = std::move(on_done)]() mutable { on_done(status.get_error()); }));
    return;
  }
  model::LifecycleRecord record{kind, version->second.model_name, std::max<uint64_t>(minimum_sequence, 1), version_id};
  outgoing_records_.clear();
  for (const auto& [key, entry] : listing.records) {
    record.sequence = std::max(record.sequence, entry.first.sequence + 1);
    if (key != model::get_record_key(record)) {
      outgoing_records_.push_back(entry.second);
    }
  }
  outgoing_records_.push_back(model::sign_lifecycle_record(record, signer_));
  distribute_records(std::move(on_done));
}

void Publisher::renew_records(const ModelListing& listing, const std::string& organisation, ReportCallback on_done) {
  outgoing_records_.clear();
  for (const auto& [key, entry] : listing.records) {
    const auto signer = verifier_.verify_record(entry.second.record(), entry.second.signature());
    if (signer.is_ok() && signer->organisation == organisation) {
      model::LifecycleRecord record = entry.first;
      ++record.sequence;  // The smallest step, so that a later change that `listing` lacks still wins.
      outgoing_records_.push_back(model::sign_lifecycle_record(record, signer_));
    }
  }
  distribute_records(std::move(on_done));
}

void Publisher::distribute_records(ReportCallback on_done) {
  run_on_servers([this](Server& server) { send_records(server); },
                 [this, on_done = std::move(on_done)](ServerReport report) mutable {
                   on_done(confirm_report(std::move(report)));
                 });
}

void Publisher::send_records(Server& server) {
  while (server.sent_count < outgoing_records_.size() && server.link->get_pending_count() < kMaxPendingRequestCount) {
    wire::VendorRequest request;
    *request.mutable_apply_record() = outgoing_records_[server.sent_count++];
    server.link->send_request(request, {}, [this, &server](const auto& /*response*/, Buffer) { send_records(server); });
  }
  if (server.link->get_pending_count() == 0) {
    finish_server(server, {});
  }
}

}  // namespace twinfer::client
