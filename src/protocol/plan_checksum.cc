#include "protocol/plan_checksum.h"

#include "base/check.h"
#include "protocol/layout.h"
#include "protocol/pair_bundle.h"

namespace twinfer::protocol {
namespace {

uint64_t compute_checksum_of_arrays(const auto&... arrays) { return (ring::compute_array_checksum(arrays) + ...); }

uint64_t compute_action_checksum(const auto& actions) {
  uint64_t checksum = ring::compute_array_checksum(actions);
  for (const auto& action : actions) {
    checksum += ring::compute_array_checksum(action.buffers) + action.run.compute_checksum();
  }
  return checksum;
}

}  // namespace

uint64_t compute_plan_checksum(const Plan& plan) {
  const Layout& layout = *plan.layout;
  uint64_t checksum = compute_object_checksum(layout) + compute_action_checksum(layout.stage_actions) +
                      compute_action_checksum(layout.dealer_actions) +
                      ring::compute_total_checksum(plan.chunk_byte_counts) +
                      compute_checksum_of_arrays(plan.program.nodes, plan.program.outputs, plan.stages,
                                                 plan.weight_layers, layout.party_buffers, layout.dealer_buffers,
                                                 layout.output_buffers, layout.weight_ring_bits);
  for (const TableChecksum& compute_table_checksum : layout.table_checksums) {
    checksum += compute_table_checksum();
  }
  if (const PairBundleLayout* bundle = plan.pair_bundle.get()) {
    checksum += compute_checksum_of_arrays(bundle->openings, bundle->products, bundle->gates, bundle->matrices,
                                           bundle->triples, bundle->guards);
  }
  return checksum;
}

void check_plan_memory_integrity(const Plan& plan) {
  check_memory_integrity(compute_plan_checksum(plan) == plan.checksum, "a plan");
}

}  // namespace twinfer::protocol
