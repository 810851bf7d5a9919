#include "cli/study/pacs_study.h"

#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include <deque>

#include "base/file.h"
#include "base/local_time.h"
#include "cli/field_output.h"
#include "cli/study/accession_file.h"
#include "cli/study/daily_window.h"
#include "cli/study/pacs_retriever.h"

namespace twinfer::cli {
namespace {

constexpr Duration kPacsRetryDelay = std::chrono::seconds(1);
// The PACS may have closed an idle association, so only a second failure counts.
constexpr size_t kMaxPacsAttemptCount = 2;
constexpr std::string_view kImageNamePrefix = "pacs:";
constexpr size_t kMaxAccessionFileBytes = size_t{64} << 20;

Result<RetrievalOptions> parse_retrieval_options(const PacsStudyOptions& options) {
  const size_t index = options.peer.rfind('@');
  const Result<config::Address> address = config::Address::parse_text(options.peer.substr(index + 1));
  if (index == std::string::npos || !address.is_ok() || !gateway::is_valid_ae_title(options.peer.substr(0, index)) ||
      !gateway::is_valid_ae_title(options.ae_title)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--pacs is '{}' and --ae-title '{}', expected AE_TITLE@HOST:PORT and titles of 1 to 16 characters",
        options.peer, options.ae_title);
  }
  RetrievalOptions retrieval = {{"--pacs", *address, options.peer.substr(0, index), {{}, options.ca_certificate}},
                                options.ae_title};
  if (!options.credentials.certificate.empty()) {
    retrieval.pacs.tls.credentials = options.credentials;
  }
  if (!options.move_address.empty()) {
    TWINFER_ASSIGN_OR_RETURN(retrieval.move_address, config::Address::parse_text(options.move_address));
  }
  const gateway::DicomTlsFiles& tls = retrieval.pacs.tls;
  if (tls.is_enabled() && retrieval.move_address && !tls.credentials) {
    return Error{ErrorCode::kInvalidArgument, "--move-address with TLS needs --pacs-certificate"};
  }
  if (!tls.is_enabled() && !options.allows_cleartext &&
      !(config::is_loopback_host(address->host) &&
        config::is_loopback_host(retrieval.move_address.value_or(*address).host))) {
    return Error{ErrorCode::kInvalidArgument,
                 "DICOM outside loopback carries patient data in cleartext: turn on TLS with --pacs-ca-certificate, or "
                 "add --allow-cleartext on a trusted network"};
  }
  return retrieval;
}

// Each day of `range`, as YYYYMMDD.
Result<std::vector<std::string>> list_dates(const std::string& range) {
  const std::vector<std::string> bounds = absl::StrSplit(range, '-');
  std::vector<absl::CivilDay> days;
  for (const std::string& text : bounds) {
    if (absl::Time time; text.size() == 8 && absl::ParseTime("%E4Y%m%d", text, &time, nullptr)) {
      days.push_back(absl::ToCivilDay(time, absl::UTCTimeZone()));
    }
  }
  if (days.size() != bounds.size() || days.size() > 2 || days.front() > days.back()) {
    return make_error(ErrorCode::kInvalidArgument, "--study-dates is '{}', expected YYYYMMDD or YYYYMMDD-YYYYMMDD",
                      range);
  }
  std::vector<std::string> dates;
  for (absl::CivilDay day = days.front(); day <= days.back(); ++day) {
    dates.push_back(fmt::format("{:04}{:02}{:02}", day.year(), day.month(), day.day()));
  }
  return dates;
}

Result<std::vector<std::string>> read_accession_numbers(const std::filesystem::path& path) {
  TWINFER_ASSIGN_OR_RETURN(const std::string text, read_file(path, kMaxAccessionFileBytes));
  const Result<std::vector<std::string>> numbers = parse_accession_numbers(text);
  return numbers.is_ok() ? numbers : add_context(numbers.get_error(), "--accession-numbers " + path.string());
}

std::string format_image_name(const gateway::InstanceUids& uids) {
  return fmt::format("{}{}/{}/{}", kImageNamePrefix, uids.study_instance_uid, uids.series_instance_uid,
                     uids.sop_instance_uid);
}

std::optional<gateway::InstanceUids> parse_image_name(const std::string& name) {
  if (!name.starts_with(kImageNamePrefix)) {
    return std::nullopt;
  }
  const std::vector<std::string> uids = absl::StrSplit(name.substr(kImageNamePrefix.size()), '/');
  return uids.size() == 3 ? std::optional(gateway::InstanceUids{uids[0], uids[1], uids[2]}) : std::nullopt;
}

std::chrono::minutes get_local_time_of_day() {
  const absl::Time now = absl::FromChrono(std::chrono::system_clock::now());
  const absl::CivilMinute time = absl::ToCivilMinute(now, get_local_offset(now));
  return std::chrono::minutes(60 * time.hour() + time.minute());
}

// A model that takes every modality does not say which of an archive's series are meant.
Result<imaging::TermSet> select_modalities(const PacsStudyOptions& options, const imaging::TermSet& model_modalities) {
  if (!options.modalities.empty()) {
    return imaging::TermSet(options.modalities.begin(), options.modalities.end());
  }
  if (model_modalities.contains(imaging::kAnyTerm)) {
    return Error{ErrorCode::kInvalidArgument,
                 "the model takes every modality; select the series to retrieve with --modalities, such as CR,DX"};
  }
  return model_modalities;
}

// The workers take turns at the PACS, so it serves one operation at a time, and no image waits for a worker.
class PacsStudyRun {
 public:
  // Each of `selectors` is a date or an accession number.
  PacsStudyRun(const StudyOptions& options, StudyScorer& scorer, PacsRetriever& retriever, DailyWindow window,
               std::vector<std::string> selectors, imaging::TermSet modalities)
      : options_(options),
        scorer_(scorer),
        retriever_(retriever),
        window_(window),
        selectors_(std::move(selectors)),
        modalities_(std::move(modalities)) {
    for (const StudyRow& row : scorer.get_file().get_rows()) {
      existing_rows_[row.at("scan")] = row;
    }
  }

  Status evaluate_images() {
    {
      std::vector<std::jthread> threads(options_.concurrency);
      std::ranges::generate(threads, [this] { return std::jthread([this] { run_worker(); }); });
    }
    if (scorer_.is_running()) {
      for (const auto& [series_uid, verdict] : retriever_.finish_series_checks()) {
        check_search("series " + series_uid, verdict);
      }
    }
    const size_t absent_count = count_absent_images();
    const Status removal_status = scorer_.get_file().remove_superseded_rows(kImageNamePrefix);
    const Status summary_status = scorer_.print_summary(listed_names_.size());
    for (const auto& [modality, series_uids] : skipped_series_) {
      fmt::print("{} series of the modality {} not retrieved, since --modalities is {}\n", series_uids.size(),
                 escape_text(modality, /*escapes_controls=*/true), fmt::join(modalities_, ","));
    }
    TWINFER_RETURN_IF_ERROR(summary_status);
    TWINFER_RETURN_IF_ERROR(removal_status);
    if (failed_search_count_ > 0) {
      return make_error(ErrorCode::kUnavailable, "{} searches have failed, so images may be missing",
                        failed_search_count_);
    }
    if (absent_count > 0) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} rows are of images that the PACS no longer has, as after a correction; delete them with a "
                        "text editor",
                        absent_count);
    }
    return {};
  }

 private:
  void run_worker() {
    for (std::unique_lock lock(mutex_); list_next_images(); lock.lock()) {
      const PacsImage image = std::move(images_.front());
      images_.pop_front();
      Result<std::string> contents = run_retrieval<std::string>(1, [&] { return retriever_.retrieve_image(image); });
      lock.unlock();
      scorer_.record_row(format_image_name(image.uids), create_row(image, std::move(contents)));
    }
  }

  Result<StudyRow> create_row(const PacsImage& image, Result<std::string> contents) {
    TWINFER_ASSIGN_OR_RETURN(StudyRow row, scorer_.start_row(format_image_name(image.uids), contents));
    if (const auto existing = existing_rows_.find(row["scan"]);
        existing != existing_rows_.end() && !is_revocable_exclusion(existing->second) &&
        existing->second.at("file_sha256") == row["file_sha256"]) {
      return StudyRow();
    }
    const Status attribute_status = scorer_.add_attributes(contents, row);
    if (attribute_status.is_ok() && contents.is_ok() &&
        row["sop_instance_uid"] != format_text_cell(image.uids.sop_instance_uid)) {
      return Error{ErrorCode::kFailedPrecondition, "the PACS has sent another instance"};
    }
    return scorer_.score_scan(std::move(contents), attribute_status, std::move(row));
  }

  // Returns whether `images_` has one. Requires `mutex_`.
  bool list_next_images() {
    while (images_.empty() && scorer_.is_running() && (!study_uids_.empty() || selector_index_ < selectors_.size())) {
      if (study_uids_.empty()) {
        scorer_.show_progress(selector_index_);
        const std::string& selector = selectors_[selector_index_++];
        check_search(selector, options_.pacs.study_dates.empty()
                                   ? find_studies_by_accession_number(send_query_, selector, answer_limit_, study_uids_)
                                   : find_studies_by_date(send_query_, selector, options_.pacs.assumes_study_times,
                                                          answer_limit_, study_uids_));
        continue;
      }
      const std::string study_uid = study_uids_.extract(study_uids_.begin()).value();
      check_search("study " + study_uid, queue_study_images(study_uid));
    }
    return !images_.empty() && scorer_.is_running();
  }

  // An image with a row is retrieved again if that row may be outdated. It stays until the new one is written.
  Status queue_study_images(const std::string& study_uid) {
    TWINFER_ASSIGN_OR_RETURN(const StudyListing listing,
                             list_study_images(send_query_, study_uid, modalities_, answer_limit_));
    for (const auto& [series_uid, modality] : listing.skipped_series) {
      skipped_series_[modality].insert(series_uid);
    }
    listed_study_uids_.insert(study_uid);
    std::optional<Result<std::vector<imaging::DicomAttributes>>> studies;
    for (const PacsImage& image : listing.images) {
      const std::string name = format_image_name(image.uids);
      if (!listed_names_.insert(name).second) {
        continue;
      }
      const auto existing = existing_rows_.find(format_text_cell(name));
      if (existing != existing_rows_.end() && !studies) {
        studies = read_study_attributes(send_query_, study_uid);
      }
      const auto has_conflict = [&](const auto& study) { return has_conflicting_attributes(existing->second, study); };
      if (existing == existing_rows_.end() || is_revocable_exclusion(existing->second) || !studies.value().is_ok() ||
          std::ranges::any_of(*studies.value(), has_conflict)) {
        images_.push_back(image);
      } else {
        scorer_.record_row(name, StudyRow());
      }
    }
    TWINFER_RETURN_IF_ERROR(listing.completeness);
    for (const auto& series : listing.unconfirmed_series) {
      const auto image = std::ranges::find(listing.images, series.first,
                                           [](const PacsImage& listed) { return listed.uids.series_instance_uid; });
      TWINFER_RETURN_IF_ERROR(run_retrieval<bool>(series.second.size(), [&]() -> Result<bool> {
        TWINFER_RETURN_IF_ERROR(retriever_.check_series(*image, series.second));
        return true;
      }));
    }
    return {};
  }

  // Of the rows that this run selects, but has not listed.
  size_t count_absent_images() {
    const std::set<std::string> selectors(selectors_.begin(), selectors_.end());
    const char* selector_column = options_.pacs.study_dates.empty() ? "accession_number" : "study_date";
    size_t absent_count = 0;
    for (const auto& [name, row] : existing_rows_) {
      const std::optional<gateway::InstanceUids> uids = parse_image_name(name);
      if (!uids || listed_names_.contains(name) || !scorer_.is_running() ||
          !(listed_study_uids_.contains(uids->study_instance_uid) || selectors.contains(row.at(selector_column)))) {
        continue;
      }
      const Result<bool> is_present = has_image_of_row(*uids, row);
      check_search(name, is_present.is_ok() ? Status() : is_present.get_error());
      if (is_present.is_ok() && !*is_present) {
        ++absent_count;
        scorer_.print_error(
            name, {ErrorCode::kNotFound, "the PACS no longer has the image with this row's patient, order and date"});
      }
    }
    return absent_count;
  }

  // A correction may have moved the image out of this run's selection.
  Result<bool> has_image_of_row(const gateway::InstanceUids& uids, const StudyRow& row) {
    TWINFER_ASSIGN_OR_RETURN(const bool is_present, has_pacs_image(send_query_, uids));
    if (!is_present) {
      return false;
    }
    TWINFER_ASSIGN_OR_RETURN(const auto studies, read_study_attributes(send_query_, uids.study_instance_uid));
    return std::ranges::none_of(studies, [&](const auto& study) { return has_conflicting_attributes(row, study); });
  }

  void check_search(const std::string& subject, const Status& status) {
    if (!status.is_ok() && scorer_.is_running()) {
      ++failed_search_count_;
      scorer_.print_error(subject, status.get_error());
    }
  }

  void wait_for_window() {
    if (!window_.contains_time(get_local_time_of_day())) {
      retriever_.release_association();
      scorer_.print_error("--hours", {ErrorCode::kUnavailable, "waiting for " + options_.pacs.hours});
    }
    while (!window_.contains_time(get_local_time_of_day()) && scorer_.is_running()) {
      std::this_thread::sleep_for(kPacsRetryDelay);
    }
  }

  // Ends the study once the PACS has accepted no association for the outage timeout.
  Status wait_for_association() {
    wait_for_window();
    const TimePoint deadline = std::chrono::steady_clock::now() + from_seconds(options_.outage_timeout_s);
    Status status =
        scorer_.is_running() ? retriever_.open_association() : Error{ErrorCode::kUnavailable, "the study has ended"};
    // An error of the first association is most likely one of the options.
    while (!status.is_ok() && status.get_error().code == ErrorCode::kUnavailable && has_reached_pacs_ &&
           scorer_.is_running() && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(kPacsRetryDelay);
      status = retriever_.open_association();
    }
    has_reached_pacs_ |= status.is_ok();
    if (!status.is_ok()) {
      scorer_.stop_study(status.get_error());
    }
    return status;
  }

  template <typename Value>
  Result<Value> run_pacs_operation(const std::function<Result<Value>()>& run_operation) {
    for (size_t attempt_count = 1;; ++attempt_count) {
      TWINFER_RETURN_IF_ERROR(wait_for_association());
      Result<Value> result = run_operation();
      if (result.is_ok() || result.get_error().code != ErrorCode::kUnavailable ||
          attempt_count == kMaxPacsAttemptCount) {
        return result;
      }
    }
  }

  // Keeps to --max-rate.
  template <typename Value>
  Result<Value> run_retrieval(size_t image_count, const std::function<Result<Value>()>& retrieve_images) {
    std::this_thread::sleep_until(next_retrieval_time_);
    return run_pacs_operation<Value>([&] {
      next_retrieval_time_ =
          std::chrono::steady_clock::now() + from_seconds(static_cast<double>(image_count) / options_.pacs.max_rate);
      return retrieve_images();
    });
  }

  const StudyOptions& options_;
  StudyScorer& scorer_;
  PacsRetriever& retriever_;
  const DailyWindow window_;
  const std::vector<std::string> selectors_;
  const imaging::TermSet modalities_;
  std::map<std::string, StudyRow> existing_rows_;  // By `scan`. Constant after the construction.
  const QuerySender send_query_ = [this](const char* level, const gateway::QueryKeys& keys) {
    return run_pacs_operation<gateway::QueryAnswer>([&] { return retriever_.send_query(level, keys); });
  };

  std::mutex mutex_;  // Also guards `retriever_`.
  size_t selector_index_ = 0;
  std::set<std::string> study_uids_;
  std::deque<PacsImage> images_;
  std::set<std::string> listed_names_;
  std::set<std::string> listed_study_uids_;
  std::map<std::string, std::set<std::string>> skipped_series_;  // Their UIDs, by modality.
  AnswerLimit answer_limit_;
  size_t failed_search_count_ = 0;
  TimePoint next_retrieval_time_;
  bool has_reached_pacs_ = false;
};

}  // namespace

Status run_pacs_study(const StudyOptions& options) {
  const PacsStudyOptions& pacs = options.pacs;
  if (pacs.study_dates.empty() == pacs.accession_file.empty()) {
    return Error{ErrorCode::kInvalidArgument, "--pacs needs either --study-dates or --accession-numbers"};
  }
  TWINFER_ASSIGN_OR_RETURN(RetrievalOptions retrieval, parse_retrieval_options(pacs));
  TWINFER_ASSIGN_OR_RETURN(const DailyWindow window,
                           pacs.hours.empty() ? DailyWindow() : DailyWindow::parse_text(pacs.hours));
  TWINFER_ASSIGN_OR_RETURN(std::vector<std::string> selectors, pacs.study_dates.empty()
                                                                   ? read_accession_numbers(pacs.accession_file)
                                                                   : list_dates(pacs.study_dates));
  retrieval.store_timeout =
      std::clamp(from_seconds(options.outage_timeout_s), kPacsRetryDelay, retrieval.store_timeout);
  spdlog::set_level(spdlog::level::warn);  // Of the listener.
  PacsRetriever retriever(std::move(retrieval));
  TWINFER_RETURN_IF_ERROR(retriever.start_listening());
  TWINFER_ASSIGN_OR_RETURN(const auto scorer, StudyScorer::start_study(options));
  TWINFER_ASSIGN_OR_RETURN(imaging::TermSet modalities, select_modalities(pacs, scorer->get_model_modalities()));
  scorer->start_progress(selectors.size());
  return PacsStudyRun(options, *scorer, retriever, window, std::move(selectors), std::move(modalities))
      .evaluate_images();
}

}  // namespace twinfer::cli
