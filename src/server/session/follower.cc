#include "server/session/follower.h"

#include "server/wire_format.h"

namespace twinfer::server {
namespace {

template <typename Map>
Result<typename Map::iterator> find_entry(Map& map, const typename Map::key_type& id, std::string_view kind) {
  const auto entry = map.find(id);
  if (entry == map.end()) {
    return make_error(ErrorCode::kProtocolViolation, "the leader named the unknown {} {}", kind, id.to_hex());
  }
  return entry;
}

template <typename Map>
Result<typename Map::iterator> find_entry(Map& map, std::string_view id_bytes, std::string_view kind) {
  TWINFER_ASSIGN_OR_RETURN(const auto id, Map::key_type::parse_bytes(id_bytes));
  return find_entry(map, id, kind);
}

size_t count_bytes(const protocol::BundleHalf& half) {
  size_t byte_count = 0;
  for (const Buffer& chunk : half.chunks) {
    byte_count += chunk.size();
  }
  return byte_count;
}

}  // namespace

Follower::~Follower() {
  for (const auto& [bundle_id, slot] : slots_) {
    session_.source.cancel_bundle(bundle_id);
  }
}

void Follower::submit_attempt(std::unique_ptr<Attempt> attempt) {
  const AttemptRequest& request = attempt->get_request();
  if (attempts_.contains(request.id)) {
    attempt->send_refusal(make_error(ErrorCode::kInvalidArgument, "attempt id {} is in use", request.id.to_hex()), {});
    return;
  }
  wire::PeerMessage message;
  message.mutable_announcement()->set_attempt_id(request.id.to_bytes());
  message.mutable_announcement()->set_version_id(request.version_id.to_bytes());
  message.mutable_announcement()->set_hospital_name(request.hospital_name);
  session_.link.send_control_message(message);
  attempts_.emplace(request.id, std::move(attempt));
}

void Follower::abort_attempts(const Error& error) {
  for (const auto& [attempt_id, attempt] : attempts_) {
    attempt->abort_attempt(error);
  }
}

Status Follower::handle_message(const wire::PeerMessage& message) {
  const BackgroundWiper::Scope wiper_scope(session_.server.wiper);
  switch (message.kind_case()) {
    case wire::PeerMessage::kVersionIdToLoad:
      return load_version(message.version_id_to_load());
    case wire::PeerMessage::kVersionIdToUnload:
      return unload_version(message.version_id_to_unload());
    case wire::PeerMessage::kProposal:
      return handle_proposal(message.proposal());
    case wire::PeerMessage::kWeightMaskIdToClose:
      return close_weight_mask(message.weight_mask_id_to_close());
    case wire::PeerMessage::kBundleOrder:
      return order_bundle(message.bundle_order());
    case wire::PeerMessage::kPadPart: {
      TWINFER_ASSIGN_OR_RETURN(const BundleId bundle_id, BundleId::parse_bytes(message.pad_part().bundle_id()));
      return session_.source.add_pad_part(bundle_id, message.pad_part().iteration_count());
    }
    case wire::PeerMessage::kBundleIdToDrop:
      return drop_bundle(message.bundle_id_to_drop());
    case wire::PeerMessage::kRelease:
      return release_attempt(message.release());
    default:
      return make_error(ErrorCode::kProtocolViolation, "the leader sent a message of kind {}",
                        static_cast<int>(message.kind_case()));
  }
}

Status Follower::update_state(const Status& readiness, bool /*can_refill_pool*/) {
  // The session that this one replaced may have added a failure after the handshake's check.
  if (!session_.server.has_dealers()) {
    TWINFER_RETURN_IF_ERROR(session_.server.failed_checks.check_partner());
  }
  drop_revoked_halves();
  for (const auto& [attempt_id, attempt] : attempts_) {
    if (attempt->take_upload_progress() &&
        session_.link.get_protocol_version() >= wire::kFirstPeerVersionWithUploadProgress) {
      wire::PeerMessage progress;
      progress.set_uploading_attempt_id(attempt_id.to_bytes());
      session_.link.send_control_message(progress);
    }
    if ((readiness.is_ok() && !attempt->is_abandoned()) || !attempt->mark_withdrawn()) {
      continue;
    }
    wire::PeerMessage message;
    message.set_withdrawn_attempt_id(attempt_id.to_bytes());
    session_.link.send_control_message(message);
  }
  return {};
}

// The leader then drops the bundle. Its proposal may cross the outcome, so the half stays for
// partner_silence_timeout.
void Follower::drop_revoked_halves() {
  const TimePoint now = session_.server.loop.get_time();
  for (auto& [bundle_id, slot] : slots_) {
    if (slot.expiry_time) {
      if (now >= *slot.expiry_time) {
        slot.half.reset();
      }
      continue;
    }
    if (const Status status = slot.half ? check_revocation(session_, slot.dealer_name, slot.delivery_time) : Status();
        !status.is_ok()) {
      slot.expiry_time = now + session_.server.config.partner_silence_timeout;
      wire::PeerMessage message;
      message.mutable_bundle_outcome()->set_id(bundle_id.to_bytes());
      *message.mutable_bundle_outcome()->mutable_error() = encode_error(status.get_error());
      session_.link.send_control_message(message);
    }
  }
}

void Follower::report_load(wire::LoadReport& report) const {
  report.set_queued_scan_count(static_cast<uint32_t>(attempts_.size()));
  std::map<ModelVersionId, wire::VersionLoad*> loads;
  for (const auto& [version_id, model] : models_) {
    loads.emplace_hint(loads.end(), version_id, report.add_versions())->second->set_version_id(version_id.to_bytes());
  }
  for (const auto& [bundle_id, slot] : slots_) {
    if (const auto entry = loads.find(slot.version_id); entry != loads.end()) {
      wire::VersionLoad& load = *entry->second;
      load.set_bundle_count(load.bundle_count() + (slot.half ? 1 : 0));
      load.set_triple_count(load.triple_count() + (slot.has_only_triples ? 1 : 0));
    }
  }
}

void Follower::extend_heartbeat(wire::PeerHeartbeat& heartbeat) const {
  const auto& stored_versions = session_.server.catalog.get_versions();
  wire::PeerHeartbeat::ModelMemory& memory = *heartbeat.mutable_model_memory();
  for (const auto& [version_id, served] : stored_versions) {
    memory.set_stored_bytes(memory.stored_bytes() + served->byte_count);
  }
  for (const auto& [version_id, model] : models_) {
    if (!stored_versions.contains(version_id)) {
      memory.set_deleted_bytes(memory.deleted_bytes() + model->served->byte_count);
    }
  }
}

Status Follower::load_version(std::string_view id_bytes) {
  TWINFER_ASSIGN_OR_RETURN(const ModelVersionId version_id, ModelVersionId::parse_bytes(id_bytes));
  wire::PeerMessage message;
  message.mutable_version_outcome()->set_id(version_id.to_bytes());
  const auto stored = session_.server.catalog.find_version(version_id);
  if (stored == nullptr) {
    *message.mutable_version_outcome()->mutable_error() = encode_error(
        make_error(ErrorCode::kUnavailable, "the follower does not serve model version {}", version_id.to_hex()));
    session_.link.send_control_message(message);
    return {};
  }
  load_session_model(session_, version_id,
                     lifetime_.bind_callback([this, version_id, message](Result<SessionModel> model) mutable {
                       if (model.is_ok()) {
                         const model::Digest& digest = (*model)->served->plan->digest;
                         message.mutable_version_outcome()->set_plan_digest(digest.data(), digest.size());
                         models_[version_id] = *std::move(model);
                       } else {
                         *message.mutable_version_outcome()->mutable_error() = encode_error(model.get_error());
                       }
                       session_.link.send_control_message(message);
                     }));
  return {};
}

Status Follower::unload_version(std::string_view id_bytes) {
  TWINFER_ASSIGN_OR_RETURN(const auto model, find_entry(models_, id_bytes, "model version"));
  models_.erase(model);
  return {};
}

Status Follower::close_weight_mask(std::string_view id_bytes) {
  TWINFER_ASSIGN_OR_RETURN(const auto mask, find_entry(masks_, id_bytes, "weight mask"));
  release_weight_mask(session_, mask->first);
  masks_.erase(mask);
  return {};
}

Status Follower::order_bundle(const wire::PeerBundleOrder& order) {
  TWINFER_ASSIGN_OR_RETURN(const BundleId bundle_id, BundleId::parse_bytes(order.bundle_id()));
  TWINFER_ASSIGN_OR_RETURN(const auto mask_entry, find_entry(masks_, order.weight_mask_id(), "weight mask"));
  const WeightMask& mask = mask_entry->second.mask;
  const auto [entry, is_new] =
      slots_.emplace(bundle_id, Slot{mask.id, mask.model->served->version->id, order.dealer_name(), std::nullopt});
  // The source checks that the triples have the same weight mask and dealer.
  if (!is_new && (order.has_only_triples() || !std::exchange(entry->second.has_only_triples, false))) {
    return make_error(ErrorCode::kProtocolViolation, "the leader ordered bundle {} twice", bundle_id.to_hex());
  }
  TWINFER_RETURN_IF_ERROR(check_memory());
  const supply::BundleOrder source_order{bundle_id, order.dealer_name(), admission::kMaxRefillDuration,
                                         order.is_preemptible()};
  if (order.has_only_triples()) {
    return order_triples(mask, source_order);
  }
  return request_bundle_half(session_, mask, source_order, [this, bundle_id](Result<protocol::BundleHalf> half) {
    wire::PeerMessage message;
    message.mutable_bundle_outcome()->set_id(bundle_id.to_bytes());
    if (half.is_ok()) {
      Slot& slot = slots_.at(bundle_id);
      slot.byte_count = count_bytes(*half);
      slot.half = *std::move(half);
      slot.delivery_time = session_.server.loop.get_time();
    } else {
      *message.mutable_bundle_outcome()->mutable_error() = encode_error(half.get_error());
    }
    session_.link.send_control_message(message);
  });
}

Status Follower::order_triples(const WeightMask& mask, const supply::BundleOrder& order) {
  slots_.at(order.bundle_id).byte_count = mask.model->cost.triple_bytes;
  return session_.source.request_triples(mask, order, [this, bundle_id = order.bundle_id] {
    slots_.at(bundle_id).has_only_triples = true;
    wire::PeerMessage message;
    message.mutable_bundle_outcome()->set_id(bundle_id.to_bytes());
    session_.link.send_control_message(message);
  });
}

Status Follower::drop_bundle(std::string_view id_bytes) {
  TWINFER_ASSIGN_OR_RETURN(const auto slot, find_entry(slots_, id_bytes, "bundle"));
  session_.source.cancel_bundle(slot->first);
  slots_.erase(slot);
  return {};
}

Status Follower::release_attempt(const wire::PeerRelease& release) {
  TWINFER_ASSIGN_OR_RETURN(const auto attempt, find_entry(attempts_, release.attempt_id(), "attempt"));
  attempt->second->set_refusal_cause(RefusalCause::kLeader);
  attempt->second->send_refusal(decode_error(release.error()), std::chrono::milliseconds(release.retry_delay_ms()));
  attempts_.erase(attempt);
  return {};
}

Status Follower::handle_proposal(const wire::PeerProposal& proposal) {
  TWINFER_ASSIGN_OR_RETURN(LedgerRecord record, decode_record(proposal.record()));
  return record.kind == RecordKind::kWeightMask ? accept_weight_mask(std::move(record))
                                                : accept_batch(std::move(record), proposal);
}

Status Follower::accept_weight_mask(LedgerRecord record) {
  const WeightMaskId mask_id = record.weight_mask_id;
  TWINFER_ASSIGN_OR_RETURN(const auto model, find_entry(models_, record.version_id, "model version"));
  const auto count_memory = [this](size_t byte_count) {
    auto count = std::make_shared<const size_t>(byte_count);
    mask_byte_counts_.push_back(count);
    return count;
  };
  const size_t shared_bytes = model->second->get_shared_mask_memory_bytes();
  const auto earlier = std::ranges::find(
      masks_, record.version_id, [](const auto& entry) { return entry.second.mask.model->served->version->id; });
  MaskState state{
      .byte_count = count_memory(model->second->get_mask_memory_bytes() - shared_bytes),
      .shared_byte_count = earlier == masks_.end() ? count_memory(shared_bytes) : earlier->second.shared_byte_count};
  TWINFER_RETURN_IF_ERROR(check_memory());
  TWINFER_ASSIGN_OR_RETURN(state.mask, announce_weight_mask(session_, mask_id, model->second));
  masks_.emplace(mask_id, state);
  return session_.record_log.accept_record(std::move(record), [this, state] {
    const auto keep_counted = [counts = std::array{state.byte_count, state.shared_byte_count}] {};
    return open_weight_mask(session_, state.mask, keep_counted, keep_counted);
  });
}

// The leader's account keeps both servers within their limits. It no longer counts a closed mask whose F or digests
// are still in progress here, so the follower allows twice its limit.
Status Follower::check_memory() {
  std::erase_if(mask_byte_counts_, [](const std::weak_ptr<const size_t>& entry) { return entry.expired(); });
  size_t byte_count = 0;
  for (const std::weak_ptr<const size_t>& entry : mask_byte_counts_) {
    byte_count += *entry.lock();
  }
  for (const auto& [bundle_id, slot] : slots_) {
    byte_count += slot.byte_count;
  }
  if (const size_t limit = session_.server.get_session_memory_bytes(); byte_count / 2 > limit) {
    return make_error(ErrorCode::kProtocolViolation,
                      "the leader's weight masks and bundles take {} bytes, over twice the follower's limit of {}",
                      byte_count, limit);
  }
  return {};
}

Status Follower::accept_batch(LedgerRecord record, const wire::PeerProposal& proposal) {
  TWINFER_ASSIGN_OR_RETURN(const auto mask, find_entry(masks_, record.weight_mask_id, "weight mask"));
  mask->second.consumed_count += record.bundles.size();
  if (mask->second.consumed_count > session_.server.config.scans_per_weight_mask) {
    return make_error(ErrorCode::kProtocolViolation, "the leader proposed {} scans under one weight mask, limit {}",
                      mask->second.consumed_count, session_.server.config.scans_per_weight_mask);
  }
  const BatchId batch_id{proposal.batch_id()};
  Batch batch{.id = batch_id,
              .priority = proposal.priority(),
              .weight_mask_id = record.weight_mask_id,
              .plan = mask->second.mask.model->served->plan,
              .canary_key = mask->second.mask.model->served->canary_key,
              .scans = {}};
  for (const ConsumedBundle& consumed : record.bundles) {
    TWINFER_ASSIGN_OR_RETURN(batch.scans.emplace_back(), take_scan(record, consumed));
  }
  TWINFER_RETURN_IF_ERROR(session_.batch_runner.announce_batch(std::move(batch)));
  return session_.record_log.accept_record(std::move(record), [this, batch_id] {
    return session_.batch_runner.start_batch(batch_id, session_.request_update);
  });
}

Result<AdmittedScan> Follower::take_scan(const LedgerRecord& record, const ConsumedBundle& consumed) {
  TWINFER_ASSIGN_OR_RETURN(const auto attempt, find_entry(attempts_, consumed.attempt_id, "attempt"));
  TWINFER_ASSIGN_OR_RETURN(const auto slot, find_entry(slots_, consumed.bundle_id, "bundle"));
  std::optional<protocol::BundleHalf>& half = slot->second.half;
  if (!half || slot->second.weight_mask_id != record.weight_mask_id || slot->second.version_id != record.version_id ||
      attempt->second->get_request().version_id != record.version_id) {
    return make_error(ErrorCode::kProtocolViolation, "bundle {} is incomplete, or does not fit attempt {} or mask {}",
                      consumed.bundle_id.to_hex(), consumed.attempt_id.to_hex(), record.weight_mask_id.to_hex());
  }
  AdmittedScan scan{.attempt = std::move(attempt->second), .bundle_id = consumed.bundle_id, .bundle = std::move(*half)};
  attempts_.erase(attempt);
  slots_.erase(slot);
  return scan;
}

}  // namespace twinfer::server
