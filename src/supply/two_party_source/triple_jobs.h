// The jobs that run lattice/triple_scheme.h between the two servers. Neither needs OTs or a ledger record, and nothing
// that the partner sends makes a task fail.
#pragma once

#include <atomic>
#include <memory>
#include <variant>

#include "lattice/party.h"
#include "pipeline/job.h"
#include "protocol/pair_bundle.h"
#include "protocol/weights.h"
#include "ring/prg.h"
#include "supply/two_party_source/triple_plan.h"

namespace twinfer::supply {

// The `State` of the scheme that lattice::visit_scheme() selects.
template <template <typename> typename State>
using AnyScheme = std::variant<std::unique_ptr<State<lattice::UniformWeights<uint32_t>>>,
                               std::unique_ptr<State<lattice::UniformWeights<uint64_t>>>,
                               std::unique_ptr<State<lattice::ShortWeights>>>;

// What the bundles of one weight mask need. Its destruction wipes Cost::mask_memory_bytes.
struct DigestedMask {
  std::shared_ptr<const TriplePlan> plan;
  lattice::PublicSeed public_seed;
  AnyScheme<lattice::MaskParty> party;

  template <typename Scheme>
  const lattice::MaskParty<Scheme>& get_party() const {
    return *std::get<std::unique_ptr<lattice::MaskParty<Scheme>>>(party);
  }
};

// Exchanges the digests of one weight mask.
class DigestJob final : public pipeline::Job {
 public:
  // `own_mask_seed` is that of the mask's protocol::OpenedWeights. With short fractions the digests cover the weights
  // of `model` instead, so no result may leave before model->has_intact_weights() has succeeded after the last task.
  DigestJob(const std::shared_ptr<const TriplePlan>& plan, const lattice::PublicSeed& public_seed,
            const Seed& own_mask_seed, RandomSource& random, std::shared_ptr<const protocol::PartyModel> model);

  const pipeline::JobDescription& get_description() const override { return mask_->plan->get_digest_description(); }
  Status run_task(const pipeline::JobTask& task, Bytes received, MutableBytes message) override;

  // Requires that every task has run.
  std::shared_ptr<const DigestedMask> get_mask() const { return mask_; }

 private:
  template <typename Scheme>
  void run_party_task(lattice::MaskParty<Scheme>& party, const pipeline::JobTask& task, Bytes received,
                      MutableBytes message) const;

  ring::Prg weight_prg_;
  std::shared_ptr<const protocol::PartyModel> model_;
  std::shared_ptr<DigestedMask> mask_;
};

// Stores one bundle's input masks, and its products with their guard bits, in `draft`. The last task fails if a
// bit of `mask` has flipped in memory.
class TripleJob final : public pipeline::Job {
 public:
  TripleJob(std::shared_ptr<const DigestedMask> mask, protocol::Role role, std::shared_ptr<protocol::BundleDraft> draft,
            RandomSource& random);

  const pipeline::JobDescription& get_description() const override { return mask_->plan->get_triple_description(); }
  Status run_task(const pipeline::JobTask& task, Bytes received, MutableBytes message) override;

 private:
  template <typename Scheme>
  Status run_party_task(lattice::BundleParty<Scheme>& party, const pipeline::JobTask& task, Bytes received,
                        MutableBytes message);

  std::shared_ptr<const DigestedMask> mask_;
  std::shared_ptr<protocol::BundleDraft> draft_;
  AnyScheme<lattice::BundleParty> party_;
  MatrixTriples matrices_;
  std::atomic<size_t> finished_task_count_ = 0;
};

}  // namespace twinfer::supply
