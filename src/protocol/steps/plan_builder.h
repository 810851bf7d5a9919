// Collects the stages, buffers, dealer actions and costs that the steps of a plan declare.
#pragma once

#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "protocol/layout.h"
#include "protocol/steps/expression.h"

namespace twinfer::protocol {

// The most blocks that a step handles at once, so that its temporary values stay in the cache.
inline constexpr size_t kMaxPieceBlockCount = 16;

struct alignas(64) PieceWords {
  std::array<uint32_t, kMaxPieceBlockCount * ring::kBlockElementCount> words;

  std::span<uint32_t> get_blocks(ring::Range piece) {
    return std::span(words).first(piece.get_size() * ring::kBlockElementCount);
  }
};

// Calls `visit(piece, relative_piece)` for the pieces of `blocks`. `relative_piece` counts from `blocks.begin`. Pieces
// end at multiples of kMaxPieceBlockCount.
template <typename Visitor>
void visit_pieces(ring::Range blocks, const Visitor& visit) {
  for (size_t begin = blocks.begin; begin < blocks.end;) {
    const size_t end = std::min(blocks.end, (begin / kMaxPieceBlockCount + 1) * kMaxPieceBlockCount);
    visit(ring::Range{begin, end}, ring::Range{begin - blocks.begin, end - blocks.begin});
    begin = end;
  }
}

// Where one step's corrections are in the bundle. No piece spans two chunks.
struct Corrections {
  size_t first_chunk_index = 0;
  size_t blocks_per_chunk = 0;
  size_t bytes_per_block = 0;

  // Empty for the party without corrections.
  Bytes get_piece(const PartyState& state, ring::Range piece) const;
  // Declares the last use of `piece`. A chunk is wiped after the last use of all its pieces.
  void consume_piece(PartyState& state, ring::Range piece) const;
};

class PlanBuilder {
 public:
  explicit PlanBuilder(model::Program program);

  const model::Program& get_program() const { return plan_->program; }
  // What is added from now on counts toward this node.
  void begin_node(model::TensorIndex node_index);

  // Each call gives a gate its own PRG streams and frame addresses.
  uint32_t allocate_gate_index() { return gate_count_++; }
  BufferIndex add_party_buffer(size_t word_count);
  BufferIndex add_dealer_buffer(size_t word_count);
  // Fills in the stage's node and flight depth, and prefixes its name with the node's.
  StageIndex add_stage(Stage stage, StageAction action);
  void add_dealer_action(DealerAction action);
  // Adds the chunks for `block_count` blocks. The dealer calls `deal_piece` for each piece.
  Corrections add_corrections(size_t block_count, unsigned bits_per_element, const std::vector<BufferIndex>& buffers,
                              const std::function<void(DealerState&, ring::Range piece, MutableBytes)>& deal_piece);
  // Declares the current node's weights and returns the index of their layer.
  uint32_t add_weight_layer(unsigned ring_bits);

  Tensor add_input();
  void add_output(const Tensor& tensor);
  std::shared_ptr<const Plan> finish_plan() &&;

 private:
  void compute_costs();

  std::shared_ptr<Plan> plan_;
  std::shared_ptr<Layout> layout_;
  model::TensorIndex node_index_ = 0;
  uint32_t gate_count_ = 0;
};

size_t get_padded_element_count(const ring::Shape& shape);

// A dependency of each unit on the same unit of `stage`.
Dependency create_unit_dependency(StageIndex stage);

// A tensor that an element-wise stage writes.
Tensor create_block_tensor(const ring::Shape& shape, BufferIndex share_buffer, StageIndex producer);

template <typename T>
std::vector<T> append_items(std::vector<T> items, const std::vector<T>& more_items) {
  items.insert(items.end(), more_items.begin(), more_items.end());
  return items;
}

}  // namespace twinfer::protocol
