#include "cli/load/load_run.h"

#include <set>

namespace twinfer::cli {
namespace {

const client::ClientOptions kClientOptions;

}  // namespace

LoadRun::LoadRun(HospitalRuntime& runtime, LoadModels& models, std::vector<ScheduledRequest> requests,
                 Duration deadline, std::vector<LoadGateway> gateways)
    : runtime_(runtime), models_(models), deadline_(deadline), gateways_(std::move(gateways)) {
  records_.reserve(requests.size());
  for (ScheduledRequest& request : requests) {
    records_.push_back({.scheduled = std::move(request)});
  }
}

Status LoadRun::connect_clients(const std::vector<identity::CredentialFiles>& credentials) {
  std::map<size_t, client::Client*> clients_by_credentials;
  std::set<std::pair<uint32_t, std::string>> queries;
  for (const RequestRecord& record : records_) {
    const size_t credentials_index = record.scheduled.hospital % credentials.size();
    client::Client*& client = clients_by_credentials[credentials_index];
    if (client == nullptr) {
      TWINFER_ASSIGN_OR_RETURN(client, runtime_.add_client(credentials[credentials_index], kClientOptions));
    }
    clients_[record.scheduled.hospital] = client;
    queries.emplace(record.scheduled.hospital, record.scheduled.model);
  }

  // An unavailable cluster is what a run may set out to measure, so it only delays the start.
  Status status;
  size_t open_query_count = queries.size();
  for (const auto& [hospital, model_name] : queries) {
    clients_[hospital]->resolve_model(model_name, std::nullopt, [&](const client::VersionResult& version) {
      const Result<const LoadModel*> model = version.is_ok() ? models_.find_model(**version) : version.get_error();
      if (!model.is_ok() && model.get_error().code != ErrorCode::kUnavailable) {
        status = model.get_error();
      }
      if (--open_query_count == 0) {
        runtime_.get_loop().request_stop();
      }
    });
  }
  if (!queries.empty()) {
    runtime_.get_loop().run_until_stopped();
  }
  return status;
}

std::vector<RequestRecord> LoadRun::run_requests() {
  if (!records_.empty()) {
    progress_.emplace(records_.size());
    start_time_ = runtime_.get_loop().get_time();
    submit_due_requests();
    runtime_.get_loop().run_until_stopped();
    progress_.reset();
  }
  return std::move(records_);
}

void LoadRun::stop_arrivals() {
  records_.erase(records_.begin() + ptrdiff_t(submitted_count_), records_.end());
  if (finished_count_ == records_.size()) {
    runtime_.get_loop().request_stop();
  }
}

void LoadRun::submit_due_requests() {
  SystemEventLoop& loop = runtime_.get_loop();
  for (; submitted_count_ < records_.size(); ++submitted_count_) {
    RequestRecord& record = records_[submitted_count_];
    if (const double delay_s = record.scheduled.time_s - get_elapsed_s(); delay_s > 0) {
      loop.post_after(from_seconds(delay_s), [this] { submit_due_requests(); });
      return;
    }
    record.scheduled_time = start_time_ + from_seconds(record.scheduled.time_s);
    record.submission_time_s = get_elapsed_s();
    clients_[record.scheduled.hospital]->resolve_model(
        record.scheduled.model, std::nullopt,
        [this, &record](const client::VersionResult& version) { submit_request(record, version); });
  }
  loop.post_after(deadline_ + kClientOptions.completion_timeout + 2 * client::ModelResolver::kResolveTimeout,
                  [this] { stop_after_extension(Duration::zero()); });
}

void LoadRun::stop_after_extension(Duration elapsed_extension) {
  Duration extension{};
  for (const auto& [hospital, client] : clients_) {
    extension = std::max(extension, client->get_timeout_extension());
  }
  if (extension <= elapsed_extension) {
    runtime_.get_loop().request_stop();
    return;
  }
  runtime_.get_loop().post_after(extension - elapsed_extension, [this, extension] { stop_after_extension(extension); });
}

void LoadRun::submit_request(RequestRecord& record, const client::VersionResult& version) {
  const Result<const LoadModel*> model = version.is_ok() ? models_.find_model(**version) : version.get_error();
  if (!model.is_ok()) {
    const bool is_refused = model.get_error().code == ErrorCode::kUnavailable;
    finish_request(record, {.request_id = RequestId::generate(get_system_random()),
                            .status = is_refused ? client::RequestStatus::kRefused : client::RequestStatus::kFailed,
                            .result = model.get_error()});
    return;
  }
  record.model = *model;
  const Duration timeout = deadline_ - from_seconds(get_elapsed_s() - record.scheduled.time_s);
  record.uses_gateway = record.scheduled.hospital < gateways_.size();
  if (record.uses_gateway) {
    uploads_[&record] = std::jthread([this, &record, version_id = (*version)->id, timeout] {
      client::Response response = upload_scan(gateways_[record.scheduled.hospital], *record.model, version_id,
                                              record.scheduled.scan_index, timeout);
      runtime_.get_loop().post([this, &record, response = std::move(response)]() mutable {
        uploads_.erase(&record);
        finish_request(record, std::move(response));
      });
    });
    return;
  }
  clients_[record.scheduled.hospital]->submit_request(
      {.version = *version, .input = record.model->create_input(record.scheduled.scan_index), .deadline = timeout},
      [this, &record](client::Response response) { finish_request(record, std::move(response)); });
}

void LoadRun::finish_request(RequestRecord& record, client::Response response) {
  TWINFER_CHECK(!record.response);
  record.completion_time_s = get_elapsed_s();
  record.response = std::move(response);
  error_count_ += record.has_succeeded() ? 0 : 1;
  ++finished_count_;
  if (progress_) {
    progress_->show_progress(finished_count_, error_count_);
  }
  if (finished_count_ == records_.size()) {
    runtime_.get_loop().request_stop();
  }
}

}  // namespace twinfer::cli
