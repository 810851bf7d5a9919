#include "cli/study/study_scorer.h"

#include <absl/strings/numbers.h>

#include <thread>

#include "base/ids.h"
#include "cli/field_output.h"
#include "gateway/core/image_identifiers.h"
#include "model/version.h"

namespace twinfer::cli {
namespace {

using namespace std::chrono_literals;
using imaging::DicomAttributes;
using Json = nlohmann::ordered_json;

constexpr Duration kStudyResponseTimeout = 120s;
constexpr Duration kMinStudyResponseTimeout = 30s;
constexpr Duration kStudyRetryDelay = 500ms;
constexpr int kPollSeconds = 10;
// A stored result may be of an image that is no longer eligible, and its masks may exceed a response's limit.
constexpr std::pair kRevalidationHeader("Cache-Control", "no-cache");
constexpr std::pair kMinimalResultHeader("Prefer", "return=minimal");

constexpr std::pair<const char*, std::string DicomAttributes::*> kAttributeColumns[] = {
    {"patient_id", &DicomAttributes::patient_id},
    {"issuer_of_patient_id", &DicomAttributes::issuer_of_patient_id},
    {"patient_name", &DicomAttributes::patient_name},
    {"patient_birth_date", &DicomAttributes::patient_birth_date},
    {"patient_sex", &DicomAttributes::patient_sex},
    {"accession_number", &DicomAttributes::accession_number},
    {"study_date", &DicomAttributes::study_date},
    {"study_instance_uid", &DicomAttributes::study_instance_uid},
    {"series_instance_uid", &DicomAttributes::series_instance_uid},
    {"sop_instance_uid", &DicomAttributes::sop_instance_uid}};

std::string format_column(std::string_view prefix, const std::string& label) {
  return format_text_cell(fmt::format("{}_{}", prefix, label));
}

std::vector<std::string> list_columns(const Json& metadata) {
  std::vector<std::string> columns = {"scan", "status"};
  for (const auto& [name, member] : kAttributeColumns) {
    columns.emplace_back(name);
  }
  for (const Json& label : metadata.at("labels")) {
    columns.push_back(format_column("score", label));
  }
  for (const Json thresholds = metadata.value("thresholds", Json::object()); const auto& entry : thresholds.items()) {
    columns.push_back(format_column("finding", entry.key()));
  }
  columns.insert(columns.end(), {"error", "model", "model_version", "request_id", "file_sha256", kResolvedPathColumn});
  return columns;
}

std::string format_finding(double score, const Json& threshold) { return score >= threshold.get<double>() ? "1" : "0"; }

// A stored result has the thresholds of its first submission, so the findings follow from its scores.
void add_result(const Json& request, const Json& thresholds, StudyRow& row) {
  row["status"] = "succeeded";
  row["request_id"] = request.at("request_id");
  // The notices use an existing column, so that earlier files can be resumed.
  if (const Json is_out_of_range = request.value("is_out_of_range", Json()); is_out_of_range.is_null()) {
    row["error"] = format_text_cell("range_unchecked: " + request.value("notice", ""));
  } else if (is_out_of_range == true) {
    row["error"] = format_text_cell("is_out_of_range: " + request.value("notice", ""));
    return;
  }
  for (const auto& score : request.at("scores").items()) {
    row[format_column("score", score.key())] = score.value().dump();
  }
  for (const auto& threshold : thresholds.items()) {
    row[format_column("finding", threshold.key())] =
        format_finding(request.at("scores").at(threshold.key()), threshold.value());
  }
}

Status check_findings(const std::vector<StudyRow>& rows, const Json& thresholds, const std::filesystem::path& path) {
  for (const StudyRow& row : rows) {
    for (const auto& threshold : thresholds.items()) {
      if (double score = 0;
          absl::SimpleAtod(row.at(format_column("score", threshold.key())), &score) &&
          row.at(format_column("finding", threshold.key())) != format_finding(score, threshold.value())) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "{} has findings of another threshold than {} for {}; name another --output, which the "
                          "gateway fills from its stored results",
                          path.string(), threshold.value().dump(), threshold.key());
      }
    }
  }
  return {};
}

void add_exclusion(const Error& cause, StudyRow& row) {
  row["status"] = "excluded";
  row["error"] = format_text_cell(cause.message);
}

// The path of the model's metadata.
Result<std::string> select_version(const StudyOptions& options, const std::vector<StudyRow>& rows) {
  TWINFER_RETURN_IF_ERROR(model::validate_model_name(options.model_name));
  std::string version;
  if (options.version) {
    const Result<ModelVersionId> id = ModelVersionId::parse_hex(*options.version);
    if (!id.is_ok()) {
      return add_context(id.get_error(), "--version");
    }
    version = id->to_hex();
  }
  for (StudyRow row : rows) {
    version = version.empty() ? row["model_version"] : version;
    if (row["model"] != format_text_cell(options.model_name) || row["model_version"] != version) {
      return make_error(ErrorCode::kFailedPrecondition, "{} belongs to version {} of model {}; name another --output",
                        options.output_path.string(), row["model_version"], row["model"]);
    }
  }
  return fmt::format("/v2/models/{}{}{}", options.model_name, version.empty() ? "" : "/versions/", version);
}

}  // namespace

Result<std::string> format_file_digest(const Result<std::string>& contents) {
  if (contents.is_ok()) {
    return fmt::format("{:02x}", fmt::join(model::compute_digest({model::view_as_bytes(*contents)}), ""));
  }
  if (contents.get_error().code != ErrorCode::kInvalidArgument) {
    return contents.get_error();
  }
  return std::string();
}

bool has_equal_attributes(const StudyRow& left, const StudyRow& right) {
  return std::ranges::all_of(kAttributeColumns,
                             [&](const auto& column) { return left.at(column.first) == right.at(column.first); });
}

bool has_conflicting_attributes(const StudyRow& row, const DicomAttributes& attributes) {
  return std::ranges::any_of(kAttributeColumns, [&](const auto& column) {
    const std::string& value = attributes.*column.second;
    return !value.empty() && row.at(column.first) != format_text_cell(value);
  });
}

bool is_revocable_exclusion(const StudyRow& row) {
  const std::string& message = row.at("error");
  return row.at("status") == "excluded" &&
         (imaging::depends_on_site({.message = message}) || message.find("http.max_body_mib") != std::string::npos);
}

Result<std::unique_ptr<StudyScorer>> StudyScorer::start_study(const StudyOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(GatewayClient gateway, GatewayClient::create(options.gateway));
  TWINFER_ASSIGN_OR_RETURN(StudyFile file, StudyFile::open_file(options.output_path));
  TWINFER_ASSIGN_OR_RETURN(const std::string target, select_version(options, file.get_rows()));
  TWINFER_ASSIGN_OR_RETURN(const Json metadata, gateway.send_request(target, "labels", kStudyResponseTimeout));
  std::vector<std::string> columns = list_columns(metadata);
  if (file.lacks_column(kResolvedPathColumn)) {
    columns.pop_back();
  }
  TWINFER_RETURN_IF_ERROR(file.start_appending(std::move(columns)));
  const Json thresholds = metadata.value("thresholds", Json::object());
  TWINFER_RETURN_IF_ERROR(check_findings(file.get_rows(), thresholds, options.output_path));
  return std::unique_ptr<StudyScorer>(new StudyScorer(options, std::move(gateway), std::move(file), metadata));
}

Result<StudyRow> StudyScorer::start_row(const std::string& name, const Result<std::string>& contents) const {
  TWINFER_ASSIGN_OR_RETURN(const std::string digest, format_file_digest(contents));
  return StudyRow{{"scan", format_text_cell(name)},
                  {"model", format_text_cell(options_.model_name)},
                  {"model_version", version_},
                  {"file_sha256", digest}};
}

Status StudyScorer::add_attributes(const Result<std::string>& contents, StudyRow& row) {
  if (!contents.is_ok() || !imaging::is_dicom(*contents)) {
    return {};
  }
  TWINFER_ASSIGN_OR_RETURN(const DicomAttributes attributes, decoders_.read_dicom_attributes(*contents));
  const DicomAttributes text = gateway::convert_attributes_to_utf8(attributes);
  for (const auto& [name, member] : kAttributeColumns) {
    row[name] = format_text_cell(text.*member);
  }
  return {};
}

Result<StudyRow> StudyScorer::score_scan(Result<std::string> contents, const Status& attribute_status, StudyRow row) {
  // The gateway names the cause of an unreadable file.
  if (!attribute_status.is_ok() && attribute_status.get_error().code != ErrorCode::kInvalidArgument) {
    return attribute_status.get_error();
  }
  Result<Json> request =
      contents.is_ok() ? submit_scan(*std::move(contents), row["file_sha256"]) : contents.get_error();
  if (!request.is_ok() && request.get_error().code == ErrorCode::kInvalidArgument) {
    add_exclusion(request.get_error(), row);
    return row;
  }
  TWINFER_RETURN_IF_ERROR(request);
  TWINFER_RETURN_IF_ERROR(attribute_status);  // No row has scores without their patient.
  TWINFER_ASSIGN_OR_RETURN(const Json result, wait_for_result(*std::move(request)));
  add_result(result, thresholds_, row);
  return row;
}

void StudyScorer::record_row(const std::string& name, Result<StudyRow> row) {
  const std::lock_guard lock(mutex_);
  if (!fatal_status_.is_ok()) {
    return;
  }
  if (!row.is_ok()) {
    ++error_count_;
    print_error(name, row.get_error());
  } else if (fatal_status_ = row->empty() ? Status() : file_.append_row(*row); fatal_status_.is_ok()) {
    ++row_count_;
    ++counts_[(*row)["status"]];
  }
}

void StudyScorer::print_error(const std::string& subject, const Error& error) {
  const std::lock_guard lock(mutex_);
  progress_.value().erase_line();
  std::fprintf(stderr, "%s\n", escape_text(subject + ": " + error.message, /*escapes_controls=*/true).c_str());
}

void StudyScorer::show_progress(std::optional<size_t> done_count) {
  const std::lock_guard lock(mutex_);
  progress_.value().show_progress(done_count.value_or(row_count_ + error_count_), error_count_);
}

bool StudyScorer::is_running() {
  const std::lock_guard lock(mutex_);
  return fatal_status_.is_ok();
}

void StudyScorer::stop_study(const Error& cause) {
  const std::lock_guard lock(mutex_);
  fatal_status_ = fatal_status_.is_ok() ? cause : fatal_status_;
}

Status StudyScorer::print_summary(size_t scan_count) {
  const std::lock_guard lock(mutex_);
  progress_.value().erase_line();
  fmt::print("{} scans with version {} of {}: {} already in {}, {} succeeded, {} excluded\n", scan_count, version_,
             options_.model_name, counts_[""], options_.output_path.string(), counts_["succeeded"],
             counts_["excluded"]);
  if (const size_t missing_count = scan_count - row_count_; missing_count > 0) {
    return make_error(ErrorCode::kUnavailable, "{}{} scans have no row; run the command again to resume",
                      fatal_status_.is_ok() ? "" : fatal_status_.get_error().message + "; ", missing_count);
  }
  return fatal_status_;
}

// A result that was stored before 0.3.0 has no range check, so such a scan is evaluated again under a second key.
Result<Json> StudyScorer::submit_scan(std::string contents, const std::string& digest) {
  const std::string target =
      fmt::format("/v1/models/{}/requests?priority=backfill&version={}", options_.model_name, version_);
  const std::string key = fmt::format("study:{}:{}", version_, digest);
  transport::HttpUpload upload = {{{"Idempotency-Key", key}, kRevalidationHeader, kMinimalResultHeader},
                                  std::move(contents)};
  TWINFER_ASSIGN_OR_RETURN(Json request, send_with_retries(target, upload, ErrorCode::kInvalidArgument));
  if (!request.value("is_out_of_range", Json(false)).is_null()) {
    return request;
  }
  upload.headers["Idempotency-Key"] = key + ":checked";
  return send_with_retries(target, upload, ErrorCode::kInvalidArgument);
}

Result<Json> StudyScorer::wait_for_result(Json request) {
  const std::string target = fmt::format("/v1/requests/{}?wait_s={}", request.value("request_id", ""), kPollSeconds);
  while (request["status"] == "pending") {
    TWINFER_ASSIGN_OR_RETURN(request, send_with_retries(target, {.headers = {kMinimalResultHeader}, .is_post = false},
                                                        ErrorCode::kNotFound));
  }
  if (request["status"] != "succeeded") {
    return Error{ErrorCode::kUnavailable, request.value("error", "")};
  }
  return request;
}

// Any error but `scan_error_code` concerns every scan, and ends the run.
Result<Json> StudyScorer::send_with_retries(const std::string& target, const transport::HttpUpload& upload,
                                            ErrorCode scan_error_code) {
  const Duration timeout =
      std::clamp(from_seconds(options_.outage_timeout_s), kMinStudyResponseTimeout, kStudyResponseTimeout);
  for (;; std::this_thread::sleep_for(kStudyRetryDelay)) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    Result<Json> response = gateway_.send_request(target, "request_id", timeout, upload);
    const std::lock_guard lock(mutex_);
    TWINFER_RETURN_IF_ERROR(fatal_status_);
    const TimePoint now = std::chrono::steady_clock::now();
    if (response.is_ok() || response.get_error().code == scan_error_code) {
      outage_start_time_ = TimePoint::max();
      return response;
    }
    // A gateway that does not answer has been unavailable for the whole timeout.
    outage_start_time_ = std::min(outage_start_time_, now - start_time >= timeout ? now - timeout : now);
    if (response.get_error().code != ErrorCode::kUnavailable ||
        now >= outage_start_time_ + from_seconds(options_.outage_timeout_s)) {
      fatal_status_ = response.get_error();
      return response;
    }
  }
}

}  // namespace twinfer::cli
