// twinfer load: an open-loop load generator that checks every result against the reference.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <system_error>

#include "base/file.h"
#include "base/worker_pool.h"
#include "cli/command.h"
#include "cli/field_output.h"
#include "cli/gateway_client.h"
#include "cli/load/gateway_upload.h"
#include "cli/load/load_run.h"
#include "imaging/preprocessing.h"
#include "imaging/scan_list.h"
#include "node/signal_watcher.h"

namespace twinfer::cli {
namespace {

constexpr size_t kMaxTraceBytes = size_t{4} << 30;
constexpr size_t kMaxIoThreadCount = 4;

struct LoadOptions {
  HospitalOptions hospital = {.deadline_s = 10};
  std::filesystem::path scan_directory;
  std::vector<std::filesystem::path> model_paths;
  std::filesystem::path history_path;
  std::filesystem::path trace_path;
  std::vector<std::string> gateway_urls;
  std::filesystem::path token_file;
  std::string model_name;
  double rate_scans_per_s = 0;
  double duration_s = 0;
  uint64_t seed = 0;
};

Result<std::vector<ScheduledRequest>> create_workload(const LoadOptions& options) {
  if (!options.trace_path.empty()) {
    TWINFER_ASSIGN_OR_RETURN(const std::string trace, read_file(options.trace_path, kMaxTraceBytes));
    return parse_trace(trace);
  }
  if (options.model_name.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "expected --model with --rate and --duration-s, or --trace");
  }
  return generate_workload(options.model_name, options.rate_scans_per_s, options.duration_s, options.seed);
}

struct Measurement {
  double start_unix_time_s = 0;
  double duration_s = 0;  // Of the arrivals, or 0 for a whole trace.
  std::vector<RequestRecord> records;
};

Result<Measurement> measure_requests(const LoadOptions& options, config::ClusterConfig cluster, LoadModels& models,
                                     std::vector<ScheduledRequest> requests) {
  TWINFER_ASSIGN_OR_RETURN(const auto credentials, select_credentials(options.hospital, cluster));
  TWINFER_ASSIGN_OR_RETURN(const std::string authorization, read_authorization(options.token_file));
  std::vector<LoadGateway> gateways;
  for (const std::string& url : options.gateway_urls) {
    TWINFER_ASSIGN_OR_RETURN(const config::Address address, parse_gateway_url(url));
    if (!authorization.empty() && !config::is_loopback_host(address.host)) {
      return make_error(ErrorCode::kInvalidArgument, "--gateway-url is '{}', expected loopback with --token-file", url);
    }
    gateways.push_back({address, authorization});
  }
  node::SignalWatcher signals({SIGHUP, SIGINT});
  signals.set_exit_timeout(from_seconds(kMaxLoadDurationS));
  HospitalRuntime runtime(std::move(cluster), std::min(get_available_core_count(), kMaxIoThreadCount));
  runtime.keep_pair_updates(options.hospital.cluster_path);
  const size_t request_count = requests.size();
  LoadRun run(runtime, models, std::move(requests), from_seconds(options.hospital.deadline_s), std::move(gateways));
  TWINFER_RETURN_IF_ERROR(run.connect_clients(credentials));
  fmt::print(stderr, "submitting {} requests\n", request_count);
  Measurement measurement{to_seconds(std::chrono::system_clock::now().time_since_epoch()), options.duration_s};
  bool is_interrupted = false;
  signals.start_delivery(runtime.get_loop(), [&](int signal) {
    if (signal == SIGINT) {
      is_interrupted = true;
      fmt::print(stderr, "waiting for the submitted requests; another SIGINT ends the command\n");
      measurement.duration_s = std::min(measurement.duration_s, run.get_elapsed_s());
      run.stop_arrivals();
      return;
    }
    const Status status = runtime.reload_cluster(options.hospital.cluster_path);
    fmt::print(stderr, "{}\n", status.is_ok() ? "reloaded" : "reload refused: " + status.get_error().message);
  });
  measurement.records = run.run_requests();
  signals.stop_delivery();
  if (!is_interrupted) {
    signals.set_exit_timeout(Duration::zero());  // The arrivals have ended, so the first SIGINT ends the command.
  }
  fmt::print(stderr, "verifying the results against the reference\n");
  verify_results(measurement.records);
  return measurement;
}

Status check_history_file(const LoadOptions& options, bool is_written) {
  if (!is_written) {
    return make_error(ErrorCode::kIoFailure, "cannot write {}: {}", options.history_path.string(),
                      std::generic_category().message(errno));
  }
  return {};
}

Status run_load(const LoadOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(auto requests, create_workload(options));
  TWINFER_ASSIGN_OR_RETURN(auto cluster, config::load_cluster_config(options.hospital.cluster_path));
  TWINFER_ASSIGN_OR_RETURN(const auto scans, imaging::list_scans({options.scan_directory}));
  TWINFER_ASSIGN_OR_RETURN(LoadModels models, LoadModels::load_files(options.model_paths, scans, requests));
  // A path that cannot be written is reported before the run, and an earlier history survives until after it.
  if (!options.history_path.empty()) {
    const int descriptor =
        open(options.history_path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);  // It holds scores.
    TWINFER_RETURN_IF_ERROR(check_history_file(options, descriptor >= 0 && close(descriptor) == 0));
    // The file may have existed with another mode.
    if (std::error_code error; std::filesystem::is_regular_file(options.history_path, error)) {
      TWINFER_RETURN_IF_ERROR(check_history_file(options, chmod(options.history_path.c_str(), 0600) == 0));
    }
  }

  TWINFER_ASSIGN_OR_RETURN(Measurement measurement,
                           measure_requests(options, std::move(cluster), models, std::move(requests)));
  const nlohmann::ordered_json summary = summarize_records(measurement.records, measurement.duration_s);
  print_fields(summary, options.hospital.prints_json);

  if (!options.history_path.empty()) {
    std::ofstream history(options.history_path);
    for (const RequestRecord& record : measurement.records) {
      const std::string scan = scans[record.scheduled.scan_index % scans.size()].string();
      history << format_json_line(describe_record(record, scan, measurement.start_unix_time_s)) << '\n';
    }
    history.close();
    TWINFER_RETURN_IF_ERROR(check_history_file(options, !history.fail()));
  }
  if (summary["mismatch_count"] != 0 || summary["unanswered_count"] != 0) {
    return make_error(ErrorCode::kDataLoss, "{} results differ from the reference, and {} requests have no answer",
                      summary["mismatch_count"].dump(), summary["unanswered_count"].dump());
  }
  return {};
}

}  // namespace

void add_load_command(CLI::App& parent) {
  auto options = std::make_shared<LoadOptions>();
  CLI::App& command = *parent.add_subcommand("load", "Measure a cluster under open-loop load, and verify every result");
  add_hospital_options(command, options->hospital);
  command.add_option("--scans", options->scan_directory, "A directory of PNG or JPEG files")->required();
  command.add_option("--verify", options->model_paths, "The .twm file of each version that may answer")->required();
  command.add_option("--history", options->history_path, "Write one line of JSON per request to this file");
  command.add_option("--gateway-url", options->gateway_urls, "Hospital i submits through the i-th of these gateways");
  command.add_option("--token-file", options->token_file, "A file with a token that all these gateways accept");
  CLI::Option* model = command.add_option("--model", options->model_name, "The model's name");
  CLI::Option* rate = command.add_option("--rate", options->rate_scans_per_s, "Mean scans per second")
                          ->check(create_range_validator(0.001, 100'000.0));
  CLI::Option* duration = command.add_option("--duration-s", options->duration_s, "The period of the arrivals")
                              ->check(create_range_validator(0.001, kMaxLoadDurationS));
  CLI::Option* seed = command.add_option("--seed", options->seed, "Seeds the arrivals")->capture_default_str();
  model->needs(rate, duration);
  command.add_option("--trace", options->trace_path, "JSON Lines with time_s, hospital, scan_index and model")
      ->excludes(model, rate, duration, seed);
  command.footer(
      "SIGHUP reloads the cluster file and the credentials. SIGINT ends the arrivals early.\n\n"
      "Example:\n  twinfer load --cluster cluster/cluster.toml --scans scans/ --verify chest.twm \\\n"
      "      --model chest --rate 4 --duration-s 120");
  set_action(command, [options] { return run_load(*options); });
}

}  // namespace twinfer::cli
