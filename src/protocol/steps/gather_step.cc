#include "protocol/steps/gather_step.h"

#include "model/gather.h"

namespace twinfer::protocol {
namespace {

struct GatherStep {
  model::GatherMap map;
  size_t element_count = 0;
  unsigned word_bits = 32;

  ring::Range get_elements(ring::Range blocks) const {
    return {get_block_elements(blocks).begin, std::min(get_block_elements(blocks).end, element_count)};
  }

  void gather_blocks(TensorStore& tensors, BufferIndex input, BufferIndex output, ring::Range blocks) const {
    visit_word_type(word_bits, [&]<typename Word>(Word) {
      const std::span<const Word> source = tensors.get_buffer<Word>(input);
      visit_pieces(blocks, [&](ring::Range piece, ring::Range) {
        const std::span<Word> values = tensors.get_blocks<Word>(output, piece);
        map.gather_elements(source.data(), get_elements(piece), values.data());
        tensors.get_tensor_checksum(output).add_values(values);
      });
    });
  }
};

}  // namespace

Tensor apply_gather(PlanBuilder& builder, const model::Gather& gather, const Tensor& input, const ring::Shape& shape) {
  const auto step = std::make_shared<const GatherStep>(
      GatherStep{model::GatherMap(gather), shape.get_element_count(), builder.get_word_bits()});
  builder.add_table([step] { return compute_object_checksum(*step) + step->map.compute_checksum(); });
  const size_t word_count = get_padded_element_count(shape);
  const BufferIndex output = builder.add_party_buffer(word_count);
  Stage stage{.name = "gather", .unit_count = count_blocks(word_count)};
  if (input.producer) {
    stage.dependencies.push_back({*input.producer, [step, input](ring::Range blocks) {
                                    const ring::Range elements =
                                        step->map.bound_input_elements(step->get_elements(blocks));
                                    return elements.get_size() == 0 ? elements : input.get_producing_units(elements);
                                  }});
  }
  const auto run_blocks = [step, source = input.share_buffer, output](PartyState& state, ring::Range blocks, Bytes,
                                                                      MutableBytes) {
    step->gather_blocks(state.tensors, source, output, blocks);
  };
  Tensor tensor = create_block_tensor(shape, output,
                                      builder.add_stage(std::move(stage), {{input.share_buffer, output}, run_blocks}));
  if (input.offset_buffer) {
    const BufferIndex source = *input.offset_buffer;
    const BufferIndex offset = builder.add_dealer_buffer(word_count);
    builder.add_dealer_action({{source, offset}, 0, [=](DealerState& state, MutableBytes) {
                                 step->gather_blocks(state.tensors, source, offset, {0, count_blocks(word_count)});
                               }});
    tensor.offset_buffer = offset;
  }
  return tensor;
}

}  // namespace twinfer::protocol
