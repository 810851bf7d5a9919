#include "gateway/delivery/retraction_sender.h"

#include <spdlog/spdlog.h>

namespace twinfer::gateway {
namespace {

constexpr Duration kRetractionPollInterval = std::chrono::seconds(1);
constexpr Duration kMaxRetractionOutageDelay = std::chrono::seconds(15);
constexpr Duration kFirstRetractionTimeout = std::chrono::seconds(10);
constexpr Duration kRetractionRetryTimeout = std::chrono::seconds(30);
constexpr size_t kRetractionBatchSize = 32;

}  // namespace

RetractionSender::RetractionSender(DeliveryContext& context, const Destination& destination)
    : context_(context),
      receiver_(context, destination),
      thread_(std::bind_front(&RetractionSender::run_rounds, this)) {}

void RetractionSender::run_rounds(const std::stop_token& stop_token) {
  const std::stop_callback cancellation(stop_token, [this] { receiver_.cancel_transfers(); });
  std::mutex mutex;
  std::unique_lock lock(mutex);
  for (Duration delay = kRetractionPollInterval; !stop_token.stop_requested();) {
    const Status status = send_due_retractions(stop_token);
    if (!status.is_ok()) {
      spdlog::warn("cannot send retractions: {}", status.get_error().message);
    }
    receiver_.finish_connection();
    delay = status.is_ok() ? kRetractionPollInterval : std::min(2 * delay, kMaxRetractionOutageDelay);
    std::condition_variable_any().wait_for(lock, stop_token, delay, [] { return false; });
  }
}

Status RetractionSender::send_due_retractions(const std::stop_token& stop_token) {
  std::erase_if(backoffs_, [](const auto& entry) {
    return entry.second.retry_time + ReportQueue::kMaxRetryDelay < std::chrono::steady_clock::now();
  });
  std::vector<DueRetraction> retractions;
  do {
    const RequestId last_id = retractions.empty() ? RequestId() : retractions.back().request_id;
    TWINFER_ASSIGN_OR_RETURN(retractions, list_due_retractions(context_.database, last_id, kRetractionBatchSize));
    for (const DueRetraction& retraction : retractions) {
      Backoff& backoff = backoffs_[retraction.request_id];
      if (stop_token.stop_requested() || std::chrono::steady_clock::now() < backoff.retry_time) {
        continue;
      }
      TWINFER_RETURN_IF_ERROR(receiver_.ensure_connection());
      send_retraction(retraction, backoff);
    }
  } while (retractions.size() == kRetractionBatchSize);
  return {};
}

void RetractionSender::send_retraction(const DueRetraction& retraction, Backoff& backoff) {
  const Duration timeout = backoff.delay == Duration() ? kFirstRetractionTimeout : kRetractionRetryTimeout;
  if (receiver_.attempt_retraction(retraction, timeout)) {
    backoff.delay = std::clamp(2 * backoff.delay, ReportQueue::kMinRetryDelay, ReportQueue::kMaxRetryDelay);
    backoff.retry_time = std::chrono::steady_clock::now() + backoff.delay;
  }
}

}  // namespace twinfer::gateway
