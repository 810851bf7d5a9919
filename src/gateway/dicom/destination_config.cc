#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "config/table_reader.h"
#include "gateway/dicom/config.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kMaxDestinationCount = 8;

Peer read_peer(config::TableReader& table, const std::string& table_name, bool has_ae_title = true) {
  Peer peer = {table_name, table.read_address("address"),
               has_ae_title ? check_ae_title(table, "ae_title", table.read_string("ae_title")) : "",
               read_tls_files(table, "ca_certificate")};
  if (peer.tls.is_enabled() && peer.tls.peer_ca_certificate.empty()) {
    table.report_error("certificate", fmt::format("TLS needs {}.ca_certificate, to verify the peer", table_name));
  }
  if (has_ae_title && peer.address.host.find(':') != std::string::npos) {
    table.report_error("address", "expected an IPv4 address or a host name");
  }
  return peer;
}

// Absent without `key`. A misspelt value would silently cost a destination its results.
std::optional<std::set<std::string>> read_subset(config::TableReader& table, std::string_view key,
                                                 const std::set<std::string>& known_values, const char* known_name) {
  if (!table.has_key(key)) {
    return std::nullopt;
  }
  const std::vector<std::string> values = table.read_strings(key);
  for (const std::string& value : values) {
    if (!known_values.contains(value)) {
      table.report_error(key, fmt::format("'{}' is not among {}", value, known_name));
    }
  }
  return std::set(values.begin(), values.end());
}

void read_route_keys(config::TableReader& table, const DicomConfig& dicom, Destination& destination) {
  destination.calling_ae_titles =
      read_subset(table, "calling_ae_titles", dicom.calling_ae_titles, "the senders of [dicom]");
  destination.model_names =
      read_subset(table, "models", {dicom.model_names.begin(), dicom.model_names.end()}, "the models of [dicom]");
}

// `destination` has its peer, its name and its default for max_association_count.
void add_dicom_destination(config::TableReader& table, Destination destination, DicomConfig& dicom) {
  read_route_keys(table, dicom, destination);
  table.read_integer("max_association_count", destination.max_connection_count, 1, 64);
  const auto outputs = read_subset(table, "outputs", {"report", "overlay"}, "report and overlay");
  destination.takes_reports = !outputs || outputs->contains("report");
  destination.overlay_policy = !outputs                       ? OverlayPolicy::kWithFindings
                               : outputs->contains("overlay") ? OverlayPolicy::kAlways
                                                              : OverlayPolicy::kNever;
  if (bool has_overlays = false; table.has_key("overlays")) {
    table.read_boolean("overlays", has_overlays);
    destination.overlay_policy = has_overlays ? OverlayPolicy::kAlways : OverlayPolicy::kNever;
    if (outputs) {
      table.report_error("overlays", "expected either this key or outputs");
    }
  }
  if (destination.takes_reports || destination.overlay_policy != OverlayPolicy::kNever) {
    dicom.destinations.push_back(std::move(destination));
  }
}

void read_report_table(config::TableReader table, DicomConfig& dicom) {
  SourcePacs& pacs = dicom.source_pacs.emplace(SourcePacs{read_peer(table, "dicom.reports")});
  table.read_seconds("unverified_alert_delay_s", pacs.unverified_alert_delay);
  table.read_seconds("recheck_interval_s", pacs.recheck_interval);
  Destination destination = {pacs.report_peer, std::string(kPacsDestination)};
  destination.max_connection_count = 16;
  add_dicom_destination(table, std::move(destination), dicom);
}

void read_destination_tables(std::vector<config::TableReader> tables, DicomConfig& dicom) {
  std::set<std::string> names = {std::string(kPacsDestination), std::string(kHl7Destination)};
  for (size_t index = 0; index < tables.size(); ++index) {
    config::TableReader& table = tables[index];
    Destination destination = {read_peer(table, fmt::format("dicom.destinations[{}]", index)), table.read_name("name")};
    if (!names.insert(destination.name).second || index >= kMaxDestinationCount) {
      table.report_error("name",
                         fmt::format("expected at most {} destinations with distinct names other than {} and hl7",
                                     kMaxDestinationCount, kPacsDestination));
    }
    destination.max_connection_count = 4;
    add_dicom_destination(table, std::move(destination), dicom);
  }
}

// HL7's type HD. Its second and third component are both present or both absent.
bool is_hierarchic_designator(const std::string& text) {
  std::vector<std::string> parts = absl::StrSplit(text, '^');
  const size_t part_count = parts.size();
  parts.resize(3);
  return part_count <= 3 && parts[1].empty() == parts[2].empty() && parts[0].size() <= 20 && parts[1].size() <= 199 &&
         parts[2].size() <= 6;
}

void read_hl7_table(config::TableReader table, DicomConfig& dicom) {
  Destination destination = {read_peer(table, "hl7", /*has_ae_title=*/false), std::string(kHl7Destination),
                             DestinationKind::kHl7Messages};
  read_route_keys(table, dicom, destination);
  destination.max_connection_count = 4;
  destination.adds_connections_only_on_stall = !table.has_key("max_connection_count");
  table.read_integer("max_connection_count", destination.max_connection_count, 1, 64);
  Hl7Parties& parties = destination.hl7_parties;
  for (const auto& [key, name] : {std::pair("sending_application", &parties.sending_application),
                                  {"sending_facility", &parties.sending_facility},
                                  {"receiving_application", &parties.receiving_application},
                                  {"receiving_facility", &parties.receiving_facility}}) {
    *name = table.has_key(key) ? table.read_string(key) : *name;
    if (!is_hierarchic_designator(*name)) {
      table.report_error(key,
                         "expected NAME or NAME^UNIVERSAL_ID^TYPE, with at most 20 bytes for the name, 199 for the ID "
                         "and 6 for the type");
    }
  }
  dicom.destinations.push_back(std::move(destination));
}

FindingOptions read_finding_table(config::TableReader table) {
  FindingOptions options;
  if (table.has_key("priority")) {
    constexpr std::array<std::string_view, 3> kNames = {"routine", "asap", "stat"};
    const auto* name = std::ranges::find(kNames, table.read_string("priority"));
    if (name == kNames.end()) {
      table.report_error("priority", "expected stat, asap or routine");
    } else {
      options.priority = WorklistPriority(name - kNames.begin());
    }
  }
  if (table.has_key("code") || table.has_key("coding_scheme")) {
    options.code = table.read_string("code");
    options.coding_scheme = table.read_string("coding_scheme");
  }
  if (table.has_key("threshold")) {
    table.read_number("threshold", options.threshold.emplace(), -1e9, 1e9);
  }
  return options;
}

void read_finding_tables(config::TableReader table, DicomConfig& dicom) {
  for (const std::string& model_name : table.get_keys()) {
    if (!dicom.model_names.empty() && std::ranges::count(dicom.model_names, model_name) == 0) {
      table.report_error(model_name, "expected one of the models of [dicom]");
    }
    config::TableReader model_table = table.read_table(model_name);
    for (const std::string& label : model_table.get_keys()) {
      dicom.findings[model_name][label] = read_finding_table(model_table.read_table(label));
    }
  }
}

}  // namespace

void read_destination_keys(config::TableReader& root_table, config::TableReader& table, DicomConfig& dicom) {
  const auto require_source_pacs = [&](config::TableReader& parent, std::string_view key) {
    if (parent.has_key(key) && !dicom.source_pacs) {
      parent.report_error(key, "the PACS confirms each image before its result leaves, so this needs dicom.reports");
    }
  };
  if (table.has_key("reports")) {
    read_report_table(table.read_table("reports"), dicom);
  }
  if (table.has_key("query")) {
    config::TableReader query_table = table.read_table("query");
    Peer peer = read_peer(query_table, "dicom.query");
    if (dicom.source_pacs) {
      dicom.source_pacs->query_peer = std::move(peer);
    }
  }
  read_destination_tables(table.read_tables("destinations"), dicom);
  if (root_table.has_key("hl7")) {
    read_hl7_table(root_table.read_table("hl7"), dicom);
  }
  read_finding_tables(root_table.read_table("findings"), dicom);
  require_source_pacs(table, "query");
  require_source_pacs(table, "destinations");
  require_source_pacs(root_table, "hl7");
}

std::vector<const Peer*> DicomConfig::list_peers() const {
  std::vector<const Peer*> peers;
  if (source_pacs) {
    peers.push_back(&source_pacs->report_peer);
    if (source_pacs->query_peer) {
      peers.push_back(&*source_pacs->query_peer);
    }
  }
  for (const Destination& destination : destinations) {
    if (std::ranges::count(peers, destination.table_name, &Peer::table_name) == 0) {
      peers.push_back(&destination);
    }
  }
  return peers;
}

}  // namespace twinfer::gateway
