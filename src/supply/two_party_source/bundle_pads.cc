#include "supply/two_party_source/bundle_pads.h"

namespace twinfer::supply {

static_assert(ot::kBatchOtCount == ring::kBlockElementCount);

std::shared_ptr<const PadPlan> create_pad_plan(const ot::Parameters& parameters,
                                               const protocol::PairBundleLayout& layout) {
  return std::make_shared<PadPlan>(parameters, protocol::ByRole<size_t>{layout.count_ot_blocks(protocol::kRole1),
                                                                        layout.count_ot_blocks(protocol::kRole0)});
}

std::shared_ptr<PadJob> create_pad_job(std::shared_ptr<const PadPlan> plan, std::shared_ptr<OtBases> bases,
                                       const std::shared_ptr<protocol::BundleDraft>& draft, RandomSource& random) {
  PadSinks sinks;
  sinks.sender.store_batch = [draft](size_t batch_index, const ot::PadBatch& batch) {
    draft->store_sender_pads(batch_index, batch.get_pads(0), batch.get_pads(1));
  };
  sinks.receiver.store_batch = [draft](size_t batch_index, const ot::PadBatch& batch) {
    draft->store_receiver_pads(batch_index, batch.choices, batch.get_pads(0));
  };
  sinks.sender.get_word_count = [draft](size_t batch_index) {
    return draft->prefetch_ot_block(protocol::get_other_role(draft->get_role()), batch_index);
  };
  sinks.receiver.get_word_count = [draft](size_t batch_index) {
    return draft->prefetch_ot_block(draft->get_role(), batch_index);
  };
  sinks.accept_pads = [draft] { draft->accept_pads(); };
  return std::make_shared<PadJob>(std::move(plan), std::move(bases), draft->get_role(), std::move(sinks), random);
}

}  // namespace twinfer::supply
