#include "server/monitor_service.h"

#include "wire/error_codec.h"

namespace twinfer::server {
namespace {

void send_error(transport::Connection& connection, const Error& error) {
  wire::MonitorResponse response;
  *response.mutable_error() = encode_error(error);
  connection.send_message(response);
}

}  // namespace

void MonitorService::accept_connection(std::unique_ptr<transport::Connection> connection) {
  const std::string& organisation = connection->get_peer().organisation;
  const size_t connection_count = std::ranges::count_if(
      monitors_, [&](const auto& entry) { return entry.second.connection->get_peer().organisation == organisation; });
  if (connection_count >= kMaxConnectionsPerOrganisation) {
    send_error(*connection, make_error(ErrorCode::kResourceExhausted, "{} has the maximum of {} monitor connections",
                                       organisation, kMaxConnectionsPerOrganisation));
    return;
  }
  const uint64_t monitor_id = next_monitor_id_++;
  connection->start_receiving(
      {.max_header_bytes = 1024},
      {.on_message = [this, monitor_id](const transport::Message& message) { handle_message(monitor_id, message); },
       .on_closed = [this, monitor_id](const Error& /*error*/) { monitors_.erase(monitor_id); }});
  monitors_[monitor_id].connection = std::move(connection);
  await_request(monitor_id);
}

void MonitorService::handle_message(uint64_t monitor_id, const transport::Message& message) {
  Monitor& monitor = monitors_.at(monitor_id);
  const auto request = message.parse_header<wire::MonitorRequest>();
  if (!request.is_ok() || request->kind_case() == wire::MonitorRequest::KIND_NOT_SET ||
      monitor.connection->get_queued_byte_count() > kMaxUnreadBytes) {
    send_error(*monitor.connection,
               {ErrorCode::kProtocolViolation, "the monitor request is invalid, or earlier responses are unread"});
    monitors_.erase(monitor_id);
  } else if (request->has_usage_query()) {
    monitor.connection->set_receiving_paused(true);
    monitor.pending_callbacks.cancel_callbacks();
    const std::string& organisation = monitor.connection->get_peer().organisation;
    usage_.read_page(request->usage_query(), usage::hash_text(sees_all_hospitals(organisation) ? "" : organisation),
                     monitor.pending_callbacks.bind_callback(
                         [this, monitor_id](const Result<wire::UsagePage>& page) { send_usage(monitor_id, page); }));
  } else {
    wire::MonitorResponse response;
    wire::ConnectedGateways& visible = *response.mutable_gateways();
    for (const wire::ConnectedGateways all = clients_.list_gateways(); const auto& gateway : all.gateways()) {
      if (is_visible(monitor_id, gateway.hospital_name())) {
        *visible.add_gateways() = gateway;
      }
    }
    monitor.connection->send_message(response);
    await_request(monitor_id);
  }
}

void MonitorService::send_usage(uint64_t monitor_id, const Result<wire::UsagePage>& page) {
  transport::Connection& connection = *monitors_.at(monitor_id).connection;
  if (page.is_ok()) {
    wire::MonitorResponse response;
    response.mutable_usage()->set_next_cursor(page->next_cursor());
    *response.mutable_usage()->mutable_checkpoint() = page->checkpoint();
    for (const wire::UsageCounter& counter : page->counters()) {
      if (is_visible(monitor_id, counter.hospital_name(), counter.vendor_name())) {
        wire::UsageCounter& visible = *response.mutable_usage()->add_counters() = counter;
        visible.clear_vendor_name();
      }
    }
    connection.send_message(response);
  } else {
    send_error(connection, add_context(page.get_error(), "cannot read the usage counts"));
  }
  await_request(monitor_id);
}

void MonitorService::await_request(uint64_t monitor_id) {
  Monitor& monitor = monitors_.at(monitor_id);
  monitor.connection->set_receiving_paused(false);
  monitor.pending_callbacks.cancel_callbacks();
  server_.loop.post_after(kIdleTimeout,
                          monitor.pending_callbacks.bind_callback([this, monitor_id] { monitors_.erase(monitor_id); }));
}

bool MonitorService::is_visible(uint64_t monitor_id, const std::string& hospital_name,
                                const std::string& vendor_name) const {
  const Monitor& monitor = monitors_.at(monitor_id);
  const std::string& organisation = monitor.connection->get_peer().organisation;
  return organisation == hospital_name || organisation == vendor_name || sees_all_hospitals(organisation);
}

bool MonitorService::sees_all_hospitals(const std::string& organisation) const {
  const std::set<identity::Role> roles = server_.config.node.cluster.trust_store.get_roles(organisation);
  return roles.contains(identity::Role::kServer) || roles == std::set{identity::Role::kMonitor};
}

}  // namespace twinfer::server
