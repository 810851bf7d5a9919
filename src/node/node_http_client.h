// Blocking queries to the metrics address of a node on this machine.
#pragma once

#include <chrono>
#include <string>

#include "config/endpoint.h"
#include "node_status.pb.h"

namespace twinfer::node {

inline constexpr std::chrono::seconds kNodeResponseTimeout{15};
// For a caller that polls, or queries many nodes in turn.
inline constexpr std::chrono::milliseconds kNodeProbeTimeout{1500};

// Fails with the body if the HTTP status is not 200.
Result<std::string> fetch_node_page(const config::Address& metrics_address, const std::string& path,
                                    std::chrono::milliseconds timeout = kNodeProbeTimeout);
Result<wire::NodeStatus> fetch_node_status(const config::Address& metrics_address,
                                           std::chrono::milliseconds timeout = kNodeProbeTimeout);

// Sends SIGHUP to `pid` and waits for the outcome. Fails with kInvalidArgument if the node refuses its files, and with
// kUnavailable if it did not answer before the signal, which is sent regardless.
Status reload_node(const std::string& name, int pid, const config::Address& metrics_address);

}  // namespace twinfer::node
