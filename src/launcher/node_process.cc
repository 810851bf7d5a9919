#include "launcher/node_process.h"

#include <httplib.h>
#include <prometheus/text_serializer.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>
#include <future>

#include "base/system_event_loop.h"
#include "base/worker_pool.h"
#include "transport/tls_network.h"

namespace twinfer::launcher {
namespace {

// Runs `function` on the loop for an HTTP thread. Fails if the loop does not respond.
Status call_on_loop(EventLoop& loop, std::function<Status()> function) {
  std::packaged_task<Status()> task(std::move(function));
  std::future<Status> result = task.get_future();
  loop.post(std::move(task));
  if (result.wait_for(std::chrono::seconds(1)) != std::future_status::ready) {
    return make_error(ErrorCode::kUnavailable, "the event loop did not respond within 1 s");
  }
  return result.get();
}

Status bind_http_server(httplib::Server& server, const config::Address& address, const NodeResources& resources,
                        NodeService& service) {
  const auto add_route = [&](const char* path, std::function<Status()> check, std::function<std::string()> get_body) {
    server.Get(path, [&loop = resources.loop, check, get_body](const httplib::Request&, httplib::Response& response) {
      const Status status = call_on_loop(loop, check);
      response.status = status.is_ok() ? 200 : 503;
      response.set_content(status.is_ok() ? get_body() : status.get_error().message, "text/plain; version=0.0.4");
    });
  };
  add_route(
      "/healthz", [] { return Status(); }, [] { return "ok"; });
  add_route(
      "/readyz", [&service] { return service.check_readiness(); }, [] { return "ok"; });
  add_route(
      "/metrics",
      [&service] {
        service.update_metrics();
        return Status();
      },
      [&metrics = resources.metrics] { return prometheus::TextSerializer().Serialize(metrics.Collect()); });
  server.new_task_queue = [] { return new httplib::ThreadPool(4); };
  server.set_keep_alive_max_count(1).set_keep_alive_timeout(1).set_read_timeout(1).set_payload_max_length(0);
  server.set_socket_options([](int descriptor) {  // The default, SO_REUSEPORT, would let two nodes share the port.
    const int enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  });
  if (!server.bind_to_port(address.host, address.port)) {
    return make_error(ErrorCode::kUnavailable, "cannot listen at metrics_address {}", address.to_string());
  }
  return {};
}

// `signals` must be blocked in every thread.
void run_until_drained(SystemEventLoop& loop, NodeService& service, const sigset_t& signals) {
  bool is_draining = false;
  std::jthread signal_thread([&](const std::stop_token& stop) {
    int signal = 0;
    while (sigwait(&signals, &signal) == 0 && !stop.stop_requested()) {
      loop.post([&] {
        if (std::exchange(is_draining, true)) {
          loop.request_stop();
        } else {
          spdlog::info("draining");
          service.start_draining([&loop] { loop.request_stop(); });
        }
      });
    }
  });
  loop.run_until_stopped();
  signal_thread.request_stop();
  pthread_kill(signal_thread.native_handle(), SIGINT);
}

}  // namespace

Status run_node_process(const config::NodeConfig& config, const NodeServiceFactory& create_service) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  rlimit file_limit{};
  getrlimit(RLIMIT_NOFILE, &file_limit);
  file_limit.rlim_cur = file_limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &file_limit);
  spdlog::set_level(spdlog::level::from_str(config.log_level));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l " + config.identity.name + ": %v", spdlog::pattern_time_type::utc);

  TWINFER_ASSIGN_OR_RETURN(const auto credentials, identity::Credentials::load_files(config.credentials));
  const auto certified = config.cluster.trust_store.authenticate_chain(credentials.get_chain());
  if (!certified.is_ok() || *certified != config.identity) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a certificate of {}: {}",
                      config.credentials.certificate.string(), config.identity.to_string(),
                      certified.is_ok() ? "it names " + certified->to_string() : certified.get_error().message);
  }

  const size_t core_count = get_available_core_count();
  SystemEventLoop loop;
  prometheus::Registry metrics;
  transport::IoThreads io_threads(config.io_thread_count > 0 ? config.io_thread_count
                                                             : std::clamp<size_t>(core_count / 2, 1, 4));
  WorkerPool workers(config.worker_thread_count > 0 ? config.worker_thread_count : core_count);
  WorkerPool disk_executor(1);
  TWINFER_ASSIGN_OR_RETURN(const auto network,
                           transport::create_tls_network(loop, io_threads, credentials, config.cluster.trust_store,
                                                         {config.handshake_timeout, config.max_connection_count}));
  const NodeResources resources{loop, workers, disk_executor, *network, metrics};
  TWINFER_ASSIGN_OR_RETURN(const auto service, create_service(resources));
  httplib::Server http_server;
  TWINFER_RETURN_IF_ERROR(bind_http_server(http_server, config.metrics_address, resources, *service));
  const auto http_thread = std::async(std::launch::async, [&] { http_server.listen_after_bind(); });

  spdlog::info("listening at {}, metrics at {}", config.listen_address.to_string(), config.metrics_address.to_string());
  run_until_drained(loop, *service, signals);
  do {  // stop() has no effect before the server runs.
    http_server.stop();
  } while (http_thread.wait_for(std::chrono::seconds(2)) != std::future_status::ready);
  spdlog::info("stopped");
  return {};
}

}  // namespace twinfer::launcher
