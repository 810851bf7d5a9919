#include "supply/generation_plan.h"

#include <numeric>

#include "pipeline/engine.h"
#include "supply/two_party_source/bundle_pads.h"
#include "supply/two_party_source/guard_bit_job.h"

namespace twinfer::supply {
namespace {

size_t get_mean_message_bytes(const pipeline::JobDescription& description) {
  const protocol::ByRole<size_t> byte_counts = pipeline::count_message_bytes(description);
  return std::midpoint(byte_counts[protocol::kRole0], byte_counts[protocol::kRole1]);
}

}  // namespace

Result<std::shared_ptr<const GenerationPlan>> create_generation_plan(const protocol::Plan& plan,
                                                                     const GenerationParameters& parameters,
                                                                     const pipeline::Options& options,
                                                                     size_t worker_count, size_t max_schedule_bytes) {
  GenerationPlan generation{.layout = plan.pair_bundle};
  TWINFER_ASSIGN_OR_RETURN(generation.triples, TriplePlan::create(plan, *parameters.lattice, max_schedule_bytes));
  generation.pads = create_pad_plan(*parameters.ot, *generation.layout);
  const pipeline::JobDescription guard_bits = describe_guard_bit_job(*generation.layout);

  SupplyCost& cost = generation.cost;
  const pipeline::JobDescription& digests = generation.triples->get_digest_description();
  cost.mask_peer_bytes = get_mean_message_bytes(digests);
  cost.mask_memory_bytes =
      generation.triples->get_cost().mask_memory_bytes + pipeline::get_job_memory_bytes(digests, options);
  // A loaded version has at least one weight mask, so that mask's reservation holds the version's schedules.
  const lattice::TripleScheme& scheme = *generation.triples->get_scheme();
  cost.mask_memory_bytes += scheme.mask_schedule.bound_memory() + scheme.bundle_schedule.bound_memory() +
                            4 * generation.pads->description.tasks.size() * sizeof(pipeline::JobTask);
  cost.mask_memory_bytes += generation.triples->get_matrices().bound_schedule_bytes();
  for (const std::vector<size_t>& byte_counts : generation.layout->guard_chunk_byte_counts) {
    cost.order_memory_bytes = std::max(cost.order_memory_bytes, std::reduce(byte_counts.begin(), byte_counts.end()));
  }
  cost.order_memory_bytes +=
      generation.triples->get_cost().bundle_memory_bytes + generation.pads->get_working_bytes(worker_count);
  cost.order_memory_bytes += generation.triples->get_matrices().bound_working_bytes();
  for (const pipeline::JobDescription* job :
       {&generation.pads->description, &generation.triples->get_triple_description(), &guard_bits}) {
    cost.bundle_transfer_bytes += get_mean_message_bytes(*job);
    cost.order_memory_bytes += pipeline::get_job_memory_bytes(*job, options);
  }
  cost.triple_bytes = std::max(generation.layout->count_triple_bytes(protocol::kRole0),
                               generation.layout->count_triple_bytes(protocol::kRole1));
  return std::make_shared<const GenerationPlan>(std::move(generation));
}

size_t get_generation_memory_bytes(const GenerationParameters& parameters, const pipeline::Options& options) {
  return get_ot_bases_bytes(*parameters.ot) +
         pipeline::get_job_memory_bytes(describe_ot_bootstrap_job(*parameters.ot), options);
}

}  // namespace twinfer::supply
