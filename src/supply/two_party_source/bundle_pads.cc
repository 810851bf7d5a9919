#include "supply/two_party_source/bundle_pads.h"

namespace twinfer::supply {

static_assert(ot::kBatchOtCount == ring::kBlockElementCount);

std::shared_ptr<const PadPlan> create_pad_plan(const ot::Parameters& parameters,
                                               const protocol::PairBundleLayout& layout) {
  return std::make_shared<PadPlan>(parameters, protocol::ByRole<size_t>{layout.count_ot_blocks(protocol::kRole1),
                                                                        layout.count_ot_blocks(protocol::kRole0)});
}

std::shared_ptr<PadJob> create_pad_job(std::shared_ptr<const PadPlan> plan, OtBases bases,
                                       const std::shared_ptr<protocol::BundleDraft>& draft, RandomSource& random) {
  PadSinks sinks;
  sinks.store_sender_batch = [draft](size_t batch_index, const ot::PadBatch& batch) {
    draft->store_sender_pads(batch_index, batch.pads[0], batch.pads[1]);
  };
  sinks.store_receiver_batch = [draft](size_t batch_index, const ot::PadBatch& batch) {
    draft->store_receiver_pads(batch_index, batch.choices, batch.pads[0]);
  };
  sinks.accept_pads = [draft] { draft->accept_pads(); };
  return std::make_shared<PadJob>(std::move(plan), std::move(bases), draft->get_role(), std::move(sinks), random);
}

}  // namespace twinfer::supply
