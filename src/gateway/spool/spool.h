// The durable state of one gateway, or of all gateways that share a database: accepted requests with their inputs,
// outcomes, undelivered reports, and documents.
#pragma once

#include "gateway/spool/document_store.h"
#include "gateway/spool/recheck_state.h"
#include "gateway/spool/refused_correction.h"
#include "gateway/spool/report_queue.h"
#include "gateway/spool/resend_rule.h"
#include "gateway/spool/same_acquisition.h"
#include "gateway/spool/spool_format.h"
#include "gateway/spool/work_exchange.h"

namespace twinfer::gateway {

struct NewRequest {
  // The spool sets the acceptance time and the superseded requests.
  RequestRecord record;
  std::string sender;
  std::string delivery_context;
  ResendKey resend_key;
  std::optional<Receipt> receipt;
  // The input for the record's version. It is called again if the same instance has a request under another version.
  // In the first call, `preview` is not null, and may receive the pixels for the report's overlay. The later
  // calls serve only to compare pictures, and so must also decode an ineligible image.
  std::function<Result<RingArray>(const model::Manifest&, std::string* preview)> create_input;
  // What the first call of `create_input` would give as `preview` under another version. May be null.
  std::function<Result<std::string>(const model::Manifest&)> create_preview;
  // Under kSketchPreprocessing. Called only if check_exclusion_order() needs it.
  std::function<Result<PictureSketch>()> create_file_sketch;
  wire::RequestOrigin origin;  // The spool sets `intake_us`.
  TimePoint submission_time = std::chrono::steady_clock::now();
  std::optional<uint64_t> compared_event_count;  // From hold_reports_of_same_acquisition().
  // The reports that it has held. The acceptance holds them again, since a concurrent resend may have released one.
  std::vector<std::string> held_copy_ids;
};

// Of all gateways.
struct SpoolUsage {
  size_t used_bytes = 0;
  size_t undelivered_count = 0;
  size_t refused_count = 0;  // See ReportQueue::kAlertRefusalCount.
  size_t held_count = 0;     // Not part of `undelivered_count`.
  bool is_replicated = false;
  ByPriority<Duration> oldest_pending_ages{};
  RecheckCounts rechecks;
};

// Thread-safe. Methods block on the database, and return only what is durable.
class Spool {
 public:
  // The fraction of the limit above which each priority is refused.
  static constexpr ByPriority<double> kCapacityFractions = {1, 0.95, 0.8};

  // Creates the spool, or opens it and converts an earlier format.
  static Result<std::shared_ptr<Spool>> open_spool(const SpoolOptions& options);
  Spool(SpoolOptions options, std::unique_ptr<storage::SqlConnection> connection, SpoolKey key);

  const std::string& get_gateway_name() const { return options_.gateway_name; }
  size_t get_limit_bytes() const { return options_.limit_bytes; }
  bool is_shared() const { return !options_.database_url.empty(); }
  SpoolDatabase& get_database() { return database_; }
  ReportQueue& get_reports() { return reports_; }
  DocumentStore& get_documents() { return documents_; }
  PictureCache& get_picture_cache() { return picture_cache_; }

  // Stores a pending request, or returns the equal one: see resend_rule.h. kResourceExhausted if the spool is full.
  Result<Acceptance> add_request(const NewRequest& request);
  // Withdraws or holds the reports that `image` corrects: see refused_correction.h.
  Status apply_refused_image(const RefusedImage& image);
  // The models, except for `excluded_names`, that have a request for the instance of `identity`.
  Result<std::set<std::string>> list_models_of_instance(Interface interface, const ResendIdentity& identity,
                                                        std::span<const std::string> excluded_names);
  // The equal request for a key without an instance, for which add_request() would not need the input.
  Result<std::optional<RequestRecord>> find_equal_request(const ResendKey& key, Priority priority, Duration timeout);
  // Of the request under such a key. Null if there is none, or if it has failed.
  Result<std::shared_ptr<const model::ModelVersion>> find_request_version(const ResendKey& key);
  Result<RequestRecord> read_request(RequestId id);
  // Newest first, without damaged records.
  Result<std::vector<RequestRecord>> list_recent(size_t max_count);
  Result<WorkAssignment> exchange_work(const WorkReport& report);

  // Renews this gateway's leases, deletes expired results, erases deleted rows, and updates the tombstone file. Called
  // about once a second, by one thread at a time.
  Result<SpoolUsage> run_maintenance();

 private:
  Status check_capacity(Transaction& transaction, const RequestContents& contents) const;
  SpoolUsage delete_expired_requests(Transaction& transaction) const;

  const SpoolOptions options_;
  const uint64_t acceptor_token_ = get_system_random().generate_uint64() | 1;
  SpoolDatabase database_;
  ReportQueue reports_{database_};
  DocumentStore documents_{database_};
  PictureCache picture_cache_;
};

}  // namespace twinfer::gateway
