// What differs between the kinds of destination: the connection, and the messages for a result. ReportSender has the
// rest.
#pragma once

#include "gateway/core/access_log.h"
#include "gateway/core/outcome_counter.h"
#include "gateway/core/statistics.h"
#include "gateway/delivery/pacs_client.h"
#include "gateway/delivery/preview_cache.h"
#include "gateway/spool/report_queue.h"

namespace twinfer::gateway {

class ImageVerifier;

// Shared by all destinations.
struct DeliveryContext {
  const DicomConfig& config;  // Has a source PACS.
  const TlsLayers tls_layers;
  SpoolDatabase& database;
  ImageVerifier& verifier;
  ReportQueue& queue;
  StatisticsRecorder& statistics;
  const AccessLog& access_log;
  OutcomeCounter overlay_attempts;
  AssociationOpener open_pacs_association;
  PreviewCache& previews;
  prometheus::Counter& late_refusals;
  // See MllpClient.
  std::shared_ptr<std::atomic<bool>> receiver_answers_each_commit = std::make_shared<std::atomic<bool>>();
};

// One attempt, after the source PACS has confirmed the image.
struct ConfirmedReport {
  const LeasedReport& report;
  const imaging::DicomAttributes& image;
  DcmDataset* study;  // The PACS's match. Null if the report skips the query.
  std::chrono::seconds response_timeout;
};

// One worker's connections. Used by one thread, except for cancel_transfers().
class DestinationClient {
 public:
  // The references outlive it.
  DestinationClient(DeliveryContext& context, const Destination& destination);
  virtual ~DestinationClient() = default;

  // Opens its association for queries on demand.
  PacsClient& get_pacs_client() { return pacs_client_; }

  // These four refer to the destination. The last two also end the association for queries.
  virtual bool is_open() const { return pacs_client_.is_open(); }
  virtual Status open_connection() { return pacs_client_.open_association(); }
  virtual void close_connection() { pacs_client_.release_association(); }
  virtual void cancel_transfers() { pacs_client_.cancel_transfers(); }
  // Frees the destination while the worker cannot query the PACS. is_open() stays true.
  virtual void suspend_connection() {}
  // Whether the connection must be closed before the next report.
  virtual bool has_connection_expired() const { return false; }

  // True once the destination has confirmed everything. False if the attempt has ended without a verdict: the report
  // was withdrawn, held, taken over or postponed. An error is a refusal.
  virtual Result<bool> send_result(const ConfirmedReport& confirmed) = 0;

 protected:
  // `action` is send_report before a transmission, since a timeout or a crash can lose its response, and deliver_report
  // after its confirmation.
  void record_access(std::string_view action, std::vector<RequestId> request_ids) const;

  DeliveryContext& context_;
  const Destination& destination_;
  PacsClient pacs_client_;
};

// Gives `instance` the PACS's updates of the patient, and the image's order.
Status adapt_instance(const ConfirmedReport& confirmed, DcmDataset& instance);

// After an error the report's lease expires, and the report is claimed again. Returns whether there is none.
bool check_queue_status(const Status& status);

std::unique_ptr<DestinationClient> create_instance_client(DeliveryContext& context, const Destination& destination);

}  // namespace twinfer::gateway
