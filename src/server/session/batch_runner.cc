#include "server/session/batch_runner.h"

#include "ring/elementwise.h"
#include "server/session/output_mask.h"

namespace twinfer::server {

BatchRunner::BatchRunner(pipeline::Engine& engine, WeightVerifier& weight_verifier, Party party,
                         const Seed& output_mask_key)
    : engine_(engine), weight_verifier_(weight_verifier), party_(party), output_mask_key_(output_mask_key) {
  engine_.set_phase_hook([this](const pipeline::ScanId& id, const pipeline::ScanPhases& phases) {
    batches_.at(id.batch).scans[id.scan_index].attempt->record_evaluation(phases);
  });
}

Status BatchRunner::announce_batch(Batch batch) {
  const BatchId id = batch.id;
  if (batches_.contains(id)) {
    return make_error(ErrorCode::kProtocolViolation, "batch {} is in use", static_cast<uint64_t>(id));
  }
  std::vector<pipeline::ScanAnnouncement> announcements;
  announcements.reserve(batch.scans.size());
  for (const AdmittedScan& scan : batch.scans) {
    scan.attempt->record_admission();
    announcements.push_back({batch.weight_mask_id, scan.bundle.role});
  }
  TWINFER_RETURN_IF_ERROR(engine_.announce_batch(id, announcements));
  scan_count_ += batch.scans.size();
  batches_.emplace(id, std::move(batch));
  return {};
}

Status BatchRunner::start_batch(BatchId id, Task on_finished) {
  Batch& batch = batches_.at(id);
  std::vector<pipeline::ScanInput> inputs;
  inputs.reserve(batch.scans.size());
  std::vector<std::shared_ptr<const protocol::ChunkChecksums>> checksums;
  for (AdmittedScan& scan : batch.scans) {
    checksums.push_back(scan.bundle.checksums);
    inputs.push_back({.input_share = scan.attempt->send_acceptance(),
                      .bundle = std::move(scan.bundle),
                      .range_key = derive_range_key(output_mask_key_, scan.bundle_id)});
  }
  auto send_outputs = [this, &batch, id, on_finished = std::move(on_finished)](std::vector<RingArray> outputs,
                                                                               uint64_t checksum) mutable {
    const bool is_intact = ring::compute_total_checksum(outputs) == checksum;
    for (size_t index = 0; index < outputs.size(); ++index) {
      mask_output_share(batch.plan->program, output_mask_key_, batch.scans[index].bundle_id, party_, outputs[index]);
      batch.scans[index].attempt->send_output(batch.scans[index].bundle_id, outputs[index], batch.canary_key,
                                              is_intact);
    }
    scan_count_ -= batch.scans.size();
    batches_.erase(id);
    on_finished();
  };
  auto check_weights = weight_verifier_.prepare_batch_check(
      batch.weight_mask_id, batch.scans.front().attempt->get_request().version_id, std::move(checksums));
  auto on_complete = [check_weights = std::move(check_weights),
                      send_outputs = std::move(send_outputs)](std::vector<RingArray> outputs) mutable {
    const uint64_t checksum = ring::compute_total_checksum(outputs);
    check_weights([send_outputs = std::move(send_outputs), outputs = std::move(outputs), checksum]() mutable {
      send_outputs(std::move(outputs), checksum);
    });
  };
  return engine_.start_batch(id, batch.priority, std::move(inputs), std::move(on_complete));
}

void BatchRunner::abort_attempts(const Error& error) {
  for (const auto& [id, batch] : batches_) {
    for (const AdmittedScan& scan : batch.scans) {
      scan.attempt->abort_attempt(error);
    }
  }
}

}  // namespace twinfer::server
