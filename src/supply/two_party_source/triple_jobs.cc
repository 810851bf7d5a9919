#include "supply/two_party_source/triple_jobs.h"

#include "protocol/tensor_store.h"
#include "protocol/weight_mask_stream.h"

namespace twinfer::supply {
namespace {

bool is_write_task(const pipeline::JobTask& task) {
  return static_cast<lattice::TaskKind>(task.stage_index) == lattice::TaskKind::kWrite;
}

decltype(DigestedMask::writer) create_mask_writer(const TriplePlan& plan, const lattice::PublicSeed& public_seed,
                                                  RandomSource& random) {
  return protocol::visit_word_type(plan.get_scheme()->layout.word_bits, [&]<typename Word>(Word) {
    return decltype(DigestedMask::writer)(std::in_place_type<lattice::BasicMaskWriter<Word>>, plan.get_scheme(),
                                          public_seed, random);
  });
}

constexpr std::tuple kMaskStores{&protocol::BundleDraft::store_mask, &protocol::BundleDraft::store_wide_mask};
constexpr std::tuple kProductStores{&protocol::BundleDraft::store_product, &protocol::BundleDraft::store_wide_product};

}  // namespace

DigestJob::DigestJob(const std::shared_ptr<const TriplePlan>& plan, const lattice::PublicSeed& public_seed,
                     const Seed& own_mask_seed, RandomSource& random)
    : weight_prg_(own_mask_seed),
      mask_(std::make_shared<DigestedMask>(DigestedMask{plan, create_mask_writer(*plan, public_seed, random),
                                                        lattice::PartnerDigests(plan->get_scheme())})) {}

Status DigestJob::run_task(const pipeline::JobTask& task, Bytes received, MutableBytes message) {
  if (is_write_task(task)) {
    const auto expand_weights = [this](size_t layer_index, size_t first_index, auto weights) {
      protocol::expand_weight_mask(weight_prg_, layer_index, first_index, weights);
    };
    std::visit([&](auto& writer) { writer.run_task(task.unit_index, expand_weights, message); }, mask_->writer);
  } else {
    mask_->partner_digests.run_task(task.unit_index, received);
  }
  return {};
}

template <ring::RingWord Word>
TripleJob::Exchange<Word>::Exchange(const DigestedMask& mask, protocol::Role role, RandomSource& random)
    : writer(std::get<lattice::BasicMaskWriter<Word>>(mask.writer), random),
      reader(writer, mask.partner_digests, role == protocol::kRole1) {}

TripleJob::TripleJob(std::shared_ptr<const DigestedMask> mask, protocol::Role role,
                     std::shared_ptr<protocol::BundleDraft> draft, RandomSource& random)
    : mask_(std::move(mask)), draft_(std::move(draft)) {
  protocol::visit_word_type(mask_->plan->get_scheme()->layout.word_bits, [&]<typename Word>(Word) {
    exchange_ = std::make_unique<Exchange<Word>>(*mask_, role, random);
  });
}

Status TripleJob::run_task(const pipeline::JobTask& task, Bytes received, MutableBytes message) {
  return std::visit([&](const auto& exchange) { return run_exchange_task(*exchange, task, received, message); },
                    exchange_);
}

template <ring::RingWord Word>
Status TripleJob::run_exchange_task(Exchange<Word>& exchange, const pipeline::JobTask& task, Bytes received,
                                    MutableBytes message) {
  constexpr size_t kStoreIndex = sizeof(Word) / sizeof(uint64_t);
  if (is_write_task(task)) {
    exchange.writer.run_task(task.unit_index, std::bind_front(get<kStoreIndex>(kMaskStores), draft_.get()), message);
  } else {
    exchange.reader.run_task(task.unit_index, received,
                             std::bind_front(get<kStoreIndex>(kProductStores), draft_.get()));
  }
  if (++finished_task_count_ == get_description().tasks.size() &&
      !(exchange.writer.get_mask().has_intact_memory() && mask_->partner_digests.has_intact_memory() &&
        exchange.writer.has_intact_memory() && exchange.reader.has_intact_memory())) {
    return make_error(ErrorCode::kUnavailable, "a weight mask or a triple has changed in memory, which may be faulty");
  }
  return {};
}

}  // namespace twinfer::supply
