// What studies of files and of a PACS share: scores scans through a gateway, at backfill priority, into a StudyFile.
//
// A request's idempotency key follows from the file's contents and the version. So after any interruption, the gateway
// returns the earlier request for a scan that has no row yet.
#pragma once

#include <mutex>

#include "cli/gateway_client.h"
#include "cli/progress_bar.h"
#include "cli/study/study_file.h"
#include "imaging/decoder_pool.h"
#include "imaging/eligibility.h"

namespace twinfer::cli {

// As on the command line.
struct PacsStudyOptions {
  std::string peer;  // Empty for a study of files.
  std::string ae_title = "TWINFER_STUDY";
  std::string move_address;
  std::string study_dates;
  bool assumes_study_times = false;
  std::filesystem::path accession_file;
  std::vector<std::string> modalities;  // Empty: the model's.
  double max_rate = 5;
  std::string hours;
  std::filesystem::path ca_certificate;
  identity::CredentialFiles credentials;
  bool allows_cleartext = false;
};

struct StudyOptions {
  GatewayOptions gateway;
  std::vector<std::filesystem::path> paths;
  PacsStudyOptions pacs;
  std::string model_name;
  std::optional<std::string> version;  // Absent: that of the existing rows, or else the active one.
  std::filesystem::path output_path;
  size_t concurrency = 32;
  double outage_timeout_s = 600;
};

// Of a file without a SOP Instance UID: its absolute path without symlinks. Files of release 0.3.0 lack the column.
inline constexpr const char* kResolvedPathColumn = "resolved_path";

// Empty for a file that is too large to read.
Result<std::string> format_file_digest(const Result<std::string>& contents);
bool has_equal_attributes(const StudyRow& left, const StudyRow& right);
// Whether `attributes`, in UTF-8, has a value that differs from the row's.
bool has_conflicting_attributes(const StudyRow& row, const imaging::DicomAttributes& attributes);

// Whether the row is an exclusion that a change of the gateway's settings or erasures may have outdated.
bool is_revocable_exclusion(const StudyRow& row);

// Thread-safe, except for get_file() and start_progress().
class StudyScorer {
 public:
  // Opens the file, selects the version, and writes or checks the header. `options` outlives the result.
  static Result<std::unique_ptr<StudyScorer>> start_study(const StudyOptions& options);

  StudyFile& get_file() { return file_; }
  const imaging::TermSet& get_model_modalities() const { return model_modalities_; }
  void start_progress(size_t total_count) { progress_.emplace(total_count); }

  // The three steps of a row. `contents` has kInvalidArgument for a file that is too large.
  Result<StudyRow> start_row(const std::string& name, const Result<std::string>& contents) const;
  // kInvalidArgument for an unreadable file.
  Status add_attributes(const Result<std::string>& contents, StudyRow& row);
  Result<StudyRow> score_scan(Result<std::string> contents, const Status& attribute_status, StudyRow row);

  // Appends `row`, or prints its error. An empty row stands for one that the file already has.
  void record_row(const std::string& name, Result<StudyRow> row);
  void print_error(const std::string& subject, const Error& error);
  // Without `done_count`, the number of recorded scans.
  void show_progress(std::optional<size_t> done_count = {});
  // False after an error that concerns every scan.
  bool is_running();
  void stop_study(const Error& cause);
  // Fails unless each of `scan_count` scans has a row.
  Status print_summary(size_t scan_count);

 private:
  using Json = nlohmann::ordered_json;

  StudyScorer(const StudyOptions& options, GatewayClient gateway, StudyFile file, const Json& metadata)
      : options_(options),
        gateway_(std::move(gateway)),
        version_(metadata.at("versions").at(0)),
        thresholds_(metadata.value("thresholds", Json::object())),
        model_modalities_(metadata.value("modalities", imaging::Eligibility().modalities)),
        file_(std::move(file)) {}

  Result<Json> submit_scan(std::string contents, const std::string& digest);
  Result<Json> wait_for_result(Json request);
  Result<Json> send_with_retries(const std::string& target, const transport::HttpUpload& upload,
                                 ErrorCode scan_error_code);

  const StudyOptions& options_;
  const GatewayClient gateway_;
  const std::string version_;
  const Json thresholds_;  // By label.
  const imaging::TermSet model_modalities_;
  imaging::DecoderPool decoders_{{.process_count = 2}};

  std::recursive_mutex mutex_;
  StudyFile file_;
  TimePoint outage_start_time_ = TimePoint::max();
  Status fatal_status_;
  std::map<std::string, size_t> counts_;  // By status, which is empty for an existing row.
  size_t row_count_ = 0;
  size_t error_count_ = 0;
  std::optional<ProgressBar> progress_;
};

}  // namespace twinfer::cli
