// twinfer model publish, list, activate, retire, restrict and renew-records.
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>

#include "cli/command.h"
#include "cli/field_output.h"
#include "cli/planned_model.h"
#include "cli/vendor_runtime.h"
#include "model/label_digest.h"
#include "model/model_file.h"
#include "model/publication.h"
#include "server/context.h"

namespace twinfer::cli {
namespace {

using Json = nlohmann::ordered_json;

// Each core generates OTs in memory of its own.
constexpr size_t kAssumedServerCoreCount = 64;
constexpr size_t kLargestLpnTableMib = 32;

struct PublishOptions : VendorOptions {
  std::filesystem::path model_path;
  bool activates = false;
  bool needs_new_version = false;
  bool keeps_other_versions = false;
};

struct ChangeOptions : VendorOptions {
  model::RecordKind kind = model::RecordKind::kActivation;
  std::string version;
  bool is_forced = false;
  bool keeps_other_versions = false;
};

struct RestrictionOptions : VendorOptions {
  std::string model_name;
  std::vector<std::string> hospital_names;
  bool admits_all = false;
};

struct RenewalOptions : VendorOptions {
  bool includes_revoked = false;
  bool keeps_other_versions = false;
};

void print_report(const VendorOptions& options, std::string_view summary, Json fields,
                  const client::ServerReport& report) {
  const size_t server_count = report.server_counts[0] + report.server_counts[1];
  if (options.prints_json) {
    fields.update({{"server_count", server_count}, {"failed_server_count", report.failures.size()}});
    fmt::print("{}\n", format_json_line(fields));
  } else {
    fmt::print("{} on {} of {} servers\n", summary, server_count, server_count + report.failures.size());
  }
}

void print_outcome(const VendorOptions& options, const std::string& name, ModelVersionId version_id,
                   std::string_view state, const client::ServerReport& report) {
  print_report(options, fmt::format("{} version {} is {}", name, version_id.to_hex(), state),
               {{"name", name}, {"model_version", version_id.to_hex()}, {"state", state}}, report);
}

// Hospitals' software reads the scores by their labels.
void warn_of_other_labels(const client::ModelListing& listing, const std::string& name,
                          const std::string& label_digest) {
  for (const auto& [version_id, status] : listing.versions) {
    if (status.is_active && status.model_name == name && !status.label_digest.empty() && !label_digest.empty() &&
        status.label_digest != label_digest) {
      fmt::print(stderr,
                 "warning: the labels or their order differ from those of {} version {}, so hospitals' software "
                 "that reads them may need a change\n",
                 name, version_id.to_hex());
    }
  }
}

// While a name's activation is revoked, the servers hold all of its versions, and the next activation releases them.
// A share has no signature, so only the vendor knows whether a thief has published one.
Status check_held_versions(const client::ModelListing& listing, const std::string& name, ModelVersionId activated_id) {
  const auto activation =
      listing.records.get_records().find(model::get_record_key({model::RecordKind::kActivation, name}));
  if (activation == listing.records.get_records().end() || !activation->second.signer.is_revoked) {
    return {};
  }
  std::vector<std::string> held_ids;
  for (const auto& [version_id, status] : listing.versions) {
    if (status.model_name == name && version_id != activated_id && std::ranges::max(status.server_counts) > 0) {
      held_ids.push_back(version_id.to_hex());
    }
  }
  if (held_ids.empty()) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "the activation of model {} is revoked, and a new one lets these versions score scans again: {}; "
                    "delete each that is not your own with `twinfer model retire VERSION --force`, and pass "
                    "--keep-other-versions if any remains",
                    name, fmt::join(held_ids, ", "));
}

void add_keep_flag(CLI::App& command, bool& keeps_other_versions) {
  command.add_flag("--keep-other-versions", keeps_other_versions,
                   "After a revocation: all other stored versions of the name are your own, and may serve again");
}

// The lock on the model file serializes concurrent updates of its publication record.
auto lock_publication_record(const PublishOptions& options) {
  const int descriptor = open(options.model_path.c_str(), O_RDONLY | O_CLOEXEC);
  flock(descriptor, LOCK_EX);  // A file system without locks must not prevent a publication.
  return absl::Cleanup([descriptor] { close(descriptor); });
}

Result<std::array<model::ModelShare, 2>> prepare_shares(const PublishOptions& options,
                                                        const model::CompiledModel& model,
                                                        const model::PublicationTarget& target) {
  const auto lock = lock_publication_record(options);
  return model::prepare_publication(options.model_path, model, target, options.needs_new_version, get_system_random());
}

// Does nothing for a version that the publication record lacks, or does not allow this cluster to have.
Status restore_version(const PublishOptions& options, const model::CompiledModel& model, VendorRuntime& runtime,
                       const client::ModelListing& listing, ModelVersionId version_id) {
  const auto prepare_version = [&] {
    const auto lock = lock_publication_record(options);
    return model::prepare_restoration(options.model_path, model, runtime.describe_target(listing), version_id);
  };
  TWINFER_ASSIGN_OR_RETURN(const auto shares, prepare_version());
  if (shares) {
    if (const Result<client::ServerReport> upload = runtime.publish_version(*shares); !upload.is_ok()) {
      return add_context(upload.get_error(), fmt::format("cannot restore version {}", version_id.to_hex()));
    }
    fmt::print(stderr, "restored the lost share of version {}\n", version_id.to_hex());
  }
  return {};
}

// A party none of whose servers has answered may still have its share.
bool has_lost_share(const client::ModelListing& listing, const client::VersionStatus& status) {
  const auto lacks_share = [&](size_t party_index) {
    return status.server_counts[party_index] == 0 && listing.report.server_counts[party_index] > 0;
  };
  return !status.is_retired && !status.is_retired_on_any_server && (lacks_share(0) || lacks_share(1)) &&
         (status.is_active || std::ranges::max(status.server_counts) > 0);
}

// Publishes again each recorded version of which a party has lost its share, since accepted requests may need it. The
// active one goes first, and only its failure fails the command.
Status restore_lost_shares(const PublishOptions& options, const model::CompiledModel& model, VendorRuntime& runtime,
                           const client::ModelListing& listing) {
  for (const bool is_active : {true, false}) {
    for (const auto& [version_id, status] : listing.versions) {
      if (status.is_active != is_active || !has_lost_share(listing, status)) {
        continue;
      }
      if (const Status outcome = restore_version(options, model, runtime, listing, version_id); !outcome.is_ok()) {
        if (is_active) {
          return outcome;
        }
        fmt::print(stderr, "warning: {}\n", outcome.get_error().message);
      }
    }
  }
  return {};
}

// A server refuses a share or a plan above its limit before it builds the plan, so it cannot name a sufficient limit.
Error add_sufficient_memory_limit(Error error, const model::CompiledModel& model,
                                  const config::ClusterConfig& cluster) {
  if (!absl::StrContains(error.message, "memory_limit_mib") ||
      absl::StrContains(error.message, "needs memory_limit_mib")) {
    return error;
  }
  const Hardware hardware{.round_trip_ms = static_cast<double>(cluster.link.round_trip_ms),
                          .bandwidth_mbit_s = static_cast<double>(cluster.link.bandwidth_mbit_s),
                          .latency_target_s = cluster.link.latency_target_ms / 1e3,
                          .server_core_count = kAssumedServerCoreCount,
                          .lpn_table_mib = kLargestLpnTableMib};
  if (const auto planned = create_planned_model(model, server::get_mode(cluster), hardware); planned.is_ok()) {
    error.message += fmt::format(
        "\nWithout other versions, the model needs memory_limit_mib = {} on a server with up to {} cores. `twinfer "
        "plan` "
        "gives the limit for a full pool",
        ring::divide_rounding_up(get_least_server_memory_bytes(**planned, hardware), size_t{1} << 20),
        kAssumedServerCoreCount);
  }
  return error;
}

Status run_publish(const PublishOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(const auto model, model::read_model_file(options.model_path));
  TWINFER_ASSIGN_OR_RETURN(const auto runtime, VendorRuntime::create(options));
  TWINFER_ASSIGN_OR_RETURN(auto listing, runtime->list_models());
  TWINFER_RETURN_IF_ERROR(runtime->check_owner(listing, model.manifest.name));
  if (!options.needs_new_version) {
    if (const Status status = restore_lost_shares(options, model, *runtime, listing); !status.is_ok()) {
      return add_sufficient_memory_limit(status.get_error(), model, runtime->get_cluster());
    }
  }
  TWINFER_ASSIGN_OR_RETURN(const auto shares, prepare_shares(options, model, runtime->describe_target(listing)));
  const ModelVersionId version_id = shares[0].version->id;
  warn_of_other_labels(listing, model.manifest.name, model::compute_label_digest(model.manifest));
  Result<client::ServerReport> upload = runtime->publish_version(shares);
  if (!upload.is_ok()) {
    return add_sufficient_memory_limit(upload.get_error(), model, runtime->get_cluster());
  }
  client::ServerReport report = *std::move(upload);
  if (options.activates) {
    client::Baseline baseline = std::move(listing.baseline);
    TWINFER_ASSIGN_OR_RETURN(listing, runtime->list_models());
    listing.baseline = std::move(baseline);  // The activation undoes no change that was made during the upload.
    TWINFER_RETURN_IF_ERROR(
        options.keeps_other_versions ? Status() : check_held_versions(listing, model.manifest.name, version_id));
    TWINFER_ASSIGN_OR_RETURN(report, runtime->change_version(listing, {.version_id = version_id}));
  }
  const bool is_active = options.activates || listing.versions[version_id].is_active;
  print_outcome(options, model.manifest.name, version_id, is_active ? "active" : "published", report);
  return {};
}

Status run_list(const VendorOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(const auto runtime, VendorRuntime::create(options));
  TWINFER_ASSIGN_OR_RETURN(const auto listing, runtime->list_models());
  Json versions = Json::array();
  std::string table =
      fmt::format("{:<32}  {:<9}  {:>11}  {:<16}  {}\n", "version", "state", "ready pairs", "owner", "name");
  for (const auto& [version_id, status] : listing.versions) {
    if (!status.is_retired && !status.is_active && std::ranges::max(status.server_counts) == 0) {
      continue;  // Only a revoked record names it.
    }
    const char* state = status.is_retired ? "retired" : (status.is_active ? "active" : "published");
    const std::optional<std::string> owner = listing.records.find_owner(status.model_name);
    const auto* restriction = listing.records.find_restriction(status.model_name);
    const bool is_restricted = restriction != nullptr && !restriction->hospital_names.empty();
    versions.push_back({{"name", status.model_name},
                        {"owner", owner ? Json(*owner) : Json()},
                        {"model_version", version_id.to_hex()},
                        {"state", state},
                        {"needs_compilation", status.needs_compilation},
                        {"hospitals", is_restricted ? Json(restriction->hospital_names) : Json()},
                        {"ready_pair_count", status.ready_pair_ids.size()},
                        {"ready_pair_ids", status.ready_pair_ids},
                        {"server_counts", status.server_counts}});
    if (status.needs_compilation && !status.is_retired) {
      fmt::print(stderr,
                 "warning: compile version {} of {} again: an earlier release compiled it, so scores or heat maps can "
                 "be withheld\n",
                 version_id.to_hex(), status.model_name);
    }
    table +=
        fmt::format("{}  {:<9}  {:>11}  {:<16}  {}{}\n", version_id.to_hex(), state, status.ready_pair_ids.size(),
                    owner.value_or("-"), status.model_name,
                    is_restricted ? fmt::format(" (only for {})", fmt::join(restriction->hospital_names, ", ")) : "");
  }
  for (const auto& [key, record] : listing.records.get_records()) {
    if (record.signer.is_revoked) {
      fmt::print(stderr, "warning: {} has no effect, since {} is revoked\n", model::describe_record(record),
                 record.signer.to_string());
    } else if (record.announces_restriction() && runtime->check_owner(listing, record.model_name).is_ok() &&
               listing.records.lacks_announced_restriction(record.model_name)) {
      fmt::print(stderr,
                 "warning: no hospital may use model {}, since the servers have lost its last restriction; run "
                 "`twinfer model restrict` again\n",
                 record.model_name);
    }
  }
  const Json result = {{"versions", versions}, {"failed_server_count", listing.report.failures.size()}};
  fmt::print("{}", options.prints_json ? format_json_line(result) + "\n" : table);
  return {};
}

Status run_change(const ChangeOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(const auto version_id, ModelVersionId::parse_hex(options.version));
  TWINFER_ASSIGN_OR_RETURN(const auto runtime, VendorRuntime::create(options));
  TWINFER_ASSIGN_OR_RETURN(const auto listing, runtime->list_models());
  const bool retires = options.kind == model::RecordKind::kRetirement;
  if (!retires && !options.keeps_other_versions && listing.versions.contains(version_id)) {
    TWINFER_RETURN_IF_ERROR(check_held_versions(listing, listing.versions.at(version_id).model_name, version_id));
  }
  TWINFER_ASSIGN_OR_RETURN(
      const auto report,
      runtime->change_version(
          listing, {.kind = options.kind, .version_id = version_id, .is_forced = retires && options.is_forced},
          /*requires_bundles=*/!options.is_forced));
  if (report.retaining_server_count > 0) {
    fmt::print(stderr,
               "{} servers retain the share for accepted requests; repeat the command with --force to delete it\n",
               report.retaining_server_count);
  }
  const client::VersionStatus& status = listing.versions.at(version_id);
  if (!retires) {
    warn_of_other_labels(listing, status.model_name, status.label_digest);
  }
  print_outcome(options, status.model_name, version_id, retires ? "retired" : "active", report);
  return {};
}

Status run_restriction(const RestrictionOptions& options) {
  const std::set<std::string> names(options.hospital_names.begin(), options.hospital_names.end());
  if (names.empty() != options.admits_all) {
    return make_error(ErrorCode::kInvalidArgument, "expected either --hospitals with a name, or --all-hospitals");
  }
  TWINFER_RETURN_IF_ERROR(model::validate_model_name(options.model_name));
  TWINFER_RETURN_IF_ERROR(model::validate_hospital_names(names));
  TWINFER_ASSIGN_OR_RETURN(const auto runtime, VendorRuntime::create(options));
  for (const std::string& name : names) {
    if (!runtime->get_cluster().trust_store.get_roles(name).contains(identity::Role::kHospital)) {
      return make_error(ErrorCode::kInvalidArgument, "the cluster file has no organisation {} with the hospital role",
                        name);
    }
  }
  TWINFER_ASSIGN_OR_RETURN(const auto listing, runtime->list_models());
  if (!listing.records.find_owner(options.model_name)) {
    fmt::print(stderr, "warning: no version of model {} is published yet\n", options.model_name);
  }
  TWINFER_ASSIGN_OR_RETURN(const auto report, runtime->change_version(listing, {.kind = model::RecordKind::kRestriction,
                                                                                .model_name = options.model_name,
                                                                                .hospital_names = names}));
  const std::string users = names.empty() ? "every hospital" : fmt::format("only {}", fmt::join(names, ", "));
  print_report(options, fmt::format("{} may use {}", users, options.model_name),
               {{"name", options.model_name}, {"hospitals", names.empty() ? Json() : Json(names)}}, report);
  return {};
}

Status run_renewal(const RenewalOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(const auto runtime, VendorRuntime::create(options));
  TWINFER_ASSIGN_OR_RETURN(const auto listing, runtime->list_models());
  if (options.includes_revoked && !options.keeps_other_versions) {
    for (const auto& [key, record] : listing.records.get_records()) {
      if (record.kind == model::RecordKind::kActivation && runtime->check_owner(listing, record.model_name).is_ok()) {
        TWINFER_RETURN_IF_ERROR(check_held_versions(listing, record.model_name, record.version_id));
      }
    }
  }
  TWINFER_ASSIGN_OR_RETURN(const auto report, runtime->renew_records(listing, options.includes_revoked));
  print_report(options, "the records are renewed", Json::object(), report);
  return {};
}

void add_publish_command(CLI::App& parent) {
  const auto options = std::make_shared<PublishOptions>();
  CLI::App& command = *parent.add_subcommand("publish", "Split a compiled model and send each operator its share");
  command.add_option("model", options->model_path, "The compiled model (.twm)")->required();
  add_vendor_options(command, *options);
  command.add_flag("--activate", options->activates, "Make this version the one that hospitals get by name");
  command.add_flag("--new-version", options->needs_new_version,
                   "Draw new shares, even if this file was published before");
  add_keep_flag(command, options->keeps_other_versions);
  command.footer(
      "The version is recorded in MODEL.twm.publication, which is as secret as the model. Publishing again resumes.\n\n"
      "Example:\n  twinfer model publish chest.twm --cluster cluster.toml --activate");
  set_action(command, [options] { return run_publish(*options); });
}

void add_list_command(CLI::App& parent) {
  const auto options = std::make_shared<VendorOptions>();
  CLI::App& command = *parent.add_subcommand("list", "List the cluster's model versions");
  add_vendor_options(command, *options);
  command.footer("Example:\n  twinfer model list --cluster cluster.toml");
  set_action(command, [options] { return run_list(*options); });
}

void add_change_command(CLI::App& parent, model::RecordKind kind, const std::string& name, const std::string& summary) {
  const auto options = std::make_shared<ChangeOptions>();
  options->kind = kind;
  CLI::App& command = *parent.add_subcommand(name, summary);
  command.add_option("version,--version", options->version, "The version id, from `twinfer model list`")->required();
  add_vendor_options(command, *options);
  if (kind == model::RecordKind::kRetirement) {
    command.add_flag("--force", options->is_forced,
                     "Delete the shares at once, so that accepted requests fail, even if the version is active");
  } else {
    command.add_flag("--force", options->is_forced, "Activate the version even if no pair gets bundles of it");
    add_keep_flag(command, options->keeps_other_versions);
  }
  command.footer(
      fmt::format("Example:\n  twinfer model {} 3f9a6c1e0b7d4a52c8e1f09b6d273a45 --cluster cluster.toml", name));
  set_action(command, [options] { return run_change(*options); });
}

void add_restriction_command(CLI::App& parent) {
  const auto options = std::make_shared<RestrictionOptions>();
  CLI::App& command = *parent.add_subcommand("restrict", "Name the hospitals that may use all versions of a model");
  command.add_option("name", options->model_name, "The model's name, which need not be published yet")->required();
  command
      .add_option("--hospitals", options->hospital_names,
                  "Organisations of the cluster file, separated by commas. Replaces the previous list")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_flag("--all-hospitals", options->admits_all, "End the restriction");
  add_vendor_options(command, *options);
  command.footer("Example:\n  twinfer model restrict chest --hospitals north,south --cluster cluster.toml");
  set_action(command, [options] { return run_restriction(*options); });
}

void add_renewal_command(CLI::App& parent) {
  const auto options = std::make_shared<RenewalOptions>();
  CLI::App& command =
      *parent.add_subcommand("renew-records", "Sign this vendor's activations and retirements with a new certificate");
  add_vendor_options(command, *options);
  command.add_flag("--include-revoked", options->includes_revoked,
                   "Also renew the records of a revoked certificate. After a theft, the thief may have signed them");
  add_keep_flag(command, options->keeps_other_versions);
  command.footer(
      "Run this before the cluster file revokes the previous certificate or drops its CA.\n\n"
      "Example:\n  twinfer model renew-records --cluster cluster.toml --certificate new.crt --private-key new.key");
  set_action(command, [options] { return run_renewal(*options); });
}

}  // namespace

void add_lifecycle_commands(CLI::App& parent) {
  add_publish_command(parent);
  add_list_command(parent);
  add_change_command(parent, model::RecordKind::kActivation, "activate",
                     "Serve a published version under its model's name");
  add_change_command(parent, model::RecordKind::kRetirement, "retire",
                     "Stop serving a version permanently and delete its shares");
  add_restriction_command(parent);
  add_renewal_command(parent);
}

}  // namespace twinfer::cli
