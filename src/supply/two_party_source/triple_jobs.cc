#include "supply/two_party_source/triple_jobs.h"

#include "protocol/weight_mask_stream.h"

namespace twinfer::supply {
namespace {

bool is_write_task(const pipeline::JobTask& task) {
  return static_cast<lattice::TaskKind>(task.stage_index) == lattice::TaskKind::kWrite;
}

constexpr std::tuple kMaskStores{&protocol::BundleDraft::store_mask, &protocol::BundleDraft::store_wide_mask};
constexpr std::tuple kProductStores{&protocol::BundleDraft::store_product, &protocol::BundleDraft::store_wide_product};

}  // namespace

DigestJob::DigestJob(const std::shared_ptr<const TriplePlan>& plan, const lattice::PublicSeed& public_seed,
                     const Seed& own_mask_seed, RandomSource& random, std::shared_ptr<const protocol::PartyModel> model)
    : weight_prg_(own_mask_seed),
      model_(std::move(model)),
      mask_(std::make_shared<DigestedMask>(DigestedMask{plan, public_seed})) {
  lattice::visit_scheme(plan->get_scheme()->layout, [&]<typename Scheme>(Scheme) {
    mask_->party = std::make_unique<lattice::MaskParty<Scheme>>(plan->get_scheme(), public_seed, random);
  });
}

Status DigestJob::run_task(const pipeline::JobTask& task, Bytes received, MutableBytes message) {
  std::visit([&](const auto& party) { run_party_task(*party, task, received, message); }, mask_->party);
  return {};
}

template <typename Scheme>
void DigestJob::run_party_task(lattice::MaskParty<Scheme>& party, const pipeline::JobTask& task, Bytes received,
                               MutableBytes message) const {
  const auto load_weights = [&](size_t layer_index, size_t first_index, std::span<typename Scheme::WeightWord> words) {
    if constexpr (std::is_same_v<Scheme, lattice::ShortWeights>) {
      model_->load_weights(layer_index, first_index, words);
    } else {
      protocol::expand_weight_mask(weight_prg_, layer_index, first_index, words);
    }
  };
  if (is_write_task(task)) {
    party.run_write_task(task.unit_index, load_weights, message);
  } else {
    party.digests.run_task(task.unit_index, received);
  }
}

TripleJob::TripleJob(std::shared_ptr<const DigestedMask> mask, protocol::Role role,
                     std::shared_ptr<protocol::BundleDraft> draft, RandomSource& random)
    : mask_(std::move(mask)),
      draft_(std::move(draft)),
      matrices_(mask_->plan->get_matrices(), mask_->public_seed, *draft_, random) {
  lattice::visit_scheme(mask_->plan->get_scheme()->layout, [&]<typename Scheme>(Scheme) {
    party_ =
        std::make_unique<lattice::BundleParty<Scheme>>(mask_->get_party<Scheme>(), role == protocol::kRole1, random);
  });
}

Status TripleJob::run_task(const pipeline::JobTask& task, Bytes received, MutableBytes message) {
  return std::visit([&](const auto& party) { return run_party_task(*party, task, received, message); }, party_);
}

template <typename Scheme>
Status TripleJob::run_party_task(lattice::BundleParty<Scheme>& party, const pipeline::JobTask& task, Bytes received,
                                 MutableBytes message) {
  constexpr size_t kStoreIndex = ring::kWordBits<typename Scheme::Word> / 64;
  if (MatrixPlan::has_task(task)) {
    TWINFER_RETURN_IF_ERROR(matrices_.run_task(task, received, message));
  } else if (is_write_task(task)) {
    party.run_write_task(task.unit_index, std::bind_front(get<kStoreIndex>(kMaskStores), draft_.get()), message);
  } else {
    party.reader.run_task(task.unit_index, received, std::bind_front(get<kStoreIndex>(kProductStores), draft_.get()));
  }
  if (++finished_task_count_ < get_description().tasks.size()) {
    return {};
  }
  mask_->plan->get_scheme()->check_memory();
  if (!party.has_intact_memory()) {
    return make_error(ErrorCode::kUnavailable, "a weight mask or a triple has changed in memory, which may be faulty");
  }
  return {};
}

}  // namespace twinfer::supply
