#include "protocol/scan_evaluation.h"

#include <algorithm>

#include "protocol/layout.h"

namespace twinfer::protocol {

struct ScanEvaluation::State {
  std::shared_ptr<const PartyModel> model;
  std::shared_ptr<const OpenedWeights> weights;
  PartyState party;
};

ScanEvaluation::ScanEvaluation(std::shared_ptr<const PartyModel> model, std::shared_ptr<const OpenedWeights> weights,
                               BundleHalf bundle, RingArray input_share, const Seed& range_key) {
  const Plan& plan = model->get_plan();
  const size_t chunk_count = plan.chunk_byte_counts[bundle.role].size();
  TWINFER_CHECK(bundle.chunks.size() == chunk_count);
  TWINFER_CHECK(input_share.size() == plan.program.nodes[0].shape.get_element_count());
  state_.reset(new State{
      model,
      weights,
      {*model, *weights, ring::Prg(bundle.seed), bundle.role,
       ChunkStore(bundle.role, std::move(bundle.chunks), std::move(bundle.checksums)),
       TensorStore(plan.layout->party_buffers, plan.word_bits), RangeSum(range_key), bundle.omits_mask_products}});
  visit_word_type(plan.word_bits, [&]<typename Word>(Word) {
    const std::span<Word> input = state_->party.tensors.get_buffer<Word>(plan.layout->input_buffer);
    std::ranges::copy(input_share, input.begin());
    state_->party.tensors.get_tensor_checksum(plan.layout->input_buffer).add_values(input);
  });
}

ScanEvaluation::~ScanEvaluation() = default;

void ScanEvaluation::run_stage(StageIndex stage_index, ring::Range units, Bytes received, MutableBytes message) {
  const Plan& plan = state_->model->get_plan();
  const Stage& stage = plan.stages[stage_index];
  const Role role = state_->party.role;
  const size_t received_bytes_per_unit =
      stage.received_stage ? plan.stages[*stage.received_stage].message_bytes_per_unit[get_other_role(role)] : 0;
  TWINFER_CHECK(units.begin < units.end && units.end <= stage.unit_count);
  TWINFER_CHECK(received.size() == units.get_size() * received_bytes_per_unit);
  TWINFER_CHECK(message.size() == units.get_size() * stage.message_bytes_per_unit[role]);

  const StageAction& action = plan.layout->stage_actions[stage_index];
  action.run(state_->party, units, received, message);
  for (const BufferIndex buffer : action.buffers) {
    state_->party.tensors.finish_uses(buffer, units.get_size());
  }
}

RingArray ScanEvaluation::get_output_share() const {
  const Plan& plan = state_->model->get_plan();
  state_->party.prg.check_key();
  RingArray share(model::get_output_element_count(plan.program) + kRangeSumWordCount);
  uint32_t* position = share.begin();
  for (size_t index = 0; index < plan.program.outputs.size(); ++index) {
    const model::Output& output = plan.program.outputs[index];
    const uint32_t ring_mask = UINT32_MAX >> (32 - output.ring_bits);
    visit_word_type(plan.word_bits, [&]<typename Word>(Word) {
      const std::span<const Word> values = state_->party.tensors.get_buffer<Word>(plan.layout->output_buffers[index]);
      for (const Word value : values.first(plan.program.nodes[output.tensor].shape.get_element_count())) {
        *position++ = value & ring_mask;
      }
    });
    state_->party.tensors.check_buffer(plan.layout->output_buffers[index]);
  }
  state_->party.range_sum.write_words(std::span(share).last<kRangeSumWordCount>());
  return share;
}

bool ScanEvaluation::has_intact_tensors() const {
  return !state_->party.tensors.has_mismatch() && !state_->party.range_sum.has_mismatch();
}

}  // namespace twinfer::protocol
