#include "gateway/logged_changes.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "gateway/access_log.h"
#include "gateway/http/response.h"
#include "gateway/spool/request_search.h"

namespace twinfer::gateway {
namespace {

enum LoggedAction : uint8_t { kDrop, kCancel, kErase };
constexpr std::array<std::string_view, 3> kLoggedActionNames = {"drop_report", "cancel", "erase"};

struct LoggedEntry {
  std::string client_name;
  std::string time;
  bool has_ended = false;  // Before its cancellation, which has then deleted only its report.
};

bool is_after_entry(int64_t time_us, const std::string& entry_time) {
  return format_time(WallTime(WallTime::duration(time_us))) > entry_time;
}

struct LoggedChanges {
  // By LoggedAction: the last entry, by request id. Omits a change that has failed and was not repeated.
  std::array<std::map<RequestId, LoggedEntry>, 3> entries;
  // The time of each exclusion's last erasure. Its id has the size of a request's.
  std::map<RequestId, std::string> exclusion_times;
};

Result<RequestId> parse_logged_id(const Json& text) {
  return RequestId::parse_hex(text.is_string() ? text.get<std::string>() : "");
}

LoggedChanges read_logged_changes(const std::filesystem::path& path) {
  LoggedChanges changes;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    const auto is_mentioned = [&](std::string_view name) { return line.find(name) != std::string::npos; };
    Json entry = std::ranges::any_of(kLoggedActionNames, is_mentioned)
                     ? Json::parse(line, nullptr, /*allow_exceptions=*/false)
                     : Json();
    if (!entry.is_object() || !entry["action"].is_string() || !entry["client"].is_string() ||
        !entry["time"].is_string()) {
      continue;
    }
    for (const Json& text : entry["exclusion_ids"]) {
      if (const Result<RequestId> id = parse_logged_id(text); id.is_ok()) {
        changes.exclusion_times[*id] = entry["time"].get<std::string>();
      }
    }
    const auto* action = std::ranges::find(kLoggedActionNames, entry["action"].get<std::string>());
    // Release 0.2.0 does not log it, so any of the requests may have had a confirmed result.
    const size_t ended_count =
        entry["ended_count"].is_number_unsigned() ? entry["ended_count"].get<size_t>() : SIZE_MAX;
    size_t index = 0;
    for (const Json& text : entry["request_ids"]) {
      const bool has_ended = index++ < ended_count;
      const Result<RequestId> id = parse_logged_id(text);
      if (action == kLoggedActionNames.end() || !id.is_ok()) {
        continue;
      }
      auto& entries = changes.entries[size_t(action - kLoggedActionNames.begin())];
      if (entry["outcome"] == "ok") {
        entries[*id] = {entry["client"].get<std::string>(), entry["time"].get<std::string>(), has_ended};
      } else if (entry["outcome"] == "incomplete") {
        entries.erase(*id);
      }
    }
  }
  return changes;
}

Result<bool> has_restored_rows(Transaction& transaction) {
  return !transaction
              .query_rows(
                  "SELECT 1 FROM requests WHERE number <= ?1 UNION ALL SELECT 1 FROM exclusions WHERE time_us < ?2 "
                  "LIMIT 1",
                  {transaction.get_state().uncertain_event_count(), transaction.get_state().restore_clock_us()})
              .empty();
}

Status cancel_report(SpoolDatabase& database, RequestId id) {
  return database.run_write([&](Transaction& transaction) {
    ReportQueue::erase_report(transaction, id.to_bytes(), wire::REPORT_OUTCOME_CANCELLED);
    return Status();
  });
}

}  // namespace

Status repeat_logged_changes(SpoolDatabase& database, const std::filesystem::path& access_log_file) {
  if (std::error_code error; !std::filesystem::is_regular_file(access_log_file, error)) {
    return {};
  }
  TWINFER_ASSIGN_OR_RETURN(const bool has_rows, database.run_read(&has_restored_rows));
  if (!has_rows) {
    return {};
  }
  LoggedChanges changes = read_logged_changes(access_log_file);
  SearchResult erased;
  for (const LoggedAction action : {kDrop, kCancel, kErase}) {
    std::map<RequestId, LoggedEntry>& entries = changes.entries[action];
    std::vector<RequestId> ids;
    std::ranges::transform(entries, std::back_inserter(ids), [](const auto& entry) { return entry.first; });
    TWINFER_ASSIGN_OR_RETURN(const std::vector<RequestId> missing_ids, list_missing_requests(database, ids));
    for (const RequestId& id : missing_ids) {  // Nearly all, and found in batches.
      entries.erase(id);
    }
    for (const auto& [id, entry] : entries) {
      TWINFER_ASSIGN_OR_RETURN(const SearchResult matches,
                               find_requests(database, {IdentifierKind::kRequestId, id.to_bytes()}));
      if (matches.requests.empty() || is_after_entry(matches.requests[0].stored.confirmation_time_us(), entry.time) ||
          (action != kErase && !matches.requests[0].report && (entry.has_ended || !matches.requests[0].is_pending()))) {
        continue;
      }
      spdlog::warn("repeating the access log's entry '{}' for request {} in the restored spool",
                   kLoggedActionNames[action], id.to_hex());
      if (action == kErase) {
        erased.requests.push_back(matches.requests[0]);
      } else if (action == kCancel && entry.has_ended) {
        TWINFER_RETURN_IF_ERROR(cancel_report(database, id));
      } else if (action == kCancel) {
        TWINFER_RETURN_IF_ERROR(cancel_requests(
            database, matches, make_error(ErrorCode::kFailedPrecondition, "cancelled by {}", entry.client_name)));
      } else if (matches.requests[0].report) {
        Status status = ReportQueue(database).drop_report(id);
        if (!status.is_ok() && status.get_error().code != ErrorCode::kNotFound) {
          return status;
        }
      }
    }
  }
  for (const auto& [id, erasure_time] : changes.exclusion_times) {
    TWINFER_ASSIGN_OR_RETURN(const SearchResult matches,
                             find_requests(database, {IdentifierKind::kRequestId, id.to_bytes()}));
    for (const auto& [row_id, exclusion] : matches.exclusions) {  // A later image has the same id.
      if (!is_after_entry(exclusion.time_us(), erasure_time)) {
        erased.exclusions[row_id] = exclusion;
      }
    }
  }
  if (!erased.requests.empty() || !erased.exclusions.empty()) {
    TWINFER_RETURN_IF_ERROR(erase_requests(database, erased));
  }
  return {};
}

}  // namespace twinfer::gateway
