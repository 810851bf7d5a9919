#include "supply/two_party_source/triple_jobs.h"

#include "protocol/weight_mask_stream.h"

namespace twinfer::supply {
namespace {

bool is_write_task(const pipeline::JobTask& task) {
  return static_cast<lattice::TaskKind>(task.stage_index) == lattice::TaskKind::kWrite;
}

}  // namespace

DigestJob::DigestJob(const std::shared_ptr<const TriplePlan>& plan, const lattice::PublicSeed& public_seed,
                     const Seed& own_mask_seed, RandomSource& random)
    : weight_prg_(own_mask_seed),
      mask_(std::make_shared<DigestedMask>(DigestedMask{
          plan, {plan->get_scheme(), public_seed, random}, lattice::PartnerDigests(plan->get_scheme())})) {}

Status DigestJob::run_task(const pipeline::JobTask& task, Bytes received, MutableBytes message) {
  if (is_write_task(task)) {
    const auto expand_weights = [this](size_t layer_index, size_t first_index, std::span<uint32_t> weights) {
      weight_prg_.fill_words(protocol::get_weight_mask_stream(layer_index), first_index, weights);
    };
    mask_->writer.run_task(task.unit_index, expand_weights, message);
  } else {
    mask_->partner_digests.run_task(task.unit_index, received);
  }
  return {};
}

TripleJob::TripleJob(std::shared_ptr<const DigestedMask> mask, protocol::Role role,
                     std::shared_ptr<protocol::BundleDraft> draft, RandomSource& random)
    : mask_(std::move(mask)),
      draft_(std::move(draft)),
      writer_(mask_->writer, random),
      reader_(writer_, mask_->partner_digests, role == protocol::kRole1) {}

Status TripleJob::run_task(const pipeline::JobTask& task, Bytes received, MutableBytes message) {
  if (is_write_task(task)) {
    writer_.run_task(task.unit_index, std::bind_front(&protocol::BundleDraft::store_mask, draft_.get()), message);
  } else {
    reader_.run_task(task.unit_index, received, std::bind_front(&protocol::BundleDraft::store_product, draft_.get()));
  }
  if (++finished_task_count_ == get_description().tasks.size() &&
      !(mask_->writer.has_intact_memory() && mask_->partner_digests.has_intact_memory() &&
        writer_.has_intact_memory() && reader_.has_intact_memory())) {
    return make_error(ErrorCode::kUnavailable, "a weight mask or a triple has changed in memory, which may be faulty");
  }
  return {};
}

}  // namespace twinfer::supply
