// A spool in a temporary directory, and requests for small models whose inputs follow from a seed.
//
// If TWINFER_TEST_DATABASE_URL is set, the spool is in a new schema of that PostgreSQL database instead.
// tests/test_shared_spool.py runs several suites in that way.
#pragma once

#include <gmock/gmock.h>

#include "base/testing/seeded_random.h"
#include "client/testing/fake_pair.h"
#include "gateway/spool/spool.h"
#include "model/testing/test_models.h"

namespace twinfer::gateway::testing {

class SpoolFixture : public ::testing::Test {
 protected:
  struct RequestOptions {
    Priority priority = Priority::kLive;
    std::string delivery_context;
    ResendIdentity identity;
    std::optional<uint64_t> input_seed;  // Absent: from the request's id.
    std::string sender;
    size_t model_index = 0;
    std::string preview;
  };

  SpoolFixture() {
    models_.push_back(client::testing::create_fake_model(1));
    models_.push_back(client::testing::create_fake_model(2));
    std::filesystem::create_directories(directory_);
    options_ = {.data_directory = directory_, .clock = [this] { return database_time_.load(); }};
    if (const char* url = std::getenv("TWINFER_TEST_DATABASE_URL")) {
      const std::string schema = "test_" + RequestId::generate(get_system_random()).to_hex();
      const char separator = std::string_view(url).find('?') == std::string_view::npos ? '?' : '&';
      options_.database_url = fmt::format("{}{}options=-csearch_path%3D{}", url, separator, schema);
      options_.key_file = directory_ / "shared.key";
      TWINFER_CHECK(SpoolKey::create_file(options_.key_file).is_ok());
      const auto connection = *open_spool_connection(options_);
      TWINFER_CHECK(
          connection->run_transaction([&] { connection->execute_statement("CREATE SCHEMA " + schema); }).is_ok());
    }
    reopen_spool();
  }
  ~SpoolFixture() override {
    spool_.reset();
    std::filesystem::remove_all(directory_);
  }

  void reopen_spool() {
    spool_.reset();
    spool_ = *Spool::open_spool(options_);
  }

  NewRequest create_request(const RequestOptions& options) {
    const RequestId id = RequestId::generate(random_);
    const uint64_t seed = options.input_seed.value_or(std::bit_cast<std::array<uint64_t, 2>>(id.bytes)[0]);
    input_seeds_[id] = seed;
    const auto& version = models_[options.model_index].version;
    const std::string digest = compute_preview_digest(options.preview);
    const PreviewDigests digests = {digest, [digest] { return std::string(digest); }};
    return {.model_name = "model",
            .record = {.id = id, .version = version, .priority = options.priority, .timeout = request_timeout_},
            .input = model::testing::generate_input(version->manifest.program, seed),
            .preview = options.preview,
            .preview_digests = digests,
            .sender = options.sender,
            .delivery_context = options.delivery_context,
            .resend_key = compute_resend_key(Interface::kUpload, "model", options.identity, std::nullopt,
                                             model::view_as_bytes(std::to_string(seed))),
            .inspect_image = [seed, digests](const model::Manifest& manifest) {
              return ImageInspection{model::testing::generate_input(manifest.program, seed), digests};
            }};
  }

  // Returns the error of the whole message, or else success.
  Status refuse_request(NewRequest request, const ResendIdentity& identity) {
    request.status = Error{ErrorCode::kInvalidArgument, "refused"};
    TWINFER_RETURN_IF_ERROR(spool_->get_admission().add_instance(std::span(&request, 1), identity));
    return {};
  }

  Status reject_study(const std::string& study_instance_uid, const std::optional<Receipt>& receipt = {}) {
    wire::Exclusion note;
    note.mutable_identifiers()->set_study_instance_uid(study_instance_uid);
    return spool_->get_admission().add_rejection_note(note, receipt);
  }

  Result<Acceptance> submit_request(const RequestOptions& options) {
    return spool_->get_admission().add_request(create_request(options));
  }
  RequestRecord add_request(const RequestOptions& options) { return submit_request(options)->record; }
  RequestRecord add_request() { return add_request({}); }

  RingArray generate_input(const RequestRecord& record) const {
    return model::testing::generate_input(record.version->manifest.program, input_seeds_.at(record.id));
  }
  Logits compute_reference(const RequestRecord& record) const {
    return *models_[record.version->id == models_[0].version->id ? 0 : 1].evaluator.evaluate_scan(
        generate_input(record));
  }

  std::vector<LeasedRequest> claim_requests() { return spool_->exchange_work({.slots = SlotTable()})->requests; }
  // Returns whether the outcome was stored.
  bool store_outcome(const LeasedRequest& request, const Result<Logits>& result) {
    return !spool_->exchange_work({.ended_leases = {{request.lease, result}}})->stored_records.empty();
  }
  void end_pending_requests(const std::optional<Error>& error = {}) {
    for (std::vector<LeasedRequest> requests; !(requests = claim_requests()).empty();) {
      for (const LeasedRequest& request : requests) {
        ASSERT_TRUE(store_outcome(request, error ? Result<Logits>(*error) : compute_reference(request.record)));
      }
    }
  }
  std::optional<LeasedReport> claim_report(const ReportFilter& filter = {}) {
    return *spool_->get_reports().claim_report(filter);
  }

  // An image with one SOP instance UID, whose report names `patient` and `name`.
  Acceptance send_image(const std::string& patient, uint64_t pixel_seed, const std::string& name = "",
                        size_t model_index = 0) {
    return *submit_request({.delivery_context = patient + name,
                            .identity = {patient, "1.2.3", name},
                            .input_seed = pixel_seed,
                            .model_index = model_index});
  }

  // Returns the delivery contexts, each of which is also the report's reference.
  std::vector<std::string> deliver_reports() {
    end_pending_requests();
    std::vector<std::string> contexts;
    while (const std::optional<LeasedReport> report = claim_report()) {
      EXPECT_TRUE(*spool_->get_reports().start_delivery(*report, report->delivery_context));
      EXPECT_TRUE(spool_->get_reports().mark_delivered(*report).is_ok());
      contexts.push_back(report->delivery_context);
    }
    return contexts;
  }

  // As if the spool had run for `duration` without any operation.
  void advance_clock(Duration duration) {
    run_in_transaction([&](Transaction& transaction) {
      transaction.get_mutable_state().set_clock_us(transaction.get_clock_us() + to_microseconds(duration));
    });
  }
  void change_row(const std::string& id, const std::function<void(Transaction&, RequestRow&)>& apply_change) {
    run_in_transaction([&](Transaction& transaction) {
      RequestRow row = load_row(transaction, id).value();
      apply_change(transaction, row);
      save_row(transaction, row);
    });
  }
  void change_record(const std::string& id, const std::function<void(wire::SpooledRequest&)>& apply_change) {
    change_row(id, [&](Transaction&, RequestRow& row) { apply_change(row.stored.value()); });
  }
  void hold_report(RequestId id) {
    change_row(id.to_bytes(), [](Transaction& transaction, RequestRow& row) {
      apply_report_event(transaction, row, ReportEvent::kHold);
    });
  }
  size_t count_stored_bytes() {
    const SpoolUsage usage = *spool_->run_maintenance();
    return usage.used_bytes + usage.result_bytes;
  }

  void run_in_transaction(const std::function<void(Transaction&)>& operation) {
    const Status status = spool_->get_database().run_write([&](Transaction& transaction) {
      operation(transaction);
      return Status();
    });
    ASSERT_TRUE(status.is_ok()) << status.get_error().message;
  }

  const std::filesystem::path directory_ =
      std::filesystem::temp_directory_path() / ("twinfer-spool-" + RequestId::generate(get_system_random()).to_hex());
  twinfer::testing::SeededRandom random_{1};
  std::vector<client::testing::FakeModel> models_;
  std::map<RequestId, uint64_t> input_seeds_;
  Duration request_timeout_ = std::chrono::seconds(600);
  std::atomic<std::chrono::microseconds> database_time_{std::chrono::hours(500'000)};  // SQLite's clock.
  SpoolOptions options_;
  std::shared_ptr<Spool> spool_;
};

}  // namespace twinfer::gateway::testing
