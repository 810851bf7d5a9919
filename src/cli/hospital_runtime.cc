#include "cli/hospital_runtime.h"

#include "base/file.h"
#include "cli/client_credentials.h"
#include "cli/command.h"
#include "cli/scan_output.h"

namespace twinfer::cli {
namespace {

constexpr size_t kMaxPairUpdateBytes = size_t{1} << 20;

}  // namespace

Result<client::Client*> HospitalRuntime::add_client(const identity::CredentialFiles& credential_files,
                                                    const client::ClientOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(const auto credentials, identity::Credentials::load_files(credential_files));
  TWINFER_ASSIGN_OR_RETURN(auto network,
                           transport::create_tls_network(loop_, io_threads_, credentials, cluster_.trust_store));
  TWINFER_ASSIGN_OR_RETURN(auto client, client::Client::create(loop_, *network, get_system_random(),
                                                               cluster_.trust_store, cluster_.pairs, options));
  client->follow_pair_updates(*this);
  return hospitals_.emplace_back(Hospital{credential_files, credentials, std::move(network), std::move(client)})
      .client.get();
}

Status HospitalRuntime::reload_cluster(const std::filesystem::path& cluster_path) {
  TWINFER_ASSIGN_OR_RETURN(config::ClusterConfig cluster, config::load_cluster_config(cluster_path));
  std::vector<identity::Credentials> all_credentials;
  for (const Hospital& hospital : hospitals_) {
    TWINFER_ASSIGN_OR_RETURN(auto credentials, identity::Credentials::load_files(hospital.credential_files));
    if (const auto subject = cluster.trust_store.authenticate_chain(credentials.get_chain()); !subject.is_ok()) {
      return add_context(subject.get_error(), hospital.credential_files.certificate.string());
    }
    all_credentials.push_back(std::move(credentials));
  }
  for (size_t index = 0; index < hospitals_.size(); ++index) {
    hospitals_[index].credentials = all_credentials[index];
  }
  auto updated = config::apply_pair_update(cluster, cluster_.pair_update.signed_update);
  return set_cluster(updated.is_ok() ? *std::move(updated) : std::move(cluster));
}

Status HospitalRuntime::apply_pair_update(const std::string& signed_update) {
  TWINFER_ASSIGN_OR_RETURN(config::ClusterConfig cluster, config::apply_pair_update(cluster_, signed_update));
  const Status storage =
      pair_update_path_.empty() ? Status() : write_file_durably(pair_update_path_, signed_update, 0644);
  if (!storage.is_ok()) {
    fmt::print(stderr, "warning: the pairs have changed, and only this run knows the new ones: {}\n",
               storage.get_error().message);
  }
  return set_cluster(std::move(cluster));
}

void HospitalRuntime::keep_pair_updates(const std::filesystem::path& cluster_path) {
  const std::filesystem::path path = cluster_path.string() + ".pairs";
  if (const Result<std::string> stored_update = read_file(path, kMaxPairUpdateBytes); stored_update.is_ok()) {
    std::ignore = apply_pair_update(*stored_update);  // The cluster file may be newer.
  }
  pair_update_path_ = path;
}

Status HospitalRuntime::set_cluster(config::ClusterConfig cluster) {
  cluster_ = std::move(cluster);
  for (const Hospital& hospital : hospitals_) {
    TWINFER_RETURN_IF_ERROR(hospital.network->replace_credentials(hospital.credentials, cluster_.trust_store));
    TWINFER_RETURN_IF_ERROR(hospital.client->set_pairs(cluster_.pairs));
  }
  return {};
}

void add_hospital_options(CLI::App& command, HospitalOptions& options) {
  command.add_option("--cluster", options.cluster_path, "The cluster file")->required();
  add_credential_options(command, options.credentials, identity::Role::kHospital);
  command.add_option("--deadline-s", options.deadline_s, "How long a scan may wait for capacity")
      ->check(create_range_validator(0.001, 600.0))
      ->capture_default_str();
  command.add_flag("--json", options.prints_json, "Print JSON");
}

Result<std::vector<identity::CredentialFiles>> select_credentials(const HospitalOptions& options,
                                                                  const config::ClusterConfig& cluster) {
  if (!options.credentials.certificate.empty()) {
    return std::vector{options.credentials};
  }
  if (cluster.hospital_credentials.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} lists no hospital credentials; pass --certificate and --private-key",
                      options.cluster_path.string());
  }
  return cluster.hospital_credentials;
}

nlohmann::ordered_json describe_response(const std::string& scan, const model::Manifest& manifest,
                                         const client::Response& response, Duration latency) {
  nlohmann::ordered_json description =
      response.result.is_ok()
          ? describe_success(scan, manifest, response.result->logits_fixed_point, response.result->is_out_of_range)
          : describe_failure(scan, response.result.get_error(), response.status == client::RequestStatus::kRefused);
  description["request_id"] = response.request_id.to_hex();
  description["model_version"] = response.version_id.to_hex();
  description["latency_s"] = to_seconds(latency);
  if (response.retry_delay) {
    description["retry_delay_s"] = to_seconds(*response.retry_delay);
  }
  return description;
}

}  // namespace twinfer::cli
