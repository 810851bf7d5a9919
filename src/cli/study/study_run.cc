#include "cli/study/study_run.h"

#include <set>
#include <thread>

#include "base/file.h"
#include "base/ids.h"
#include "cli/field_output.h"
#include "cli/progress_bar.h"
#include "cli/study/study_file.h"
#include "gateway/core/image_identifiers.h"
#include "imaging/decoder_pool.h"
#include "imaging/eligibility.h"
#include "imaging/scan_list.h"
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
constexpr size_t kDecoderProcessCount = 2;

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
  columns.insert(columns.end(), {"error", "model", "model_version", "request_id", "file_sha256"});
  return columns;
}

void add_result(const Json& request, StudyRow& row) {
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
  for (const Json findings = request.value("findings", Json::object()); const auto& finding : findings.items()) {
    row[format_column("finding", finding.key())] = finding.value().get<bool>() ? "1" : "0";
  }
}

void add_exclusion(const Error& cause, StudyRow& row) {
  row["status"] = "excluded";
  row["error"] = format_text_cell(cause.message);
}

// Empty for a file that is too large to read.
Result<std::string> format_file_digest(const Result<std::string>& contents) {
  if (contents.is_ok()) {
    return fmt::format("{:02x}", fmt::join(model::compute_digest({model::view_as_bytes(*contents)}), ""));
  }
  if (contents.get_error().code != ErrorCode::kInvalidArgument) {
    return contents.get_error();
  }
  return std::string();
}

// `name` is a value of the column "scan".
std::filesystem::path normalize_scan_name(const std::string& name) {
  return std::filesystem::path(name).lexically_normal();
}

// The same for every spelling of one path. Symlinks and the working directory may have changed since a row was written,
// so an equal result that depends on them means the same file only together with an equal SOP Instance UID.
std::filesystem::path resolve_scan_name(const std::string& name) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::weakly_canonical(std::filesystem::absolute(name, error), error);
  return error ? std::filesystem::path(name) : path;
}

bool has_equal_attributes(const StudyRow& left, const StudyRow& right) {
  return std::ranges::all_of(kAttributeColumns,
                             [&](const auto& column) { return left.at(column.first) == right.at(column.first); });
}

// Identifies a DICOM file after a move of its directory.
std::string format_instance_name(StudyRow row) {
  return fmt::format("{} {}", row["sop_instance_uid"], std::filesystem::path(row["scan"]).filename().string());
}

// Identifies a DICOM file under every spelling of its path.
std::string format_instance_path(StudyRow row) {
  return fmt::format("{} {}", row["sop_instance_uid"], resolve_scan_name(row["scan"]).string());
}

// The trailing components of the path `name`, from all of them to the file name.
std::vector<std::string> list_path_suffixes(const std::string& name) {
  std::vector<std::string> suffixes = {name};
  for (size_t index = name.find('/'); index != std::string::npos; index = name.find('/', index + 1)) {
    suffixes.push_back(name.substr(index + 1));
  }
  return suffixes;
}

// Finds the file of a row whose path is gone, among the scans whose path has no row.
class MovedScanIndex {
 public:
  MovedScanIndex(const std::set<std::filesystem::path>& scans, const std::vector<StudyRow>& rows) : rows_(rows) {
    for (const std::filesystem::path& scan : scans) {
      scans_by_name_.emplace(normalize_scan_name(format_text_cell(scan.string())), scan);
    }
    for (const StudyRow& row : rows) {
      scans_by_name_.erase(normalize_scan_name(row.at("scan")));
    }
    for (const auto& [name, scan] : scans_by_name_) {
      for (const std::string& suffix : list_path_suffixes(name)) {
        prefixes_by_suffix_[suffix].push_back(name.substr(0, name.size() - suffix.size()));
      }
    }
  }

  // The only scan with the longest suffix of the row's path. The caller must compare the row's SOP Instance UID.
  // Without one, a scored file must have made the same move.
  std::optional<std::filesystem::path> find_scan(const StudyRow& row) {
    const std::string name = normalize_scan_name(row.at("scan"));
    if (std::error_code error; std::filesystem::exists(name, error) || error) {
      return std::nullopt;
    }
    for (const std::string& suffix : list_path_suffixes(name)) {
      if (const auto entry = prefixes_by_suffix_.find(suffix); entry != prefixes_by_suffix_.end()) {
        const std::vector<std::string>& prefixes = entry->second;
        const bool is_identified =
            prefixes.size() == 1 && (!row.at("sop_instance_uid").empty() ||
                                     has_moved_scored_file(name.substr(0, name.size() - suffix.size()), prefixes[0]));
        return is_identified ? std::optional(scans_by_name_.at(prefixes[0] + suffix)) : std::nullopt;
      }
    }
    return std::nullopt;
  }

 private:
  bool has_moved_scored_file(const std::string& old_prefix, const std::string& new_prefix) {
    const auto [entry, is_new] = checked_moves_.try_emplace({old_prefix, new_prefix});
    if (is_new) {
      entry->second = std::ranges::any_of(rows_, [&](const StudyRow& row) {
        const std::string name = normalize_scan_name(row.at("scan"));
        if (row.at("status") != "succeeded" || !name.starts_with(old_prefix)) {
          return false;
        }
        const auto scan = scans_by_name_.find(new_prefix + name.substr(old_prefix.size()));
        if (scan == scans_by_name_.end()) {
          return false;
        }
        const auto digest = format_file_digest(read_file(scan->second, imaging::kMaxFileByteCount));
        return digest.is_ok() && *digest == row.at("file_sha256");
      });
    }
    return entry->second;
  }

  const std::vector<StudyRow>& rows_;
  std::map<std::string, std::filesystem::path> scans_by_name_;
  std::map<std::string, std::vector<std::string>> prefixes_by_suffix_;
  std::map<std::pair<std::string, std::string>, bool> checked_moves_;
};

// The row of an excluded file has no result, so a file that was repaired since gets a new row instead, as does one
// whose description the gateway may have approved since. A file with another SOP Instance UID may be another patient's,
// under the same relative path in another working directory.
Status remove_outdated_exclusions(const std::set<std::filesystem::path>& scans, StudyFile& file) {
  std::map<std::filesystem::path, std::filesystem::path> scans_by_name;
  for (const std::filesystem::path& scan : scans) {
    scans_by_name.emplace(resolve_scan_name(format_text_cell(scan.string())), scan);
  }
  imaging::DecoderPool decoders({.process_count = 1});
  MovedScanIndex moved_scans(scans, file.get_rows());
  const auto find_scan = [&](const StudyRow& row) {
    const auto scan = scans_by_name.find(resolve_scan_name(row.at("scan")));
    const bool has_same_path =
        scan != scans_by_name.end() &&
        (!row.at("sop_instance_uid").empty() || normalize_scan_name(row.at("scan")) == scan->first ||
         normalize_scan_name(row.at("scan")) == normalize_scan_name(format_text_cell(scan->second.string())));
    return has_same_path ? scan->second : moved_scans.find_scan(row);
  };
  std::vector<StudyRow> rows = file.get_rows();
  const size_t removed_count = std::erase_if(rows, [&](const StudyRow& row) {
    const std::optional<std::filesystem::path> scan = row.at("status") == "excluded" ? find_scan(row) : std::nullopt;
    if (!scan) {
      return false;
    }
    const Result<std::string> contents = read_file(*scan, imaging::kMaxFileByteCount);
    if (const auto digest = format_file_digest(contents); !digest.is_ok() || *digest == row.at("file_sha256")) {
      return digest.is_ok() && imaging::find_unapproved_description({.message = row.at("error")});
    }
    if (const std::string& uid = row.at("sop_instance_uid"); !uid.empty()) {
      const Result<DicomAttributes> attributes =
          contents.is_ok() ? decoders.read_dicom_attributes(*contents) : contents.get_error();
      if (!attributes.is_ok() || format_text_cell(attributes->sop_instance_uid) != uid) {
        return false;
      }
    }
    std::fprintf(stderr, "%s: the file has changed since it was excluded, so its row is replaced\n",
                 row.at("scan").c_str());
    return true;
  });
  return removed_count > 0 ? file.replace_rows(std::move(rows)) : Status();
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

class StudyRun {
 public:
  StudyRun(const StudyOptions& options, const GatewayClient& gateway, StudyFile& file, std::string version,
           const std::set<std::filesystem::path>& scans)
      : options_(options), gateway_(gateway), file_(file), version_(std::move(version)), scans_(scans) {
    std::set<std::string> names;
    for (const std::filesystem::path& scan : scans) {
      names.insert(format_text_cell(scan.string()));
    }
    for (const StudyRow& row : file.get_rows()) {
      unmatched_rows_.emplace(row.at("file_sha256"), names.contains(row.at("scan")) ? row.at("scan") : "");
      const std::filesystem::path path = resolve_scan_name(row.at("scan"));
      digests_by_name_.emplace(normalize_scan_name(row.at("scan")), row.at("file_sha256"));
      if (!row.at("sop_instance_uid").empty()) {
        digests_by_name_.emplace(format_instance_path(row), row.at("file_sha256"));
      }
      if (row.at("status") == "succeeded" && !row.at("sop_instance_uid").empty()) {
        scored_rows_by_uid_[row.at("sop_instance_uid")].push_back(&row);
      }
      if (std::error_code ignored; row.at("status") == "succeeded" && !row.at("sop_instance_uid").empty() &&
                                   !names.contains(row.at("scan")) && !std::filesystem::exists(path, ignored)) {
        digests_by_name_.emplace(format_instance_name(row), row.at("file_sha256"));
      }
    }
  }

  Status evaluate_scans() {
    {
      std::vector<std::jthread> threads(std::min(options_.concurrency, scans_.size()));
      std::ranges::generate(threads, [this] { return std::jthread([this] { run_worker(); }); });
    }
    progress_.erase_line();
    fmt::print("{} scans with version {} of {}: {} already in {}, {} succeeded, {} excluded\n", scans_.size(), version_,
               options_.model_name, counts_[""], options_.output_path.string(), counts_["succeeded"],
               counts_["excluded"]);
    if (const size_t missing_count = scans_.size() - row_count_; missing_count > 0) {
      return make_error(ErrorCode::kUnavailable, "{}{} scans have no row; run the command again to resume",
                        fatal_status_.is_ok() ? "" : fatal_status_.get_error().message + "; ", missing_count);
    }
    return {};
  }

 private:
  void run_worker() {
    for (std::unique_lock lock(mutex_); next_scan_ != scans_.end() && fatal_status_.is_ok();) {
      const std::filesystem::path& scan = *next_scan_++;
      lock.unlock();
      Result<StudyRow> row = create_row(scan);
      lock.lock();
      if (!fatal_status_.is_ok()) {
        return;
      }
      if (!row.is_ok()) {
        ++error_count_;
        progress_.erase_line();
        const std::string line = escape_text(scan.string() + ": " + row.get_error().message, /*escapes_controls=*/true);
        std::fprintf(stderr, "%s\n", line.c_str());
      } else if (fatal_status_ = row->empty() ? Status() : file_.append_row(*row); fatal_status_.is_ok()) {
        ++row_count_;
        ++counts_[(*row)["status"]];
      }
      progress_.show_progress(row_count_ + error_count_, error_count_);
    }
  }

  // Empty if the file already has the row.
  Result<StudyRow> create_row(const std::filesystem::path& scan) {
    StudyRow row = {{"scan", format_text_cell(scan.string())},
                    {"model", format_text_cell(options_.model_name)},
                    {"model_version", version_}};
    Result<std::string> contents = read_file(scan, imaging::kMaxFileByteCount);
    TWINFER_ASSIGN_OR_RETURN(row["file_sha256"], format_file_digest(contents));
    TWINFER_RETURN_IF_ERROR(check_earlier_rows(row["file_sha256"], normalize_scan_name(row["scan"])));
    TWINFER_RETURN_IF_ERROR(check_earlier_rows(row["file_sha256"], resolve_scan_name(row["scan"])));
    if (match_existing_row(row["file_sha256"], row["scan"])) {
      return StudyRow();
    }
    // The gateway names the cause of an unreadable file.
    const Status attribute_status = contents.is_ok() ? add_attributes(*contents, row) : Status();
    if (!attribute_status.is_ok() && attribute_status.get_error().code != ErrorCode::kInvalidArgument) {
      return attribute_status.get_error();
    }
    TWINFER_RETURN_IF_ERROR(check_earlier_rows(row["file_sha256"], format_instance_path(row)));
    TWINFER_RETURN_IF_ERROR(check_earlier_rows(row["file_sha256"], format_instance_name(row)));
    TWINFER_RETURN_IF_ERROR(check_earlier_instance(row));
    Result<Json> request =
        contents.is_ok() ? submit_scan(*std::move(contents), row["file_sha256"]) : contents.get_error();
    if (!request.is_ok() && request.get_error().code == ErrorCode::kInvalidArgument) {
      add_exclusion(request.get_error(), row);
      return row;
    }
    TWINFER_RETURN_IF_ERROR(request);
    TWINFER_RETURN_IF_ERROR(attribute_status);  // No row has scores without their patient.
    TWINFER_ASSIGN_OR_RETURN(const Json result, wait_for_result(*std::move(request)));
    add_result(result, row);
    return row;
  }

  Status check_earlier_rows(const std::string& digest, const std::string& name) const {
    const auto [begin, end] = digests_by_name_.equal_range(name);
    if (std::any_of(begin, end, [&](const auto& entry) { return entry.second != digest; })) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the file has changed since it got its row in {}; delete its rows there with a text editor, or "
                        "name a new --output",
                        options_.output_path.string());
    }
    return {};
  }

  // Refuses a new version of a scored instance under any other path. Two files that share a SOP Instance UID are no
  // versions if this run lists both, or if both exist and have equal attributes. A UID whose rows have different
  // attributes identifies no instance.
  Status check_earlier_instance(StudyRow row) {
    const auto entry = scored_rows_by_uid_.find(row["sop_instance_uid"]);
    if (entry == scored_rows_by_uid_.end()) {
      return {};
    }
    const StudyRow& earlier_row = *entry->second.front();
    if (std::ranges::any_of(entry->second, [&](const StudyRow* scored_row) {
          std::error_code ignored;
          return !has_equal_attributes(*scored_row, earlier_row) ||
                 (has_equal_attributes(*scored_row, row) && std::filesystem::exists(scored_row->at("scan"), ignored)) ||
                 is_digest_listed(scored_row->at("file_sha256"));
        })) {
      return {};
    }
    return make_error(ErrorCode::kFailedPrecondition,
                      "the file has changed since its SOP Instance UID got the row of {} in {}; delete that row with a "
                      "text editor, or name a new --output",
                      earlier_row.at("scan"), options_.output_path.string());
  }

  // The first call reads every scan.
  bool is_digest_listed(const std::string& digest) {
    std::call_once(listed_digests_flag_, [this] {
      for (const std::filesystem::path& scan : scans_) {
        if (const auto scan_digest = format_file_digest(read_file(scan, imaging::kMaxFileByteCount));
            scan_digest.is_ok()) {
          listed_digests_.insert(*scan_digest);
        }
      }
    });
    return listed_digests_.contains(digest);
  }

  // A row also matches under another path if its own is not listed, as after a move of the directory.
  bool match_existing_row(const std::string& digest, const std::string& name) {
    const std::lock_guard lock(mutex_);
    return !unmatched_rows_.extract({digest, name}).empty() || !unmatched_rows_.extract({digest, ""}).empty();
  }

  Status add_attributes(std::string_view contents, StudyRow& row) {
    if (!imaging::is_dicom(contents)) {
      return {};
    }
    TWINFER_ASSIGN_OR_RETURN(const DicomAttributes attributes, decoders_.read_dicom_attributes(contents));
    const DicomAttributes text = gateway::convert_attributes_to_utf8(attributes);
    for (const auto& [name, member] : kAttributeColumns) {
      row[name] = format_text_cell(text.*member);
    }
    return {};
  }

  Result<Json> submit_scan(std::string contents, const std::string& digest) {
    return send_with_retries(
        fmt::format("/v1/models/{}/requests?priority=backfill&version={}", options_.model_name, version_),
        {{{"Idempotency-Key", fmt::format("study:{}:{}", version_, digest)}}, std::move(contents)},
        ErrorCode::kInvalidArgument);
  }

  Result<Json> wait_for_result(Json request) {
    const std::string target = fmt::format("/v1/requests/{}?wait_s={}", request.value("request_id", ""), kPollSeconds);
    while (request["status"] == "pending") {
      TWINFER_ASSIGN_OR_RETURN(request, send_with_retries(target, {.is_post = false}, ErrorCode::kNotFound));
    }
    if (request["status"] != "succeeded") {
      return Error{ErrorCode::kUnavailable, request.value("error", "")};
    }
    return request;
  }

  // Any error but `scan_error_code` concerns every scan, and ends the run.
  Result<Json> send_with_retries(const std::string& target, const transport::HttpUpload& upload,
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

  const StudyOptions& options_;
  const GatewayClient& gateway_;
  StudyFile& file_;
  const std::string version_;
  const std::set<std::filesystem::path>& scans_;
  // Of the rows that the file had at the start: by resolve_scan_name(), and by format_instance_name() if that is gone.
  std::multimap<std::string, std::string> digests_by_name_;
  std::map<std::string, std::vector<const StudyRow*>> scored_rows_by_uid_;
  std::once_flag listed_digests_flag_;
  std::set<std::string> listed_digests_;
  imaging::DecoderPool decoders_{{.process_count = kDecoderProcessCount}};

  std::mutex mutex_;  // Also guards `file_`.
  std::set<std::filesystem::path>::const_iterator next_scan_ = scans_.begin();
  std::multiset<std::pair<std::string, std::string>> unmatched_rows_;  // The digest, and the path if it is listed.
  TimePoint outage_start_time_ = TimePoint::max();
  Status fatal_status_;
  std::map<std::string, size_t> counts_;  // By status, which is empty for an existing row.
  size_t row_count_ = 0;
  size_t error_count_ = 0;
  ProgressBar progress_{scans_.size()};
};

}  // namespace

Status run_study(const StudyOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(const GatewayClient gateway, GatewayClient::create(options.gateway));
  TWINFER_ASSIGN_OR_RETURN(const auto paths, imaging::list_scans(options.paths));
  std::set scans(paths.begin(), paths.end());
  TWINFER_ASSIGN_OR_RETURN(StudyFile file, StudyFile::open_file(options.output_path));
  std::erase_if(scans, [&](const std::filesystem::path& scan) {
    std::error_code ignored;
    return std::filesystem::equivalent(scan, options.output_path, ignored);
  });
  TWINFER_ASSIGN_OR_RETURN(const std::string target, select_version(options, file.get_rows()));
  TWINFER_ASSIGN_OR_RETURN(const Json metadata, gateway.send_request(target, "labels", kStudyResponseTimeout));
  TWINFER_RETURN_IF_ERROR(file.start_appending(list_columns(metadata)));
  TWINFER_RETURN_IF_ERROR(remove_outdated_exclusions(scans, file));
  return StudyRun(options, gateway, file, metadata.at("versions").at(0), scans).evaluate_scans();
}

}  // namespace twinfer::cli
