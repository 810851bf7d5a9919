// twinfer infer: classifies image files on a cluster, and prints the results in the order of the files.
#include <map>
#include <set>

#include "base/file.h"
#include "base/worker_pool.h"
#include "cli/approval_option.h"
#include "cli/command.h"
#include "cli/hospital_runtime.h"
#include "cli/progress_bar.h"
#include "cli/result_backlog.h"
#include "cli/scan_output.h"
#include "gateway/core/input_codec.h"
#include "gateway/rendering/result_picture.h"
#include "imaging/preprocessing.h"
#include "imaging/scan_list.h"

namespace twinfer::cli {
namespace {

// A pair needs about 16 scans in flight to fill a 1 Gbit/s link with a 30 ms round trip.
constexpr size_t kScansPerPair = 16;
constexpr size_t kMaxDefaultConcurrency = 256;
constexpr size_t kMaxDecoderThreadCount = 8;
// A longer gap between two checks is a pause of this process.
constexpr Duration kMinPauseDuration = std::chrono::seconds(1);
constexpr Duration kPauseCheckPeriod = std::chrono::milliseconds(100);

const std::map<std::string, admission::Priority> kPriorities = {{"urgent", admission::Priority::kUrgent},
                                                                {"live", admission::Priority::kLive},
                                                                {"backfill", admission::Priority::kBackfill}};

struct InferOptions {
  HospitalOptions hospital = {.deadline_s = 60};
  std::vector<std::filesystem::path> paths;
  std::string model_name;
  std::optional<std::string> version;
  size_t concurrency = 0;
  std::string priority = "live";
  std::filesystem::path overlay_directory;
  imaging::SiteFilter filter;
};

// NAME.overlay.png for the scan NAME. Further scans of that name get NAME.2.overlay.png and so on, without the
// numbers that would give the name of another scan.
std::vector<std::filesystem::path> select_overlay_paths(const std::filesystem::path& directory,
                                                        std::span<const std::filesystem::path> scans) {
  std::vector<std::filesystem::path> paths;
  std::set<std::string> scan_names;
  for (const std::filesystem::path& scan : scans) {
    scan_names.insert(scan.filename());
  }
  std::map<std::string, size_t> use_counts;
  for (const std::filesystem::path& scan : directory.empty() ? scans.first(0) : scans) {
    const std::string scan_name = scan.filename();
    std::string name = scan_name;
    size_t& use_count = use_counts[scan_name];
    while (use_count > 0 && scan_names.contains(name)) {
      name = fmt::format("{}.{}", scan_name, ++use_count);
    }
    use_count = std::max<size_t>(use_count, 1);
    paths.push_back(directory / (name + ".overlay.png"));
  }
  return paths;
}

// Empty, and so the working directory, if TMPDIR names no directory.
std::filesystem::path get_temporary_directory() {
  std::error_code ignored;
  return std::filesystem::temp_directory_path(ignored);
}

// Keeps up to `concurrency` scans between decoding and their response.
class InferRun {
 public:
  InferRun(const InferOptions& options, HospitalRuntime& runtime, client::Client& client,
           std::vector<std::filesystem::path> scans, size_t concurrency)
      : options_(options),
        runtime_(runtime),
        loop_(runtime.get_loop()),
        client_(client),
        scans_(std::move(scans)),
        overlay_paths_(select_overlay_paths(options.overlay_directory, scans_)),
        concurrency_(concurrency),
        progress_(scans_.size()),
        decoder_processes_({.process_count = kMaxDecoderThreadCount}),
        decoders_(std::min(get_available_core_count(), kMaxDecoderThreadCount)),
        overlay_decoder_processes_({.process_count = kMaxDecoderThreadCount}),
        overlay_workers_(decoders_.get_thread_count()) {}

  Status classify_scans(std::optional<ModelVersionId> version_id) {
    Status status;
    check_for_pauses();
    resolve_model(version_id, status);
    loop_.run_until_stopped();
    // The servers see the flush and the close, so neither waits for the output, whose time depends on the results.
    flush_usage();
    runtime_.remove_clients();
    while (has_all_responses() && !has_output_failed_ && (pending_overlay_count_ > 0 || printing_count_ > 0)) {
      loop_.run_until_stopped();
    }
    if (error_count_ > 0) {
      return make_error(ErrorCode::kUnavailable, "{} of {} scans have no result{}; the first error: {}", error_count_,
                        scans_.size(), overlay_paths_.empty() ? "" : " or no overlay", first_error_message_);
    }
    return status;
  }

 private:
  struct RefusedScan {
    size_t index = 0;
    TimePoint start_time;
    size_t earlier_success_count = 0;
    nlohmann::ordered_json result;
    std::optional<Error> outage;  // If no pair was ready for it.
  };

  // Describing or copying a success takes a time that depends on its values, so only `printer_` does that.
  struct ScanResult {
    nlohmann::ordered_json fields = nlohmann::ordered_json::object();  // With `success`, only those of its overlay.
    std::shared_ptr<client::Response> success;
    std::shared_ptr<ResultBacklog::Entry> logits;  // Those of `success`.
    Duration latency{};
  };

  size_t count_pauses() {
    const TimePoint now = loop_.get_time();
    pause_count_ += now - std::exchange(pause_check_time_, now) > kMinPauseDuration ? 1 : 0;
    return pause_count_;
  }

  void check_for_pauses() {
    count_pauses();
    loop_.post_after(kPauseCheckPeriod, lifetime_.bind_callback([this] { check_for_pauses(); }));
  }

  void resolve_model(std::optional<ModelVersionId> version_id, Status& status) {
    client_.resolve_model(
        options_.model_name, version_id,
        [this, version_id, &status, earlier_pause_count = count_pauses()](client::VersionResult version) {
          if (version.is_ok()) {
            version_ = *version;
            show_progress();
            start_scans();
          } else if (count_pauses() > earlier_pause_count) {
            loop_.post_after(kPauseCheckPeriod, lifetime_.bind_callback([this, version_id, &status] {
              resolve_model(version_id, status);
            }));
          } else {
            status = version.get_error();
            loop_.request_stop();
          }
        });
  }

  void flush_usage() {
    started_count_ = scans_.size();  // No scan starts after an error of the output.
    bool has_ended = false;
    client_.get_fleet_reporter().flush_usage([&](const Status& status) {
      if (!status.is_ok()) {
        fmt::print(stderr, "warning: {}\n", status.get_error().message);
      }
      has_ended = true;
      loop_.request_stop();
    });
    while (!has_ended) {
      loop_.run_until_stopped();
    }
  }

  bool has_all_responses() const { return finished_count_ + pending_overlay_count_ == scans_.size(); }

  void start_scans() {
    if (has_all_responses()) {
      loop_.request_stop();
    }
    for (; started_count_ < std::min(scans_.size(), finished_count_ + pending_overlay_count_ + concurrency_);
         ++started_count_) {
      decode_scan(started_count_, Duration::zero());
    }
  }

  // `age` is the time that the scan's earlier requests took.
  void decode_scan(size_t index, Duration age) {
    run_in_background(
        decoders_, index, loop_,
        [this, path = scans_[index], version = version_] {
          return load_scan(decoder_processes_, path, version->manifest, options_.filter);
        },
        [this, index, age](Result<RingArray> input) { submit_scan(index, std::move(input), age); });
  }

  void submit_scan(size_t index, Result<RingArray> input, Duration age) {
    const std::string scan = scans_[index].string();
    if (!input.is_ok() || outage_) {
      const client::Response response = {
          .request_id = RequestId::generate(get_system_random()),
          .version_id = version_->id,
          .status = input.is_ok() ? client::RequestStatus::kRefused : client::RequestStatus::kFailed,
          .result = input.is_ok() ? *outage_ : input.get_error()};
      settle_refused_scans();  // After a pause, this scan may have had the last open request.
      finish_scan(index, {.fields = describe_response(scan, version_->manifest, response, age)});
      return;
    }
    const Duration deadline = from_seconds(options_.hospital.deadline_s);
    const std::string checksum = options_.overlay_directory.empty() ? "" : gateway::compute_input_checksum(*input);
    ++submitted_count_;
    client_.submit_request(
        {.version = version_,
         .input = *std::move(input),
         .deadline = deadline,
         .priority = kPriorities.at(options_.priority)},
        [this, index, scan, checksum, start_time = loop_.get_time() - age, earlier_success_count = success_count_,
         earlier_pause_count = count_pauses()](client::Response response) {
          --submitted_count_;
          // A pause uses up the deadline, and looks like the servers' silence.
          if (!response.result.is_ok() && count_pauses() > earlier_pause_count) {
            decode_scan(index, loop_.get_time() - start_time);
            return;
          }
          success_count_ += response.result.is_ok() ? 1 : 0;
          ScanResult result{.latency = loop_.get_time() - start_time};
          if (!response.result.is_ok()) {
            result.fields = describe_response(scan, version_->manifest, response, result.latency);
          }
          if (response.status == client::RequestStatus::kRefused) {
            refused_scans_.push_back({index, start_time, earlier_success_count, std::move(result.fields),
                                      response.attempt_count == 0 && !response.had_ready_pair
                                          ? std::optional(response.result.get_error())
                                          : std::nullopt});
            settle_refused_scans();
            return;
          }
          settle_refused_scans();
          if (response.attempt_count == 0) {
            outage_ = response.result.get_error();
          }
          if (response.result.is_ok()) {
            result.logits = backlog_.add_logits(std::move(response.result->logits_fixed_point));
            result.success = std::make_shared<client::Response>(std::move(response));
          }
          if (options_.overlay_directory.empty() || result.success == nullptr) {
            finish_scan(index, std::move(result));
          } else {
            draw_overlay(index, std::move(result), checksum);
          }
        });
  }

  // On a slow cluster, a scan can reach its deadline behind this run's other scans. So it is submitted again once one
  // of those succeeds, and its refusal is final once none is left.
  void settle_refused_scans() {
    for (RefusedScan& scan : std::exchange(refused_scans_, {})) {
      if (success_count_ > scan.earlier_success_count) {
        decode_scan(scan.index, loop_.get_time() - scan.start_time);
      } else if (submitted_count_ > 0) {
        refused_scans_.push_back(std::move(scan));
      } else {
        outage_ = scan.outage ? scan.outage : outage_;
        finish_scan(scan.index, {.fields = std::move(scan.result)});
      }
    }
  }

  // The result keeps its scores if the overlay fails. Drawing takes longer with each positive finding, and the servers
  // see when a scan starts, so no scan waits for an overlay or shares its workers.
  void draw_overlay(size_t index, ScanResult result, const std::string& checksum) {
    ++pending_overlay_count_;
    start_scans();
    const std::shared_ptr<const client::Response> response = result.success;
    const std::shared_ptr<ResultBacklog::Entry> entry = result.logits;
    run_in_background(
        overlay_workers_, index, loop_,
        [this, index, checksum, response, entry]() -> Status {
          TWINFER_ASSIGN_OR_RETURN(std::vector<int64_t> logits, backlog_.read_logits(*entry));
          const gateway::RequestRecord record = {.id = response->request_id,
                                                 .version = version_,
                                                 .input_checksum = checksum,
                                                 .state = gateway::RequestState::kSucceeded,
                                                 .logits_fixed_point = std::move(logits),
                                                 .is_out_of_range = response->result->is_out_of_range};
          TWINFER_ASSIGN_OR_RETURN(const std::string contents, read_file(scans_[index], imaging::kMaxFileByteCount));
          TWINFER_ASSIGN_OR_RETURN(const std::string picture,
                                   gateway::render_result_on_file(record, overlay_decoder_processes_, contents));
          return write_file_durably(overlay_paths_[index], picture);
        },
        [this, index, result = std::move(result)](const Status& status) mutable {
          result.fields[status.is_ok() ? "overlay" : "error"] =
              status.is_ok() ? escape_text(overlay_paths_[index].string())
                             : "cannot write the overlay: " + status.get_error().message;
          --pending_overlay_count_;
          finish_scan(index, std::move(result));
        });
  }

  void count_error(const std::string& message) {
    if (error_count_++ == 0) {
      first_error_message_ = message;
    }
  }

  void finish_scan(size_t index, ScanResult result) {
    ++finished_count_;
    if (result.fields.contains("error")) {
      count_error(result.fields["error"]);
    }
    // An earlier run's overlay of that name may show another patient.
    if (std::error_code ignored; result.fields.contains("error") && !overlay_paths_.empty()) {
      std::filesystem::remove(overlay_paths_[index], ignored);
    }
    unprinted_results_.emplace(index, std::move(result));
    while (auto next_result = unprinted_results_.extract(printed_count_)) {
      print_result(printed_count_, std::move(next_result.mapped()));
      ++printed_count_;
    }
    show_progress();
    start_scans();
  }

  // Runs on `printer_`.
  nlohmann::ordered_json describe_scan_result(size_t index, const ScanResult& result) {
    if (!result.success) {
      return result.fields;
    }
    Result<std::vector<int64_t>> logits = backlog_.take_logits(*result.logits);
    if (!logits.is_ok()) {
      loop_.post([this, message = logits.get_error().message] { count_error(message); });
      return describe_failure(scans_[index].string(), logits.get_error());
    }
    result.success->result->logits_fixed_point = *std::move(logits);
    auto line = describe_response(scans_[index].string(), version_->manifest, *result.success, result.latency);
    line.update(result.fields);
    return line;
  }

  // The time to print a mask depends on its values, so no scan waits for it.
  void print_result(size_t index, ScanResult result) {
    ++printing_count_;
    run_in_background(
        printer_, 0, loop_,
        [this, index, result = std::move(result)] {
          const nlohmann::ordered_json line = describe_scan_result(index, result);
          progress_.erase_line();
          try {
            print_scan_result(line, options_.hospital.prints_json);
          } catch (const std::system_error&) {
            return false;
          }
          return std::ferror(stdout) == 0;
        },
        [this](bool is_printed) {
          --printing_count_;
          if (is_printed) {
            start_scans();
          } else {  // Further results would be lost. main() reports the error.
            has_output_failed_ = true;
            loop_.request_stop();
          }
        });
  }

  void show_progress() {
    printer_.submit(0, [this, finished_count = finished_count_, error_count = error_count_] {
      progress_.show_progress(finished_count, error_count);
    });
  }

  const InferOptions& options_;
  HospitalRuntime& runtime_;
  SystemEventLoop& loop_;
  client::Client& client_;  // Destroyed before the last results are printed.
  const std::vector<std::filesystem::path> scans_;
  const std::vector<std::filesystem::path> overlay_paths_;
  const size_t concurrency_;
  std::shared_ptr<const model::ModelVersion> version_;
  // Set once no pair was ready for a whole deadline. The remaining scans are then refused at once.
  std::optional<Error> outage_;
  std::vector<RefusedScan> refused_scans_;
  size_t started_count_ = 0;
  size_t submitted_count_ = 0;  // Without a response yet.
  size_t finished_count_ = 0;
  size_t pending_overlay_count_ = 0;
  size_t success_count_ = 0;
  size_t printed_count_ = 0;  // Includes those that `printer_` still has.
  size_t printing_count_ = 0;
  size_t error_count_ = 0;
  size_t pause_count_ = 0;
  bool has_output_failed_ = false;
  TimePoint pause_check_time_ = loop_.get_time();
  Lifetime lifetime_;
  std::string first_error_message_;
  std::map<size_t, ScanResult> unprinted_results_;
  ProgressBar progress_;  // Only `printer_` uses it.
  ResultBacklog backlog_{get_temporary_directory(), backlog_writer_};
  WorkerPool backlog_writer_{1};
  WorkerPool printer_{1};
  imaging::DecoderPool decoder_processes_;
  WorkerPool decoders_;
  imaging::DecoderPool overlay_decoder_processes_;
  WorkerPool overlay_workers_;
};

Status run_infer(const InferOptions& options) {
  std::optional<ModelVersionId> version_id;
  if (options.version) {
    const Result<ModelVersionId> parsed = ModelVersionId::parse_hex(*options.version);
    if (!parsed.is_ok()) {
      return add_context(parsed.get_error(), "--version");
    }
    version_id = *parsed;
  }
  TWINFER_ASSIGN_OR_RETURN(auto scans, imaging::list_scans(options.paths));
  TWINFER_ASSIGN_OR_RETURN(auto cluster, config::load_cluster_config(options.hospital.cluster_path));
  TWINFER_ASSIGN_OR_RETURN(const auto credentials, select_credentials(options.hospital, cluster));
  const size_t concurrency = options.concurrency != 0
                                 ? options.concurrency
                                 : std::min(kScansPerPair * cluster.pairs.size(), kMaxDefaultConcurrency);
  if (std::error_code error; !options.overlay_directory.empty() &&
                             !std::filesystem::create_directories(options.overlay_directory, error) && error) {
    return make_error(ErrorCode::kIoFailure, "cannot create --overlay-directory {}: {}",
                      options.overlay_directory.string(), error.message());
  }
  HospitalRuntime runtime(std::move(cluster), 1);
  runtime.keep_pair_updates(options.hospital.cluster_path);
  const client::ClientOptions client_options = {.max_request_count = concurrency};
  TWINFER_ASSIGN_OR_RETURN(client::Client * client, runtime.add_client(credentials.front(), client_options));
  return InferRun(options, runtime, *client, std::move(scans), concurrency).classify_scans(version_id);
}

}  // namespace

void add_infer_command(CLI::App& parent) {
  auto options = std::make_shared<InferOptions>();
  CLI::App& command = *parent.add_subcommand("infer", "Classify scans on a cluster");
  command.add_option("scans", options->paths, "DICOM, PNG, JPEG or TIFF files, or directories of them")->required();
  command.add_option("--model", options->model_name, "The model's name")->required();
  command.add_option_function<std::string>(
      "--version", [options](const std::string& text) { options->version = text; },
      "The model version (default: the active one)");
  command.add_option("--priority", options->priority, "The order among this hospital's scans (default: live)")
      ->check(CLI::IsMember({"urgent", "live", "backfill"}));
  command.add_option("--overlay-directory", options->overlay_directory,
                     "Write each scan with its findings and heat maps there, as NAME.overlay.png");
  add_approval_option(command, options->filter);
  add_hospital_options(command, options->hospital);
  command.add_option("--concurrency", options->concurrency, "Scans in flight (default: 16 per pair, at most 256)")
      ->check(CLI::Range(1, 4096));
  command.footer("Example:\n  twinfer infer scans/ --cluster cluster/cluster.toml --model chest");
  set_action(command, [options] { return run_infer(*options); });
}

}  // namespace twinfer::cli
