// The status page, its data, and the OpenAPI file.
#include "gateway/http/routes.h"
#include "gateway_assets.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kRecentRequestCount = 25;
constexpr size_t kMisfiledReportCount = 10;

Json describe_readiness(const Status& readiness) {
  return {{"ready", readiness.is_ok()}, {"reason", readiness.is_ok() ? Json() : Json(readiness.get_error().message)}};
}

// By nearest rank. Null without values.
Json compute_percentile(std::vector<float> values, size_t percent) {
  if (values.empty()) {
    return nullptr;
  }
  const auto position = values.begin() + ptrdiff_t((values.size() * percent + 99) / 100 - 1);
  std::ranges::nth_element(values, position);
  return std::round(*position * 1000.0) / 1000;
}

Json describe_history(const std::vector<HistoryInterval>& intervals) {
  Json descriptions = Json::array();
  std::vector<float> latencies_s;
  for (const HistoryInterval& interval : intervals) {
    latencies_s.insert(latencies_s.end(), interval.live_latencies_s.begin(), interval.live_latencies_s.end());
    descriptions.push_back({{"succeeded_count", interval.succeeded_count},
                            {"failed_count", interval.failed_count},
                            {"latency_p50_s", compute_percentile(interval.live_latencies_s, 50)},
                            {"latency_p99_s", compute_percentile(interval.live_latencies_s, 99)}});
  }
  return {{"interval_s", Telemetry::kIntervalDuration.count()},
          {"latency_p50_s", compute_percentile(latencies_s, 50)},
          {"latency_p99_s", compute_percentile(latencies_s, 99)},
          {"intervals", std::move(descriptions)}};
}

Result<HttpResponse> describe_status(const RouteContext& context, HttpRequest& request) {
  TWINFER_ASSIGN_OR_RETURN(const std::vector<RequestRecord> records, context.spool.list_recent(kRecentRequestCount));
  TWINFER_ASSIGN_OR_RETURN(const Json verdicts, describe_canary_verdicts(context.spool));
  const GatewayState state = context.telemetry.get_state();
  Json status = describe_readiness(state.readiness);
  status.update({{"name", context.gateway_name},
                 {"default_model", context.default_model},
                 {"fleet_size", state.fleet_size},
                 {"pairs", Json::array()},
                 {"canary_verdicts", verdicts},
                 {"spool",
                  {{"used_bytes", state.spool.used_bytes},
                   {"limit_bytes", context.spool.get_options().limit_bytes},
                   {"result_bytes", state.spool.result_bytes},
                   {"result_limit_bytes", context.spool.get_options().result_limit_bytes},
                   {"urgent_count", state.pending_counts[size_t(Priority::kUrgent)]},
                   {"live_count", state.pending_counts[size_t(Priority::kLive)]},
                   {"backfill_count", state.pending_counts[size_t(Priority::kBackfill)]},
                   {"undelivered_count", state.spool.undelivered_count},
                   {"refused_count", state.spool.refused_count},
                   {"overdue_count", context.service.get_report_queue().get_overdue_count()},
                   {"held_count", state.spool.held_count},
                   {"misfiled_count", state.spool.rechecks.misfiled_count}}},
                 {"skipped_instances", context.telemetry.get_skipped_counts()},
                 {"history", describe_history(context.telemetry.get_history(get_wall_time()))},
                 {"recent_requests", Json::array()}});
  if (request.is_administrator) {  // A device's free text and a study's UID may identify a patient.
    status["unapproved_descriptions"] = context.telemetry.get_unapproved_counts();
    TWINFER_ASSIGN_OR_RETURN(Json page,
                             describe_marked_requests(context.spool, RecheckMark::kMisfiled, {}, kMisfiledReportCount));
    status["misfiled_reports"] = std::move(page["reports"]);
  }
  for (const PairHealth& pair : state.pairs) {
    status["pairs"].push_back(describe_readiness(pair.readiness));
    status["pairs"].back().update({{"id", pair.pair_id}, {"scan_count", pair.scan_count}});
  }
  std::vector<RequestId> ended_ids;
  for (const RequestRecord& record : records) {
    if (record.state != RequestState::kPending) {
      ended_ids.push_back(record.id);
    }
    status["recent_requests"].push_back(describe_request(record));
  }
  context.service.get_access_log().record_listing(request.caller, std::move(ended_ids));
  return make_json_response(status);
}

}  // namespace

void add_status_routes(HttpServer& server, const RouteContext& context) {
  const auto add_file = [&](const char* pattern, const char* content_type, const char* contents) {
    server.add_immediate_route(pattern, [=](HttpRequest&) {
      return HttpResponse{200, std::string(content_type) + "; charset=utf-8", contents};
    });
  };
  add_file("/", "text/html", kPageHtml);
  add_file(R"(/page\.css)", "text/css", kPageCss);
  add_file(R"(/page\.js)", "text/javascript", kPageScript);
  add_file(R"(/statistics\.js)", "text/javascript", kStatisticsScript);
  add_file(R"(/icon\.svg)", "image/svg+xml", kIconSvg);
  add_file(R"(/openapi\.json)", "application/json", kOpenApiJson);
  server.add_route(HttpServer::Method::kGet, "/v1/status", create_handler(context, describe_status));
}

}  // namespace twinfer::gateway
