// The [dicom] table of the gateway's node file. See docs/dicom.md.
#pragma once

#include <optional>
#include <set>

#include "config/endpoint.h"
#include "gateway/core/request.h"
#include "identity/credentials.h"
#include "imaging/eligibility.h"

namespace twinfer::config {
class TableReader;
}

namespace twinfer::gateway {

struct DicomTlsFiles {
  std::optional<identity::CredentialFiles> credentials;
  std::filesystem::path peer_ca_certificate;  // If set, the peer must present a certificate from this CA.

  bool is_enabled() const { return credentials || !peer_ca_certificate.empty(); }
};

struct DicomPeer {
  config::Address address;
  std::string ae_title;
  DicomTlsFiles tls;
};

struct ReportDestination : DicomPeer {
  std::optional<DicomPeer> query_peer;  // [dicom.query], for a site whose reports pass a router.
  // A report raises an alert once the PACS has not confirmed its image for this time.
  Duration unverified_alert_delay = std::chrono::hours(1);
  // Each request is compared with the PACS this often until it expires. A shorter interval finds a late correction
  // sooner, for two more queries per request and interval.
  Duration recheck_interval = std::chrono::hours(24);
  size_t max_association_count = 16;
  OverlayPolicy overlay_policy = OverlayPolicy::kWithFindings;
};

struct DicomConfig {
  std::vector<std::string> model_names;  // Each gets every image. Empty: no DICOM instance is accepted.
  std::string ae_title = "TWINFER";
  std::optional<config::Address> listen_address;
  std::set<std::string> calling_ae_titles;
  std::set<std::string> urgent_ae_titles;
  std::set<std::string> backfill_ae_titles;
  size_t max_association_count = 64;
  size_t max_buffered_bytes = size_t{1} << 30;  // Of all instances that are being received.
  DicomTlsFiles tls;
  imaging::SiteFilter filter;
  std::optional<ReportDestination> report_destination;
  // The operator's consent to what check_deployment() would refuse.
  bool allows_cleartext = false;
  bool allows_no_reports = false;

  Priority get_priority(const std::string& calling_ae_title) const {
    return backfill_ae_titles.contains(calling_ae_title) ? Priority::kBackfill
           : urgent_ae_titles.contains(calling_ae_title) ? Priority::kUrgent
                                                         : Priority::kLive;
  }
};

// Reports errors to `table`.
DicomConfig read_dicom_config(config::TableReader table, const std::string& default_model);

}  // namespace twinfer::gateway
