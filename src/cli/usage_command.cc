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

Status merge_page(const wire::UsagePage& page, usage::CounterSet& counters) {
  for (const wire::UsageCounter& counter : page.counters()) {
    TWINFER_RETURN_IF_ERROR(usage::validate_counter(counter));
    counters.merge_counter(counter);
  }
  return {};
}

Status merge_answer(const NodeAnswer& answer, usage::CounterSet& counters) {
  for (const wire::MonitorResponse& response : answer.responses) {
    TWINFER_RETURN_IF_ERROR(merge_page(response.usage(), counters));
  }
  TWINFER_RETURN_IF_ERROR(answer.completion);
  return answer.responses.empty() ? Error{ErrorCode::kFailedPrecondition, "its release counts no usage"} : Status();
}

// Afterwards, the archive and `counters` both hold their union.
Status merge_archive(const std::filesystem::path& path, wire::UsageQuery query, usage::CounterSet& counters) {
  TWINFER_ASSIGN_OR_RETURN(const auto archive, usage::CounterStore::open_file(path));
  TWINFER_RETURN_IF_ERROR(archive->merge_counters(counters.list_counters()));
  do {
    TWINFER_ASSIGN_OR_RETURN(const wire::UsagePage page, archive->read_page(query));
    TWINFER_RETURN_IF_ERROR(merge_page(page, counters));
    query.set_cursor(page.next_cursor());
  } while (query.cursor() != 0);
  return {};
}

void print_totals(const usage::CounterSet& counters, size_t failed_server_count, bool prints_json) {
  constexpr const char* kRow = "{:<10}  {:<24}  {:<24}  {:>10}  {:>10}\n";
  std::string table = fmt::format(kRow, "day", "hospital", "model", "requests", "attempts");
  nlohmann::ordered_json rows = nlohmann::ordered_json::array();
  for (const auto& [key, total] : counters.compute_totals()) {
    const std::string date = absl::FormatCivilTime(kEpochDay + key.day);
    table += fmt::format(kRow, date, key.hospital_name, key.model_name, total.request_count, total.attempt_count);
    rows.push_back({{"day", date},
                    {"hospital", key.hospital_name},
                    {"model", key.model_name},
                    {"request_count", total.request_count},
                    {"attempt_count", total.attempt_count}});
  }
  fmt::print("{}", prints_json
                       ? format_json_line({{"usage", rows}, {"failed_server_count", failed_server_count}}) + "\n"
                       : table);
}

Status run_usage(const UsageOptions& options) {
  wire::MonitorRequest request;
  TWINFER_ASSIGN_OR_RETURN(*request.mutable_usage_query(), create_query(options));
  TWINFER_ASSIGN_OR_RETURN(const auto cluster, config::load_cluster_config(options.monitor.cluster_path));
  std::vector<config::Endpoint> servers;
  for (const config::PairEntry& pair : cluster.pairs) {
    servers.insert(servers.end(), pair.servers.begin(), pair.servers.end());
  }
  TWINFER_ASSIGN_OR_RETURN(const auto answers, query_nodes(options.monitor, cluster, servers, request));
  usage::CounterSet counters;
  size_t failed_server_count = 0;
  for (size_t index = 0; index < servers.size(); ++index) {
    if (const Status status = merge_answer(answers[index], counters); !status.is_ok()) {
      fmt::print(stderr, "warning: {}: {}\n", servers[index].identity.name, status.get_error().message);
      ++failed_server_count;
    }
  }
  if (!options.archive_path.empty()) {
    if (const Status status = merge_archive(options.archive_path, request.usage_query(), counters); !status.is_ok()) {
      return add_context(status.get_error(), "--archive");
    }
  }
  print_totals(counters, failed_server_count, options.monitor.prints_json);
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
  command.footer(
      "The exit code is 1 if a server gave no counts, or knows a pair that --cluster lacks.\n\n"
      "Example:\n  twinfer usage --cluster cluster.toml --from 2027-01-01 --to 2027-01-31");
  set_action(command, [options] { return run_usage(*options); });
}

}  // namespace twinfer::cli
