#include "supply/two_party_source/bundle_pads.h"

namespace twinfer::supply {

static_assert(ot::kBatchOtCount == ring::kBlockElementCount);

std::shared_ptr<const PadPlan> create_pad_plan(const ot::Parameters& parameters,
                                               const protocol::PairBundleLayout& layout) {
  return std::make_shared<PadPlan>(parameters, protocol::ByRole<size_t>{layout.count_ot_blocks(protocol::kRole1),
                                                                        layout.count_ot_blocks(protocol::kRole0)});
}

BundlePads::BundlePads(std::shared_ptr<const PadPlan> plan, std::shared_ptr<protocol::BundleDraft> draft)
    : plan_(std::move(plan)),
      draft_(std::move(draft)),
      unchecked_iteration_count_(std::make_shared<std::atomic<size_t>>(plan_->get_iteration_count())) {}

std::shared_ptr<PadJob> BundlePads::create_next_job(size_t iteration_count, std::shared_ptr<OtBases> bases,
                                                    RandomSource& random) {
  TWINFER_CHECK(iteration_count > 0 && iteration_count <= plan_->get_iteration_count() - next_iteration_index_);
  const size_t batches_per_iteration = ot::get_batches_per_iteration(plan_->parameters);
  const size_t first_batch_index = next_iteration_index_ * batches_per_iteration;
  next_iteration_index_ += iteration_count;
  protocol::ByRole<size_t> batch_counts = plan_->batch_counts;
  for (size_t& count : batch_counts) {
    count = std::min(count - std::min(count, first_batch_index), iteration_count * batches_per_iteration);
  }

  PadSinks sinks;
  sinks.sender.store_batch = [draft = draft_, first_batch_index](size_t batch_index, const ot::PadBatch& batch) {
    draft->store_sender_pads(first_batch_index + batch_index, batch.get_pads(0), batch.get_pads(1));
  };
  sinks.receiver.store_batch = [draft = draft_, first_batch_index](size_t batch_index, const ot::PadBatch& batch) {
    draft->store_receiver_pads(first_batch_index + batch_index, batch.choices, batch.get_pads(0));
  };
  sinks.sender.get_word_count = [draft = draft_, first_batch_index](size_t batch_index) {
    return draft->prefetch_ot_block(protocol::get_other_role(draft->get_role()), first_batch_index + batch_index);
  };
  sinks.receiver.get_word_count = [draft = draft_, first_batch_index](size_t batch_index) {
    return draft->prefetch_ot_block(draft->get_role(), first_batch_index + batch_index);
  };
  sinks.accept_pads = [draft = draft_, unchecked_count = unchecked_iteration_count_, iteration_count] {
    if ((*unchecked_count -= iteration_count) == 0) {
      draft->accept_pads();
    }
  };
  return std::make_shared<PadJob>(
      batch_counts == plan_->batch_counts ? plan_ : std::make_shared<PadPlan>(plan_->parameters, batch_counts),
      std::move(bases), get_role(), std::move(sinks), random);
}

}  // namespace twinfer::supply
