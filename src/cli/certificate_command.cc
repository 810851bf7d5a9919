// twinfer certificate: an organisation's CA, and the certificates of its nodes and clients.
#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/field_output.h"
#include "config/cluster_config.h"
#include "identity/credentials.h"

namespace twinfer::cli {
namespace {

namespace fs = std::filesystem;
using identity::Credentials;

constexpr mode_t kPublicFileMode = 0644;

struct CertificateArguments {
  identity::Subject subject;
  identity::CredentialFiles files;
  fs::path input_path;
  fs::path output_path;
  fs::path cluster_path;
  int authority_validity_days = 3650;
  int validity_days = 365;
  bool prints_json = false;
};

bool is_present(const fs::path& path) {
  std::error_code error;
  return fs::exists(path, error);
}

// A mistyped --output must not destroy a key or a CA, so it may only replace the kind of file that it writes.
Status write_output(const fs::path& path, const std::string& pem, bool is_replaceable) {
  if (is_present(path) && !is_replaceable) {
    return make_error(ErrorCode::kFailedPrecondition, "--output {} exists and is another kind of file, or a CA's",
                      path.string());
  }
  return write_file_durably(path, pem, kPublicFileMode);
}

Status create_authority(const CertificateArguments& arguments) {
  const identity::CredentialFiles& files = arguments.files;
  for (const fs::path& path : {files.certificate, files.private_key}) {
    if (is_present(path)) {
      return make_error(ErrorCode::kFailedPrecondition, "{} exists; a CA is never overwritten", path.string());
    }
  }
  if (fs::absolute(files.certificate).lexically_normal() == fs::absolute(files.private_key).lexically_normal()) {
    return make_error(ErrorCode::kInvalidArgument, "--certificate and --private-key name the same file");
  }
  return Credentials::create_authority(arguments.subject.name, arguments.authority_validity_days).save_files(files);
}

Status create_request(const CertificateArguments& arguments) {
  const fs::path& key_path = arguments.files.private_key;
  if (!is_present(key_path)) {
    TWINFER_RETURN_IF_ERROR(
        write_file_durably(key_path, identity::encode_private_key(identity::generate_private_key())));
    fmt::print(stderr, "created the private key {}\n", key_path.string());
  }
  TWINFER_ASSIGN_OR_RETURN(const auto key, identity::load_pem_file(key_path, identity::parse_private_key));
  const fs::path& path = arguments.output_path;
  return write_output(path, identity::create_certificate_request(arguments.subject, key),
                      identity::load_pem_file(path, identity::parse_request).is_ok() &&
                          !identity::load_pem_file(path, identity::parse_private_key).is_ok());
}

Status issue_certificate(const CertificateArguments& arguments) {
  TWINFER_ASSIGN_OR_RETURN(const Credentials authority, Credentials::load_files(arguments.files));
  if (const Status status = authority.check_authority(); !status.is_ok()) {
    return add_context(status.get_error(), arguments.files.certificate.string());
  }
  TWINFER_ASSIGN_OR_RETURN(const auto request,
                           identity::load_pem_file(arguments.input_path, identity::parse_certificate_request));
  const identity::Subject& expected = arguments.subject;
  if (request.subject.unit != expected.unit || request.subject.name != expected.name) {
    return make_error(ErrorCode::kPermissionDenied, "{} requests the role {} and the name {}, expected {} and {}",
                      arguments.input_path.string(), format_json_line(request.subject.unit),
                      format_json_line(request.subject.name), expected.unit, expected.name);
  }
  const fs::path& path = arguments.output_path;
  const auto previous = identity::load_pem_file(path, identity::parse_certificates);
  const identity::CertificateChain chain = authority.issue_certificate(request, arguments.validity_days);
  TWINFER_RETURN_IF_ERROR(write_output(path, identity::encode_certificates(chain),
                                       previous.is_ok() && !identity::is_authority(previous->front()) &&
                                           !identity::load_pem_file(path, identity::parse_private_key).is_ok()));
  fmt::print("{}\n", identity::get_serial_number(chain.front()));
  return {};
}

Status show_certificates(const CertificateArguments& arguments) {
  TWINFER_ASSIGN_OR_RETURN(const auto chain,
                           identity::load_pem_file(arguments.input_path, identity::parse_certificates));
  std::string state;
  if (!arguments.cluster_path.empty()) {
    TWINFER_ASSIGN_OR_RETURN(const auto cluster, config::load_cluster_config(arguments.cluster_path));
    const Result<identity::Identity> subject = cluster.trust_store.authenticate_chain(chain);
    state = subject.is_ok() ? "accepted as " + subject->to_string() : subject.get_error().message;
  }
  for (const identity::Certificate& certificate : chain) {
    const identity::Subject subject = identity::get_subject(certificate);
    const std::time_t expiry_time = identity::get_expiry_time(certificate).time_since_epoch().count();
    nlohmann::ordered_json fields = {{"role", identity::is_authority(certificate) ? "authority" : subject.unit},
                                     {"name", subject.name},
                                     {"serial_number", identity::get_serial_number(certificate)},
                                     {"expiry_time", fmt::format("{:%FT%TZ}", fmt::gmtime(expiry_time))}};
    if (!state.empty() && certificate == chain.front()) {
      fields["state"] = state;
    }
    print_fields(fields, arguments.prints_json);
  }
  return {};
}

void add_name_option(CLI::App& command, const char* flag, std::string& name, const char* help) {
  command.add_option(flag, name, help)->required()->check([](const std::string& text) {
    const Status status = identity::validate_name(text);
    return status.is_ok() ? std::string() : status.get_error().message;
  });
}

void add_subject_options(CLI::App& command, CertificateArguments& arguments) {
  command.add_option("--role", arguments.subject.unit, "A gateway has the role hospital")
      ->required()
      ->check(CLI::IsMember({"server", "dealer", "vendor", "hospital", "monitor"}));
  add_name_option(command, "--name", arguments.subject.name, "For a server or dealer, its name in the cluster file");
  command.add_option("--output", arguments.output_path, "The PEM file to write")->required();
}

void add_validity_option(CLI::App& command, int& validity_days) {
  command.add_option("--validity-days", validity_days, "From now")->check(CLI::Range(1, 36500))->capture_default_str();
}

}  // namespace

void add_certificate_command(CLI::App& parent) {
  CLI::App& group = *parent.add_subcommand("certificate", "Create a CA, and request and issue certificates");
  group.require_subcommand(1)->footer("Example:\n  twinfer certificate show server.crt");
  const auto arguments = std::make_shared<CertificateArguments>();
  const auto add_command = [&](const char* name, const char* help, const char* example,
                               Status (*action)(const CertificateArguments&)) -> CLI::App& {
    CLI::App& command = *group.add_subcommand(name, help);
    command.footer(fmt::format("Example:\n  twinfer certificate {} {}", name, example));
    set_action(command, [arguments, action] { return action(*arguments); });
    return command;
  };

  CLI::App& authority =
      add_command("create-authority", "Create an organisation's CA",
                  "--organisation operator0 --certificate ca.crt --private-key ca.key", create_authority);
  add_name_option(authority, "--organisation", arguments->subject.name, "The organisation's name");
  authority.add_option("--certificate", arguments->files.certificate, "The public PEM file to write")->required();
  authority.add_option("--private-key", arguments->files.private_key, "The secret PEM file to write")->required();
  add_validity_option(authority, arguments->authority_validity_days);

  CLI::App& request =
      add_command("request", "Write a certificate request, on the machine that keeps the key",
                  "--role server --name pair0-party0 --private-key node.key --output node.csr", create_request);
  add_subject_options(request, *arguments);
  request.add_option("--private-key", arguments->files.private_key, "Created if it does not exist")->required();

  CLI::App& issue =
      add_command("issue", "Sign a request if it has the given role and name, and print the serial number",
                  "node.csr --role server --name pair0-party0 \\\n"
                  "      --ca-certificate ca.crt --ca-private-key ca.key --output node.crt",
                  issue_certificate);
  issue.add_option("request", arguments->input_path, "A PEM certificate request")->required();
  add_subject_options(issue, *arguments);
  issue.add_option("--ca-certificate", arguments->files.certificate, "The CA's certificate, then its issuers")
      ->required();
  issue.add_option("--ca-private-key", arguments->files.private_key, "The CA's unencrypted key")->required();
  add_validity_option(issue, arguments->validity_days);

  CLI::App& show = add_command("show", "Print each certificate's role, name, serial number and expiry",
                               "node.crt --json", show_certificates);
  show.add_option("certificate", arguments->input_path, "A PEM file")->required();
  show.add_option("--cluster", arguments->cluster_path, "Also print whether this cluster file accepts the certificate");
  show.add_flag("--json", arguments->prints_json, "Print one line of JSON per certificate");
}

}  // namespace twinfer::cli
