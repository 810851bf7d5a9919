// The executable part of a Plan: what each stage computes, and what the dealer computes for it.
#pragma once

#include <functional>
#include <vector>

#include "protocol/bundle.h"
#include "protocol/plan.h"
#include "protocol/plan_checksum.h"
#include "protocol/range_sum.h"
#include "protocol/tensor_store.h"
#include "protocol/weights.h"
#include "ring/prg.h"

namespace twinfer::protocol {

// The products that a party computes for one convolution. See steps/convolution_step.h.
constexpr size_t count_products(unsigned ring_bits, unsigned word_bits) { return ring_bits < word_bits ? 1 : 2; }

// Without weights, and exact in the low `ring_bits` bits.
template <ring::RingWord Word>
ring::BasicConvolution<Word> create_convolution(const ring::ConvolutionShape& shape, unsigned ring_bits) {
  if constexpr (ring::kWordBits<Word> == 32) {
    return {shape, ring::select_algorithm(shape, std::min(ring_bits, 32U))};
  } else {
    return {shape, ring::Algorithm::kDirect, ring_bits};
  }
}

struct PartyState {
  const PartyModel& model;
  const OpenedWeights& weights;
  ring::Prg prg;
  Role role = kRole0;
  ChunkStore chunks;
  TensorStore tensors;
  RangeSum range_sum;
  bool omits_mask_products = false;  // See BundleHalf.
};

struct StageAction {
  std::vector<BufferIndex> buffers;  // Each unit is one use of each buffer.
  PlanFunction<void(PartyState&, ring::Range units, Bytes received, MutableBytes message)> run;
};

struct DealerState {
  const DealerWeightMask& weight_mask;
  ring::Prg seeded_prg;
  ring::Prg corrected_prg;
  Party corrected_party;
  TensorStore tensors;

  const ring::Prg& get_prg(Party party) const { return party == corrected_party ? corrected_prg : seeded_prg; }
};

struct DealerAction {
  std::vector<BufferIndex> buffers;
  size_t chunk_byte_count = 0;  // 0 if the action produces no chunk.
  PlanFunction<void(DealerState&, MutableBytes chunk)> run;
};

struct Layout {
  std::vector<BufferDeclaration> party_buffers;
  std::vector<StageAction> stage_actions;  // Indexed by stage.
  BufferIndex input_buffer = 0;
  std::vector<BufferIndex> output_buffers;
  std::vector<unsigned> weight_ring_bits;  // Indexed by weight layer.

  std::vector<BufferDeclaration> dealer_buffers;
  std::vector<DealerAction> dealer_actions;  // In the order of execution.

  std::vector<TableChecksum> table_checksums;
};

}  // namespace twinfer::protocol
