// The tables [dicom], [hl7] and [findings] of the gateway's node file. See docs/reference/dicom.md.
#pragma once

#include "gateway/dicom/destination_config.h"
#include "imaging/eligibility.h"
#include "transport/ip_network.h"

namespace twinfer::config {
class TableReader;
}

namespace twinfer::gateway {

struct DicomConfig {
  std::vector<std::string> model_names;  // Each gets every image. Empty: no DICOM instance is accepted.
  std::string ae_title = "TWINFER";
  std::optional<config::Address> listen_address;
  std::set<std::string> calling_ae_titles;
  bool accepts_any_calling_title = false;  // Only a study's listener, which takes nothing but the instance it awaits.
  std::vector<transport::IpNetwork> sender_addresses;  // Empty: any.
  std::set<std::string> urgent_ae_titles;
  std::set<std::string> backfill_ae_titles;
  size_t max_association_count = 64;
  size_t max_buffered_bytes = size_t{1} << 30;  // Of all instances that are being received.
  DicomTlsFiles tls;
  imaging::SiteFilter filter;
  std::optional<SourcePacs> source_pacs;
  std::vector<Destination> destinations;  // Empty without a source PACS. Its own come first.
  SiteFindings findings;
  // The operator's consent to what check_deployment() would refuse.
  bool allows_cleartext = false;
  bool allows_no_reports = false;

  // One for each table, of those that the gateway connects to.
  std::vector<const Peer*> list_peers() const;
  Priority get_priority(const std::string& calling_ae_title) const {
    return backfill_ae_titles.contains(calling_ae_title) ? Priority::kBackfill
           : urgent_ae_titles.contains(calling_ae_title) ? Priority::kUrgent
                                                         : Priority::kLive;
  }
};

bool is_valid_ae_title(std::string_view title);

// These report errors to their tables.
DicomConfig read_dicom_config(config::TableReader& root_table, const std::string& default_model);
// The parts of that function. `table` is [dicom], and `dicom` has its senders and models.
void read_destination_keys(config::TableReader& root_table, config::TableReader& table, DicomConfig& dicom);
std::string check_ae_title(config::TableReader& table, std::string_view key, std::string title);
DicomTlsFiles read_tls_files(config::TableReader& table, std::string_view ca_key);

}  // namespace twinfer::gateway
