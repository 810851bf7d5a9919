// Collects the stages, buffers, dealer actions and costs that the steps of a plan declare.
#pragma once

#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "protocol/cost_model.h"
#include "protocol/layout.h"
#include "protocol/pair_bundle.h"
#include "protocol/steps/expression.h"
#include "protocol/transcript.h"

namespace twinfer::protocol {

class GateBackend;

class PlanBuilder {
 public:
  PlanBuilder(model::Program program, Mode mode, const LinkProfile& link, unsigned word_bits);

  const model::Program& get_program() const { return plan_->program; }
  Mode get_mode() const { return plan_->mode; }
  // Each step has a form for either word type. See visit_word_type().
  unsigned get_word_bits() const { return plan_->word_bits; }
  const GateBackend& get_backend() const { return backend_; }
  size_t get_memory_bytes() const;  // Of the gates, stages and chunks so far.
  const CostModel& get_cost_model() const { return cost_model_; }
  // For gates of the current node that run in the same flights, on `element_count` elements in total.
  CostWeights get_weights(size_t element_count) const { return cost_model_.get_weights(node_index_, element_count); }
  CostWeights get_weights(const Expression& input) const { return get_weights(input.shape.get_element_count()); }
  // Adds a gate of Mode::kDealer to the plan's digest and memory.
  void add_gate(const Gate& gate, const std::vector<Expression>& inputs);
  // The same for a gate whose OTs the dealer supplies.
  void add_gate(const OtGate& gate);
  // Includes what a closure refers to in the plan's checksum. It must not change after finish_plan().
  void add_table(TableChecksum compute_checksum) { layout_->table_checksums.push_back(std::move(compute_checksum)); }
  void add_table(const std::shared_ptr<const OtGate>& gate) {
    add_table([gate] { return gate->compute_checksum(); });
  }
  // What is added from now on counts toward this node.
  void begin_node(model::TensorIndex node_index);

  // Each call gives a gate its own PRG streams and frame addresses.
  uint32_t allocate_gate_index() { return gate_count_++; }
  BufferIndex add_party_buffer(size_t word_count);
  BufferIndex add_dealer_buffer(size_t word_count);
  // The number of flights after which each role can start a stage with these dependencies and no message.
  ByRole<uint32_t> get_flight_depths(const std::vector<Dependency>& dependencies) const;
  // Fills in the stage's node and flight depth, and prefixes its name with the node's.
  StageIndex add_stage(Stage stage, StageAction action);
  void add_dealer_action(DealerAction action);
  // Adds the chunks for `block_count` blocks. The dealer calls `deal_piece` for each piece.
  Material add_corrections(size_t block_count, unsigned bits_per_element, const std::vector<BufferIndex>& buffers,
                           const PlanFunction<void(DealerState&, ring::Range piece, MutableBytes)>& deal_piece);
  // Declares the current node's weights and returns the index of their layer.
  uint32_t add_weight_layer(unsigned ring_bits);

  // Each adds a record to the bundle of Mode::kPair.
  PadRecord add_pads(std::shared_ptr<const OtGate> gate, Role first_role, size_t block_count);
  // Returns the index of the opening and its A_i.
  std::pair<size_t, Material> add_opening(const ring::Shape& shape, unsigned ring_bits);
  // The product of the last weight layer, whose input is the concatenation of the openings. One of the next two
  // functions then gives it material.
  void add_product(std::span<const size_t> opening_indexes);
  // Returns the C_i of the last product, whose guard bits OTs remove.
  Material add_product_share();
  // The sum of the products of these Convolution nodes, which are in ascending order and have one shape and ring.
  ProductRecord add_product_sum(std::span<const model::TensorIndex> node_indexes);
  MatrixRecord add_matrix(const MatrixLayout& layout);
  TripleRecord add_triple(std::shared_ptr<const TripleExchange> exchange, unsigned ring_bits);

  Tensor add_input();
  void add_output(const Tensor& tensor);
  // See PlanMemoryBound for `expression_bytes`.
  std::shared_ptr<const Plan> finish_plan(size_t expression_bytes, size_t peak_memory_bytes) &&;

 private:
  Material add_material(size_t block_count, ByRole<size_t> bytes_per_block);
  void allocate_share(ProductRecord& product);
  void add_guards(uint32_t layer_index);
  // The record has no material yet.
  PadRecord count_ots(std::shared_ptr<const OtGate> gate, Role first_role, size_t block_count);
  void compute_costs();
  void sort_stages();
  void compute_buffer_lifetimes();
  void compute_digest();

  const GateBackend& backend_;
  CostModel cost_model_;
  std::shared_ptr<Plan> plan_;
  std::shared_ptr<Layout> layout_;
  PairBundleLayout pair_bundle_;
  Transcript transcript_;
  model::TensorIndex node_index_ = 0;
  uint32_t gate_count_ = 0;
};

// Unpacks `piece` of a material of `bit_count`-bit words, which is its last use.
template <ring::RingWord Word>
void take_words(PartyState& state, const Material& material, ring::Range piece, unsigned bit_count,
                std::span<Word> words) {
  ring::unpack_bits(state.chunks.get_piece(material, piece), bit_count, words);
  state.chunks.consume_piece(material, piece);
}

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
