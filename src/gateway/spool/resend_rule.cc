#include "gateway/spool/resend_rule.h"

#include "gateway/spool/report_queue.h"

namespace twinfer::gateway {
namespace {

using model::view_as_bytes;

constexpr size_t kShortDigestBytes = 16;
// Above the time for which a running gateway does not see another's commits, and below any sender's timeout.
constexpr Duration kMaxReceiptAge = std::chrono::seconds(2);

void add_matching_requests(Transaction& transaction, std::string_view column, const std::string& digest,
                           ResendMatch& match) {
  for (const SqlRow& row : transaction.query_rows(fmt::format("SELECT id, record FROM requests WHERE {} = ?1", column),
                                                  {transaction.get_key().compute_keyed_digest(digest)})) {
    match.predecessors.emplace(row[0].bytes, open_request(transaction, row[0].bytes, row[1].bytes));
  }
}

bool is_equal_submission(const wire::SpooledRequest& stored, const ResendKey& key, const InputDigests& input_digests) {
  const auto input = input_digests.find(stored.version_id());
  return stored.key_digest() == key.key_digest && stored.contents_digest() == key.contents_digest &&
         (key.instance_digest.empty() || (input != input_digests.end() && input->second == stored.input_digest()));
}

// A report whose stored copy is damaged can be replaced only by a new request.
bool has_damaged_report(Transaction& transaction, const std::string& id) {
  const SqlRows rows = transaction.query_rows("SELECT context FROM reports WHERE request_id = ?1", {id});
  return !rows.empty() && !transaction.get_key().open_value("reports", id, rows[0][0].bytes);
}

}  // namespace

std::string compute_short_digest(std::initializer_list<Bytes> parts) {
  return std::string(model::view_as_text(model::compute_digest(parts)).substr(0, kShortDigestBytes));
}

// Format 1 stored the same digests of keys and of submitted bytes, so its requests are still found.
ResendKey compute_resend_key(Interface interface, std::string_view model_name, const ResendIdentity& identity,
                             const std::optional<ModelVersionId>& requested_version_id, Bytes contents) {
  if (identity.key.empty()) {
    return {};
  }
  const std::string scope = fmt::format("{}:{}:{}:", int(interface), model_name.size(), model_name);
  ResendKey key = {compute_short_digest({view_as_bytes(scope), view_as_bytes(identity.key)})};
  if (identity.instance.empty()) {
    key.contents_digest = compute_short_digest({requested_version_id.value_or(ModelVersionId()).bytes, contents});
  } else {
    key.instance_digest =
        compute_short_digest({view_as_bytes("instance:"), view_as_bytes(scope), view_as_bytes(identity.instance)});
    key.contents_digest = compute_short_digest({view_as_bytes(identity.attributes)});
    key.rendering = identity.rendering;
  }
  return key;
}

std::string compute_input_digest(const std::string& instance_digest, std::span<const uint32_t> input) {
  if (instance_digest.empty()) {
    return "";
  }
  return compute_short_digest(
      {view_as_bytes(instance_digest), {reinterpret_cast<const uint8_t*>(input.data()), input.size_bytes()}});
}

bool may_be_resend(Transaction& transaction, const ResendKey& key) {
  return !key.key_digest.empty() && !transaction
                                         .query_rows(
                                             "SELECT 1 FROM requests WHERE key_digest = ?1 UNION ALL "
                                             "SELECT 1 FROM requests WHERE instance_digest = ?2 LIMIT 1",
                                             {transaction.get_key().compute_keyed_digest(key.key_digest),
                                              transaction.get_key().compute_keyed_digest(key.instance_digest)})
                                         .empty();
}

std::vector<std::shared_ptr<const model::ModelVersion>> list_missing_versions(Transaction& transaction,
                                                                              const ResendKey& key,
                                                                              const InputDigests& input_digests) {
  std::vector<std::shared_ptr<const model::ModelVersion>> versions;
  const std::string instance = transaction.get_key().compute_keyed_digest(key.instance_digest);
  // One index lookup per version, also if a device gives all its images one UID.
  for (std::string id(1, '\0'); !instance.empty();) {
    const SqlRows rows = transaction.query_rows(
        "SELECT version_id FROM requests WHERE instance_digest = ?1 AND version_id > ?2 ORDER BY version_id LIMIT 1",
        {instance, id});
    if (rows.empty()) {
      break;
    }
    id = rows[0][0].bytes;
    if (auto version = input_digests.contains(id) ? nullptr : transaction.read_version(id)) {
      versions.push_back(std::move(version));
    }
  }
  return versions;
}

Result<ResendMatch> match_resend(Transaction& transaction, const ResendKey& key, const InputDigests& input_digests,
                                 Priority priority) {
  ResendMatch match;
  if (!key.key_digest.empty()) {
    add_matching_requests(transaction, "key_digest", key.key_digest, match);
  }
  if (!key.instance_digest.empty()) {
    add_matching_requests(transaction, "input_digest", compute_input_digest(key.instance_digest, {}), match);
    for (const auto& [version_id, digest] : input_digests) {
      add_matching_requests(transaction, "input_digest", digest, match);
    }
  }
  for (auto& [id, stored] : match.predecessors) {
    Result<RequestRecord> record = convert_request(transaction, id, stored);
    if (!record.is_ok()) {
      continue;
    }
    const bool is_equal = is_equal_submission(*stored, key, input_digests);
    if (!is_equal && key.instance_digest.empty()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the idempotency key belongs to request {}, which has other contents or another version",
                        record->id.to_hex());
    }
    if (!is_equal || record->state == RequestState::kFailed || stored->is_withdrawn() ||
        has_damaged_report(transaction, id)) {
      continue;
    }
    if (priority < record->priority) {
      raise_priority(transaction, id, priority);
    }
    if (priority < record->priority && record->state == RequestState::kPending) {
      const size_t previous_size = stored->ByteSizeLong();
      stored->set_priority(uint32_t(priority));
      update_request(transaction, id, *stored, previous_size);
      record->priority = priority;
    }
    return ResendMatch{*std::move(record), {{id, std::move(stored)}}};
  }
  return match;
}

Status check_submission_order(Transaction& transaction, const ResendMatch& match, const Receipt& receipt) {
  const bool is_delayed = transaction.get_clock_us() > receipt.position.clock_us + to_microseconds(kMaxReceiptAge);
  const auto is_newer = [&](const std::string& id) {
    return !transaction
                .query_rows("SELECT 1 FROM requests WHERE id = ?1 AND number > ?2", {id, receipt.position.event_count})
                .empty();
  };
  for (const auto& [id, stored] : match.predecessors) {
    if (receipt.is_abandoned() ||
        (is_delayed &&
         (is_newer(id) || (stored.is_ok() && stored->refused_correction_number() > receipt.position.event_count)))) {
      return Error{ErrorCode::kUnavailable, "the stored version of this instance may be newer; send it again"};
    }
  }
  return {};
}

void supersede_requests(Transaction& transaction, ResendMatch match, RequestContents& successor) {
  for (auto& [id, stored] : match.predecessors) {
    transaction.execute_statement(
        "UPDATE requests SET key_digest = NULL, instance_digest = NULL, input_digest = NULL WHERE id = ?1", {id});
    if (RequestId::parse_bytes(id).is_ok()) {
      successor.stored.add_superseded_ids(id);
    }
    if (!stored.is_ok()) {
      continue;
    }
    if (stored->report_reference().empty()) {
      successor.stored.mutable_predecessor_references()->MergeFrom(stored->predecessor_references());
    } else {
      successor.stored.add_predecessor_references(stored->report_reference());
    }
    const size_t previous_size = stored->ByteSizeLong();
    stored->set_superseding_id(successor.id);
    update_request(transaction, id, *stored, previous_size);
  }
  for (const auto& [id, stored] : match.predecessors) {
    ReportQueue::erase_report(transaction, id, wire::REPORT_OUTCOME_SUPERSEDED);
  }
}

void hold_incomparable_reports(Transaction& transaction, const ResendKey& key, const InputDigests& input_digests) {
  const std::string instance = transaction.get_key().compute_keyed_digest(key.instance_digest);
  // Two index ranges, which are empty also if a device gives all its images one UID.
  const std::string query = fmt::format("{0} < ?3 UNION ALL {0} > ?3",
                                        "SELECT id FROM requests JOIN reports ON request_id = id WHERE instance_digest "
                                        "= ?1 AND version_id = ?2 AND rendering");
  for (const auto& [version_id, digest] : input_digests) {
    for (const SqlRow& row : transaction.query_rows(query, {instance, version_id, key.rendering})) {
      ReportQueue::hold_report(transaction, row[0].bytes, HoldCause::kPossibleCorrection);
    }
  }
}

}  // namespace twinfer::gateway
