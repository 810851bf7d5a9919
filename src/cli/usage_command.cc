// twinfer usage: merges the usage counters of all servers, and prints the totals per day, hospital and model.
#include <absl/time/civil_time.h>

#include "cli/command.h"
#include "cli/field_output.h"
#include "cli/monitor_runtime.h"
#include "usage/counter_store.h"

namespace twinfer::cli {
namespace {

constexpr absl::CivilDay kEpochDay(1970, 1, 1);

struct UsageOptions {
  MonitorOptions monitor{.timeout_s = 60};
  std::string first_date = "1970-01-01";
  std::string last_date = "9999-12-31";
  std::filesystem::path archive_path;
  bool is_by_version = false;
};

Result<uint32_t> parse_day(std::string_view option_name, const std::string& text) {
  absl::CivilDay date;
  if (!absl::ParseCivilTime(text, &date) || date < kEpochDay || date.year() > 9999 ||
      absl::FormatCivilTime(date) != text) {
    return make_error(ErrorCode::kInvalidArgument, "{} is '{}', expected a date from 1970 on as YYYY-MM-DD",
                      option_name, text);
  }
  return static_cast<uint32_t>(date - kEpochDay);
}

Result<wire::UsageQuery> create_query(const UsageOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(const uint32_t first_day, parse_day("--from", options.first_date));
  TWINFER_ASSIGN_OR_RETURN(const uint32_t last_day, parse_day("--to", options.last_date));
  if (first_day > last_day) {
    return make_error(ErrorCode::kInvalidArgument, "--from {} is after --to {}", options.first_date, options.last_date);
  }
  wire::UsageQuery query;
  query.set_first_day(first_day);
  query.set_last_day(last_day);
  return query;
}

// A failure of the archive ends the command, and that of a server only its own query.
Result<std::vector<NodeAnswer>> collect_counters(const UsageOptions& options, const config::ClusterConfig& cluster,
                                                 const std::vector<config::Endpoint>& servers, wire::UsageQuery query,
                                                 usage::CounterStore& archive) {
  if (!options.archive_path.empty()) {  // A checkpoint covers all days.
    query.set_first_day(0);
    query.set_last_day(UINT32_MAX);
  }
  std::vector<wire::MonitorRequest> requests(servers.size());
  for (size_t index = 0; index < servers.size(); ++index) {
    wire::UsageQuery& server_query = *requests[index].mutable_usage_query() = query;
    TWINFER_ASSIGN_OR_RETURN(*server_query.mutable_checkpoint(), archive.read_checkpoint(servers[index].identity.name));
  }
  Status archive_status;
  const auto merge_page = [&](size_t index,
                              const wire::MonitorResponse& response) -> Result<std::optional<wire::MonitorRequest>> {
    const wire::UsagePage& page = response.usage();
    for (const wire::UsageCounter& counter : page.counters()) {
      TWINFER_RETURN_IF_ERROR(usage::validate_counter(counter));
    }
    archive_status = archive_status.is_ok() ? archive.merge_page(servers[index].identity.name, page) : archive_status;
    TWINFER_RETURN_IF_ERROR(archive_status);
    requests[index].mutable_usage_query()->set_cursor(page.next_cursor());
    *requests[index].mutable_usage_query()->mutable_checkpoint() = page.checkpoint();
    return page.next_cursor() == 0 ? std::nullopt : std::optional(requests[index]);
  };
  auto answers =
      query_nodes(options.monitor, cluster, servers, {[&](size_t index) { return requests[index]; }, merge_page});
  return archive_status.is_ok() ? std::move(answers) : add_context(archive_status.get_error(), "--archive");
}

// Prints nothing unless every row of the archive is intact.
Status print_totals(const UsageOptions& options, const wire::UsageQuery& query, usage::CounterStore& archive,
                    size_t failed_server_count) {
  const bool prints_json = options.monitor.prints_json;
  const auto format_row = [&](const auto& day, const auto& hospital, const auto& model, const auto& version,
                              const auto& request_count, const auto& attempt_count) {
    return fmt::format("{:<10}  {:<24}  {:<24}  {}{:>10}  {:>10}\n", day, hospital, model,
                       options.is_by_version ? fmt::format("{:<32}  ", version) : "", request_count, attempt_count);
  };
  std::string rows;
  const auto add_row = [&](const usage::Key& key, const usage::Total& total) {
    if (key.day < query.first_day() || key.day > query.last_day()) {
      return;
    }
    const std::string date = absl::FormatCivilTime(kEpochDay + key.day);
    const std::string version = key.version_id.empty() ? "-" : ModelVersionId::parse_bytes(key.version_id)->to_hex();
    if (!prints_json) {
      rows += format_row(date, key.hospital_name, key.model_name, version, total.request_count, total.attempt_count);
      return;
    }
    nlohmann::ordered_json row = {{"day", date},
                                  {"hospital", key.hospital_name},
                                  {"model", key.model_name},
                                  {"request_count", total.request_count},
                                  {"attempt_count", total.attempt_count}};
    if (options.is_by_version) {
      row["model_version"] = key.version_id.empty() ? nlohmann::ordered_json() : nlohmann::ordered_json(version);
    }
    rows += (rows.empty() ? "" : ",") + format_json_line(row);
  };
  if (const Status status = archive.visit_totals(options.is_by_version, add_row); !status.is_ok()) {
    return add_context(status.get_error(), "--archive");
  }
  if (prints_json) {
    fmt::print("{{\"usage\":[{}],\"failed_server_count\":{}}}\n", rows, failed_server_count);
  } else {
    fmt::print("{}{}", format_row("day", "hospital", "model", "version", "requests", "attempts"), rows);
  }
  return {};
}

Status run_usage(const UsageOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(const wire::UsageQuery query, create_query(options));
  TWINFER_ASSIGN_OR_RETURN(const auto cluster, config::load_cluster_config(options.monitor.cluster_path));
  std::vector<config::Endpoint> servers;
  for (const config::PairEntry& pair : cluster.pairs) {
    servers.insert(servers.end(), pair.servers.begin(), pair.servers.end());
  }
  const auto archive = options.archive_path.empty() ? usage::CounterStore::create_temporary()
                                                    : usage::CounterStore::open_file(options.archive_path);
  if (!archive.is_ok()) {
    return add_context(archive.get_error(), "--archive");
  }
  TWINFER_ASSIGN_OR_RETURN(const auto answers, collect_counters(options, cluster, servers, query, **archive));
  size_t failed_server_count = 0;
  for (size_t index = 0; index < servers.size(); ++index) {
    if (const Status& status = answers[index].completion; !status.is_ok()) {
      fmt::print(stderr, "warning: {}: {}\n", servers[index].identity.name, status.get_error().message);
      ++failed_server_count;
    }
  }
  TWINFER_RETURN_IF_ERROR(print_totals(options, query, **archive, failed_server_count));
  if (failed_server_count > 0) {
    return make_error(ErrorCode::kUnavailable, "{} of {} servers gave no counts, so the totals may be too low",
                      failed_server_count, servers.size());
  }
  for (const NodeAnswer& answer : answers) {
    if (answer.status->pairs_serial_number() > cluster.pair_update.serial_number) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the servers have pair update {} and --cluster has {}, so the totals may omit pairs; use the "
                        "current cluster file",
                        answer.status->pairs_serial_number(), cluster.pair_update.serial_number);
    }
    for (const std::string& name : answer.status->cluster_server_names()) {
      if (std::ranges::none_of(servers, [&](const config::Endpoint& server) { return server.identity.name == name; })) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "a server's cluster file lists {} and --cluster does not, so the totals may omit pairs; use "
                          "the current cluster file, and apply it to every server",
                          name);
      }
    }
  }
  return {};
}

}  // namespace

void add_usage_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("usage", "Print the answered requests per day, hospital and model");
  const auto options = std::make_shared<UsageOptions>();
  add_monitor_options(command, options->monitor);
  command.add_option("--from", options->first_date, "The first day, as YYYY-MM-DD in UTC");
  command.add_option("--to", options->last_date, "The last day");
  command.add_option("--archive", options->archive_path,
                     "A file that keeps the counts, also those of pairs that are later removed");
  command.add_flag("--by-version", options->is_by_version, "One row per model version, where the counts name it");
  command.footer(
      "The exit code is 1 if a server gave no counts, or knows a pair that --cluster lacks.\n\n"
      "Example:\n  twinfer usage --cluster cluster.toml --from 2027-01-01 --to 2027-01-31");
  set_action(command, [options] { return run_usage(*options); });
}

}  // namespace twinfer::cli
