#include "cli/confirmed_records.h"

#include <absl/strings/escaping.h>

#include "base/file.h"
#include "client/model_listing.h"
#include "client/record_changes.h"
#include "config/cluster_scope.h"

namespace twinfer::cli {
namespace {

constexpr size_t kMaxRecordFileBytes = size_t{1} << 20;
constexpr std::string_view kRecordFileExtension = ".record";

}  // namespace

ConfirmedRecords::ConfirmedRecords(const std::filesystem::path& cluster_path, const std::string& organisation,
                                   const wire::ClusterScope& scope)
    : organisation_(organisation),
      directory_(std::filesystem::path(cluster_path.string() + ".records") / organisation) {
  std::error_code error;
  for (std::filesystem::directory_iterator file(directory_, error), end; !error && file != end; file.increment(error)) {
    if (file->path().extension() != kRecordFileExtension) {
      continue;
    }
    const Result<std::string> contents = read_file(file->path(), kMaxRecordFileBytes);
    wire::SignedRecord signed_record;
    wire::ClusterScope record_scope;
    const bool is_parsed = contents.is_ok() && signed_record.ParseFromString(*contents) &&
                           record_scope.ParseFromString(signed_record.scope());
    const Result<model::LifecycleRecord> record = model::parse_lifecycle_record(signed_record);
    if (!is_parsed || !record.is_ok()) {
      if (std::error_code ignored; std::filesystem::exists(file->path(), ignored)) {  // Another command may delete it.
        fmt::print(stderr, "warning: ignoring the unreadable or corrupt record {}\n", file->path().string());
      }
    } else if (config::is_same_cluster(record_scope, scope)) {
      entries_.push_back({file->path(), std::move(signed_record), *record});
    }
  }
}

Status ConfirmedRecords::save_record(const wire::SignedRecord& signed_record) const {
  if (std::error_code error; std::filesystem::create_directories(directory_, error)) {
    TWINFER_RETURN_IF_ERROR(sync_directory(directory_.parent_path()));
    TWINFER_RETURN_IF_ERROR(sync_directory(directory_ / "../.."));
  }
  const std::string name = absl::BytesToHexString(client::compute_record_digest(signed_record));
  return write_file_durably(directory_ / fmt::format("{}{}", name, kRecordFileExtension),
                            signed_record.SerializeAsString());
}

std::map<std::string, std::vector<model::LifecycleRecord>> ConfirmedRecords::find_lost_records(
    const model::RecordSet& records_in_force, const identity::SignatureVerifier& verifier) {
  std::map<std::string, const model::LifecycleRecord*> latest_records;  // By key.
  const auto add_record = [&](const model::LifecycleRecord& record) {
    const model::LifecycleRecord*& latest_record = latest_records[model::get_record_key(record)];
    if (latest_record == nullptr || client::is_later_record(record, *latest_record)) {
      latest_record = &record;
    }
  };
  for (const auto& [key, record] : records_in_force.get_records()) {
    add_record(record);
  }
  for (const Entry& entry : entries_) {
    add_record(entry.record);
  }
  std::map<std::string, std::vector<model::LifecycleRecord>> lost_records;
  for (const Entry& entry : entries_) {
    const model::LifecycleRecord* latest_record = latest_records.at(model::get_record_key(entry.record));
    if (client::is_later_record(*latest_record, entry.record)) {
      std::error_code ignored;
      std::filesystem::remove(entry.path, ignored);
    } else if (latest_record == &entry.record &&
               records_in_force.check_owner(entry.record.model_name, organisation_, verifier).is_ok()) {
      // The record is signed again, which must not undo a revocation or the removal of a CA.
      const auto record = model::verify_lifecycle_record(entry.signed_record, verifier);
      if (record.is_ok() && !record->signer.is_revoked && record->signer.identity.organisation == organisation_) {
        lost_records[record->model_name].push_back(entry.record);
      }
    }
  }
  entries_.clear();
  return lost_records;
}

}  // namespace twinfer::cli
