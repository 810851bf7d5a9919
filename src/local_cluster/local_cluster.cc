#include "local_cluster/local_cluster.h"

#include <spawn.h>
#include <sys/file.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <span>

#include "base/file.h"
#include "local_cluster/cluster_layout.h"
#include "node/node_http_client.h"
#include "node/polling.h"

namespace twinfer::local_cluster {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalProcess, name, role, pair, party, data_directory, metrics_port, arguments,
                                   cores, pid, http_port, dicom_port, ae_title, start_stamp)

namespace {

using namespace std::chrono_literals;

constexpr std::string_view kFormat = "twinfer processes 1";
constexpr auto kStartTimeout = 60s;
constexpr auto kStopTimeout = 15s;

// Returns an empty string if the process has exited.
std::string read_start_stamp(int pid) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
  std::istringstream stream(line.substr(line.rfind(')') + 1));
  const std::vector<std::string> fields{std::istream_iterator<std::string>(stream), {}};
  enum { kState = 0, kThreadCount = 17, kStartTime = 19 };
  if (fields.size() <= kStartTime || (fields[kState] == "Z" && fields[kThreadCount] == "1")) {
    return {};
  }
  std::getline(std::ifstream("/proc/sys/kernel/random/boot_id"), line);
  return line + " " + fields[kStartTime];
}

std::filesystem::path get_log_path(const LocalCluster& cluster, const LocalProcess& process) {
  return cluster.directory / "nodes" / process.name / "log";
}

Status save_cluster(const LocalCluster& cluster) {
  return write_file_durably(
      cluster.directory / "processes.json",
      nlohmann::json{{"format", kFormat}, {"processes", cluster.processes}, {"port_holders", cluster.port_holders}}
          .dump(2));
}

// Serializes the commands that rewrite processes.json.
Result<std::shared_ptr<FILE>> lock_directory(const std::filesystem::path& directory) {
  FILE* file = std::fopen((directory / "lock").c_str(), "ae");
  if (file == nullptr) {
    return make_error(ErrorCode::kIoFailure, "cannot use the directory {}: {}", directory.string(),
                      std::strerror(errno));
  }
  flock(fileno(file), LOCK_EX);
  return std::shared_ptr<FILE>(file, std::fclose);
}

// `inherited_descriptors` are ascending. Empty `process.cores` keep this process's cores.
Status spawn_process(const LocalCluster& cluster, LocalProcess& process,
                     std::string program = std::filesystem::read_symlink("/proc/self/exe"),
                     const std::vector<int>& inherited_descriptors = {}) {
  std::vector<char*> arguments = {program.data()};
  for (std::string& argument : process.arguments) {
    arguments.push_back(argument.data());
  }
  arguments.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, get_log_path(cluster, process).c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  int next_descriptor = STDERR_FILENO + 1;
  for (const int descriptor : inherited_descriptors) {
    posix_spawn_file_actions_adddup2(&actions, descriptor, next_descriptor++);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, next_descriptor);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);
  sigset_t blocked_signals;  // A reload must not end a node that is still starting.
  sigemptyset(&blocked_signals);
  sigaddset(&blocked_signals, SIGHUP);
  posix_spawnattr_setsigmask(&attributes, &blocked_signals);
  cpu_set_t cores{};
  for (const int core : process.cores) {
    CPU_SET(core, &cores);
  }
  int error = 0;
  std::thread([&] {  // The child inherits this thread's affinity.
    error = !process.cores.empty() && sched_setaffinity(0, sizeof(cores), &cores) != 0
                ? errno
                : posix_spawnp(&process.pid, program.c_str(), &actions, &attributes, arguments.data(), environ);
  })
      .join();
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    return make_error(ErrorCode::kIoFailure, "cannot start {}: {}", process.name, std::strerror(error));
  }
  process.start_stamp = read_start_stamp(process.pid);
  return save_cluster(cluster);
}

Status spawn_port_holder(LocalCluster& cluster, PortReservations& ports) {
  LocalProcess& holder =
      cluster.port_holders.emplace_back(LocalProcess{.name = "port-holder", .arguments = {"infinity"}});
  std::error_code ignored;  // spawn_process() reports the failure.
  std::filesystem::create_directories(get_log_path(cluster, holder).parent_path(), ignored);
  std::vector<int> descriptors = ports.get_descriptors();
  std::ranges::sort(descriptors);
  return spawn_process(cluster, holder, "sleep", descriptors);
}

config::Address get_metrics_address(const LocalProcess& process) { return {"127.0.0.1", process.metrics_port}; }

Result<std::string> fetch_page(const LocalProcess& process, const std::string& path) {
  return node::fetch_node_page(get_metrics_address(process), path);
}

Error make_exit_error(const LocalCluster& cluster, const LocalProcess& process) {
  std::ifstream log(get_log_path(cluster, process));
  std::string last_line;
  for (std::string line; std::getline(log, line);) {
    last_line = line;
  }
  return make_error(ErrorCode::kUnavailable, "{} exited; {} ends with: {}", process.name,
                    get_log_path(cluster, process).string(), last_line);
}

// Waits until `path` succeeds on every node among `processes`.
Status wait_for_page(const LocalCluster& cluster, std::span<const LocalProcess> processes, const std::string& path) {
  const auto deadline = std::chrono::steady_clock::now() + kStartTimeout;
  for (const LocalProcess& process : processes) {
    while (process.role != "shaper") {
      const auto page = fetch_page(process, path);
      if (page.is_ok()) {
        break;
      }
      if (const auto stopped = std::ranges::find_if_not(processes, is_process_running); stopped != processes.end()) {
        return make_exit_error(cluster, *stopped);
      }
      if (std::chrono::steady_clock::now() > deadline) {
        return add_context(page.get_error(),
                           fmt::format("{} is not ready after {} s", process.name, kStartTimeout.count()));
      }
      std::this_thread::sleep_for(20ms);
    }
  }
  return {};
}

Status spawn_all_processes(LocalCluster& cluster, PortReservations& ports) {
  TWINFER_RETURN_IF_ERROR(spawn_port_holder(cluster, ports));
  for (LocalProcess& process : cluster.processes) {
    TWINFER_RETURN_IF_ERROR(spawn_process(cluster, process));
  }
  return wait_for_page(cluster, cluster.processes, "/readyz");
}

// Returns whether all have exited.
bool signal_and_wait(const std::vector<LocalProcess>& processes, int signal) {
  for (const LocalProcess& process : processes) {
    if (is_process_running(process)) {
      kill(process.pid, signal);
      kill(process.pid, SIGCONT);
    }
  }
  return node::wait_until(kStopTimeout, [&] { return std::ranges::none_of(processes, is_process_running); });
}

}  // namespace

bool is_process_running(const LocalProcess& process) {
  return !process.start_stamp.empty() && read_start_stamp(process.pid) == process.start_stamp;
}

NodeStatus query_node_status(const LocalProcess& process) {
  if (!is_process_running(process)) {
    return {Error{ErrorCode::kUnavailable, "stopped"}};
  }
  const auto status = node::fetch_node_status(get_metrics_address(process));
  if (!status.is_ok()) {
    return {status.get_error()};
  }
  return {status->is_ready() ? Status() : Error{ErrorCode::kUnavailable, status->unready_reason()},
          status->pool_bundle_count()};
}

Result<LocalCluster> load_local_cluster(const std::filesystem::path& directory) {
  const auto text = read_file(directory / "processes.json", 64 << 20);
  if (!text.is_ok()) {
    return add_context(text.get_error(), directory.string() + " holds no local cluster");
  }
  try {
    const auto state = nlohmann::json::parse(*text);
    if (state.at("format") != kFormat) {
      return make_error(ErrorCode::kDataLoss, "{}/processes.json is not in the format '{}'", directory.string(),
                        kFormat);
    }
    return LocalCluster{directory, state.at("processes").get<std::vector<LocalProcess>>(),
                        state.value("port_holders", std::vector<LocalProcess>())};
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kDataLoss, "{}/processes.json: {}", directory.string(), error.what());
  }
}

Status start_local_cluster(const std::filesystem::path& directory, const ClusterOptions& options) {
  std::error_code ignored;  // lock_directory() reports the failure.
  std::filesystem::create_directories(directory, ignored);
  TWINFER_ASSIGN_OR_RETURN(const auto lock, lock_directory(directory));
  const auto previous = load_local_cluster(directory);
  if (previous.is_ok() && std::ranges::any_of(previous->processes, is_process_running)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a cluster is already running in {}; stop it with 'twinfer cluster down'", directory.string());
  }
  if (!previous.is_ok() && std::filesystem::exists(directory / "cluster.toml")) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{}/cluster.toml is not from a local cluster; use another directory", directory.string());
  }
  if (previous.is_ok()) {
    signal_and_wait(previous->port_holders, SIGKILL);
  }
  TWINFER_RETURN_IF_ERROR(save_cluster({directory}));
  PortReservations ports;
  TWINFER_ASSIGN_OR_RETURN(LocalCluster cluster, write_cluster_layout(directory, options, ports));
  Status status = spawn_all_processes(cluster, ports);
  if (!status.is_ok()) {
    signal_and_wait(cluster.processes, SIGKILL);
    signal_and_wait(cluster.port_holders, SIGKILL);
  }
  return status;
}

Result<NodeStatus> restart_process(const std::filesystem::path& directory, const std::string& name) {
  TWINFER_ASSIGN_OR_RETURN(auto lock, lock_directory(directory));
  TWINFER_ASSIGN_OR_RETURN(LocalCluster cluster, load_local_cluster(directory));
  const auto process = std::ranges::find(cluster.processes, name, &LocalProcess::name);
  if (process == cluster.processes.end()) {
    return make_error(ErrorCode::kNotFound, "the cluster has no node '{}'; see 'twinfer cluster status'", name);
  }
  if (!node::wait_until(2s, [&] { return !is_process_running(*process); })) {  // It may be exiting.
    return make_error(ErrorCode::kFailedPrecondition, "{} is still running with pid {}", name, process->pid);
  }
  TWINFER_RETURN_IF_ERROR(spawn_process(cluster, *process));
  lock.reset();
  if (process->role == "shaper") {
    return NodeStatus();
  }
  TWINFER_RETURN_IF_ERROR(wait_for_page(cluster, {process, 1}, "/healthz"));
  const auto is_blocking_pair = [&](const LocalProcess& other) {
    return other.pair >= 0 && other.pair == process->pair &&
           (!is_process_running(other) || (other.role == "server" && !fetch_page(other, "/healthz").is_ok()));
  };
  node::wait_until(node::kNodeResponseTimeout, [&] {
    return fetch_page(*process, "/readyz").is_ok() || std::ranges::any_of(cluster.processes, is_blocking_pair);
  });
  return query_node_status(*process);
}

Result<std::string> add_local_dealer(const std::filesystem::path& directory, std::optional<int> region,
                                     const std::vector<std::string>& settings) {
  TWINFER_ASSIGN_OR_RETURN(const auto lock, lock_directory(directory));
  TWINFER_ASSIGN_OR_RETURN(LocalCluster cluster, load_local_cluster(directory));
  if (std::ranges::none_of(cluster.processes, is_process_running)) {
    return make_error(ErrorCode::kFailedPrecondition, "the cluster in {} is not running", directory.string());
  }
  PortReservations ports;
  TWINFER_RETURN_IF_ERROR(write_dealer_layout(cluster, region, settings, ports));
  TWINFER_RETURN_IF_ERROR(spawn_port_holder(cluster, ports));
  LocalProcess& dealer = cluster.processes.back();
  TWINFER_RETURN_IF_ERROR(spawn_process(cluster, dealer));
  TWINFER_RETURN_IF_ERROR(wait_for_page(cluster, {&dealer, 1}, "/readyz"));
  TWINFER_RETURN_IF_ERROR(reload_local_cluster(cluster));
  return dealer.name;
}

Status reload_local_cluster(const LocalCluster& cluster) {
  Status first_failure;
  for (const LocalProcess& process : cluster.processes) {
    if (process.role != "shaper" && is_process_running(process)) {
      const Status status = node::reload_node(process.name, process.pid, get_metrics_address(process));
      if (first_failure.is_ok() && !status.is_ok() && status.get_error().code != ErrorCode::kUnavailable &&
          is_process_running(process)) {
        first_failure = status;
      }
    }
  }
  return first_failure;
}

// Gateways stop first and servers next, since each needs the later processes to drain.
Status stop_local_cluster(const LocalCluster& cluster) {
  signal_and_wait(cluster.port_holders, SIGKILL);
  const auto stop_role = [&](std::string_view role) {
    std::vector<LocalProcess> processes = cluster.processes;
    std::erase_if(processes, [&](const LocalProcess& process) { return process.role != role; });
    return signal_and_wait(processes, SIGTERM);
  };
  if ((stop_role("gateway") && stop_role("server") && signal_and_wait(cluster.processes, SIGTERM)) ||
      signal_and_wait(cluster.processes, SIGKILL)) {
    return {};
  }
  return make_error(ErrorCode::kDeadlineExceeded, "processes are still running {} s after SIGKILL",
                    kStopTimeout.count());
}

}  // namespace twinfer::local_cluster
