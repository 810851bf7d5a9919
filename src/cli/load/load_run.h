// The timed part of `twinfer load`: submits each request at its scheduled time, whatever became of earlier ones.
#pragma once

#include <map>
#include <thread>
#include <vector>

#include "cli/hospital_runtime.h"
#include "cli/load/gateway_upload.h"
#include "cli/load/load_report.h"
#include "cli/progress_bar.h"

namespace twinfer::cli {

class LoadRun {
 public:
  // `requests` is sorted by time. Hospital h submits through gateways[h], if there is one.
  LoadRun(HospitalRuntime& runtime, LoadModels& models, std::vector<ScheduledRequest> requests, Duration deadline,
          std::vector<LoadGateway> gateways);

  // Creates the clients and resolves their models, before the clock starts. Hospital h uses
  // credentials[h % credentials.size()].
  Status connect_clients(const std::vector<identity::CredentialFiles>& credentials);
  // Returns when every request is answered, or when the clients' timeouts have all passed.
  std::vector<RequestRecord> run_requests();
  // These run on the loop, within run_requests(). The first omits the requests that are not yet submitted.
  void stop_arrivals();
  double get_elapsed_s() const { return to_seconds(runtime_.get_loop().get_time() - start_time_); }

 private:
  void submit_due_requests();
  // Stops the loop once the clients' timeouts for slow models and slow links have also passed.
  void stop_after_extension(Duration elapsed_extension);
  void submit_request(RequestRecord& record, const client::VersionResult& version);
  void finish_request(RequestRecord& record, client::Response response);

  HospitalRuntime& runtime_;
  LoadModels& models_;
  const Duration deadline_;
  const std::vector<LoadGateway> gateways_;
  std::vector<RequestRecord> records_;
  std::map<uint32_t, client::Client*> clients_;  // By hospital.
  TimePoint start_time_;
  size_t submitted_count_ = 0;
  size_t finished_count_ = 0;
  size_t error_count_ = 0;
  std::optional<ProgressBar> progress_;
  std::map<const RequestRecord*, std::jthread> uploads_;  // Each blocks until its request has ended.
};

}  // namespace twinfer::cli
