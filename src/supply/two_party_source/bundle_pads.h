// Connects the pad job to a bundle's storage.
#pragma once

#include "protocol/pair_bundle.h"
#include "supply/two_party_source/pad_job.h"

namespace twinfer::supply {

std::shared_ptr<const PadPlan> create_pad_plan(const ot::Parameters& parameters,
                                               const protocol::PairBundleLayout& layout);

// `plan` is that of the draft's layout. The job plays the draft's role.
std::shared_ptr<PadJob> create_pad_job(std::shared_ptr<const PadPlan> plan, std::shared_ptr<OtBases> bases,
                                       const std::shared_ptr<protocol::BundleDraft>& draft, RandomSource& random);

}  // namespace twinfer::supply
