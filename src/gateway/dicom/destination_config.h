// Where a gateway sends results: [dicom.reports], [[dicom.destinations]] and [hl7]. See docs/reference/dicom.md and
// docs/reference/hl7.md.
#pragma once

#include <optional>
#include <set>

#include "config/endpoint.h"
#include "gateway/rendering/hl7_message.h"
#include "identity/credentials.h"

namespace twinfer::gateway {

struct DicomTlsFiles {
  std::optional<identity::CredentialFiles> credentials;
  std::filesystem::path peer_ca_certificate;  // If set, the peer must present a certificate from this CA.

  bool is_enabled() const { return credentials || !peer_ca_certificate.empty(); }
};

struct Peer {
  std::string table_name;  // Such as "dicom.reports".
  config::Address address;
  std::string ae_title;  // Empty for an HL7 receiver.
  DicomTlsFiles tls;

  std::string to_string() const {
    return fmt::format("{} at {}", ae_title.empty() ? "the HL7 receiver" : ae_title, address.to_string());
  }
};

enum class DestinationKind : uint8_t {
  kImageInstances,  // A report and an overlay for each image.
  kHl7Messages
};

struct Destination : Peer {
  std::string name;  // Of its queue in the spool.
  DestinationKind kind = DestinationKind::kImageInstances;
  // Absent: every one.
  std::optional<std::set<std::string>> calling_ae_titles;
  std::optional<std::set<std::string>> model_names;
  size_t max_connection_count = 1;
  // Otherwise a backlog also opens further connections, which a peer that serves only one would leave unanswered.
  bool adds_connections_only_on_stall = false;

  // With kImageInstances.
  bool takes_reports = true;
  OverlayPolicy overlay_policy = OverlayPolicy::kNever;
  // With kHl7Messages.
  Hl7Parties hl7_parties;
};

// The archive that confirms each image and its patient for every destination.
struct SourcePacs {
  Peer report_peer;                // [dicom.reports].
  std::optional<Peer> query_peer;  // [dicom.query], for a site whose reports pass a router.
  // A report raises an alert once the PACS has not confirmed its image for this time.
  Duration unverified_alert_delay = std::chrono::hours(1);
  // Each request is compared with the PACS this often until it expires. A shorter interval finds a late correction
  // sooner, for two more queries per request and interval.
  Duration recheck_interval = std::chrono::hours(24);

  const Peer& get_query_peer() const { return query_peer ? *query_peer : report_peer; }
};

}  // namespace twinfer::gateway
