#include "gateway/evaluation/record_storage.h"

#include <spdlog/spdlog.h>

#include "config/cluster_scope.h"

namespace twinfer::gateway {
namespace {

constexpr std::string_view kLifecycleDocumentKind = "lifecycle";
constexpr const char* kPairUpdateKey = "pairs.update";
constexpr Duration kWriteInterval = std::chrono::milliseconds(100);
constexpr Duration kReadInterval = std::chrono::seconds(1);

}  // namespace

Status restore_pair_update(Spool& spool, config::ClusterOwner& cluster_owner) {
  TWINFER_ASSIGN_OR_RETURN(const auto documents, spool.get_documents().list_documents(kLifecycleDocumentKind));
  const auto stored = documents.find(kPairUpdateKey);
  const Status status = stored == documents.end() ? Status() : cluster_owner.apply_pair_update(stored->second);
  if (!status.is_ok() && status.get_error().code != ErrorCode::kFailedPrecondition) {
    spdlog::warn("using the pairs of the cluster file, which refuses the stored pair update: {}",
                 status.get_error().message);
  }
  return {};
}

Status RecordStorage::start_synchronization() {
  scope_ = config::create_cluster_scope(cluster_owner_.get_cluster());
  TWINFER_ASSIGN_OR_RETURN(Documents documents, spool_->get_documents().list_documents(kLifecycleDocumentKind));
  adopt_documents(std::move(documents));
  synchronize_records();
  return {};
}

void RecordStorage::handle_cluster_change() {
  const wire::ClusterScope previous_scope =
      std::exchange(scope_, config::create_cluster_scope(cluster_owner_.get_cluster()));
  if (!config::is_same_cluster(previous_scope, scope_)) {
    spdlog::warn(
        "the cluster file may describe another cluster; the stored lifecycle records no longer apply unless "
        "its servers have them");
    const std::map<std::string, wire::SignedRecord> records = client_.list_records();
    client_.clear_records();
    refuted_keys_.clear();
    Documents documents = std::exchange(stored_documents_, {});
    for (auto [key, record] : records) {  // The last round may precede some.
      *record.mutable_source() = previous_scope;
      documents[key] = record.SerializeAsString();
    }
    documents.erase(kPairUpdateKey);
    adopt_documents(std::move(documents));
  }
}

void RecordStorage::adopt_documents(Documents documents) {
  std::vector<wire::SignedRecord> records;
  for (const auto& [key, value] : documents) {
    if (value == stored_documents_[key]) {
      continue;
    }
    if (key == kPairUpdateKey) {
      std::ignore = cluster_owner_.apply_pair_update(value);  // The next round replaces an older one.
    } else if (wire::SignedRecord record; record.ParseFromString(value)) {
      if (config::is_same_cluster(record.source(), scope_)) {
        record.clear_source();
        records.push_back(std::move(record));
      } else if (record.source().cluster_id().empty() || scope_.cluster_id().empty()) {
        // Release 0.2.0 stored no source, and a cluster's addresses can change.
        client_.add_unconfirmed_record(record);
      }
    }
  }
  client_.restore_records(records);
  stored_documents_ = std::move(documents);
}

// If another gateway overwrites a record with an older one, the next round restores it.
void RecordStorage::synchronize_records() {
  // The stored source follows the changes of a cluster's pairs, one at a time.
  const std::string serialized_scope = scope_.SerializeAsString();
  const bool is_scope_new = std::exchange(written_scope_, serialized_scope) != serialized_scope;
  Documents changes;
  for (const auto& [key, record] : client_.list_records()) {
    wire::SignedRecord stored;
    if (!stored.ParseFromString(stored_documents_[key]) || stored.record() != record.record() ||
        !config::is_same_cluster(stored.source(), scope_) ||
        (is_scope_new && stored.source().SerializeAsString() != serialized_scope)) {
      stored = record;
      *stored.mutable_source() = scope_;
      changes.emplace(key, stored.SerializeAsString());
    }
  }
  if (const config::PairUpdate& update = cluster_owner_.get_cluster().pair_update;
      update.validity.is_ok() && update.signed_update != stored_documents_[kPairUpdateKey]) {
    changes.emplace(kPairUpdateKey, update.signed_update);
  }
  const auto schedule_round = [this](Duration delay) {
    loop_.post_after(delay, lifetime_.bind_callback([this] { synchronize_records(); }));
  };
  refuted_keys_.merge(client_.take_refuted_keys());
  if (changes.empty() && refuted_keys_.empty() && loop_.get_time() < next_read_time_) {
    schedule_round(kWriteInterval);
    return;
  }
  next_read_time_ = loop_.get_time() + kReadInterval;
  run_in_background(
      disk_executor_, 0, loop_,
      [spool = spool_, changes, removed_keys = refuted_keys_]() -> Result<Documents> {
        for (const std::string& key : removed_keys) {
          TWINFER_RETURN_IF_ERROR(spool->get_documents().remove_document(kLifecycleDocumentKind, key));
        }
        return spool->get_documents().update_documents(kLifecycleDocumentKind, changes);
      },
      lifetime_.bind_callback([this, schedule_round](Result<Documents> documents) {
        schedule_round(documents.is_ok() ? kWriteInterval : kReadInterval);
        if (documents.is_ok()) {
          refuted_keys_.clear();
          adopt_documents(*std::move(documents));
        }
      }));
}

}  // namespace twinfer::gateway
