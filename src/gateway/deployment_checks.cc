#include "gateway/deployment_checks.h"

#include <fmt/chrono.h>
#include <prometheus/gauge.h>

#include "gateway/delivery/pacs_query.h"
#include "gateway/rendering/instance_header.h"
#include "imaging/dicom/dataset.h"

namespace twinfer::gateway {

Status check_dicom_keys(const DicomConfig& dicom) {
  const auto& reports = dicom.report_destination;
  const auto check_cleartext = [&](const char* key, const config::Address& address, const DicomTlsFiles& tls,
                                   const char* tls_keys) -> Status {
    if (tls.is_enabled() || dicom.allows_cleartext || is_loopback_host(address.host)) {
      return {};
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "{} = {} carries patient data in cleartext: turn on TLS with {}, or set dicom.allow_cleartext = "
                      "true on a trusted network",
                      key, address.to_string(), tls_keys);
  };
  if (dicom.listen_address) {
    TWINFER_RETURN_IF_ERROR(check_cleartext("dicom.listen_address", *dicom.listen_address, dicom.tls,
                                            "dicom.certificate and dicom.private_key"));
  }
  if (reports && reports->query_peer) {
    TWINFER_RETURN_IF_ERROR(check_cleartext("dicom.query.address", reports->query_peer->address,
                                            reports->query_peer->tls, "dicom.query.ca_certificate"));
  }
  if (reports) {
    return check_cleartext("dicom.reports.address", reports->address, reports->tls, "dicom.reports.ca_certificate");
  }
  if (dicom.listen_address && !dicom.allows_no_reports) {
    return Error{ErrorCode::kInvalidArgument,
                 "dicom.listen_address is set without dicom.reports, so a C-STORE gets Success and its result reaches "
                 "no PACS: set dicom.reports, or dicom.allow_no_reports = true"};
  }
  return {};
}

Result<InterfaceCertificates> InterfaceCertificates::load_files(const GatewayConfig& config) {
  std::map<std::string, DicomTlsFiles> tables = {
      {"http", {config.http.tls_credentials, config.http.client_ca_certificate}}, {"dicom", config.dicom.tls}};
  if (const auto& destination = config.dicom.report_destination) {
    tables["dicom.reports"] = destination->tls;
    if (destination->query_peer) {
      tables["dicom.query"] = destination->query_peer->tls;
    }
  }
  InterfaceCertificates certificates;
  for (const auto& [table, files] : tables) {
    if (files.credentials) {
      TWINFER_ASSIGN_OR_RETURN(const auto chain,
                               identity::load_pem_file(files.credentials->certificate, identity::parse_certificates));
      certificates.expiry_times_[table + ".certificate"] = identity::get_expiry_time(chain);
    }
    if (!files.peer_ca_certificate.empty()) {
      TWINFER_ASSIGN_OR_RETURN(const auto authorities,
                               identity::load_pem_file(files.peer_ca_certificate, identity::parse_certificates));
      // During a replacement the file holds the old CA and the new one.
      auto& expiry_time =
          certificates
              .expiry_times_[table + (table.starts_with("dicom.") ? ".ca_certificate" : ".client_ca_certificate")];
      for (const identity::Certificate& authority : authorities) {
        expiry_time = std::max(expiry_time, identity::get_expiry_time(authority));
      }
    }
  }
  return certificates;
}

void InterfaceCertificates::export_metrics(prometheus::Registry& metrics) const {
  auto& family = prometheus::BuildGauge()
                     .Name("twinfer_gateway_certificate_expiry_timestamp_seconds")
                     .Help("When a certificate of the HTTP or DICOM interface expires")
                     .Register(metrics);
  for (const auto& [key, expiry_time] : expiry_times_) {
    family.Add({{"key", key}}).Set(double(expiry_time.time_since_epoch().count()));
  }
}

Status InterfaceCertificates::check_validity(WallTime now, std::string_view key_prefix) const {
  for (const auto& [key, expiry_time] : expiry_times_) {
    if (key.starts_with(key_prefix) && expiry_time < std::chrono::floor<std::chrono::seconds>(now)) {
      return make_error(ErrorCode::kInvalidArgument, "{} expired at {:%F %T} UTC: renew it, and restart the gateway",
                        key, fmt::gmtime(std::time_t{expiry_time.time_since_epoch().count()}));
    }
  }
  return {};
}

Status check_deployment(const GatewayConfig& config) {
  TWINFER_ASSIGN_OR_RETURN(const auto certificates, InterfaceCertificates::load_files(config));
  TWINFER_RETURN_IF_ERROR(certificates.check_validity(get_wall_time()));
  return check_dicom_keys(config.dicom);
}

Status check_query_access(const DicomConfig& dicom) {
  if (!dicom.report_destination) {
    return {};
  }
  TWINFER_RETURN_IF_ERROR(imaging::initialize_dcmtk());
  TWINFER_ASSIGN_OR_RETURN(const PacsTlsLayers tls_layers, create_pacs_tls_layers(*dicom.report_destination));
  PacsClient client(dicom, tls_layers);
  const auto send_queries = [&]() -> Status {
    constexpr std::chrono::seconds kTimeout(30);
    const std::string uid = derive_uid("query check", "");  // Of no study.
    TWINFER_RETURN_IF_ERROR(client.open_association());
    TWINFER_RETURN_IF_ERROR(query_pacs(client, "STUDY", {{DCM_StudyInstanceUID, uid}}, kTimeout));
    TWINFER_RETURN_IF_ERROR(has_instance(client, {uid, uid, uid}, kTimeout));
    return {};
  };
  const Status status = send_queries();
  client.release_association();
  if (!status.is_ok()) {
    return make_error(
        ErrorCode::kUnavailable,
        "no report can leave until the PACS answers queries: {}; allow the AE title {} Study Root C-FIND, "
        "or set [dicom.query]",
        status.get_error().message, dicom.ae_title);
  }
  return {};
}

}  // namespace twinfer::gateway
