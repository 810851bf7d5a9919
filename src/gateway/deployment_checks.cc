#include "gateway/deployment_checks.h"

#include <fmt/chrono.h>
#include <prometheus/gauge.h>

namespace twinfer::gateway {

Status check_dicom_keys(const DicomConfig& dicom) {
  const auto check_cleartext = [&](const std::string& key, const config::Address& address, const DicomTlsFiles& tls,
                                   const std::string& tls_keys) -> Status {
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
    if (!is_loopback_host(dicom.listen_address->host) && dicom.tls.peer_ca_certificate.empty() &&
        dicom.sender_addresses.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "dicom.listen_address = {} lets any host that knows an AE title correct or withdraw reports: "
                        "set dicom.client_ca_certificate, or list the senders in dicom.sender_addresses",
                        dicom.listen_address->to_string());
    }
  }
  for (const Peer* peer : dicom.list_peers()) {
    TWINFER_RETURN_IF_ERROR(
        check_cleartext(peer->table_name + ".address", peer->address, peer->tls, peer->table_name + ".ca_certificate"));
  }
  if (dicom.listen_address && !dicom.source_pacs && !dicom.allows_no_reports) {
    return Error{ErrorCode::kInvalidArgument,
                 "dicom.listen_address is set without dicom.reports, so a C-STORE gets Success and its result reaches "
                 "no PACS: set dicom.reports, or dicom.allow_no_reports = true"};
  }
  return {};
}

Result<InterfaceCertificates> InterfaceCertificates::load_files(const GatewayConfig& config) {
  std::map<std::string, DicomTlsFiles> tables = {
      {"http", {config.http.tls_credentials, config.http.client_ca_certificate}}, {"dicom", config.dicom.tls}};
  for (const Peer* peer : config.dicom.list_peers()) {
    tables[peer->table_name] = peer->tls;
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
          certificates.expiry_times_[table + (table == "http" || table == "dicom" ? ".client_ca_certificate"
                                                                                  : ".ca_certificate")];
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

}  // namespace twinfer::gateway
