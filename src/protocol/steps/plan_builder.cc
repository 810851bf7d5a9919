#include "protocol/steps/plan_builder.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "protocol/backends/gate_backend.h"
#include "protocol/ot_gates/catalog.h"
#include "protocol/plan_memory.h"

namespace twinfer::protocol {
namespace {

BufferIndex declare_buffer(std::vector<BufferDeclaration>& buffers, size_t word_count) {
  buffers.push_back({.word_count = word_count});
  return static_cast<BufferIndex>(buffers.size() - 1);
}

ByRole<size_t> get_packed_bytes_per_block(unsigned bit_count) {
  return {bit_count * ring::kBlockBytesPerBit, bit_count * ring::kBlockBytesPerBit};
}

ByRole<size_t> get_pad_bytes_per_block(const PadRecord& record) {
  return {record.gate->get_pad_bytes_per_block(record.get_side(kRole0)),
          record.gate->get_pad_bytes_per_block(record.get_side(kRole1))};
}

}  // namespace

PlanBuilder::PlanBuilder(model::Program program, Mode mode, const LinkProfile& link, unsigned word_bits)
    : backend_(mode == Mode::kPair || word_bits > 32 ? get_ot_backend() : get_dealer_backend(program.conversion)),
      cost_model_(program, mode, link),
      plan_(std::make_shared<Plan>()),
      layout_(std::make_shared<Layout>()) {
  plan_->node_costs.resize(program.nodes.size());
  plan_->program = std::move(program);
  plan_->mode = mode;
  plan_->word_bits = word_bits;
  plan_->link = link;
}

void PlanBuilder::begin_node(model::TensorIndex node_index) { node_index_ = node_index; }

size_t PlanBuilder::get_memory_bytes() const {
  return plan_->memory_bytes + kChunkSizeBytes * (plan_->chunk_byte_counts[kRole1].size() +
                                                  pair_bundle_.guard_chunk_byte_counts[kRole1].size());
}

void PlanBuilder::add_gate(const Gate& gate, const std::vector<Expression>& inputs) {
  transcript_.add_gate(gate, inputs.size(), std::ranges::any_of(inputs, has_offset));
  plan_->memory_bytes += gate.get_memory_bytes();
}

void PlanBuilder::add_gate(const OtGate& gate) {
  transcript_.add_gate(gate);
  plan_->memory_bytes += gate.get_memory_bytes();
}

BufferIndex PlanBuilder::add_party_buffer(size_t word_count) {
  plan_->scan_buffers.push_back({word_count * get_word_bits() / 8});
  return declare_buffer(layout_->party_buffers, word_count);
}

BufferIndex PlanBuilder::add_dealer_buffer(size_t word_count) {
  return declare_buffer(layout_->dealer_buffers, word_count);
}

ByRole<uint32_t> PlanBuilder::get_flight_depths(const std::vector<Dependency>& dependencies) const {
  ByRole<uint32_t> depths{};
  for (const Dependency& dependency : dependencies) {
    for (const Role role : kRoles) {
      depths[role] = std::max(depths[role], plan_->stages[dependency.stage].role_flight_depths[role]);
    }
  }
  return depths;
}

StageIndex PlanBuilder::add_stage(Stage stage, StageAction action) {
  stage.name = get_program().nodes[node_index_].name + ": " + stage.name;
  plan_->memory_bytes += kStageBytes + stage.name.capacity();
  stage.node_index = node_index_;
  stage.role_flight_depths = get_flight_depths(stage.dependencies);
  for (const Role sender : kRoles) {
    plan_->node_costs[node_index_].sent_bytes[sender] += stage.unit_count * stage.message_bytes_per_unit[sender];
    if (stage.received_stage && plan_->stages[*stage.received_stage].message_bytes_per_unit[sender] > 0) {
      uint32_t& depth = stage.role_flight_depths[get_other_role(sender)];
      depth = std::max(depth, plan_->stages[*stage.received_stage].role_flight_depths[sender] + 1);
    }
  }
  stage.flight_depth = std::ranges::max(stage.role_flight_depths);
  const auto stage_index = static_cast<StageIndex>(plan_->stages.size());
  for (const BufferIndex buffer : action.buffers) {
    layout_->party_buffers[buffer].use_count += stage.unit_count;
  }
  plan_->stages.push_back(std::move(stage));
  layout_->stage_actions.push_back(std::move(action));
  return stage_index;
}

void PlanBuilder::add_dealer_action(DealerAction action) {
  TWINFER_CHECK(get_mode() == Mode::kDealer);
  for (const BufferIndex buffer : action.buffers) {
    ++layout_->dealer_buffers[buffer].use_count;
  }
  plan_->memory_bytes += kDealerActionBytes + action.buffers.capacity() * sizeof(BufferIndex);
  layout_->dealer_actions.push_back(std::move(action));
}

Material PlanBuilder::add_material(size_t block_count, ByRole<size_t> bytes_per_block) {
  for (const Role role : kRoles) {
    plan_->node_costs[node_index_].bundle_bytes[role] += block_count * bytes_per_block[role];
  }
  const Material material = append_material(plan_->chunk_byte_counts, block_count, bytes_per_block);
  transcript_.add_integers({material.first_chunk_index, material.blocks_per_chunk, block_count, bytes_per_block[kRole0],
                            bytes_per_block[kRole1]});
  return material;
}

Material PlanBuilder::add_corrections(size_t block_count, unsigned bits_per_element,
                                      const std::vector<BufferIndex>& buffers,
                                      const PlanFunction<void(DealerState&, ring::Range, MutableBytes)>& deal_piece) {
  const size_t bytes_per_block = bits_per_element * ring::kBlockBytesPerBit;
  const Material corrections = add_material(block_count, {0, bytes_per_block});
  plan_->node_costs[node_index_].dealer_bytes += block_count * bytes_per_block;
  // A copy for each chunk would repeat the step's expressions.
  const auto shared_deal_piece = std::make_shared<const std::remove_cvref_t<decltype(deal_piece)>>(deal_piece);
  add_table([shared_deal_piece] { return shared_deal_piece->compute_checksum(); });
  for (size_t begin = 0; begin < block_count; begin += corrections.blocks_per_chunk) {
    const ring::Range blocks{begin, std::min(block_count, begin + corrections.blocks_per_chunk)};
    add_dealer_action({buffers, blocks.get_size() * bytes_per_block, [=](DealerState& state, MutableBytes chunk) {
                         visit_pieces(blocks, [&](ring::Range piece, ring::Range relative_piece) {
                           (*shared_deal_piece)(state, piece, select_units(chunk, relative_piece, bytes_per_block));
                         });
                       }});
  }
  return corrections;
}

uint32_t PlanBuilder::add_weight_layer(unsigned ring_bits) {
  const ring::ConvolutionShape shape = model::get_convolution_shape(get_program(), node_index_);
  const WeightLayer layer{node_index_, count_blocks(shape.get_weight_count()), ring_bits * ring::kBlockBytesPerBit};
  Cost& cost = plan_->node_costs[node_index_];
  cost.weight_mask_bytes = layer.unit_count * layer.message_bytes_per_unit;
  cost.multiplication_count = shape.get_weight_count() * shape.output.height * shape.output.width;
  plan_->weights_memory_bytes +=
      count_products(ring_bits, get_word_bits()) * ring::get_prepared_byte_count(shape, get_word_bits() / 8);
  plan_->weight_layers.push_back(layer);
  layout_->weight_ring_bits.push_back(ring_bits);
  return static_cast<uint32_t>(plan_->weight_layers.size() - 1);
}

PadRecord PlanBuilder::count_ots(std::shared_ptr<const OtGate> gate, Role first_role, size_t block_count) {
  add_gate(*gate);
  add_table(gate);
  transcript_.add_integers({first_role, block_count});
  PadRecord record{std::move(gate), first_role};
  for (const Role role : kRoles) {
    plan_->node_costs[node_index_].ot_counts[role] +=
        block_count * ring::kBlockElementCount * record.gate->get_cost().ot_counts[record.get_side(role)];
  }
  return record;
}

PadRecord PlanBuilder::add_pads(std::shared_ptr<const OtGate> gate, Role first_role, size_t block_count) {
  PadRecord record = count_ots(std::move(gate), first_role, block_count);
  record.pads = add_material(block_count, get_pad_bytes_per_block(record));
  return pair_bundle_.gates.emplace_back(std::move(record));
}

std::pair<size_t, Material> PlanBuilder::add_opening(const ring::Shape& shape, unsigned ring_bits) {
  const Material mask = add_material(count_blocks(shape.get_element_count()), get_packed_bytes_per_block(ring_bits));
  pair_bundle_.openings.push_back({shape, ring_bits, {}, mask});
  return {pair_bundle_.openings.size() - 1, mask};
}

void PlanBuilder::add_product(std::span<const size_t> opening_indexes) {
  const auto layer_index = static_cast<uint32_t>(pair_bundle_.products.size());
  TWINFER_CHECK(layer_index + 1 == plan_->weight_layers.size());
  uint32_t channel_count = 0;
  for (const size_t opening_index : opening_indexes) {
    OpeningRecord& opening = pair_bundle_.openings[opening_index];
    opening.uses.push_back({layer_index, channel_count});
    channel_count += opening.shape.channel_count;
  }
  pair_bundle_.products.push_back(
      {model::get_convolution_shape(get_program(), node_index_), layout_->weight_ring_bits.back()});
}

void PlanBuilder::allocate_share(ProductRecord& product) {
  product.share = add_material(count_blocks(product.shape.output.get_element_count()),
                               get_packed_bytes_per_block(product.ring_bits));
}

ProductRecord PlanBuilder::add_product_sum(std::span<const model::TensorIndex> node_indexes) {
  const auto find_layer = [&](model::TensorIndex node_index) {
    const std::vector<WeightLayer>& layers = plan_->weight_layers;
    return static_cast<uint32_t>(std::ranges::lower_bound(layers, node_index, {}, &WeightLayer::node_index) -
                                 layers.begin());
  };
  const uint32_t sum_layer = find_layer(node_indexes.back());
  for (const model::TensorIndex node_index : node_indexes.first(node_indexes.size() - 1)) {
    pair_bundle_.products[find_layer(node_index)].sum_layer = sum_layer;
    transcript_.add_integers({node_index, sum_layer});
  }
  ProductRecord& sum = pair_bundle_.products[sum_layer];
  allocate_share(sum);
  sum.guard_bits = add_material(sum.share.block_count, get_packed_bytes_per_block(1));
  return sum;
}

Material PlanBuilder::add_product_share() {
  allocate_share(pair_bundle_.products.back());
  add_guards(static_cast<uint32_t>(pair_bundle_.products.size() - 1));
  return pair_bundle_.products.back().share;
}

MatrixRecord PlanBuilder::add_matrix(const MatrixLayout& layout) {
  const auto add_part = [&](TriplePart part) {
    return add_material(layout.get_block_count(part), get_packed_bytes_per_block(layout.ring_bits));
  };
  pair_bundle_.matrices.push_back(
      {layout,
       {add_part(kLeftMask), add_part(kRightMask)},
       {.shape = layout.convolution, .ring_bits = layout.ring_bits, .share = add_part(kProductShare)}});
  transcript_.add_integers({layout.convolution.output.width});
  add_guards(kFirstMatrixIndex + static_cast<uint32_t>(pair_bundle_.matrices.size() - 1));
  return pair_bundle_.matrices.back();
}

void PlanBuilder::add_guards(uint32_t layer_index) {
  const ProductRecord& product = pair_bundle_.get_product(layer_index);
  const size_t block_count = product.share.block_count;

  // Each role sends the long message for half of the blocks.
  const std::shared_ptr<const OtGate> gate = create_ot_bit_product_gate(product.ring_bits);
  const ByRole<ring::Range> halves{ring::Range{0, block_count / 2}, ring::Range{block_count / 2, block_count}};
  for (const Role role : kRoles) {
    if (const size_t half_count = halves[role].get_size(); half_count > 0) {
      GuardRecord guard{layer_index, halves[role].begin, {}, count_ots(gate, role, half_count)};
      ByRole<std::vector<size_t>>& chunks = pair_bundle_.guard_chunk_byte_counts;
      guard.guard_bits = append_material(chunks, half_count, get_packed_bytes_per_block(1));
      guard.ots.pads = append_material(chunks, half_count, get_pad_bytes_per_block(guard.ots));
      pair_bundle_.guards.push_back(std::move(guard));
    }
  }
}

TripleRecord PlanBuilder::add_triple(std::shared_ptr<const TripleExchange> exchange, unsigned ring_bits) {
  TripleRecord record{exchange, ring_bits, {exchange->get_ots(), kRole0}};
  const size_t ot_block_count = exchange->get_ot_block_count();
  record.ots.pads =
      append_material(pair_bundle_.guard_chunk_byte_counts, ot_block_count, get_pad_bytes_per_block(record.ots));
  plan_->memory_bytes += record.ots.gate->get_memory_bytes();
  add_table(record.ots.gate);
  for (const Role role : kRoles) {
    plan_->node_costs[node_index_].ot_counts[role] +=
        ot_block_count * ring::kBlockElementCount * record.ots.gate->get_cost().ot_counts[role];
  }
  for (size_t part = 0; part < kTriplePartCount; ++part) {
    record.parts[part] = add_material(count_blocks(exchange->get_element_count(static_cast<TriplePart>(part))),
                                      get_packed_bytes_per_block(ring_bits));
  }
  transcript_.add_integers({ot_block_count, exchange->get_unit_count(), exchange->get_message_bytes(kRole0, 0)});
  return pair_bundle_.triples.emplace_back(std::move(record));
}

Tensor PlanBuilder::add_input() {
  const ring::Shape shape = get_program().nodes[0].shape;
  layout_->input_buffer = add_party_buffer(get_padded_element_count(shape));
  plan_->scan_buffers[layout_->input_buffer].first_stage = 0;
  return {.shape = shape, .share_buffer = layout_->input_buffer};
}

void PlanBuilder::add_output(const Tensor& tensor) {
  TWINFER_CHECK(!tensor.offset_buffer);
  ++layout_->party_buffers[tensor.share_buffer].use_count;
  plan_->scan_buffers[tensor.share_buffer].last_stage = UINT32_MAX;
  layout_->output_buffers.push_back(tensor.share_buffer);
}

void PlanBuilder::compute_costs() {
  const std::vector<model::Node>& nodes = get_program().nodes;
  std::vector<uint32_t> flight_depths(nodes.size());
  for (const Stage& stage : plan_->stages) {
    flight_depths[stage.node_index] = std::max(flight_depths[stage.node_index], stage.flight_depth);
  }
  for (size_t index = 0; index < nodes.size(); ++index) {
    uint32_t input_depth = 0;
    for (const model::TensorIndex input : nodes[index].inputs) {
      input_depth = std::max(input_depth, flight_depths[input]);
    }
    flight_depths[index] = std::max(flight_depths[index], input_depth);
    Cost& node_cost = plan_->node_costs[index];
    node_cost.flight_count = flight_depths[index] - input_depth;
    plan_->cost.flight_count = std::max(plan_->cost.flight_count, flight_depths[index]);
    node_cost.peer_bytes = (node_cost.sent_bytes[kRole0] + node_cost.sent_bytes[kRole1]) / 2;
    plan_->cost.peer_bytes += node_cost.peer_bytes;
    plan_->cost.dealer_bytes += node_cost.dealer_bytes;
    for (const Role role : kRoles) {
      plan_->cost.bundle_bytes[role] += node_cost.bundle_bytes[role];
      plan_->cost.sent_bytes[role] += node_cost.sent_bytes[role];
      plan_->cost.ot_counts[role] += node_cost.ot_counts[role];
    }
    plan_->cost.weight_mask_bytes += node_cost.weight_mask_bytes;
    plan_->cost.multiplication_count += node_cost.multiplication_count;
  }
}

// Credits and memory follow the stages' order. In the order of the nodes, a branch would wait for the credits of the
// branches before it. See journal/parallel-branches.md.
void PlanBuilder::sort_stages() {
  std::vector<Stage> stages = std::exchange(plan_->stages, {});
  std::vector<StageAction> actions = std::exchange(layout_->stage_actions, {});
  std::vector<uint32_t> due_depths(stages.size(), plan_->cost.flight_count);
  for (size_t index = stages.size(); index-- > 0;) {
    const Stage& stage = stages[index];
    if (stage.flight_depth > 0 || std::ranges::max(stage.message_bytes_per_unit) > 0) {
      due_depths[index] = stage.flight_depth;
    }
    for (const Dependency& dependency : stage.dependencies) {
      due_depths[dependency.stage] = std::min(due_depths[dependency.stage], due_depths[index]);
    }
  }
  std::vector<StageIndex> order(stages.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](StageIndex index) { return due_depths[index]; });
  std::vector<StageIndex> new_indexes(stages.size());
  plan_->stages.reserve(stages.size());
  layout_->stage_actions.reserve(stages.size());
  for (const StageIndex index : order) {
    new_indexes[index] = static_cast<StageIndex>(plan_->stages.size());
    Stage& stage = plan_->stages.emplace_back(std::move(stages[index]));
    layout_->stage_actions.push_back(std::move(actions[index]));
    stage.due_depth = due_depths[index];
    for (Dependency& dependency : stage.dependencies) {
      dependency.stage = new_indexes[dependency.stage];
    }
    if (stage.received_stage) {
      stage.received_stage = new_indexes[*stage.received_stage];
    }
  }
}

void PlanBuilder::compute_buffer_lifetimes() {
  for (StageIndex index = 0; index < plan_->stages.size(); ++index) {
    for (const BufferIndex buffer : layout_->stage_actions[index].buffers) {
      ScanBuffer& lifetime = plan_->scan_buffers[buffer];
      lifetime.first_stage = std::min(lifetime.first_stage, index);
      lifetime.last_stage = std::max(lifetime.last_stage, index);
    }
  }
}

void PlanBuilder::compute_digest() {
  for (const Stage& stage : plan_->stages) {
    transcript_.add_integers({stage.node_index, stage.gate_index, stage.flight_index,
                              stage.received_stage.value_or(UINT32_MAX), stage.weight_layer.value_or(UINT32_MAX),
                              stage.unit_count * stage.message_bytes_per_unit[kRole0],
                              stage.unit_count * stage.message_bytes_per_unit[kRole1]});
  }
  for (size_t layer_index = 0; const WeightLayer& layer : plan_->weight_layers) {
    transcript_.add_integers({layer.node_index, layer.unit_count, layer.message_bytes_per_unit});
    visit_word_type(get_word_bits(), [&]<typename Word>(Word) {
      transcript_.add_convolution<Word>(model::get_convolution_shape(plan_->program, layer.node_index),
                                        std::min(layout_->weight_ring_bits[layer_index++] + 1, get_word_bits()));
    });
  }
  plan_->digest = transcript_.get_digest();
}

std::shared_ptr<const Plan> PlanBuilder::finish_plan(size_t expression_bytes, size_t peak_memory_bytes) && {
  plan_->peak_memory_bytes = peak_memory_bytes;
  plan_->memory_bytes = get_memory_bytes() + expression_bytes;
  compute_costs();
  sort_stages();
  compute_buffer_lifetimes();
  compute_digest();
  if (get_mode() == Mode::kPair) {
    std::ranges::stable_sort(pair_bundle_.guards, {}, &GuardRecord::weight_layer);
    pair_bundle_.chunk_byte_counts = plan_->chunk_byte_counts;
    plan_->pair_bundle = std::make_shared<const PairBundleLayout>(std::move(pair_bundle_));
  }
  plan_->layout = std::move(layout_);
  plan_->checksum = compute_plan_checksum(*plan_);
  return std::move(plan_);
}

size_t get_padded_element_count(const ring::Shape& shape) {
  return count_blocks(shape.get_element_count()) * ring::kBlockElementCount;
}

Dependency create_unit_dependency(StageIndex stage) {
  return {stage, [](ring::Range units) { return units; }};
}

Tensor create_block_tensor(const ring::Shape& shape, BufferIndex share_buffer, StageIndex producer) {
  return {shape, share_buffer, std::nullopt, producer, [](ring::Range elements) {
            return ring::Range{elements.begin / ring::kBlockElementCount, count_blocks(elements.end)};
          }};
}

}  // namespace twinfer::protocol
