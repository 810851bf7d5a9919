// The counts by day, model version, device and view, and the flags that follow from them.
#include <absl/strings/numbers.h>
#include <fmt/chrono.h>

#include "gateway/core/csv_text.h"
#include "gateway/core/drift.h"
#include "gateway/http/routes.h"
#include "gateway/spool/statistics_store.h"

namespace twinfer::gateway {
namespace {

constexpr uint32_t kDefaultDayCount = 30;

std::string format_day(uint32_t day) { return fmt::format("{:%F}", fmt::gmtime(std::time_t{day} * 86400)); }

Json describe_key(const wire::StatisticsKey& key) {
  return {{"model", key.model_name()},
          {"model_version", key.version_id()},
          {"device", key.device_name()},
          {"view", key.view()}};
}

// Omits the counts of 0.
Json name_counts(std::span<const char* const> names, std::span<const uint32_t> counts) {
  Json named_counts = Json::object();
  for (size_t index = 0; index < std::min(names.size(), counts.size()); ++index) {
    if (counts[index] > 0) {
      named_counts[names[index]] = counts[index];
    }
  }
  return named_counts;
}

std::span<const uint32_t> view_counts(const google::protobuf::RepeatedField<uint32_t>& counts) {
  return {counts.data(), size_t(counts.size())};
}

Json describe_group(const wire::StatisticsGroup& group) {
  Json description = {{"day", format_day(group.key().day())}, {"is_backfill", group.key().is_backfill()}};
  description.update(describe_key(group.key()));
  description.update({{"outcomes", name_counts(kCountedOutcomeNames, view_counts(group.outcome_counts()))},
                      {"skips", name_counts(imaging::kIneligibilityCauseNames, view_counts(group.skip_counts()))},
                      {"turnaround", view_counts(group.turnaround_counts())},
                      {"labels", Json::object()}});
  for (const wire::LabelCounts& label : group.labels()) {
    description["labels"][label.label()] = {
        {"findings", name_counts(std::array{"negative", "positive"}, view_counts(label.finding_counts()))},
        {"scores", view_counts(label.score_counts())}};
  }
  return description;
}

// One line for each count above 0. A bin's name is its lower bound.
std::string format_statistics_csv(const Json& groups) {
  std::string text =
      std::string(kByteOrderMark) + format_csv_line({"day", "is_backfill", "model", "model_version", "device", "view",
                                                     "label", "measure", "bin", "count"});
  for (const Json& group : groups) {
    const auto add_lines = [&](const std::string& label, const char* measure, const Json& counts, const Json& edges) {
      size_t index = 0;
      for (const auto& entry : counts.items()) {
        const std::string bin = counts.is_object() ? entry.key() : index == 0 ? "0" : edges.at(index - 1).dump();
        ++index;
        if (entry.value() != 0) {
          text += format_csv_line({group.at("day"), group.at("is_backfill") == true ? "1" : "0",
                                   format_text_cell(group.at("model").get<std::string>()), group.at("model_version"),
                                   format_text_cell(group.at("device").get<std::string>()), group.at("view"),
                                   format_text_cell(label), measure, bin, entry.value().dump()});
        }
      }
    };
    add_lines("", "outcome", group.at("outcomes"), {});
    add_lines("", "skip", group.at("skips"), {});
    add_lines("", "turnaround_s", group.at("turnaround"), kTurnaroundEdgesS);
    for (const auto& label : group.at("labels").items()) {
      add_lines(label.key(), "finding", label.value().at("findings"), {});
      const bool is_brightness = label.key().empty();
      add_lines(label.key(), is_brightness ? "brightness" : "score", label.value().at("scores"),
                is_brightness ? list_brightness_edges() : get_score_edges());
    }
  }
  return text;
}

Json describe_flags(std::span<const wire::StatisticsGroup> groups, uint32_t today) {
  Json flags = {{"comparisons", Json::array()}, {"silent_devices", Json::array()}};
  for (const ScoreComparison& comparison : compare_scores(groups, today)) {
    Json description = describe_key(comparison.key);
    description.update({{"label", comparison.label},
                        {"is_shifted", comparison.is_shifted()},
                        {"distance", comparison.distance},
                        {"max_distance", comparison.max_distance},
                        {"day_count", comparison.day_count},
                        {"baseline_scores", comparison.baseline_counts},
                        {"recent_scores", comparison.recent_counts}});
    flags["comparisons"].push_back(std::move(description));
  }
  for (const SilentDevice& device : find_silent_devices(groups, today)) {
    flags["silent_devices"].push_back({{"device", device.device_name}, {"last_day", format_day(device.last_day)}});
  }
  return flags;
}

Result<HttpResponse> describe_statistics(const RouteContext& context, HttpRequest& request) {
  TWINFER_RETURN_IF_ERROR(check_administrator(context, request, "read_statistics"));
  TWINFER_RETURN_IF_ERROR(check_parameter_names(request, {"day_count", "format"}));
  uint32_t day_count = kDefaultDayCount;
  if (const std::string text = request.get_parameter("day_count");
      request.parameters.contains("day_count") &&
      (!absl::SimpleAtoi(text, &day_count) || day_count == 0 || day_count > kStatisticsDayCount)) {
    return make_error(ErrorCode::kInvalidArgument, "day_count is '{:.32}', expected 1 to {}", text,
                      kStatisticsDayCount);
  }
  const std::string format = request.parameters.contains("format") ? request.get_parameter("format") : "json";
  if (format != "json" && format != "csv") {
    return make_error(ErrorCode::kInvalidArgument, "format is '{:.32}', expected json or csv", format);
  }
  SpoolDatabase& database = context.spool.get_database();
  const uint32_t today = get_day_number(get_wall_time());
  TWINFER_ASSIGN_OR_RETURN(const auto groups, read_statistics(database, today + 1 - kStatisticsDayCount));
  Json descriptions = Json::array();
  for (const wire::StatisticsGroup& group : groups) {
    if (group.key().day() + day_count > today) {
      descriptions.push_back(describe_group(group));
    }
  }
  if (format == "csv") {
    return HttpResponse{200, "text/csv; charset=utf-8", format_statistics_csv(descriptions)};
  }
  Json statistics = {{"today", format_day(today)},
                     {"score_edges", get_score_edges()},
                     {"brightness_edges", list_brightness_edges()},
                     {"turnaround_edges_s", kTurnaroundEdgesS},
                     {"groups", std::move(descriptions)}};
  statistics.update(describe_flags(groups, today));
  return make_json_response(statistics);
}

}  // namespace

void add_statistics_routes(HttpServer& server, const RouteContext& context) {
  server.add_route(HttpServer::Method::kGet, "/v1/statistics", create_handler(context, describe_statistics));
}

}  // namespace twinfer::gateway
