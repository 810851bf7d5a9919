// Stores each ended request's report in the PACS, and retries until the PACS acknowledges it. The spool is the queue,
// so delivery continues after a restart. A report may arrive twice, always with the same SOP instance UID.
#pragma once

#include <condition_variable>
#include <thread>

#include "gateway/dicom/outcome_counter.h"
#include "gateway/dicom/socket_layer.h"
#include "gateway/request_service.h"

class DcmSCU;

namespace twinfer::gateway {

class ReportSender {
 public:
  // Starts the sending thread.
  ReportSender(std::string ae_title, ReportDestination destination, std::shared_ptr<DcmTLSTransportLayer> tls_layer,
               RequestService& service, prometheus::Registry& metrics);
  ~ReportSender();

 private:
  void send_reports(const std::stop_token& stop_token);
  // Returns whether the queue had no more results.
  Result<bool> send_next_reports(const std::stop_token& stop_token);
  Status send_report(const UndeliveredResult& result);
  Status open_association();
  void close_association(bool is_usable);

  const std::string ae_title_;
  const ReportDestination destination_;
  RequestService& service_;
  OutcomeCounter attempts_;
  SocketLayer layer_;
  std::unique_ptr<DcmSCU> association_;
  uint64_t last_sequence_number_ = 0;  // Results up to here were tried in the current pass over the queue.
  bool has_skipped_results_ = false;
  std::jthread thread_;
};

}  // namespace twinfer::gateway
