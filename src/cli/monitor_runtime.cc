#include "cli/monitor_runtime.h"

#include "base/machine_resources.h"
#include "base/system_event_loop.h"
#include "cli/client_credentials.h"
#include "cli/command.h"
#include "transport/tls_network.h"
#include "wire/error_codec.h"

namespace twinfer::cli {
namespace {

constexpr size_t kMaxResponseBytes = size_t{8} << 20;
// They run the TLS handshakes, of about 5 ms each.
constexpr size_t kMaxMonitorIoThreadCount = 8;

// Returns the next request.
Result<std::optional<wire::MonitorRequest>> handle_message(const transport::Message& message,
                                                           const identity::Identity& peer,
                                                           const MonitorExchange& exchange, size_t index,
                                                           NodeAnswer& answer) {
  if (!answer.status.is_ok()) {
    TWINFER_ASSIGN_OR_RETURN(answer.status, message.parse_header<wire::NodeStatus>());
    return peer.role == identity::Role::kServer ? std::optional(exchange.create_request(index)) : std::nullopt;
  }
  TWINFER_ASSIGN_OR_RETURN(const auto response, message.parse_header<wire::MonitorResponse>());
  if (response.has_error()) {
    return decode_error(response.error());
  }
  return exchange.handle_response(index, response);
}

}  // namespace

void add_monitor_options(CLI::App& command, MonitorOptions& options) {
  command.add_option("--cluster", options.cluster_path, "The cluster file")->required();
  add_credential_options(command, options.credentials, identity::Role::kMonitor);
  command.add_option("--timeout-s", options.timeout_s, "For all answers, or from the last page of usage counts")
      ->check(create_range_validator(0.01, 600.0))
      ->capture_default_str();
  command.add_flag("--json", options.prints_json, "Print one JSON object");
}

Result<std::vector<NodeAnswer>> query_nodes(const MonitorOptions& options, const config::ClusterConfig& cluster,
                                            const std::vector<config::Endpoint>& nodes,
                                            const MonitorExchange& exchange) {
  const auto files = options.credentials.certificate.empty() ? cluster.monitor_credentials : options.credentials;
  TWINFER_ASSIGN_OR_RETURN(const auto credentials,
                           load_client_credentials(options.cluster_path, cluster, files, identity::Role::kMonitor));
  const Duration timeout = from_seconds(options.timeout_s);
  const Error timeout_error = {ErrorCode::kDeadlineExceeded, "no answer within --timeout-s"};
  std::vector<NodeAnswer> answers(nodes.size(), {timeout_error, timeout_error});
  SystemEventLoop loop;
  transport::IoThreads io_threads(std::min(get_available_core_count(), kMaxMonitorIoThreadCount));
  TWINFER_ASSIGN_OR_RETURN(
      const auto network, transport::create_tls_network(loop, io_threads, credentials, cluster.trust_store, {timeout}));
  std::map<size_t, std::unique_ptr<transport::Connection>> open_queries;
  const auto finish_query = [&](size_t index, const Status& completion) {
    answers[index].completion = completion;
    if (!answers[index].status.is_ok()) {
      answers[index].status = completion.get_error();
    }
    open_queries.erase(index);
    if (open_queries.empty()) {
      loop.request_stop();
    }
  };
  Lifetime timer;
  const auto restart_timer = [&] {
    timer.cancel_callbacks();
    loop.post_after(timeout, timer.bind_callback([&loop] { loop.request_stop(); }));
  };
  for (size_t index = 0; index < nodes.size(); ++index) {
    const auto on_message = [&, index](const transport::Message& message) {
      transport::Connection& connection = *open_queries.at(index);
      const bool is_response = answers[index].status.is_ok();
      const auto request = handle_message(message, connection.get_peer(), exchange, index, answers[index]);
      if (!request.is_ok() || !*request) {
        finish_query(index, request.is_ok() ? Status() : request.get_error());
        return;
      }
      connection.send_message(**request);
      if (is_response) {
        restart_timer();
      }
    };
    const auto on_closed = [&, index](const Error& error) { finish_query(index, error); };
    open_queries[index] = nullptr;
    network->connect_to(nodes[index], [=, &open_queries](Result<std::unique_ptr<transport::Connection>> connection) {
      if (!connection.is_ok()) {
        on_closed(connection.get_error());
        return;
      }
      (*connection)->start_receiving({.max_header_bytes = kMaxResponseBytes}, {on_message, on_closed});
      open_queries[index] = *std::move(connection);
    });
  }
  restart_timer();
  loop.run_until_stopped();
  return answers;
}

}  // namespace twinfer::cli
