// The jobs that run lattice/triple_scheme.h between the two servers. Neither needs OTs or a ledger record, and nothing
// that the partner sends makes a task fail.
#pragma once

#include <atomic>
#include <memory>
#include <variant>

#include "lattice/triple_reader.h"
#include "pipeline/job.h"
#include "protocol/pair_bundle.h"
#include "ring/prg.h"
#include "supply/two_party_source/triple_plan.h"

namespace twinfer::supply {

// What the bundles of one weight mask need. Its destruction wipes Cost::mask_memory_bytes.
struct DigestedMask {
  std::shared_ptr<const TriplePlan> plan;
  // In the words of the scheme's layout.
  std::variant<lattice::MaskWriter, lattice::BasicMaskWriter<uint64_t>> writer;
  lattice::PartnerDigests partner_digests;
};

// Exchanges the digests of one weight mask.
class DigestJob final : public pipeline::Job {
 public:
  // `own_mask_seed` is that of the mask's protocol::OpenedWeights.
  DigestJob(const std::shared_ptr<const TriplePlan>& plan, const lattice::PublicSeed& public_seed,
            const Seed& own_mask_seed, RandomSource& random);

  const pipeline::JobDescription& get_description() const override { return mask_->plan->get_digest_description(); }
  Status run_task(const pipeline::JobTask& task, Bytes received, MutableBytes message) override;

  // Requires that every task has run.
  std::shared_ptr<const DigestedMask> get_mask() const { return mask_; }

 private:
  ring::Prg weight_prg_;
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
  template <ring::RingWord Word>
  struct Exchange {
    Exchange(const DigestedMask& mask, protocol::Role role, RandomSource& random);

    lattice::BasicBundleWriter<Word> writer;
    lattice::BasicTripleReader<Word> reader;
  };

  template <ring::RingWord Word>
  Status run_exchange_task(Exchange<Word>& exchange, const pipeline::JobTask& task, Bytes received,
                           MutableBytes message);

  std::shared_ptr<const DigestedMask> mask_;
  std::shared_ptr<protocol::BundleDraft> draft_;
  std::variant<std::unique_ptr<Exchange<uint32_t>>, std::unique_ptr<Exchange<uint64_t>>> exchange_;
  std::atomic<size_t> finished_task_count_ = 0;
};

}  // namespace twinfer::supply
