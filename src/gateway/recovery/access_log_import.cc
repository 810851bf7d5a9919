#include "gateway/recovery/access_log_import.h"

#include <absl/time/time.h>

#include <fstream>

#include "gateway/core/json.h"
#include "gateway/spool/request_search.h"
#include "gateway/spool/tombstone_store.h"

namespace twinfer::gateway {
namespace {

const std::map<std::string, wire::Tombstone::Kind>& get_logged_kinds() {
  static const std::map<std::string, wire::Tombstone::Kind> kKinds = {{"erase", wire::Tombstone::ERASED_REQUEST},
                                                                      {"cancel", wire::Tombstone::CANCELLED_REQUEST},
                                                                      {"drop_report", wire::Tombstone::DROPPED_REPORT}};
  return kKinds;
}

struct LoggedChange {
  wire::Tombstone tombstone;
  int64_t time_us = 0;
  bool has_failed = false;
};

struct LoggedChanges {
  std::map<RequestId, std::map<wire::Tombstone::Kind, LoggedChange>> last_changes;
  // Of each erasure, by its request ids, which are all that the entry of its failure repeats.
  std::map<std::string, std::vector<TombstoneBatch>> exclusions;
};

// An exclusion's id has the size of a request's.
Result<RequestId> parse_logged_id(const Json& text) {
  return RequestId::parse_hex(text.is_string() ? text.get<std::string>() : "");
}

void add_erased_exclusions(Json& entry, int64_t time_us, std::vector<TombstoneBatch>& erasures) {
  if (entry["outcome"] != "ok") {
    erasures.resize(erasures.size() - size_t(!erasures.empty()));
    return;
  }
  TombstoneBatch& batch = erasures.emplace_back();
  for (const Json& text : entry["exclusion_ids"]) {
    if (const Result<RequestId> id = parse_logged_id(text); id.is_ok()) {
      batch.push_back(create_tombstone(wire::Tombstone::ERASED_EXCLUSION, id->to_bytes(), time_us));
    }
  }
}

void add_log_entry(Json entry, LoggedChanges& changes) {
  absl::Time time;
  if (!entry.is_object() || !entry["action"].is_string() || !entry["client"].is_string() ||
      !entry["time"].is_string() || !get_logged_kinds().contains(entry["action"]) ||
      !absl::ParseTime(absl::RFC3339_full, entry["time"].get<std::string>(), &time, nullptr)) {
    return;
  }
  if (entry["outcome"] == "refused" || entry["outcome"] == "denied") {  // The command has not touched the spool.
    return;
  }
  const int64_t time_us = absl::ToUnixMicros(time) + 999;  // The log has milliseconds.
  if (entry["action"] == "erase") {
    add_erased_exclusions(entry, time_us, changes.exclusions[entry["request_ids"].dump()]);
  }
  const wire::Tombstone::Kind kind = get_logged_kinds().at(entry["action"]);
  // Release 0.2.0 does not log it, so any of the requests may have had a confirmed result.
  const size_t ended_count = entry["ended_count"].is_number_unsigned() ? entry["ended_count"].get<size_t>() : SIZE_MAX;
  size_t index = 0;
  for (const Json& text : entry["request_ids"]) {
    const bool was_pending = index++ >= ended_count;
    if (const Result<RequestId> id = parse_logged_id(text); id.is_ok()) {
      const std::string cause = was_pending ? "cancelled by " + entry["client"].get<std::string>() : "";
      changes.last_changes[*id][kind] = {kind == wire::Tombstone::CANCELLED_REQUEST
                                             ? create_cancellation(*id, cause)
                                             : create_tombstone(kind, id->to_bytes()),
                                         time_us, entry["outcome"] != "ok"};
    }
  }
}

Result<LoggedChanges> read_logged_changes(const std::filesystem::path& path) {
  LoggedChanges changes;
  if (std::error_code error; !std::filesystem::is_regular_file(path, error)) {
    return changes;
  }
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (std::ranges::any_of(get_logged_kinds(),
                            [&](const auto& kind) { return line.find(kind.first) != std::string::npos; })) {
      add_log_entry(Json::parse(line, nullptr, /*allow_exceptions=*/false), changes);
    }
  }
  if (!file.eof()) {
    return make_error(ErrorCode::kIoFailure, "cannot read access_log_file {}", path.string());
  }
  return changes;
}

Result<TombstoneBatch> import_access_log(SpoolDatabase& database, const std::filesystem::path& path) {
  TWINFER_ASSIGN_OR_RETURN(const LoggedChanges changes, read_logged_changes(path));
  std::vector<RequestId> ids;
  std::ranges::transform(changes.last_changes, std::back_inserter(ids), [](const auto& entry) { return entry.first; });
  TWINFER_ASSIGN_OR_RETURN(const std::vector<RequestId> missing_ids, list_missing_requests(database, ids));
  TombstoneBatch tombstones;
  for (const auto& [request_ids, erasures] : changes.exclusions) {
    for (const TombstoneBatch& batch : erasures) {
      tombstones.insert(tombstones.end(), batch.begin(), batch.end());
    }
  }
  for (const auto& [id, changes_by_kind] : changes.last_changes) {
    SearchResult matches;
    if (!std::ranges::binary_search(missing_ids, id)) {  // Nearly all are missing, and found in batches.
      TWINFER_ASSIGN_OR_RETURN(matches, find_requests(database, {IdentifierKind::kRequestId, id.to_bytes()}));
    }
    for (const auto& [kind, change] : changes_by_kind) {
      if (matches.requests.empty() ||
          (!change.has_failed && matches.requests[0].stored.confirmation_time_us() <= change.time_us)) {
        tombstones.push_back(change.tombstone);
      }
    }
  }
  for (wire::Tombstone& tombstone : tombstones) {
    tombstone.set_is_imported(true);
  }
  return tombstones;
}

}  // namespace

Status open_tombstone_file(SpoolDatabase& database, const std::filesystem::path& tombstone_file,
                           const std::filesystem::path& access_log_file, const std::filesystem::path& copy_file,
                           bool updates_copy) {
  return database.get_tombstones().open_file(
      tombstone_file, [&] { return import_access_log(database, access_log_file); }, copy_file, updates_copy);
}

}  // namespace twinfer::gateway
