#include "node/node_http_client.h"

#include <google/protobuf/util/json_util.h>

#include <csignal>
#include <cstring>

#include "node/polling.h"
#include "transport/http_client.h"

namespace twinfer::node {

Result<std::string> fetch_node_page(const config::Address& metrics_address, const std::string& path,
                                    std::chrono::milliseconds timeout) {
  const Result<transport::HttpResponse> response = transport::fetch_http_page(metrics_address, path, timeout);
  if (!response.is_ok() || response->status != 200) {
    return Error{ErrorCode::kUnavailable, response.is_ok() ? response->body : "no answer at its metrics address"};
  }
  return response->body;
}

Result<wire::NodeStatus> fetch_node_status(const config::Address& metrics_address, std::chrono::milliseconds timeout) {
  TWINFER_ASSIGN_OR_RETURN(const std::string page, fetch_node_page(metrics_address, "/status", timeout));
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;  // The node may run another release than the installed one.
  wire::NodeStatus status;
  if (!google::protobuf::util::JsonStringToMessage(page, &status, options).ok()) {
    return make_error(ErrorCode::kProtocolViolation, "its /status page is not a node status");
  }
  return status;
}

Status reload_node(const std::string& name, int pid, const config::Address& metrics_address) {
  Result<wire::NodeStatus> status = fetch_node_status(metrics_address, kNodeResponseTimeout);
  if (kill(pid, SIGHUP) != 0) {
    return make_error(ErrorCode::kIoFailure, "cannot send SIGHUP to process {}: {}", pid, std::strerror(errno));
  }
  if (!status.is_ok()) {
    return make_error(ErrorCode::kUnavailable, "sent SIGHUP to {}, but cannot read the outcome at {}: {}", name,
                      metrics_address.to_string(), status.get_error().message);
  }
  const uint64_t initial_reload_count = status->reload_count();
  if (!wait_until(kNodeResponseTimeout, [&] {
        status = fetch_node_status(metrics_address);
        return status.is_ok() && status->reload_count() > initial_reload_count;
      })) {
    return make_error(ErrorCode::kDeadlineExceeded, "{} did not reload within {} s", name,
                      kNodeResponseTimeout.count());
  }
  if (!status->reload_error().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} refused the reload: {}", name, status->reload_error());
  }
  return {};
}

}  // namespace twinfer::node
