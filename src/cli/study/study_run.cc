#include "cli/study/study_run.h"

#include <set>
#include <thread>

#include "base/file.h"
#include "imaging/eligibility.h"
#include "imaging/scan_list.h"

namespace twinfer::cli {
namespace {

using imaging::DicomAttributes;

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

// Empty unless the row has stored it.
std::string get_resolved_path(const StudyRow& row) {
  const auto column = row.find(kResolvedPathColumn);
  return column == row.end() ? "" : column->second;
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
// that the gateway may accept by now. A file with another SOP Instance UID may be another patient's,
// under the same relative path in another working directory.
Status remove_outdated_exclusions(const std::set<std::filesystem::path>& scans, StudyFile& file) {
  std::map<std::filesystem::path, std::filesystem::path> scans_by_name;
  for (const std::filesystem::path& scan : scans) {
    scans_by_name.emplace(resolve_scan_name(format_text_cell(scan.string())), scan);
  }
  imaging::DecoderPool decoders({.process_count = 1});
  MovedScanIndex moved_scans(scans, file.get_rows());
  const auto find_scan = [&](const StudyRow& row) -> std::optional<std::filesystem::path> {
    if (const auto scan = scans_by_name.find(get_resolved_path(row)); scan != scans_by_name.end()) {
      return scan->second;
    }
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
      return digest.is_ok() && is_revocable_exclusion(row);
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

class StudyRun {
 public:
  StudyRun(const StudyOptions& options, StudyScorer& scorer, const std::set<std::filesystem::path>& scans)
      : options_(options), scorer_(scorer), scans_(scans) {
    std::set<std::string> names;
    for (const std::filesystem::path& scan : scans) {
      names.insert(format_text_cell(scan.string()));
    }
    for (const StudyRow& row : scorer.get_file().get_rows()) {
      unmatched_rows_.emplace(row.at("file_sha256"), names.contains(row.at("scan")) ? row.at("scan") : "");
      const std::filesystem::path path = resolve_scan_name(row.at("scan"));
      digests_by_name_.emplace(normalize_scan_name(row.at("scan")), row.at("file_sha256"));
      if (!get_resolved_path(row).empty()) {
        digests_by_name_.emplace(get_resolved_path(row), row.at("file_sha256"));
      }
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
    return scorer_.print_summary(scans_.size());
  }

 private:
  void run_worker() {
    for (std::unique_lock lock(mutex_); next_scan_ != scans_.end() && scorer_.is_running(); lock.lock()) {
      const std::filesystem::path& scan = *next_scan_++;
      lock.unlock();
      scorer_.record_row(scan.string(), create_row(scan));
      scorer_.show_progress();
    }
  }

  // Empty if the file already has the row.
  Result<StudyRow> create_row(const std::filesystem::path& scan) {
    Result<std::string> contents = read_file(scan, imaging::kMaxFileByteCount);
    TWINFER_ASSIGN_OR_RETURN(StudyRow row, scorer_.start_row(scan.string(), contents));
    TWINFER_RETURN_IF_ERROR(check_earlier_rows(row["file_sha256"], normalize_scan_name(row["scan"])));
    TWINFER_RETURN_IF_ERROR(check_earlier_rows(row["file_sha256"], resolve_scan_name(row["scan"])));
    if (match_existing_row(row["file_sha256"], row["scan"])) {
      return StudyRow();
    }
    const Status attribute_status = scorer_.add_attributes(contents, row);
    TWINFER_RETURN_IF_ERROR(check_earlier_rows(row["file_sha256"], format_instance_path(row)));
    TWINFER_RETURN_IF_ERROR(check_earlier_rows(row["file_sha256"], format_instance_name(row)));
    TWINFER_RETURN_IF_ERROR(check_earlier_instance(row));
    if (row["sop_instance_uid"].empty()) {
      row[kResolvedPathColumn] = resolve_scan_name(row["scan"]);
    }
    return scorer_.score_scan(std::move(contents), attribute_status, std::move(row));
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

  const StudyOptions& options_;
  StudyScorer& scorer_;
  const std::set<std::filesystem::path>& scans_;
  // Of the rows that the file had at the start: by resolve_scan_name(), and by format_instance_name() if that is gone.
  std::multimap<std::string, std::string> digests_by_name_;
  std::map<std::string, std::vector<const StudyRow*>> scored_rows_by_uid_;
  std::once_flag listed_digests_flag_;
  std::set<std::string> listed_digests_;

  std::mutex mutex_;
  std::set<std::filesystem::path>::const_iterator next_scan_ = scans_.begin();
  std::multiset<std::pair<std::string, std::string>> unmatched_rows_;  // The digest, and the path if it is listed.
};

}  // namespace

Status run_study(const StudyOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(const auto paths, imaging::list_scans(options.paths));
  std::set scans(paths.begin(), paths.end());
  TWINFER_ASSIGN_OR_RETURN(const auto scorer, StudyScorer::start_study(options));
  std::erase_if(scans, [&](const std::filesystem::path& scan) {
    std::error_code ignored;
    return std::filesystem::equivalent(scan, options.output_path, ignored);
  });
  TWINFER_RETURN_IF_ERROR(remove_outdated_exclusions(scans, scorer->get_file()));
  scorer->start_progress(scans.size());
  return StudyRun(options, *scorer, scans).evaluate_scans();
}

}  // namespace twinfer::cli
