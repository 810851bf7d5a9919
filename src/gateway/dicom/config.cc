#include "gateway/dicom/config.h"

#include <absl/strings/ascii.h>

#include "config/table_reader.h"
#include "gateway/dicom/approved_descriptions.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kMaxAeTitleLength = 16;
constexpr size_t kMaxModelCount = 16;

std::set<std::string> read_ae_titles(config::TableReader& table, std::string_view key) {
  std::set<std::string> titles;
  for (const std::string& title : table.read_strings(key)) {
    titles.insert(check_ae_title(table, key, title));
  }
  return titles;
}

void read_filter_values(config::TableReader& table, std::string_view key, std::optional<imaging::TermSet>& values) {
  if (table.has_key(key)) {
    values.emplace();
    for (const std::string& value : table.read_strings(key)) {
      values->insert(absl::AsciiStrToUpper(absl::StripAsciiWhitespace(value)));
    }
  }
}

std::vector<std::string> read_model_names(config::TableReader& table, const std::string& default_model) {
  if (!table.has_key("models")) {
    const std::string name = table.has_key("model") ? table.read_name("model") : default_model;
    return std::vector(name.empty() ? 0 : 1, name);
  }
  std::vector<std::string> names = table.read_strings("models");
  if (table.has_key("model") || names.empty() || names.size() > kMaxModelCount ||
      std::set(names.begin(), names.end()).size() != names.size()) {
    table.report_error("models", fmt::format("expected 1 to {} distinct names, and no dicom.model", kMaxModelCount));
  }
  for (const std::string& name : names) {
    if (const Status status = model::validate_model_name(name); !status.is_ok()) {
      table.report_error("models", status.get_error().message);
    }
  }
  return names;
}

void read_sender_addresses(config::TableReader& table, DicomConfig& dicom) {
  if (!table.has_key("sender_addresses")) {
    return;
  }
  for (const std::string& text : table.read_strings("sender_addresses")) {
    dicom.sender_addresses.push_back(
        table.get_value_or_report("sender_addresses", transport::IpNetwork::parse_text(text)));
  }
  if (dicom.sender_addresses.empty()) {
    table.report_error("sender_addresses", "expected at least one IP address or network");
  }
}

void read_listener_keys(config::TableReader& table, DicomConfig& dicom) {
  dicom.listen_address = table.read_address("listen_address");
  dicom.calling_ae_titles = read_ae_titles(table, "calling_ae_titles");
  for (const auto& [key, titles] :
       {std::pair("urgent_ae_titles", &dicom.urgent_ae_titles), {"backfill_ae_titles", &dicom.backfill_ae_titles}}) {
    if (table.has_key(key)) {
      *titles = read_ae_titles(table, key);
      dicom.calling_ae_titles.insert(titles->begin(), titles->end());
    }
  }
  for (const std::string& title : dicom.urgent_ae_titles) {
    if (dicom.backfill_ae_titles.contains(title)) {
      table.report_error("urgent_ae_titles", fmt::format("'{}' is also in dicom.backfill_ae_titles", title));
    }
  }
  if (dicom.calling_ae_titles.empty()) {
    table.report_error("calling_ae_titles", "expected the AE title of at least one sender");
  }
  read_sender_addresses(table, dicom);
  table.read_integer("max_association_count", dicom.max_association_count, 1, 512);
  table.read_mebibytes("max_buffered_mib", dicom.max_buffered_bytes);
  dicom.tls = read_tls_files(table, "client_ca_certificate");
  if (dicom.tls.is_enabled() && !dicom.tls.credentials) {
    table.report_error("client_ca_certificate", "TLS needs dicom.certificate and dicom.private_key");
  }
  if (dicom.model_names.empty()) {
    table.report_error("listen_address", "DICOM needs dicom.model or default_model");
  }
}

}  // namespace

bool is_valid_ae_title(std::string_view title) {
  const auto is_allowed = [](char character) { return absl::ascii_isprint(character) && character != '\\'; };
  return !title.empty() && title.size() <= kMaxAeTitleLength && std::ranges::all_of(title, is_allowed);
}

std::string check_ae_title(config::TableReader& table, std::string_view key, std::string title) {
  absl::StripAsciiWhitespace(&title);
  if (!is_valid_ae_title(title)) {
    table.report_error(key, "expected an AE title of 1 to 16 printable ASCII characters other than a backslash");
  }
  return title;
}

DicomTlsFiles read_tls_files(config::TableReader& table, std::string_view ca_key) {
  DicomTlsFiles files;
  if (table.has_key("certificate") || table.has_key("private_key")) {
    files.credentials = table.read_credential_files();
  }
  if (table.has_key(ca_key)) {
    files.peer_ca_certificate = table.read_path(ca_key);
  }
  return files;
}

DicomConfig read_dicom_config(config::TableReader& root_table, const std::string& default_model) {
  config::TableReader table = root_table.read_table("dicom");
  DicomConfig dicom = {.model_names = read_model_names(table, default_model)};
  if (table.has_key("ae_title")) {
    dicom.ae_title = check_ae_title(table, "ae_title", table.read_string("ae_title"));
  }
  if (table.has_key("listen_address") || table.has_key("calling_ae_titles")) {
    read_listener_keys(table, dicom);
  }
  read_filter_values(table, "modalities", dicom.filter.modalities);
  read_filter_values(table, "body_parts", dicom.filter.body_parts);
  read_filter_values(table, "views", dicom.filter.views);
  dicom.filter.approved_views = read_approved_views(table);
  table.read_boolean("allow_cleartext", dicom.allows_cleartext);
  table.read_boolean("allow_no_reports", dicom.allows_no_reports);
  read_destination_keys(root_table, table, dicom);
  return dicom;
}

}  // namespace twinfer::gateway
