#include "gateway/spool/spool.h"

#include <spdlog/spdlog.h>

#include "gateway/core/input_codec.h"
#include "gateway/recovery/spool_transfer.h"
#include "gateway/spool/identifier_index.h"
#include "gateway/spool/log_origin.h"
#include "gateway/spool/move_conflicts.h"
#include "gateway/spool/recent_changes.h"
#include "gateway/spool/tombstone_store.h"

namespace twinfer::gateway {
namespace {

constexpr uint64_t kMaxExpiredCountPerPurge = 500;

// An empty spool in place of a lost one would hide the loss of confirmed scans.
Status check_creation_permission(const SpoolOptions& options) {
  if (load_watermark(options.data_directory).spool_id != 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "it is missing or empty, although this gateway has used a spool; restore it, or delete {} to "
                      "start with an empty spool",
                      (options.data_directory / kWatermarkFileName).string());
  }
  return options.must_exist ? Error{ErrorCode::kFailedPrecondition, kMissingSpoolMessage} : Status();
}

Result<SpoolKey> load_or_create_key(const SpoolOptions& options, storage::SqlConnection& connection) {
  if (!options.key_file.empty()) {
    return SpoolKey::load_file(options.key_file);
  }
  TWINFER_CHECK(!connection.is_shared());
  const std::filesystem::path path = options.data_directory / kDefaultKeyFileName;
  bool is_encrypted = false;
  TWINFER_RETURN_IF_ERROR(connection.run_read([&] { is_encrypted = connection.has_table("spool"); }));
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) {
    if (is_encrypted) {
      return make_error(ErrorCode::kFailedPrecondition, "its key {} is missing; restore it, or set spool_key_file",
                        path.string());
    }
    TWINFER_RETURN_IF_ERROR(SpoolKey::create_file(path));
  }
  return SpoolKey::load_file(path);
}

Result<std::shared_ptr<Spool>> create_spool(const SpoolOptions& options) {
  const Status creation_permission = check_creation_permission(options);
  if (options.database_url.empty() && !has_spool_file(options)) {
    TWINFER_RETURN_IF_ERROR(creation_permission);
  }
  TWINFER_RETURN_IF_ERROR(check_log_origin(options));
  TWINFER_ASSIGN_OR_RETURN(auto connection, open_spool_connection(options));
  TWINFER_ASSIGN_OR_RETURN(SpoolKey key, load_or_create_key(options, *connection));
  auto spool = std::make_shared<Spool>(options, std::move(connection), std::move(key));
  TWINFER_RETURN_IF_ERROR(spool->get_database().initialize_tables(options, creation_permission));
  TWINFER_RETURN_IF_ERROR(convert_format1_rows(spool->get_database()));
  TWINFER_RETURN_IF_ERROR(index_undelivered_reports(spool->get_database()));
  TWINFER_RETURN_IF_ERROR(add_former_sketches(spool->get_database()));
  return spool;
}

RequestContents create_contents(const NewRequest& request, std::span<const uint32_t> input,
                                const InputSummary& summary) {
  const RequestRecord& record = request.record;
  RequestContents contents = {.id = record.id.to_bytes(),
                              .version = record.version,
                              .encoded_input = std::string(model::view_as_text(encode_input(record, input))),
                              .delivery_context = request.delivery_context};
  wire::SpooledRequest& stored = contents.stored;
  stored.set_version_id(record.version->id.to_bytes());
  stored.set_priority(uint32_t(record.priority));
  stored.set_interface(uint32_t(record.interface));
  stored.set_timeout_us(int64_t(to_microseconds(record.timeout)));
  stored.set_key_digest(request.resend_key.key_digest);
  stored.set_contents_digest(request.resend_key.contents_digest);
  stored.set_instance_digest(request.resend_key.instance_digest);
  stored.set_rendering(request.resend_key.rendering);
  stored.set_input_digest(summary.digest);
  stored.set_preview_digest(summary.preview_digest);
  stored.set_picture_sketch(summary.sketch.serialize_signs());
  stored.set_message_id(request.receipt ? request.receipt->message_id : 0);
  *stored.mutable_origin() = request.origin;
  stored.set_input_checksum(compute_input_checksum(input));
  stored.set_sender_digest(compute_short_digest({model::view_as_bytes(request.sender)}));
  return contents;
}

}  // namespace

Result<std::shared_ptr<Spool>> Spool::open_spool(const SpoolOptions& options) {
  Result<std::shared_ptr<Spool>> spool = create_spool(options);
  if (!spool.is_ok()) {
    return options.database_url.empty() ? add_context(add_recovery_hint(spool.get_error()),
                                                      "spool " + (options.data_directory / kSpoolFileName).string())
                                        : add_context(spool.get_error(), "the spool at database_url");
  }
  return spool;
}

Spool::Spool(SpoolOptions options, std::unique_ptr<storage::SqlConnection> connection, SpoolKey key)
    : options_(std::move(options)), database_(std::move(connection), std::move(key), options_.data_directory) {}

Result<Acceptance> Spool::add_request(const NewRequest& request) {
  std::string preview;
  TWINFER_ASSIGN_OR_RETURN(const RingArray input, request.create_input(request.record.version->manifest, &preview));
  const auto create_compared_input = [&](const model::Manifest& manifest) {
    return request.create_input(manifest, nullptr);
  };
  TWINFER_ASSIGN_OR_RETURN(InputSummary summary, summarize_input(request.resend_key, request.record.version->manifest,
                                                                 input, create_compared_input));
  summary.preview_digest = compute_preview_digest(preview);
  RequestContents contents = create_contents(request, input, summary);
  contents.preview = std::move(preview);
  InputDigests input_digests = {{contents.stored.version_id(), summary}};
  std::vector<std::shared_ptr<const model::ModelVersion>> missing_versions;
  bool is_key_known = false;  // Otherwise no request is equal, whatever its preview.
  std::optional<PictureSketch> file_sketch;
  const auto insert_or_match = [&](Transaction& transaction) -> Result<std::optional<Acceptance>> {
    const wire::ImageIdentifiers& image = request.origin.identifiers();
    TWINFER_RETURN_IF_ERROR(database_.get_tombstones().check_image(image.patient_id(), image.sop_instance_uid()));
    ResendMatch match;
    if (may_be_resend(transaction, request.resend_key)) {
      missing_versions = list_missing_versions(transaction, request.resend_key, input_digests);
      if (!missing_versions.empty()) {
        is_key_known = may_be_resend(transaction, {request.resend_key.key_digest});
        return std::optional<Acceptance>();
      }
      TWINFER_ASSIGN_OR_RETURN(
          match,
          match_resend(transaction, request.resend_key, input_digests, request.record.priority, request.record.timeout,
                       !request.delivery_context.empty(), request.origin.identifiers().study_instance_uid()));
    }
    const Status order = check_submission_order(transaction, request.resend_key, input_digests, match, request.receipt,
                                                request.origin.identifiers());
    const auto invalidate_similar_reports = [&] {
      for (const ResendMatch::SimilarRequest& similar : match.similar_requests) {
        invalidate_report(transaction, similar, request.receipt);
      }
      for (const std::string& id : request.held_copy_ids) {
        ReportQueue::hold_report(transaction, find_last_version(transaction, id), HoldCause::kPossibleCorrection);
      }
    };
    const auto list_copies = [&] {
      return list_concurrent_copies(transaction, contents.stored, request.receipt, request.compared_event_count);
    };
    if (match.equal_request) {
      if (order.is_ok()) {
        TWINFER_ASSIGN_OR_RETURN(const auto copy_ids, list_copies());
        confirm_equal_request(transaction, match, input_digests, request.receipt);
        invalidate_similar_reports();
        hold_concurrent_copies(transaction, match.equal_request->id.to_bytes(), copy_ids, contents.stored.message_id());
      } else if (!match.similar_requests.empty()) {  // A success would confirm a revert that has had no effect.
        return order.get_error();
      }
      return std::optional(Acceptance{*std::move(match.equal_request), true});
    }
    TWINFER_RETURN_IF_ERROR(order);
    TWINFER_ASSIGN_OR_RETURN(const bool is_order_known,
                             check_exclusion_order(transaction, contents, request.receipt, file_sketch));
    if (!is_order_known) {
      missing_versions.clear();
      return std::optional<Acceptance>();
    }
    TWINFER_ASSIGN_OR_RETURN(const auto copy_ids, list_copies());
    inherit_priority(transaction, match, contents.stored);
    TWINFER_RETURN_IF_ERROR(check_capacity(transaction, contents));
    contents.stored.set_acceptance_time_us(transaction.get_state().database_time_us());
    contents.stored.mutable_origin()->set_intake_us(
        int64_t(to_microseconds(std::chrono::steady_clock::now() - request.submission_time)));
    invalidate_similar_reports();
    hold_copies_of_predecessors(transaction, match, contents.stored);
    supersede_requests(transaction, std::move(match), contents);
    insert_request(transaction, contents, acceptor_token_);
    index_earlier_acquisitions(transaction, contents.id, contents.stored);
    hold_concurrent_copies(transaction, contents.id, copy_ids, contents.stored.message_id());
    if (!request.delivery_context.empty() && is_rejected_instance(transaction, request.origin.identifiers())) {
      spdlog::warn("an earlier rejection note holds the report of request {}", request.record.id.to_hex());
      ReportQueue::hold_report(transaction, contents.id, HoldCause::kPossibleCorrection);
    }
    ReportQueue::hold_possible_replay(transaction, contents.id);
    TWINFER_ASSIGN_OR_RETURN(RequestRecord record, convert_request(transaction, contents.id, contents.stored));
    return std::optional(Acceptance{std::move(record)});
  };
  for (;;) {
    TWINFER_ASSIGN_OR_RETURN(std::optional<Acceptance> acceptance, database_.run_write(insert_or_match));
    if (acceptance) {
      return *std::move(acceptance);
    }
    if (missing_versions.empty()) {
      TWINFER_ASSIGN_OR_RETURN(file_sketch, request.create_file_sketch());
    }
    for (const auto& version : missing_versions) {
      const Result<RingArray> other_input = request.create_input(version->manifest, nullptr);
      if (!other_input.is_ok() && other_input.get_error().code == ErrorCode::kUnavailable) {
        return other_input.get_error();
      }
      TWINFER_ASSIGN_OR_RETURN(input_digests[version->id.to_bytes()],
                               other_input.is_ok() ? summarize_input(request.resend_key, version->manifest,
                                                                     *other_input, create_compared_input)
                                                   : InputSummary());
      if (is_key_known && other_input.is_ok() && request.create_preview) {
        TWINFER_ASSIGN_OR_RETURN(const std::string other_preview, request.create_preview(version->manifest));
        input_digests[version->id.to_bytes()].preview_digest = compute_preview_digest(other_preview);
      }
    }
  }
}

Status Spool::apply_refused_image(const RefusedImage& image) {
  InputDigests input_digests;
  std::set<std::string> ineligible_version_ids;
  const auto create_compared_input = [&](const model::Manifest& manifest) -> Result<RingArray> {
    if (std::optional<RingArray> input = image.inspect_image(manifest).input) {
      return *std::move(input);
    }
    return Error{ErrorCode::kUnavailable, "a decoder has failed; send the instance again"};
  };
  for (;;) {
    std::vector<std::shared_ptr<const model::ModelVersion>> missing_versions;
    TWINFER_RETURN_IF_ERROR(database_.run_write([&](Transaction& transaction) {
      missing_versions = list_missing_versions(transaction, image.resend_key, input_digests);
      const bool is_erased = !database_.get_tombstones()
                                  .check_image(image.identifiers.patient_id(), image.identifiers.sop_instance_uid())
                                  .is_ok();
      return missing_versions.empty()
                 ? apply_refused_correction(transaction, image, input_digests, ineligible_version_ids, is_erased)
                 : Status();
    }));
    if (missing_versions.empty()) {
      return {};
    }
    for (const auto& version : missing_versions) {
      const ImageInspection inspection = image.inspect_image(version->manifest);
      TWINFER_ASSIGN_OR_RETURN(input_digests[version->id.to_bytes()],
                               inspection.input ? summarize_input(image.resend_key, version->manifest,
                                                                  *inspection.input, create_compared_input)
                                                : InputSummary());
      if (inspection.is_ineligible) {
        ineligible_version_ids.insert(version->id.to_bytes());
      }
    }
  }
}

Result<std::set<std::string>> Spool::list_models_of_instance(Interface interface, const ResendIdentity& identity,
                                                             std::span<const std::string> excluded_names) {
  return database_.run_read([&](Transaction& transaction) -> Result<std::set<std::string>> {
    std::set<std::string> names = transaction.list_model_names();
    std::erase_if(names, [&](const std::string& name) {
      return std::ranges::count(excluded_names, name) > 0 ||
             !may_be_resend(transaction, compute_resend_key(interface, name, identity));
    });
    return names;
  });
}

Status Spool::check_capacity(Transaction& transaction, const RequestContents& contents) const {
  const auto priority = Priority(contents.stored.priority());
  const wire::SpoolState& state = transaction.get_state();
  const double volume_bytes =
      double(state.used_bytes()) + double(transaction.get_connection().read_available_bytes().value_or(UINT64_MAX));
  const double limit_bytes =
      std::min(double(options_.limit_bytes), volume_bytes) * kCapacityFractions[size_t(priority)];
  // A result replaces its input, and heat maps can make it the larger of the two.
  int64_t free_bytes = int64_t(limit_bytes) - state.used_bytes() - kRowOverheadBytes -
                       int64_t(std::max(contents.encoded_input.size(), get_result_bytes(contents.version)) +
                               contents.delivery_context.size() + contents.preview.size());
  if (!state.has_large_results() && free_bytes > int64_t(limit_bytes) / 2) {  // No share can be exceeded.
    return {};
  }
  const QueueKey own_key = get_queue_key(transaction, contents.stored);
  int64_t version_bytes = 0;
  int64_t sender_bytes = 0;
  for (const auto& [key, request_count, input_bytes] : list_queues(transaction)) {
    const auto byte_count =
        int64_t(std::max(input_bytes, request_count * get_result_bytes(transaction.read_version(key.version_id))));
    free_bytes -= byte_count - int64_t(input_bytes);
    if (key.priority == own_key.priority && key.version_id == own_key.version_id) {
      version_bytes += byte_count;
    }
    if (key.priority == own_key.priority && key.sender == own_key.sender) {
      sender_bytes += byte_count;
    }
  }
  // Only another version can use what a version leaves free, and only another sender what a sender leaves free. So a
  // version counts for half, and its other senders still get in.
  if (!is_within_share(std::max(version_bytes / 2, sender_bytes), free_bytes)) {
    return make_error(
        ErrorCode::kResourceExhausted,
        "the spool is full: {} requests may use {:.1f} MiB ({}spool_limit_mib = {}), and one sender or model "
        "only a part of that; retry later",
        get_name(priority), limit_bytes / (1 << 20),
        volume_bytes < double(options_.limit_bytes) ? "the volume of data_directory lacks the space for " : "",
        options_.limit_bytes >> 20);
  }
  return {};
}

Result<std::optional<RequestRecord>> Spool::find_equal_request(const ResendKey& key, Priority priority,
                                                               Duration timeout) {
  return database_.run_write([&](Transaction& transaction) -> Result<std::optional<RequestRecord>> {
    TWINFER_ASSIGN_OR_RETURN(ResendMatch match, match_resend(transaction, key, {}, priority, timeout));
    return std::move(match.equal_request);
  });
}

Result<std::shared_ptr<const model::ModelVersion>> Spool::find_request_version(const ResendKey& key) {
  return database_.run_read([&](Transaction& transaction) -> Result<std::shared_ptr<const model::ModelVersion>> {
    for (const SqlRow& row : transaction.query_rows("SELECT id, record FROM requests WHERE key_digest = ?1",
                                                    {transaction.get_key().compute_keyed_digest(key.key_digest)})) {
      const Result<wire::SpooledRequest> stored = open_request(transaction, row[0].bytes, row[1].bytes);
      if (stored.is_ok() && RequestState(stored->state()) != RequestState::kFailed) {
        return transaction.read_version(stored->version_id());
      }
    }
    return std::shared_ptr<const model::ModelVersion>();
  });
}

Result<RequestRecord> Spool::read_request(RequestId id) {
  return database_.run_read([id = id.to_bytes()](Transaction& transaction) {
    return convert_request(transaction, id, load_request(transaction, id));
  });
}

Result<std::vector<RequestRecord>> Spool::list_recent(size_t max_count) {
  return database_.run_read([&](Transaction& transaction) -> Result<std::vector<RequestRecord>> {
    std::vector<RequestRecord> records;
    for (const SqlRow& row :
         transaction.query_rows("SELECT id, record FROM requests ORDER BY number DESC LIMIT ?1", {max_count})) {
      const std::string& id = row[0].bytes;
      if (auto record = convert_request(transaction, id, open_request(transaction, id, row[1].bytes)); record.is_ok()) {
        records.push_back(*std::move(record));
      }
    }
    return records;
  });
}

Result<WorkAssignment> Spool::exchange_work(const WorkReport& report) {
  Result<WorkAssignment> assignment = database_.run_write([&](Transaction& transaction) -> Result<WorkAssignment> {
    return gateway::exchange_work(transaction, report, acceptor_token_);
  });
  if (assignment.is_ok() && assignment->has_undelivered_reports && !assignment->stored_records.empty()) {
    reports_.notify_waiters();
  }
  return assignment;
}

Result<SpoolUsage> Spool::run_maintenance() {
  // First, since it frees space on a full disk. A failure shows in the health.
  std::ignore = database_.erase_deleted_rows();
  database_.check_recovery();
  Result<SpoolUsage> usage = database_.run_write([&](Transaction& transaction) -> Result<SpoolUsage> {
    transaction.renew_leases();
    ReportQueue::repair_schedules(transaction);
    forget_old_changes(transaction);
    return delete_expired_requests(transaction);
  });
  database_.update_watermark_file();
  database_.get_tombstones().update_file();
  picture_cache_.evict_unused_pictures(database_.get_position().clock_us);
  return usage;
}

SpoolUsage Spool::delete_expired_requests(Transaction& transaction) const {
  if (const uint64_t retention_us = to_microseconds(options_.retention); transaction.get_clock_us() > retention_us) {
    delete_requests(transaction, list_expired_requests(transaction, retention_us, kMaxExpiredCountPerPurge));
  }
  delete_expired_exclusions(transaction, options_.retention);
  const wire::SpoolState& state = transaction.get_state();
  const auto to_size = [](int64_t count) { return size_t(std::max<int64_t>(count, 0)); };
  return {to_size(state.used_bytes()),     to_size(state.undelivered_count()),           to_size(state.refused_count()),
          to_size(state.held_count()),     transaction.get_connection().is_replicated(), read_oldest_ages(transaction),
          count_recheck_marks(transaction)};
}

}  // namespace twinfer::gateway
