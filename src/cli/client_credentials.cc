#include "cli/client_credentials.h"

namespace twinfer::cli {

void add_credential_options(CLI::App& command, identity::CredentialFiles& files, identity::Role role) {
  CLI::Option* certificate = command.add_option(
      "--certificate", files.certificate,
      fmt::format("The {}'s PEM certificate (default: the cluster file's)", identity::get_role_name(role)));
  certificate->needs(command.add_option("--private-key", files.private_key, "Its PEM key")->needs(certificate));
}

Result<identity::Credentials> load_client_credentials(const std::filesystem::path& cluster_path,
                                                      const config::ClusterConfig& cluster,
                                                      const std::optional<identity::CredentialFiles>& files,
                                                      identity::Role role) {
  if (!files) {
    return make_error(ErrorCode::kInvalidArgument, "{} has no {} credentials; pass --certificate and --private-key",
                      cluster_path.string(), identity::get_role_name(role));
  }
  TWINFER_ASSIGN_OR_RETURN(auto credentials, identity::Credentials::load_files(*files));
  TWINFER_ASSIGN_OR_RETURN(const auto own_identity, cluster.trust_store.authenticate_chain(credentials.get_chain()));
  if (own_identity.role != role) {
    return make_error(ErrorCode::kPermissionDenied, "{} belongs to {}, expected a {}", files->certificate.string(),
                      own_identity.to_string(), identity::get_role_name(role));
  }
  return credentials;
}

}  // namespace twinfer::cli
