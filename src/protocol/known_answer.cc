#include "protocol/known_answer.h"

#include "protocol/pair_bundle.h"
#include "protocol/scan_evaluation.h"
#include "protocol/tensor_store.h"
#include "protocol/triples/triple_draft.h"

namespace twinfer::protocol {
namespace {

using model::TensorIndex;
using Weights = std::array<std::shared_ptr<OpenedWeights>, 2>;

ring::Window create_window(uint32_t size, uint32_t stride, uint32_t padding, uint32_t dilation = 1) {
  const ring::WindowAxis axis{.size = size, .stride = stride, .dilation = dilation, .pad_begin = padding};
  return {axis, axis};
}

// No range is proved, so the outputs have no meaning.
model::Program create_program() {
  model::Program program;
  const auto add_node = [&](model::Operation operation, std::vector<TensorIndex> inputs, ring::Shape shape) {
    program.nodes.push_back({"known answer", std::move(operation), std::move(inputs), shape});
    return static_cast<TensorIndex>(program.nodes.size() - 1);
  };
  const ring::Shape large{12, 12, 8};
  const ring::Shape small{6, 6, 8};
  const TensorIndex input = add_node(model::Input{-100, 155, true}, {}, {12, 12, 3});
  const TensorIndex stem = add_node(model::Convolution{create_window(3, 1, 1)}, {input}, large);
  // Only the pool reads this tensor, so the plan truncates, pools and then clamps.
  const TensorIndex deferred = add_node(model::Requantize{21, 7, 8}, {stem}, large);
  const TensorIndex pooled = add_node(model::MaxPool{create_window(3, 2, 1), 0, 8}, {deferred}, small);
  const TensorIndex narrow = add_node(
      model::Requantize{.input_bits = 21, .shift = 6, .activation_bits = 12, .has_narrow_input = true}, {stem}, large);
  const TensorIndex narrow_maximum = add_node(model::MaxPool{create_window(3, 2, 1), 0, 12}, {narrow}, small);
  const TensorIndex clamped = add_node(model::Requantize{22, 9, 6, -32}, {stem}, large);
  const TensorIndex maximum = add_node(model::MaxPool{create_window(2, 2, 0), -32, 6}, {clamped}, small);
  const TensorIndex joined = add_node(model::Concatenation{}, {pooled, maximum}, {6, 6, 16});
  const TensorIndex grouped = add_node(model::Convolution{create_window(3, 1, 2, 2), 4}, {joined}, small);
  const TensorIndex average = add_node(model::SumPool{create_window(3, 2, 1)}, {clamped}, small);
  const TensorIndex channel_constant = add_node(model::Constant{false}, {}, small);
  const TensorIndex element_constant = add_node(model::Constant{true}, {}, small);
  const TensorIndex shortcut = add_node(model::Convolution{}, {narrow_maximum}, small);
  TensorIndex last = add_node(model::WeightedSum{{1, -6, 3, 4, 1}, 17},
                              {grouped, average, channel_constant, element_constant, shortcut}, small);
  for (const uint32_t shift : {3, 10}) {
    last =
        add_node(model::Requantize{.input_bits = shift + 5, .shift = shift, .activation_bits = 4, .is_unclamped = true},
                 {last}, small);
  }
  for (uint32_t index = 0; index < 16; ++index) {
    const uint32_t activation_bits = 1 + index * 5 % 12;
    const uint32_t headroom_bits = 3 + index * 3 % 7;
    last = add_node(model::Requantize{std::min(32U, index + activation_bits + headroom_bits), index, activation_bits},
                    {last}, small);
  }
  const model::Spline spline{20, 5, 3, {3, -40, 7, 0}, {-2, 9, 21, 1}, 8, 200, true, true, true};
  last = add_node(model::WeightedSum{{1, 1}}, {add_node(spline, {last}, small), add_node(spline, {average}, small)},
                  small);
  const model::Gather reversal{{{5, model::Gather::kZeroOffset, 3, 2}, {8, 0}}};
  last = add_node(model::Product{}, {last, add_node(reversal, {average}, {1, 1, 8})}, small);
  last = add_node(model::Product{},
                  {last, add_node(model::Product{model::Product::Kind::kSumOfSquares}, {last}, {6, 6, 1})}, small);
  // A ring of 32 bits takes two products.
  program.outputs = {{add_node(model::Convolution{create_window(6, 1, 0)}, {last}, {1, 1, 5}), 32}, {joined, 12}};
  return program;
}

Weights exchange_weights(const std::array<std::shared_ptr<const PartyModel>, 2>& models,
                         const std::array<Seed, 2>& mask_seeds, Transcript& transcript) {
  Weights weights;
  std::ranges::transform(models, mask_seeds, weights.begin(), [](const auto& model, const Seed& seed) {
    return std::make_shared<OpenedWeights>(model, seed);
  });
  for (size_t index = 0; const WeightLayer& layer : models[0]->get_plan().weight_layers) {
    for (const Role role : kRoles) {
      Buffer message(layer.unit_count * layer.message_bytes_per_unit);
      weights[role]->write_message(index, {0, layer.unit_count}, message);
      transcript.add_bytes(message);
      weights[get_other_role(role)]->receive_message(index, {0, layer.unit_count}, message);
      weights[get_other_role(role)]->finish_layer(index);
    }
    ++index;
  }
  return weights;
}

// The two roles' values are unrelated. They show only where a draft stores each.
BundleDraft fill_draft(const Plan& plan, Role role, Transcript& transcript) {
  const PairBundleLayout& layout = *plan.pair_bundle;
  BundleDraft draft(plan.pair_bundle, role);
  for (const Role receiver_role : kRoles) {
    for (size_t index = 0, count = layout.count_ot_blocks(receiver_role); index < count; ++index) {
      const size_t word_count = draft.get_pad_word_count(receiver_role, index) * ring::kBlockElementCount;
      const RingArray first = transcript.generate_words(word_count);
      const RingArray second = transcript.generate_words(word_count);
      if (receiver_role == role) {
        draft.store_receiver_pads(index, std::span(first).first<ring::kBlockElementCount>(), second);
      } else {
        draft.store_sender_pads(index, first, second);
      }
    }
  }
  draft.accept_pads();
  for (size_t index = 0; index < layout.openings.size(); ++index) {
    draft.store_mask(index, 0, transcript.generate_words(layout.openings[index].shape.get_element_count()));
  }
  for (uint32_t index = 0; index < layout.products.size(); ++index) {
    if (const ProductRecord& product = layout.products[index]; !product.sum_layer) {
      const RingArray share = transcript.generate_words(product.shape.output.get_element_count());
      draft.store_product(index, 0, share, transcript.generate_words(share.size()));
    }
  }
  return draft;
}

ByRole<BundleHalf> create_bundle(const std::shared_ptr<const Plan>& plan, const std::array<Seed, 2>& mask_seeds,
                                 Transcript& transcript) {
  ByRole<BundleHalf> halves{BundleHalf{transcript.generate_seed(), kRole0},
                            BundleHalf{transcript.generate_seed(), kRole1}};
  if (plan->mode == Mode::kDealer) {
    BundleGenerator generator(
        plan, std::make_shared<DealerWeightMask>(*plan, mask_seeds[0], mask_seeds[1], WeightUse::kRepeated),
        halves[kRole0].seed, halves[kRole1].seed, Party::kFollower);
    while (generator.has_next_chunk()) {
      halves[kRole1].chunks.push_back(generator.generate_next_chunk());
    }
    return halves;
  }
  ByRole<BundleDraft> drafts{fill_draft(*plan, kRole0, transcript), fill_draft(*plan, kRole1, transcript)};
  for (size_t guard_index = 0; const GuardRecord& guard : plan->pair_bundle->guards) {
    const size_t block_count = guard.ots.pads.block_count;
    Buffer message;
    Role role = guard.ots.first_role;
    for (size_t index = 0; index < guard.ots.gate->get_round_count(); ++index, role = get_other_role(role)) {
      const Buffer received =
          std::exchange(message, Buffer(block_count * guard.ots.get_message_bytes_per_block(index)[role]));
      drafts[role].run_guard_round(guard_index, index, {0, block_count}, received, message);
      transcript.add_bytes(message);
    }
    ++guard_index;
  }
  exchange_product_triples({&drafts[kRole0], &drafts[kRole1]}, [&](Bytes message) { transcript.add_bytes(message); });
  for (const Role role : kRoles) {
    halves[role].chunks = std::move(drafts[role]).release_chunks();
  }
  return halves;
}

void run_stages(const Plan& plan, const ByRole<std::unique_ptr<ScanEvaluation>>& scans, Transcript& transcript) {
  std::vector<ByRole<Buffer>> messages(plan.stages.size());
  for (StageIndex index = 0; index < plan.stages.size(); ++index) {
    const Stage& stage = plan.stages[index];
    for (const Role role : kRoles) {
      const Buffer received =
          stage.received_stage ? std::move(messages[*stage.received_stage][get_other_role(role)]) : Buffer();
      messages[index][role] = Buffer(stage.unit_count * stage.message_bytes_per_unit[role]);
      scans[role]->run_stage(index, {0, stage.unit_count}, received, messages[index][role]);
      transcript.add_bytes(messages[index][role]);
    }
  }
}

}  // namespace

// The leader has role 0.
std::shared_ptr<const Plan> run_known_answer_scan(Mode mode, Transcript& transcript) {
  // The critical path takes the gates with the fewest flights, and the other nodes those with the fewest bits.
  constexpr LinkProfile kLink{.round_trip_ms = 100};
  std::shared_ptr<const Plan> plan = *create_plan(create_program(), mode, SIZE_MAX, kLink);
  const model::Program& program = plan->program;
  transcript.add_bytes(plan->digest);

  std::array<std::shared_ptr<const PartyModel>, 2> models;
  for (auto& model : models) {
    model::Parameters shares;
    for (TensorIndex index = 0; index < program.nodes.size(); ++index) {
      shares.push_back({transcript.generate_words(model::get_weight_count(program, index)),
                        transcript.generate_words(model::get_bias_count(program, index))});
    }
    model = std::make_shared<const PartyModel>(plan, std::move(shares));
  }
  const std::array mask_seeds{transcript.generate_seed(), transcript.generate_seed()};
  const Weights weights = exchange_weights(models, mask_seeds, transcript);
  ByRole<BundleHalf> halves = create_bundle(plan, mask_seeds, transcript);
  const Seed range_key = transcript.generate_seed();
  ByRole<std::unique_ptr<ScanEvaluation>> scans;
  for (const Role role : kRoles) {
    for (const Buffer& chunk : halves[role].chunks) {
      transcript.add_bytes(chunk);
    }
    scans[role] = std::make_unique<ScanEvaluation>(
        models[role], weights[role], std::move(halves[role]),
        transcript.generate_words(program.nodes[0].shape.get_element_count()), range_key);
  }
  run_stages(*plan, scans, transcript);
  for (const auto& scan : scans) {
    transcript.add_bytes(view_bytes(scan->get_output_share()));
  }
  return plan;
}

}  // namespace twinfer::protocol
