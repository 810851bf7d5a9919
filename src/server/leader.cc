#include "server/leader.h"

namespace twinfer::server {
namespace {

using namespace std::chrono_literals;

// An attempt may wait this long even if it cannot finish in time.
constexpr Duration kMinQueueTime = 100ms;
// An attempt keeps its position in the queue for at least this long.
constexpr Duration kMinOverdueTime = 500ms;
// Longer than the time from an admission to the scan's first large flight.
constexpr Duration kCongestionSampleInterval = 100ms;
constexpr double kMaxCongestedShare = 0.4;
// A model's deadline on the workers and the link grows with its depth, so a deep model delays no shallow one.
constexpr Duration kDeadlinePerFlight = 30ms;
// A hospital floods the pair if its attempts within one latency target exceed both this and the limit on running scans.
constexpr size_t kMinFloodCount = 6;
// The rest of the limit stays with the round robin, so a flooding hospital keeps its turns.
constexpr double kMaxExpeditedShare = 0.75;

}  // namespace

Leader::Leader(SessionContext session, size_t follower_memory_bytes)
    : session_(std::move(session)),
      start_time_(session_.server.loop.get_time()),
      memory_({session_.server.get_session_memory_bytes(), follower_memory_bytes}),
      pool_(session_, memory_),
      arrivals_(session_.server.config.latency_target),
      queue_(
          session_,
          [this](const AttemptRequest& request) {
            pool_.record_demand(request.version_id);
            arrivals_.record_arrival(request.hospital_name, session_.server.loop.get_time());
          },
          [this](const AttemptRequest& request) { return is_overdue(request); }) {}

Status Leader::handle_message(const wire::PeerMessage& message) {
  switch (message.kind_case()) {
    case wire::PeerMessage::kVersionOutcome:
      return pool_.handle_version_outcome(message.version_outcome());
    case wire::PeerMessage::kBundleOutcome:
      return pool_.handle_bundle_outcome(message.bundle_outcome());
    case wire::PeerMessage::kAcceptedSequenceNumber:
      return session_.record_log.handle_acceptance(message.accepted_sequence_number());
    case wire::PeerMessage::kAnnouncement:
      return queue_.handle_announcement(message.announcement());
    case wire::PeerMessage::kWithdrawnAttemptId:
      return queue_.handle_withdrawal(message.withdrawn_attempt_id());
    default:
      return make_error(ErrorCode::kProtocolViolation, "the follower sent a message of kind {}",
                        static_cast<int>(message.kind_case()));
  }
}

Status Leader::update_state(const Status& readiness) {
  if (!readiness.is_ok()) {
    queue_.refuse_all_attempts(readiness.get_error());
    for (auto& [name, limiter] : limiters_) {
      limiter.record_interruption();
    }
    return {};
  }
  queue_.refuse_stale_attempts();
  release_unused_memory();
  use_spare_capacity();
  // Admission comes before the refill, so it has the first claim on freed memory.
  TWINFER_RETURN_IF_ERROR(admit_expedited_scans());
  TWINFER_RETURN_IF_ERROR(admit_scans());
  queue_.refuse_matched_attempts([this](Attempt& attempt) { return check_deadline(attempt); });
  TWINFER_RETURN_IF_ERROR(pool_.refill_pool(queue_.get_matched_counts()));
  session_.server.metrics.reserved_memory_bytes.Set(static_cast<double>(memory_.get_reserved_bytes(Party::kLeader)));
  return {};
}

ConcurrencyLimiter& Leader::get_limiter(const VersionPool& pool) {
  const config::ServerConfig& config = session_.server.config;
  const std::string& name = pool.get_model().served->version->manifest.name;
  return limiters_.try_emplace(name, session_.server.loop, config.latency_target, config.max_running_scan_count)
      .first->second;
}

const VersionPool* Leader::find_ready_pool(ModelVersionId version_id) {
  const VersionPool* pool = pool_.find_pool(version_id);
  const bool is_ready = pool != nullptr && pool->has_ready_bundle() &&
                        memory_.get_free_bytes() >= pool->get_model().tiled->scan_memory_bytes;
  return is_ready ? pool : nullptr;
}

bool Leader::is_admissible(ModelVersionId version_id, const Batch& batch) {
  const VersionPool* pool = find_ready_pool(version_id);
  if (pool == nullptr) {
    return false;
  }
  const ConcurrencyLimiter& limiter = get_limiter(*pool);
  const bool shares_limiter =
      !batch.scans.empty() &&
      &limiter == &get_limiter(*pool_.find_pool(batch.scans.front().attempt->get_request().version_id));
  return limiter.get_running_count() + (shares_limiter ? batch.scans.size() : 0) < limiter.get_limit();
}

bool Leader::can_expedite(const AttemptRequest& request) {
  const VersionPool* pool = find_ready_pool(request.version_id);
  if (pool == nullptr) {
    return false;
  }
  const ConcurrencyLimiter& limiter = get_limiter(*pool);
  const auto flood_count = static_cast<double>(std::max(limiter.get_limit(), kMinFloodCount));
  const TimePoint now = session_.server.loop.get_time();
  if (arrivals_.get_largest_count(now) <= flood_count ||
      arrivals_.get_count(request.hospital_name, now) > flood_count) {
    return false;
  }
  const auto expedited_count = std::ranges::count_if(running_batches_, [&](const auto& entry) {
    return entry.second.is_expedited && entry.second.limiter == &limiter;
  });
  return static_cast<double>(expedited_count + 1) <= kMaxExpeditedShare * static_cast<double>(limiter.get_limit());
}

Status Leader::admit_expedited_scans() {
  const ServerContext& server = session_.server;
  while (server.pipeline_options.interleaving &&
         session_.batch_runner.get_scan_count() < server.config.max_running_scan_count) {
    std::unique_ptr<Attempt> attempt =
        queue_.pop_attempt([this](const AttemptRequest& request) { return can_expedite(request); });
    if (attempt == nullptr) {
      break;
    }
    TakenBundle bundle = pool_.find_pool(attempt->get_request().version_id)->take_bundle();
    Batch batch;
    std::vector<ScanReservation> reservations;
    add_scan(std::move(attempt), std::move(bundle), batch, reservations);
    TWINFER_RETURN_IF_ERROR(propose_batch(std::move(batch), std::move(reservations), /*is_expedited=*/true));
  }
  return {};
}

void Leader::release_unused_memory() {
  for (auto& [batch_id, batch] : running_batches_) {
    for (uint32_t index = 0; index < batch.reservations.size(); ++index) {
      if (const auto bound = session_.engine.get_memory_bound({batch_id, index})) {
        batch.reservations[index].corrections.shrink_to(bound->correction_bytes);
        batch.reservations[index].working_memory.shrink_to(bound->working_bytes);
      }
    }
  }
}

// Latency reports a wrong limit only after a whole scan. An idle link and idle workers report a low one at once.
void Leader::use_spare_capacity() {
  const TimePoint now = session_.server.loop.get_time();
  if (now - sample_time_ < kCongestionSampleInterval) {
    return;
  }
  const Duration congested_time = session_.engine.get_congested_time();
  const Duration increase = congested_time - std::exchange(sampled_congested_time_, congested_time);
  if (increase > kMaxCongestedShare * (now - std::exchange(sample_time_, now)) ||
      !session_.server.pipeline_options.interleaving) {
    return;
  }
  for (const auto& [version_id, count] : queue_.get_matched_counts()) {
    if (const VersionPool* pool = pool_.find_pool(version_id)) {
      get_limiter(*pool).raise_limit_if_reached(version_id);
    }
  }
}

// Consecutive attempts under one weight mask share a batch. No attempt waits for a batch to fill.
Status Leader::admit_scans() {
  const size_t max_scan_count = std::min(session_.server.config.max_batch_scan_count, kMaxBatchScanCount);
  Batch batch;
  std::vector<ScanReservation> reservations;
  // Without interleaving one batch computes and the next is ready. Later attempts wait, and so fill a batch.
  const auto has_room = [&] {
    return session_.batch_runner.get_scan_count() + batch.scans.size() <
               session_.server.config.max_running_scan_count &&
           (session_.server.pipeline_options.interleaving ||
            (running_batches_.size() < 2 && batch.scans.size() < max_scan_count));
  };
  while (has_room()) {
    std::unique_ptr<Attempt> attempt =
        queue_.pop_attempt([&](const AttemptRequest& request) { return is_admissible(request.version_id, batch); });
    if (attempt == nullptr) {
      break;
    }
    TakenBundle bundle = pool_.find_pool(attempt->get_request().version_id)->take_bundle();
    if (!batch.scans.empty() &&
        (batch.weight_mask_id != bundle.weight_mask_id || batch.scans.size() == max_scan_count)) {
      TWINFER_RETURN_IF_ERROR(propose_batch(std::exchange(batch, {}), std::exchange(reservations, {})));
    }
    add_scan(std::move(attempt), std::move(bundle), batch, reservations);
  }
  return batch.scans.empty() ? Status() : propose_batch(std::move(batch), std::move(reservations));
}

void Leader::add_scan(std::unique_ptr<Attempt> attempt, TakenBundle bundle, Batch& batch,
                      std::vector<ScanReservation>& reservations) {
  const VersionPool& pool = *pool_.find_pool(attempt->get_request().version_id);
  batch.weight_mask_id = bundle.weight_mask_id;
  batch.plan = pool.get_model().served->plan;
  batch.scans.push_back({.attempt = std::move(attempt), .bundle_id = bundle.id, .bundle = std::move(bundle.half)});
  reservations.push_back(
      {std::move(bundle.reservation), memory_.reserve_on_both(pool.get_model().tiled->scan_memory_bytes)});
}

Status Leader::propose_batch(Batch batch, std::vector<ScanReservation> reservations, bool is_expedited) {
  LedgerRecord record;
  record.kind = RecordKind::kBatch;
  record.version_id = batch.scans.front().attempt->get_request().version_id;
  record.weight_mask_id = batch.weight_mask_id;
  for (const AdmittedScan& scan : batch.scans) {
    record.bundles.push_back({scan.attempt->get_request().id, scan.bundle_id});
  }

  Duration deadline = session_.server.loop.get_time() - start_time_;
  if (session_.server.pipeline_options.interleaving) {
    deadline += kDeadlinePerFlight * pool_.find_pool(record.version_id)->get_model().served->plan->cost.flight_count;
    deadline += is_expedited ? Duration::zero() : session_.server.config.latency_target;
  }
  const BatchId batch_id{next_batch_id_++};
  batch.id = batch_id;
  batch.priority = static_cast<uint64_t>(deadline / 1us) + static_cast<uint64_t>(batch_id);
  wire::PeerProposal proposal;
  proposal.set_batch_id(static_cast<uint64_t>(batch_id));
  proposal.set_priority(batch.priority);

  ConcurrencyLimiter& limiter = get_limiter(*pool_.find_pool(record.version_id));
  running_batches_.emplace(batch_id, RunningBatch{.weight_mask_id = batch.weight_mask_id,
                                                  .limiter = &limiter,
                                                  .ticket = limiter.start_batch(record.version_id, batch.scans.size()),
                                                  .reservations = std::move(reservations),
                                                  .is_expedited = is_expedited});
  TWINFER_RETURN_IF_ERROR(session_.batch_runner.announce_batch(std::move(batch)));
  session_.record_log.propose_record(std::move(record), std::move(proposal), [this, batch_id] {
    return session_.batch_runner.start_batch(batch_id, [this, batch_id] { finish_batch(batch_id); });
  });
  return {};
}

void Leader::finish_batch(BatchId batch_id) {
  const RunningBatch batch = std::move(running_batches_.extract(batch_id).mapped());
  batch.limiter->finish_batch(batch.ticket);
  pool_.find_pool(batch.ticket.version_id)->finish_scans(batch.weight_mask_id, batch.ticket.scan_count);
  session_.request_update();
}

bool Leader::is_overdue(const AttemptRequest& request) {
  const VersionPool* pool = pool_.find_pool(request.version_id);
  const Duration slack =
      session_.server.config.latency_target - get_limiter(*pool).get_expected_latency(request.version_id);
  return session_.server.loop.get_time() - request.arrival_time > std::max(slack, kMinOverdueTime);
}

Status Leader::check_deadline(Attempt& attempt) {
  const AttemptRequest& request = attempt.get_request();
  TWINFER_RETURN_IF_ERROR(pool_.check_version(request.version_id));
  const VersionPool* pool = pool_.find_pool(request.version_id);
  const Duration latency =
      pool == nullptr ? Duration::zero() : get_limiter(*pool).get_expected_latency(request.version_id);
  const TimePoint latest_start_time = std::max(request.deadline - latency, request.arrival_time + kMinQueueTime);
  if (session_.server.loop.get_time() <= latest_start_time) {
    return {};
  }
  if (pool == nullptr || !pool->has_ready_bundle()) {
    attempt.set_refusal_cause(RefusalCause::kTripleSupply);
    return pool_.explain_shortage(request.version_id);
  }
  return make_error(ErrorCode::kResourceExhausted,
                    "the pair is overloaded: {} scans are running, and this one could not finish by its deadline",
                    session_.batch_runner.get_scan_count());
}

void Leader::report_load(wire::LoadReport& report) const {
  size_t queued_count = 0;
  for (const auto& [version_id, count] : queue_.get_matched_counts()) {
    queued_count += count;
  }
  report.set_queued_scan_count(static_cast<uint32_t>(queued_count));
  const auto busiest =
      std::ranges::max_element(limiters_, {}, [](const auto& entry) { return entry.second.get_running_count(); });
  report.set_running_scan_limit(static_cast<uint32_t>(busiest == limiters_.end() ? 0 : busiest->second.get_limit()));
  pool_.report_load(report);
}

}  // namespace twinfer::server
