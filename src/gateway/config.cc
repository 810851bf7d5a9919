#include "gateway/config.h"

#include <absl/strings/ascii.h>

#include "base/file.h"
#include "base/worker_pool.h"
#include "config/table_reader.h"
#include "config/text_lines.h"
#include "gateway/delivery/pacs_client.h"
#include "gateway/spool/tombstone_file.h"
#include "storage/postgres_connection.h"
#include "transport/http_listener.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kMinTokenLength = 16;
constexpr size_t kMaxTokenFileBytes = size_t{1} << 20;
constexpr size_t kMaxDefaultDecoderCount = 8;
constexpr size_t kReservedDecoderCount = 2;  // About what the quota keeps from a lone live sender.

// Each line is "NAME TOKEN" or "TOKEN".
Result<std::vector<ClientToken>> read_tokens(const std::filesystem::path& path,
                                             const std::vector<std::string>& administrators) {
  TWINFER_ASSIGN_OR_RETURN(const std::string text, read_file(path, kMaxTokenFileBytes));
  const auto is_token_character = [](char character) { return absl::ascii_isgraph(character) && character != '%'; };
  const std::regex name_pattern("[A-Za-z0-9][A-Za-z0-9._@-]{0,63}");
  std::vector<ClientToken> tokens;
  for (const std::string& line : config::split_text_lines(text)) {
    const std::vector<std::string> words = absl::StrSplit(line, absl::ByAnyChar(" \t"), absl::SkipEmpty());
    const bool has_name = words.size() > 1;
    const ClientToken token = {has_name ? words[0] : fmt::format("token-{}", tokens.size() + 1), words.back()};
    if (words.size() > 2 || !std::regex_match(token.client_name, name_pattern) ||
        token.secret.size() < kMinTokenLength || !std::ranges::all_of(token.secret, is_token_character)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "each line of {} must be one token of at least {} visible ASCII characters other than '%', "
                        "optionally after a client's name of up to 64 letters, digits and ._@- (entry {} is not)",
                        path.string(), kMinTokenLength, tokens.size() + 1);
    }
    if (has_name && std::ranges::count(tokens, token.secret, &ClientToken::secret) > 0) {
      return make_error(ErrorCode::kInvalidArgument, "entry {} of {} repeats a token, expected one name for each",
                        tokens.size() + 1, path.string());
    }
    // The deletion of a line would pass that name to the next client.
    if (!has_name && std::ranges::count(administrators, token.client_name) > 0) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "http.administrators has '{}', which is only the position of entry {} in {}: write the client's "
          "name before that token, and list that name",
          token.client_name, tokens.size() + 1, path.string());
    }
    tokens.push_back(token);
  }
  if (tokens.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} holds no token", path.string());
  }
  return tokens;
}

bool is_in_directory(const std::filesystem::path& path, const std::filesystem::path& directory) {
  std::error_code error;
  const std::filesystem::path relative_path = std::filesystem::relative(path, directory, error);
  return !directory.empty() && !relative_path.empty() && *relative_path.begin() != "..";
}

void read_pinned_versions(config::TableReader table, client::ClientOptions& client) {
  for (const std::string& name : table.get_keys()) {
    if (const Status status = model::validate_model_name(name); !status.is_ok()) {
      table.report_error(name, status.get_error().message);
    }
    client.pinned_versions[name] = table.get_value_or_report(name, ModelVersionId::parse_hex(table.read_string(name)));
  }
}

void read_spool_keys(config::TableReader& table, SpoolOptions& spool) {
  const bool has_database = table.has_key("database_url");
  if (has_database) {
    spool.database_url = table.read_string("database_url");
    table.get_value_or_report("database_url", storage::create_postgres_connection(spool.database_url));
  }
  if (!has_database || table.has_key("data_directory")) {
    spool.data_directory = table.read_path("data_directory");
  }
  if (has_database || table.has_key("spool_key_file")) {
    spool.key_file = table.read_path("spool_key_file");
    table.get_value_or_report("spool_key_file", SpoolKey::load_file(spool.key_file));
  }
  table.read_mebibytes("spool_limit_mib", spool.limit_bytes);
  table.read_mebibytes("result_limit_mib", spool.result_limit_bytes);
  double retention_hours = to_seconds(spool.retention) / 3600;
  table.read_number("result_retention_hours", retention_hours, 1e-4, 24 * 366);
  spool.retention = from_seconds(retention_hours * 3600);
  table.read_seconds("max_spool_downtime_s", spool.max_downtime);
}

void read_tombstone_key(config::TableReader& table, const std::filesystem::path& config_file, SpoolOptions& spool) {
  spool.is_tombstone_file_default = !table.has_key("tombstone_file");
  spool.tombstone_file = spool.is_tombstone_file_default ? get_default_tombstone_file(config_file, spool.data_directory)
                                                         : table.read_path("tombstone_file");
  if (is_in_directory(spool.tombstone_file, spool.data_directory)) {
    table.report_error("tombstone_file", "expected a path outside data_directory, which a restore replaces");
  }
}

void read_http_keys(config::TableReader table, GatewayConfig& gateway) {
  HttpOptions& http = gateway.http;
  if (table.has_key("certificate") || table.has_key("private_key") || table.has_key("client_ca_certificate")) {
    http.tls_credentials = table.read_credential_files();
  }
  if (table.has_key("client_ca_certificate")) {
    http.client_ca_certificate = table.read_path("client_ca_certificate");
  }
  if (table.has_key("administrators")) {
    http.administrators = table.read_strings("administrators");
  }
  if (table.has_key("token_file")) {
    http.tokens =
        table.get_value_or_report("token_file", read_tokens(table.read_path("token_file"), http.administrators));
  }
  if (http.tls_credentials && http.tokens.empty() && http.client_ca_certificate.empty()) {
    table.report_error("certificate", "TLS needs authentication: set http.token_file or http.client_ca_certificate");
  }
  table.read_mebibytes("max_body_mib", http.max_body_bytes);
  table.read_mebibytes("max_buffered_mib", http.max_buffered_bytes);
  if (http.max_body_bytes > http.max_buffered_bytes / 2) {
    table.report_error("max_body_mib", "expected at most half of http.max_buffered_mib");
  }
  table.read_integer("max_connection_count", http.max_connection_count, 16, 16384);
  table.read_integer("thread_count", http.thread_count, 8, 512);
  table.read_seconds("synchronous_timeout_s", gateway.synchronous_timeout);
}

}  // namespace

Result<GatewayConfig> load_gateway_config(const std::filesystem::path& path) {
  TWINFER_ASSIGN_OR_RETURN(config::TableReader table, config::TableReader::open_file(path));
  GatewayConfig gateway{config::read_node_keys(table, identity::Role::kHospital)};
  read_spool_keys(table, gateway.spool);
  read_tombstone_key(table, path, gateway.spool);
  gateway.spool.running_limit_bytes = gateway.node.memory_limit_bytes / 2;
  gateway.http.max_result_bytes = gateway.node.memory_limit_bytes / 4;
  gateway.spool.gateway_name = gateway.node.identity.name;
  if (table.has_key("default_model")) {
    gateway.default_model = table.read_name("default_model");
  }
  if (table.has_key("access_log_file")) {
    gateway.service.access_log_file = table.read_path("access_log_file");
    gateway.service.is_access_log_in_data_directory =
        is_in_directory(gateway.service.access_log_file, gateway.spool.data_directory);
  }
  table.read_number("canary_fraction", gateway.canary_fraction, 0, 1);
  read_pinned_versions(table.read_table("pinned_versions"), gateway.client);
  table.read_seconds("live_timeout_s", gateway.service.live_timeout);
  table.read_seconds("backfill_timeout_s", gateway.service.backfill_timeout);
  table.read_seconds("drain_timeout_s", gateway.drain_timeout);
  gateway.service.decoder_process_count =
      std::min(get_available_core_count(), kMaxDefaultDecoderCount) + kReservedDecoderCount;
  table.read_integer("decoder_process_count", gateway.service.decoder_process_count, 1, 256);

  gateway.dicom = read_dicom_config(table, gateway.default_model);
  gateway.service.site_filter = gateway.dicom.filter;
  gateway.service.findings = gateway.dicom.findings;
  gateway.service.filtered_model_names = gateway.dicom.model_names;
  read_http_keys(table.read_table("http"), gateway);
  gateway.http.address = gateway.node.listen_address;
  if (!is_loopback_host(gateway.http.address.host) && !gateway.http.tls_credentials) {
    table.report_error("listen_address",
                       "an address other than loopback needs TLS and authentication: set http.certificate, "
                       "http.private_key, and http.token_file or http.client_ca_certificate");
  }
  if (!gateway.http.tls_credentials && gateway.http.tokens.empty() && !config::is_local_cluster(gateway.node.cluster)) {
    table.report_error("listen_address",
                       "every local user could read every result: set http.token_file, which only a cluster with "
                       "all servers on loopback may omit");
  }
  TWINFER_RETURN_IF_ERROR(table.finish_reading());
  return gateway;
}

Status check_tls_files(const GatewayConfig& config) {
  TWINFER_RETURN_IF_ERROR(create_tls_layer(config.dicom.tls, NET_ACCEPTOR));
  TWINFER_RETURN_IF_ERROR(create_tls_layers(config.dicom));
  TWINFER_RETURN_IF_ERROR(
      transport::load_https_context(config.http.tls_credentials, config.http.client_ca_certificate));
  return {};
}

}  // namespace twinfer::gateway
