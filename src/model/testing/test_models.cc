#include "model/testing/test_models.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "model/bounds.h"
#include "model/evaluator.h"

namespace twinfer::model::testing {
namespace {

constexpr int32_t kMaxWeight = 31;
constexpr int32_t kMaxBias = 500;

// The standard distributions differ between libraries.
RingArray generate_values(std::mt19937_64& generator, size_t count, int64_t minimum, int64_t maximum) {
  RingArray values(count);
  for (uint32_t& value : values) {
    value = static_cast<uint32_t>(minimum + generator() % (maximum - minimum + 1));
  }
  return values;
}

ring::Shape get_windowed_shape(const ring::Shape& input, const ring::Window& window, uint32_t channel_count) {
  const auto get_size = [](uint32_t input_size, const ring::WindowAxis& axis) {
    const uint32_t extent = (axis.size - 1) * axis.dilation + 1;
    TWINFER_CHECK(input_size + 2 * axis.pad_begin >= extent);
    return (input_size + 2 * axis.pad_begin - extent) / axis.stride + 1;
  };
  return {get_size(input.height, window.rows), get_size(input.width, window.columns), channel_count};
}

}  // namespace

ModelBuilder::ModelBuilder(uint64_t seed, ring::Shape input_shape, Input input) : generator_(seed) {
  add_node(input, {}, input_shape);
}

TensorIndex ModelBuilder::add_node(Operation operation, std::vector<TensorIndex> inputs, ring::Shape shape) {
  const auto index = static_cast<TensorIndex>(program_.nodes.size());
  std::string name = fmt::format("{}_{}", get_operation_name(operation), index);
  program_.nodes.push_back({std::move(name), std::move(operation), std::move(inputs), shape});
  parameters_.push_back({generate_values(generator_, get_weight_count(program_, index), -kMaxWeight, kMaxWeight),
                         generate_values(generator_, get_bias_count(program_, index), -kMaxBias, kMaxBias)});
  return index;
}

TensorIndex ModelBuilder::add_convolution(TensorIndex input, uint32_t channel_count, ring::Window window,
                                          uint32_t group_count) {
  return add_node(Convolution{window, group_count}, {input},
                  get_windowed_shape(get_shape(input), window, channel_count));
}

TensorIndex ModelBuilder::add_fully_connected(TensorIndex input, uint32_t channel_count) {
  return add_convolution(input, channel_count, {{get_shape(input).height}, {get_shape(input).width}});
}

TensorIndex ModelBuilder::add_weighted_sum(std::vector<TensorIndex> inputs, std::vector<int32_t> multipliers,
                                           int32_t constant) {
  const ring::Shape shape = get_shape(inputs[0]);
  return add_node(WeightedSum{std::move(multipliers), constant}, std::move(inputs), shape);
}

TensorIndex ModelBuilder::add_constant(ring::Shape shape, bool is_per_element) {
  return add_node(Constant{is_per_element}, {}, shape);
}

TensorIndex ModelBuilder::add_threshold(TensorIndex input) {
  const int64_t max_threshold = int64_t{1} << choose_shift(input, 2);
  const TensorIndex index = add_node(Threshold{.value_bits = Threshold::kMaxValueBits}, {input}, get_shape(input));
  const std::span<uint32_t> biases = parameters_[index].bias;
  const size_t channel_count = get_shape(input).channel_count;
  for (size_t channel = 0; channel < channel_count; ++channel) {
    biases[channel] = generator_() % (2 * max_threshold + 1) - max_threshold;
    biases[Threshold::kFlipBits * channel_count + channel] = generator_() % 2;
  }
  return index;
}

TensorIndex ModelBuilder::add_concatenation(std::vector<TensorIndex> inputs) {
  ring::Shape shape = get_shape(inputs[0]);
  for (const TensorIndex input : std::span(inputs).subspan(1)) {
    shape.channel_count += get_shape(input).channel_count;
  }
  return add_node(Concatenation{}, std::move(inputs), shape);
}

TensorIndex ModelBuilder::add_sum_pool(TensorIndex input, ring::Window window) {
  return add_node(SumPool{window}, {input},
                  get_windowed_shape(get_shape(input), window, get_shape(input).channel_count));
}

TensorIndex ModelBuilder::add_max_pool(TensorIndex input, ring::Window window) {
  return add_node(MaxPool{window}, {input},
                  get_windowed_shape(get_shape(input), window, get_shape(input).channel_count));
}

uint32_t ModelBuilder::choose_shift(TensorIndex input, uint32_t result_bits) {
  // The probe is an output within the size limit, whatever the size of `input`.
  program_.nodes.push_back({"probe", SumPool{}, {input}, {1, 1, get_shape(input).channel_count}});
  parameters_.emplace_back();
  program_.outputs = {{static_cast<TensorIndex>(program_.nodes.size() - 1)}};
  const Status status = assign_bit_widths(program_, parameters_);
  TWINFER_CHECK(status.is_ok());
  const auto tensors =
      *Evaluator::create(program_, parameters_)->evaluate_tensors(generate_input(program_, generator_()));
  program_.nodes.pop_back();
  parameters_.pop_back();

  uint32_t magnitude = 0;
  for (const uint32_t value : tensors[input]) {
    magnitude = std::max<uint32_t>(magnitude, std::abs(static_cast<int32_t>(value)));
  }
  return std::max<uint32_t>(std::bit_width(magnitude), result_bits) - result_bits;
}

TensorIndex ModelBuilder::add_requantize(TensorIndex input, uint32_t activation_bits, int32_t minimum) {
  const uint32_t shift = choose_shift(input, activation_bits + 1);
  return add_node(Requantize{0, shift, activation_bits, minimum}, {input}, get_shape(input));
}

TensorIndex ModelBuilder::add_spline(TensorIndex input, bool is_rectifier) {
  Spline spline{.fraction_bits = 3, .range_bits = is_rectifier ? 8U : 6U, .limit = 192, .is_rectifier = is_rectifier};
  spline.shift = choose_shift(input, is_rectifier ? 8 : 7);
  for (size_t segment = 0; segment < 8; ++segment) {
    spline.intercepts.push_back(static_cast<int32_t>(generator_() % 201) - 100);
    spline.slopes.push_back(static_cast<int32_t>(generator_() % 61) - 30);
  }
  return add_node(std::move(spline), {input}, get_shape(input));
}

TensorIndex ModelBuilder::add_gather(TensorIndex input, Gather gather, ring::Shape shape) {
  return add_node(std::move(gather), {input}, shape);
}

TensorIndex ModelBuilder::add_product(Product::Kind kind, std::vector<TensorIndex> inputs) {
  ring::Shape shape = get_shape(inputs[0]);
  if (kind != Product::Kind::kBroadcast) {
    shape.channel_count = kind == Product::Kind::kMatrix ? get_shape(inputs[1]).channel_count : 1;
  }
  return add_node(Product{kind}, std::move(inputs), shape);
}

int64_t ModelBuilder::get_magnitude(TensorIndex tensor) const {
  const Interval hull = get_hull((*compute_bounds(program_, parameters_))[tensor]);
  return std::max(-hull.minimum, hull.maximum);
}

CompiledModel ModelBuilder::build_model(const std::string& name, const std::vector<TensorIndex>& outputs) && {
  Manifest manifest{.name = name};
  program_.outputs.clear();
  for (const TensorIndex tensor : outputs) {
    const auto activation = program_.outputs.empty() ? OutputActivation::kSoftmax : OutputActivation::kSigmoid;
    const double scale = 16.0 / static_cast<double>(get_magnitude(tensor) + 1);
    manifest.outputs.push_back({fmt::format("output_{}", program_.outputs.size()), {scale}, activation});
    program_.outputs.push_back({tensor});
  }
  TWINFER_CHECK(assign_bit_widths(program_, parameters_).is_ok());
  for (size_t index = 0; index < get_output_element_count(program_); ++index) {
    manifest.labels.push_back(fmt::format("class_{}", index));
  }
  const ring::Shape input_shape = get_shape(0);
  manifest.preprocessing = {input_shape.height, input_shape.width, input_shape.channel_count == 3 ? 3U : 1U};
  manifest.input.encoding = InputEncoding::kPixelLevels;
  manifest.input.channel_black_values.assign(input_shape.channel_count, 0);
  manifest.input.channel_white_values.assign(input_shape.channel_count, 1);
  manifest.program = std::move(program_);
  return {std::move(manifest), std::move(parameters_)};
}

ring::Window make_window(uint32_t size, uint32_t stride, uint32_t padding) {
  return {{size, stride, 1, padding}, {size, stride, 1, padding}};
}

Gather make_gather(const ring::Shape& input, std::vector<int32_t> rows, std::vector<int32_t> columns,
                   std::vector<int32_t> channels) {
  Gather gather{{std::move(rows), std::move(columns), std::move(channels)}};
  const std::array strides = {input.width * input.channel_count, input.channel_count, 1U};
  for (size_t axis = 0; axis < strides.size(); ++axis) {
    for (int32_t& index : gather.axes[axis]) {
      index = index < 0 ? Gather::kZeroOffset : index * static_cast<int32_t>(strides[axis]);
    }
  }
  return gather;
}

std::vector<int32_t> list_indexes(uint32_t count, int32_t first) {
  std::vector<int32_t> indexes(count);
  std::iota(indexes.begin(), indexes.end(), first);
  return indexes;
}

CompiledModel set_clips(CompiledModel model, bool is_clip) {
  for (Node& node : model.manifest.program.nodes) {
    if (auto* requantize = std::get_if<Requantize>(&node.operation)) {
      requantize->is_clip = is_clip;
    }
  }
  return model;
}

CompiledModel build_tiny_model(uint64_t seed) {
  ModelBuilder builder(seed, {8, 8, 1});
  const TensorIndex activation = builder.add_requantize(builder.add_convolution(0, 4, make_window(3, 1, 1)), 10);
  const TensorIndex logits = builder.add_fully_connected(activation, 3);
  return set_clips(std::move(builder).build_model("tiny", {logits}), true);
}

CompiledModel build_residual_model(uint64_t seed, uint32_t image_size, uint32_t channel_count,
                                   const std::vector<uint32_t>& block_strides) {
  constexpr uint32_t kActivationBits = 10;
  ModelBuilder builder(seed, {image_size, image_size, 1});
  TensorIndex tensor =
      builder.add_requantize(builder.add_convolution(0, channel_count, make_window(7, 2, 3)), kActivationBits);
  tensor = builder.add_max_pool(tensor, make_window(3, 2, 1));
  for (const uint32_t stride : block_strides) {
    const uint32_t width = builder.get_shape(tensor).channel_count * stride;
    TensorIndex branch = builder.add_convolution(tensor, width, make_window(3, stride, 1));
    branch = builder.add_convolution(builder.add_requantize(branch, kActivationBits), width, make_window(3, 1, 1));
    const TensorIndex shortcut = stride == 1 ? tensor : builder.add_convolution(tensor, width, make_window(1, stride));
    tensor = builder.add_weighted_sum({branch, shortcut}, {1, stride == 1 ? 64 : 1});
    tensor = builder.add_requantize(tensor, kActivationBits);
  }
  tensor = builder.add_fully_connected(builder.add_sum_pool(tensor, make_window(builder.get_shape(tensor).height)), 3);
  return set_clips(std::move(builder).build_model("residual", {tensor}), true);
}

CompiledModel build_segmentation_model(uint64_t seed, uint32_t image_size, bool has_scores) {
  ModelBuilder builder(seed, {image_size, image_size, 1});
  const TensorIndex coarse = builder.add_requantize(builder.add_convolution(0, 4, make_window(3, 2, 1)), 8);
  std::vector<int32_t> nearest = list_indexes(image_size);
  std::ranges::transform(nearest, nearest.begin(), [](int32_t index) { return index / 2; });
  const TensorIndex upsampled = builder.add_gather(
      coarse, make_gather(builder.get_shape(coarse), nearest, nearest, list_indexes(4)), {image_size, image_size, 4});
  std::vector<TensorIndex> outputs = {
      builder.add_convolution(builder.add_concatenation({upsampled, 0}), 2, make_window(3, 1, 1))};
  if (has_scores) {
    const TensorIndex pooled = builder.add_sum_pool(coarse, make_window(builder.get_shape(coarse).height));
    outputs.insert(outputs.begin(), builder.add_fully_connected(pooled, 3));
  }
  CompiledModel model = std::move(builder).build_model("segmentation", outputs);
  model.manifest.labels.resize(has_scores ? 3 : 0);
  OutputDescription& masks = model.manifest.outputs.back();
  masks.activation = OutputActivation::kSigmoid;
  masks.map_labels = {"lung", "heart"};
  masks.is_mask = true;
  return set_clips(std::move(model), true);
}

CompiledModel build_product_model(uint64_t seed, uint32_t image_size) {
  constexpr uint32_t kChannelCount = 6;
  constexpr uint32_t kActivationBits = 7;
  ModelBuilder builder(seed, {image_size, image_size, 1});
  const auto requantize = [&](TensorIndex input) { return builder.add_requantize(input, kActivationBits, -32); };
  const auto sum_pixels = [&](TensorIndex input) { return builder.add_sum_pool(input, make_window(image_size)); };
  TensorIndex tensor =
      builder.add_spline(builder.add_convolution(0, kChannelCount, make_window(3, 1, 1)), /*is_rectifier=*/true);
  const TensorIndex scales =
      builder.add_spline(builder.add_fully_connected(sum_pixels(tensor), kChannelCount), /*is_rectifier=*/false);
  tensor = requantize(builder.add_product(Product::Kind::kBroadcast, {tensor, scales}));
  const TensorIndex norms = requantize(builder.add_product(Product::Kind::kSumOfSquares, {tensor}));
  tensor = requantize(builder.add_product(Product::Kind::kBroadcast, {tensor, norms}));
  Gather transposition = make_gather(builder.get_shape(tensor), list_indexes(image_size), list_indexes(image_size),
                                     list_indexes(kChannelCount));
  std::swap(transposition.axes[0], transposition.axes[1]);
  tensor =
      builder.add_weighted_sum({tensor, builder.add_gather(tensor, transposition, builder.get_shape(tensor))}, {1, 3});
  // Each row is a head that attends to its own pixels.
  Gather keys = make_gather(builder.get_shape(tensor), list_indexes(image_size), list_indexes(image_size),
                            list_indexes(kChannelCount));
  std::swap(keys.axes[1], keys.axes[2]);
  const TensorIndex weights = requantize(builder.add_product(
      Product::Kind::kMatrix, {tensor, builder.add_gather(tensor, keys, {image_size, kChannelCount, image_size})}));
  tensor = requantize(builder.add_product(Product::Kind::kMatrix, {weights, tensor}));
  tensor = builder.add_fully_connected(sum_pixels(tensor), 3);
  return set_clips(std::move(builder).build_model("products", {tensor}), true);
}

RingArray generate_input(const Program& program, uint64_t seed) {
  std::mt19937_64 generator(seed);
  const auto& input = std::get<Input>(program.nodes[0].operation);
  return generate_values(generator, program.nodes[0].shape.get_element_count(), input.minimum, input.maximum);
}

}  // namespace twinfer::model::testing
