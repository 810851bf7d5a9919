// twinfer requests: finds, explains, cancels and erases the requests of a patient or study on a running gateway.
#include <fmt/ranges.h>

#include <cmath>

#include "cli/command.h"
#include "cli/field_output.h"
#include "cli/gateway_client.h"

namespace twinfer::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kResponseTimeout = std::chrono::minutes(10);
constexpr size_t kMaxPrintedIdCount = 100;

struct Operation {
  const char* name;
  const char* description;
  const char* route;
  const char* summary_verb;
  bool explains = false;
  bool changes_spool = false;
};

constexpr Operation kOperations[] = {
    {"find", "List the requests and the excluded images", "find", "found"},
    {"explain", "Show why a request was slow, or why a study has no report", "find", "found", true},
    {"cancel", "End the pending requests, and withdraw the undelivered reports", "cancel", "cancelled", false, true},
    {"erase", "Delete the requests with their results and identifiers. This cannot be undone", "erase", "erased", false,
     true}};

struct RequestsOptions {
  GatewayOptions gateway;
  Json selector = Json::object();
  bool prints_json = false;
};

// Senders and servers choose these values, so none may control the terminal.
std::string get_text(const Json& object, const char* key) {
  return escape_text(object.value(key, ""), /*escapes_controls=*/true);
}

void print_identifiers(const Json& match) {
  std::string line;
  for (const auto& [label, key] : {std::pair("patient", "patient_id"),
                                   {"issuer", "issuer_of_patient_id"},
                                   {"accession", "accession_number"},
                                   {"study", "study_instance_uid"},
                                   {"client", "client"},
                                   {"superseded by", "superseded_by"}}) {
    if (const std::string value = get_text(match, key); !value.empty()) {
      line += fmt::format("  {} {}", label, value);
    }
  }
  fmt::print("{}{}", line, line.empty() ? "" : "\n");
}

void print_stages(const Json& stages) {
  static const std::map<std::string, const char*> kDescriptions = {
      {"intake", "decoding, before the acceptance"},
      {"spool", "waiting in the spool for a slot or a ready pair"},
      {"routing", "waiting for a pair with capacity"},
      {"retries", "attempts that gave no result"},
      {"admission", "sending the shares, and waiting at the pair"},
      {"evaluation", "computing on the pair"},
      {"commit", "storing the outcome"},
      {"report", "delivering the report"},
      {"unrecorded", "still running, or from an earlier release"}};
  const double longest_s = *std::max_element(stages.begin(), stages.end());
  for (const auto& stage : stages.items()) {
    const double duration_s = stage.value();
    fmt::print("  {:<10} {:9.3f} s  {}{}\n", stage.key(), duration_s,
               kDescriptions.contains(stage.key()) ? kDescriptions.at(stage.key()) : "",
               duration_s == longest_s ? "  <- longest" : "");
  }
}

void print_attempts(const Json& request) {
  for (const Json& attempt : request.at("attempts")) {
    fmt::print("  attempt on pair {} from {:.3f} s to {:.3f} s: {}\n", attempt.value("pair_id", 0U),
               attempt.value("start_s", 0.0), attempt.value("end_s", 0.0),
               attempt.at("error").is_null() ? "result" : get_text(attempt, "error"));
  }
  if (const size_t attempt_count = request.at("attempt_count"); attempt_count > request.at("attempts").size()) {
    fmt::print("  these are the first and the last of {} attempts\n", attempt_count);
  }
}

void print_recheck(const Json& recheck) {
  const auto join_uids = [&](const char* key) {
    return fmt::format("{}", fmt::join(recheck.at(key).get<std::vector<std::string>>(), " "));
  };
  if (recheck.value("is_orphaned", false)) {
    fmt::print("  orphaned: the PACS lacks its image under this study and patient\n");
  }
  if (!recheck.at("rejected_instance_uids").empty()) {
    fmt::print("  a rejection note lists its instances {}\n", join_uids("rejected_instance_uids"));
  }
  if (!recheck.at("alert").is_null() && recheck.at("misfiled_instance_uids").empty()) {
    fmt::print("  alert ({}): {}\n", get_text(recheck, "alert"), get_text(recheck, "alert_detail"));
  } else if (!recheck.at("alert").is_null()) {
    fmt::print("  misfiled ({}): {}; remove the instances {} in the PACS\n", get_text(recheck, "alert"),
               get_text(recheck, "alert_detail"), join_uids("misfiled_instance_uids"));
  }
  if (!recheck.at("error").is_null()) {
    fmt::print("  unchecked in the PACS: {}\n", get_text(recheck, "error"));
  }
}

void print_request(const Json& request, const Operation& operation) {
  fmt::print("request {}  {}  {}  {}  {}{}\n", get_text(request, "request_id"), get_text(request, "accepted_at"),
             get_text(request, "model"), get_text(request, "priority"), operation.changes_spool ? "was " : "",
             get_text(request, "status"));
  print_identifiers(request);
  if (!request.contains("report")) {  // The record is damaged.
    return;
  }
  const Json& report = request.at("report");
  const Json destinations = request.value("destinations", Json::object());
  if (operation.changes_spool && report.value("may_be_in_pacs", false)) {
    fmt::print("  its report was sent, so it may be in the PACS{}\n",
               destinations.empty() ? "" : " or another destination");
  }
  if (request.contains("recheck")) {
    print_recheck(request.at("recheck"));
  }
  if (!operation.explains) {
    return;
  }
  if (request.contains("cause")) {
    fmt::print("  cause: {}\n", get_text(request, "cause"));
  }
  print_stages(request.at("stages_s"));
  print_attempts(request);
  const auto print_report = [](const std::string& title, const Json& state) {
    const size_t refusal_count = state.at("refusal_count");
    fmt::print("  {} {}: {}{}\n", title, get_text(state, "status"), get_text(state, "cause"),
               refusal_count > 0 ? fmt::format(" (refusals: {})", refusal_count) : "");
  };
  if (destinations.empty()) {
    print_report("report", report);
  }
  for (const auto& destination : destinations.items()) {
    print_report("report for " + destination.key(), destination.value());
  }
}

void print_matches(const Json& matches, const Operation& operation) {
  for (const Json& request : matches.at("requests")) {
    print_request(request, operation);
  }
  for (const Json& exclusion : matches.at("exclusions")) {
    fmt::print("exclusion  {}  {}  {} (submissions: {})\n", get_text(exclusion, "received_at"),
               get_text(exclusion, "model"), get_text(exclusion, "cause"), exclusion.value("submission_count", 0U));
    print_identifiers(exclusion);
  }
  const size_t request_count = matches.at("request_count");
  const size_t exclusion_count = matches.at("exclusion_count");
  const bool is_cut = request_count + exclusion_count > matches.at("requests").size() + matches.at("exclusions").size();
  fmt::print("{} {} requests and {} exclusions{}\n", operation.summary_verb, request_count, exclusion_count,
             is_cut ? ", of which the newest are listed" : "");
}

void print_output(const Json& matches, const RequestsOptions& options, const Operation& operation) {
  if (options.prints_json) {
    fmt::print("{}\n", format_json_line(matches));
  } else {
    print_matches(matches, operation);
  }
}

void warn_of_recent_corrections(const Json& age_s) {
  fmt::print(
      stderr, "warning: a request under a former patient may be neither erased nor named {}\n",
      age_s.is_number()
          ? fmt::format("if the PACS has corrected its image in the last {:.0f} s, or if its recheck has failed; "
                        "repeat this command once that time no longer includes the correction",
                        std::ceil(age_s.get<double>()))
          : "after a correction in the PACS, since the gateway has not rechecked every request there");
}

// An erasure that fails, or whose response is lost, may still have deleted its matches. Its repetition then finds
// nothing, so this prints them.
Result<Json> send_operation(const RequestsOptions& options, const Operation& operation) {
  TWINFER_ASSIGN_OR_RETURN(const GatewayClient gateway, GatewayClient::create(options.gateway));
  Json error_body;
  const auto send_selector = [&](std::string_view route) {
    return gateway.send_request(fmt::format("/v1/requests/{}", route), "request_count", kResponseTimeout,
                                {{{"Content-Type", "application/json"}}, format_json_line(options.selector)},
                                &error_body);
  };
  if (operation.route != std::string_view("erase")) {
    return send_selector(operation.route);
  }
  const Result<Json> found = send_selector("find");
  if (!found.is_ok() && error_body.is_null()) {
    return found.get_error();
  }
  error_body = Json();
  Result<Json> erased = send_selector("erase");
  // The gateway's other errors precede any change.
  if (!erased.is_ok() && (error_body.contains("request_count") || (error_body.is_null() && found.is_ok()))) {
    Operation attempt = operation;
    attempt.summary_verb = "may have erased";
    print_output(error_body.is_null() ? *found : error_body, options, attempt);
  }
  return erased;
}

Status run_operation(const RequestsOptions& options, const Operation& operation) {
  TWINFER_ASSIGN_OR_RETURN(const Json matches, send_operation(options, operation));
  print_output(matches, options, operation);
  if (matches.value("has_unindexed_requests", false) && !options.selector.contains("request_id")) {
    fmt::print(stderr, "warning: the spool has requests of an earlier release, which only --request-id may select\n");
  }
  for (const std::string& id : matches.value("other_patient_request_ids", std::vector<std::string>())) {
    fmt::print(stderr, "warning: another patient has a matching picture, which only --request-id {} selects\n", id);
  }
  if (const auto ids = matches.value("orphaned_request_ids", std::vector<std::string>()); !ids.empty()) {
    fmt::print(stderr,
               "warning: the PACS no longer has the images of {} other requests under their patients, so they may be "
               "this patient's; see them with find --request-id: {}{}\n",
               ids.size(), fmt::join(std::span(ids).first(std::min(ids.size(), kMaxPrintedIdCount)), " "),
               ids.size() > kMaxPrintedIdCount ? " and more, which --json lists" : "");
  }
  if (operation.route == std::string_view("erase") && !options.selector.contains("request_id")) {
    warn_of_recent_corrections(matches.value("orphaned_list_age_s", Json()));
  }
  if (matches.at("requests").empty() && matches.at("exclusions").empty()) {
    return Error{ErrorCode::kNotFound,
                 operation.route == std::string_view("cancel")
                     ? "no pending request and no undelivered report matches"
                     : "nothing matches: no such image has arrived with readable attributes, or its request has "
                       "expired or is erased"};
  }
  return {};
}

CLI::Option* add_selector(const std::shared_ptr<RequestsOptions>& options, CLI::App& owner, const char* flag,
                          const char* key, const char* description) {
  return owner.add_option_function<std::string>(
      flag, [options, key](const std::string& value) { options->selector[key] = value; }, description);
}

void add_operation(CLI::App& group, const Operation& operation) {
  const auto options = std::make_shared<RequestsOptions>();
  CLI::App& command = *group.add_subcommand(operation.name, operation.description);
  CLI::App& selectors = *command.add_option_group("Selection")->require_option(1)->footer("");
  CLI::Option* patient_id = add_selector(options, selectors, "--patient-id", "patient_id", "A Patient ID");
  add_selector(options, selectors, "--study-uid", "study_instance_uid", "A Study Instance UID");
  add_selector(options, selectors, "--accession-number", "accession_number", "An Accession Number");
  add_selector(options, selectors, "--request-id", "request_id", "One request");
  add_selector(options, command, "--issuer", "issuer_of_patient_id",
               "The Issuer of Patient ID, or '' for none (default: any)")
      ->needs(patient_id);
  add_gateway_options(command, options->gateway);
  command.add_flag("--json", options->prints_json, "Print JSON");
  command.footer(fmt::format("Example:\n  twinfer requests {} --patient-id 4711", operation.name));
  set_action(command, [options, &operation] { return run_operation(*options, operation); });
}

Status run_lift(const RequestsOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(const GatewayClient gateway, GatewayClient::create(options.gateway));
  TWINFER_RETURN_IF_ERROR(
      gateway.send_request("/v1/requests/lift", "image_count", kResponseTimeout,
                           {{{"Content-Type", "application/json"}}, format_json_line(options.selector)}));
  fmt::print("the gateway accepts the image again\n");
  return {};
}

void add_lift_operation(CLI::App& group) {
  const auto options = std::make_shared<RequestsOptions>();
  CLI::App& command = *group.add_subcommand("lift", "Accept an erased image again. Its erased requests do not return");
  add_selector(options, command, "--patient-id", "patient_id", "The image's Patient ID, or '' for none")->required();
  add_selector(options, command, "--instance-uid", "sop_instance_uid", "Its SOP Instance UID")->required();
  add_gateway_options(command, options->gateway);
  command.footer("Example:\n  twinfer requests lift --patient-id 4711 --instance-uid 2.25.42");
  set_action(command, [options] { return run_lift(*options); });
}

}  // namespace

void add_requests_command(CLI::App& parent) {
  CLI::App& group = *parent.add_subcommand("requests", "Find, explain, cancel and erase a patient's requests")
                         ->require_subcommand(1)
                         ->footer("Example:\n  twinfer requests explain --accession-number A123");
  for (const Operation& operation : kOperations) {
    add_operation(group, operation);
  }
  add_lift_operation(group);
}

}  // namespace twinfer::cli
