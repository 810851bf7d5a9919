#include "server/session/leader.h"

#include "server/latency_target.h"
#include "wire/load_codec.h"

namespace twinfer::server {
namespace {

using admission::Decision;

// Without interleaving, one batch computes and the next is ready.
constexpr size_t kSerialBatchCount = 2;

admission::ScanKey get_scan_key(BatchId batch_id, size_t scan_index) {
  return static_cast<uint64_t>(batch_id) * kMaxBatchScanCount + scan_index;
}

pipeline::ScanId get_scan_id(admission::ScanKey key) {
  return {BatchId{key / kMaxBatchScanCount}, static_cast<uint32_t>(key % kMaxBatchScanCount)};
}

RefusalCause get_refusal_cause(Decision decision) {
  switch (decision) {
    case Decision::kNoBundle:
      return RefusalCause::kTripleSupply;
    case Decision::kNoMemory:
      return RefusalCause::kMemory;
    case Decision::kScanLimit:
      return RefusalCause::kScanLimit;
    default:
      return RefusalCause::kOverload;
  }
}

}  // namespace

Leader::Leader(SessionContext session, size_t follower_memory_bytes)
    : session_(std::move(session)),
      start_time_(get_time()),
      memory_({session_.server.get_session_memory_bytes(), follower_memory_bytes}),
      inventory_(session_, memory_, [this](ModelVersionId version_id) { tracker_.remove_version(version_id); }),
      matcher_(session_),
      tracker_(session_.server.config.latency_target, session_.server.config.link_rate_mbit_s * 1e6 / 8) {}

Status Leader::handle_message(const wire::PeerMessage& message) {
  switch (message.kind_case()) {
    case wire::PeerMessage::kVersionOutcome:
      return inventory_.handle_version_outcome(message.version_outcome());
    case wire::PeerMessage::kBundleOutcome:
      return inventory_.handle_bundle_outcome(message.bundle_outcome());
    case wire::PeerMessage::kAcceptedSequenceNumber:
      return session_.record_log.handle_acceptance(message.accepted_sequence_number());
    case wire::PeerMessage::kAnnouncement:
      return matcher_.handle_announcement(message.announcement());
    case wire::PeerMessage::kUploadingAttemptId:
      return matcher_.handle_upload_progress(message.uploading_attempt_id());
    case wire::PeerMessage::kWithdrawnAttemptId:
      return matcher_.handle_withdrawal(message.withdrawn_attempt_id());
    default:
      return make_error(ErrorCode::kProtocolViolation, "the follower sent a message of kind {}",
                        static_cast<int>(message.kind_case()));
  }
}

Status Leader::update_state(const Status& readiness, bool can_refill_pool) {
  if (!readiness.is_ok()) {
    matcher_.refuse_all_attempts(readiness.get_error());
    tracker_.record_interruption();
    return can_refill_pool ? inventory_.refill_pool({}) : Status();
  }
  matcher_.refuse_stale_attempts();
  update_running_scans();
  inventory_.drop_revoked_bundles();
  // Admission comes before the refill, so it has the first claim on freed memory.
  TWINFER_RETURN_IF_ERROR(admit_attempts());
  TWINFER_RETURN_IF_ERROR(inventory_.refill_pool(count_running_bundle_bytes()));
  session_.server.metrics.reserved_memory_bytes.Set(
      static_cast<double>(memory_.get_reserved_bytes(Party::kLeader) + inventory_.get_ready_triple_bytes()));
  return {};
}

size_t Leader::get_max_batch_size() const {
  return std::min(session_.server.config.max_batch_scan_count, kMaxBatchScanCount);
}

void Leader::update_running_scans() {
  const auto get_progress = [this](admission::ScanKey key) {
    const auto progress = session_.engine.get_progress(get_scan_id(key)).value_or(pipeline::ScanProgress{1, 1});
    return admission::ScanProgress{progress.frame_fraction, progress.byte_fraction};
  };
  tracker_.update_scans(get_progress, get_time());
  for (auto& [batch_id, batch] : running_batches_) {
    for (uint32_t index = 0; index < batch.scans.size(); ++index) {
      if (const auto bound = session_.engine.get_memory_bound({batch_id, index})) {
        RunningScan& scan = batch.scans[index];
        scan.bundle.shrink_to(assign_to_parties(bound->bundle_bytes, scan.leader_role));
        scan.working_memory.shrink_to({bound->working_bytes, bound->working_bytes});
      }
    }
  }
}

std::map<ModelVersionId, size_t> Leader::count_running_bundle_bytes() const {
  std::map<ModelVersionId, size_t> byte_counts;
  for (const auto& [batch_id, batch] : running_batches_) {
    for (const RunningScan& scan : batch.scans) {
      byte_counts[batch.version_id] += scan.bundle.get_total_bytes();
    }
  }
  return byte_counts;
}

admission::ScanCost Leader::get_cost(const VersionPool& pool) const {
  const supply::SuppliedModel& model = pool.get_model();
  const protocol::Cost& cost = model.served->plan->cost;
  const size_t supply_bytes =
      (session_.server.has_dealers() ? 0 : model.cost.bundle_transfer_bytes) +
      (cost.weight_mask_bytes + model.cost.mask_peer_bytes) / session_.server.config.scans_per_weight_mask;
  return {model.served->version->id,
          static_cast<double>(cost.peer_bytes),
          static_cast<double>(supply_bytes),
          get_planned_target(session_.server.config, *model.served),
          get_planned_latency(session_.server.config, *model.served),
          inventory_.is_slower(model.served->version->id)};
}

bool Leader::is_slower(ModelVersionId version_id) const {
  return inventory_.find_pool(version_id) != nullptr && inventory_.is_slower(version_id);
}

admission::PairLoad Leader::get_load(ModelVersionId version_id) const {
  const ServerContext& server = session_.server;
  const VersionPool* pool = inventory_.find_pool(version_id);
  if (pool == nullptr) {
    const auto stored = server.catalog.find_version(version_id);
    return {.target = stored == nullptr ? server.config.latency_target : get_planned_target(server.config, *stored)};
  }
  admission::PairLoad load = tracker_.get_load(get_cost(*pool), get_time());
  size_t max_scan_count = server.config.max_running_scan_count;
  if (!server.pipeline_options.interleaving) {
    // A batch takes about as long as one scan, so a count bounds the wait, and not the bytes.
    max_scan_count = std::min(max_scan_count, (kSerialBatchCount + 1) * get_max_batch_size());
    load.backlog = load.scan_time = Duration::zero();
  }
  const size_t fitting_count =
      inventory_.get_scan_memory_bytes(version_id) / pool->get_model().tiled->scan_memory_bytes;
  const size_t bundle_count = pool->get_usable_count(load.running_count == 0);
  load.set_resources({{{bundle_count, inventory_.get_plan(version_id).target_slot_count},
                       {fitting_count, fitting_count + load.running_count},
                       {max_scan_count - load.running_count, max_scan_count}}});
  const admission::OrderPlan& plan = inventory_.get_plan(version_id);
  load.set_pool_deficit({pool->get_opened_count() + pool->get_triples().get_ready_count(),
                         plan.target_slot_count + plan.target_triple_count});
  // Other versions' scans may keep the pair busy, and this version at its reserve, for any length of time.
  if (!pool->has_running_scan() && load.slot_count > 0) {
    load.spare_slot_count = std::max(load.spare_slot_count, 1U);
  }
  const size_t unreserved_count = bundle_count - std::min(bundle_count, inventory_.count_reserved_bundles(version_id));
  if (unreserved_count < load.spare_slot_count) {
    load.spare_slot_count = static_cast<uint32_t>(unreserved_count);
    load.scarcest_resource = admission::Resource::kBundles;
  }
  return load;
}

// Consecutive attempts under one weight mask share a batch. No attempt waits for a batch to fill.
Status Leader::admit_attempts() {
  const bool is_serial = !session_.server.pipeline_options.interleaving;
  Batch batch;
  size_t held_count = 0;
  for (const AttemptId attempt_id : std::vector(matcher_.get_matched_ids())) {
    const bool can_extend_batch = !batch.scans.empty() && batch.scans.size() < get_max_batch_size();
    if (is_serial && !can_extend_batch && running_batches_.size() >= kSerialBatchCount) {
      // These attempts form the batch that starts when the first one has finished.
      if (++held_count > get_max_batch_size()) {
        matcher_.get_attempt(attempt_id).set_refusal_cause(RefusalCause::kScanLimit);
        matcher_.refuse_attempt(attempt_id, make_error(ErrorCode::kResourceExhausted, "the pair's next batch is full"),
                                admission::kReportInterval);
      }
    } else if (check_admission(attempt_id)) {
      TWINFER_RETURN_IF_ERROR(add_scan(matcher_.take_attempt(attempt_id), batch));
    }
  }
  return batch.scans.empty() ? Status() : propose_batch(std::move(batch));
}

bool Leader::check_admission(AttemptId attempt_id) {
  Attempt& attempt = matcher_.get_attempt(attempt_id);
  const AttemptRequest& request = attempt.get_request();
  if (const Status status = inventory_.check_version(request.version_id); !status.is_ok()) {
    const bool is_permanent = status.get_error().code == ErrorCode::kResourceExhausted;
    attempt.set_refusal_cause(is_permanent ? RefusalCause::kMemory : RefusalCause::kUnknownVersion);
    matcher_.refuse_attempt(attempt_id, status.get_error(), is_permanent ? Duration::zero() : kDefaultRetryDelay);
    return false;
  }
  admission::PairLoad load = get_load(request.version_id);
  load.token_count = tracker_.count_tokens(request.hospital_name, get_time(), is_slower(request.version_id));
  const Decision decision = admission::decide_admission(load, request.attempt_class);
  inventory_.record_demand(request.version_id, request.attempt_class,
                           decision == Decision::kNoBundle || decision == Decision::kNoMemory);
  if (const VersionPool* pool = inventory_.find_pool(request.version_id)) {
    tracker_.record_decision(request.hospital_name, request.attempt_class, decision, get_cost(*pool), get_time());
  }
  if (admission::is_admitted(decision)) {
    return true;
  }
  const Error error =
      decision == Decision::kNoBundle
          ? inventory_.explain_shortage(request.version_id)
          : make_error(ErrorCode::kResourceExhausted, "{}: {} scans are running, with a backlog of {:.1f} s",
                       admission::describe_refusal(decision), load.running_count, to_seconds(load.backlog));
  attempt.set_refusal_cause(load.slot_count > 0 && load.spare_slot_count == 0 ? RefusalCause::kReserve
                                                                              : get_refusal_cause(decision));
  matcher_.refuse_attempt(attempt_id, error, admission::kReportInterval);
  return false;
}

Status Leader::add_scan(std::unique_ptr<Attempt> attempt, Batch& batch) {
  const AttemptRequest& request = attempt->get_request();
  VersionPool& pool = *inventory_.find_pool(request.version_id);
  TakenBundle bundle = pool.take_bundle();
  inventory_.record_consumption(request.version_id);
  if (!batch.scans.empty() &&
      (batch.weight_mask_id != bundle.weight_mask_id || batch.scans.size() == get_max_batch_size())) {
    TWINFER_RETURN_IF_ERROR(propose_batch(std::exchange(batch, {})));
  }
  if (batch.scans.empty()) {
    batch.id = BatchId{next_batch_id_++};
    batch.weight_mask_id = bundle.weight_mask_id;
    batch.plan = pool.get_model().served->plan;
    batch.canary_key = pool.get_model().served->canary_key;
    running_batches_[batch.id] = {.version_id = request.version_id, .weight_mask_id = bundle.weight_mask_id};
  }
  tracker_.start_scan(get_scan_key(batch.id, batch.scans.size()), get_cost(pool), get_time());
  running_batches_.at(batch.id).scans.push_back({request.id, std::move(bundle.reservation),
                                                 memory_.reserve_on_both(pool.get_model().tiled->scan_memory_bytes),
                                                 bundle.half.role});
  batch.scans.push_back({.attempt = std::move(attempt), .bundle_id = bundle.id, .bundle = std::move(bundle.half)});
  return {};
}

Status Leader::propose_batch(Batch batch) {
  const BatchId batch_id = batch.id;
  LedgerRecord record;
  record.kind = RecordKind::kBatch;
  record.version_id = running_batches_.at(batch_id).version_id;
  record.weight_mask_id = batch.weight_mask_id;
  for (const AdmittedScan& scan : batch.scans) {
    record.bundles.push_back({scan.attempt->get_request().id, scan.bundle_id});
  }

  const TimePoint order_time =
      session_.server.pipeline_options.interleaving
          ? tracker_.get_order_time(get_cost(*inventory_.find_pool(record.version_id)), get_time())
          : get_time();
  batch.priority = static_cast<uint64_t>((order_time - start_time_) / std::chrono::microseconds(1)) +
                   static_cast<uint64_t>(batch_id);
  wire::PeerProposal proposal;
  proposal.set_batch_id(static_cast<uint64_t>(batch_id));
  proposal.set_priority(batch.priority);
  TWINFER_RETURN_IF_ERROR(session_.batch_runner.announce_batch(std::move(batch)));
  session_.record_log.propose_record(std::move(record), std::move(proposal), [this, batch_id] {
    return session_.batch_runner.start_batch(batch_id, [this, batch_id] { finish_batch(batch_id); });
  });
  return {};
}

void Leader::finish_batch(BatchId batch_id) {
  const RunningBatch batch = std::move(running_batches_.extract(batch_id).mapped());
  for (size_t index = 0; index < batch.scans.size(); ++index) {
    tracker_.finish_scan(get_scan_key(batch_id, index), get_time());
  }
  inventory_.find_pool(batch.version_id)->finish_scans(batch.weight_mask_id, batch.scans.size());
  session_.request_update();
}

// A report has one token count, so a slower version shows only the slots that its own tokens would give.
void Leader::report_tokens(const std::string& hospital_name, wire::LoadReport& report) const {
  report.set_token_count(tracker_.count_tokens(hospital_name, get_time()));
  const uint32_t slower_count = tracker_.count_tokens(hospital_name, get_time(), /*is_slower=*/true);
  if (slower_count >= report.token_count()) {
    return;
  }
  for (wire::VersionLoad& version : *report.mutable_versions()) {
    if (is_slower(*ModelVersionId::parse_bytes(version.version_id()))) {
      version.set_slot_count(std::min(version.slot_count(), std::max(version.spare_slot_count(), slower_count)));
    }
  }
}

void Leader::report_load(wire::LoadReport& report) const {
  report.set_queued_scan_count(static_cast<uint32_t>(matcher_.get_attempt_count()));
  report.set_penalty_us(encode_microseconds(tracker_.get_penalty(get_time())));
  for (const ModelVersionId version_id : inventory_.list_versions()) {
    wire::VersionLoad& version = *report.add_versions();
    version.set_version_id(version_id.to_bytes());
    encode_load(get_load(version_id), version);
    if (const VersionPool* pool = inventory_.find_pool(version_id)) {
      version.set_bundle_count(static_cast<uint32_t>(pool->get_usable_count(running_batches_.empty())));
      version.set_triple_count(static_cast<uint32_t>(pool->get_triples().get_ready_count()));
    }
  }
  for (const auto& [batch_id, batch] : running_batches_) {
    for (size_t index = 0; index < batch.scans.size(); ++index) {
      const admission::ScanKey key = get_scan_key(batch_id, index);
      wire::LoadReport::RunningAttempt& attempt = *report.add_running_attempts();
      attempt.set_attempt_id(batch.scans[index].attempt_id.to_bytes());
      attempt.set_remaining_time_us(encode_microseconds(tracker_.get_remaining_time(key, get_time())));
      if (tracker_.is_lagging(key)) {
        report.add_lagging_attempt_ids(attempt.attempt_id());
      }
    }
  }
}

}  // namespace twinfer::server
