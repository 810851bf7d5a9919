// Small valid models with seeded weights and proved widths. Equal arguments give equal models on every machine.
#pragma once

#include <cstdint>
#include <random>
#include <string>

#include "model/manifest.h"

namespace twinfer::model::testing {

// Each add_* function appends one node and returns its index. Convolutions get seeded weights.
class ModelBuilder {
 public:
  ModelBuilder(uint64_t seed, ring::Shape input_shape, Input input = {});

  // The end of each axis is padded like its beginning.
  TensorIndex add_convolution(TensorIndex input, uint32_t channel_count, ring::Window window, uint32_t group_count = 1);
  TensorIndex add_fully_connected(TensorIndex input, uint32_t channel_count);
  TensorIndex add_weighted_sum(std::vector<TensorIndex> inputs, std::vector<int32_t> multipliers, int32_t constant = 0);
  TensorIndex add_constant(ring::Shape shape, bool is_per_element);
  TensorIndex add_concatenation(std::vector<TensorIndex> inputs);
  TensorIndex add_sum_pool(TensorIndex input, ring::Window window);
  TensorIndex add_max_pool(TensorIndex input, ring::Window window);
  // Chooses the shift on a seeded input, so that the largest values are clamped and most are not.
  TensorIndex add_requantize(TensorIndex input, uint32_t activation_bits, int32_t minimum = 0);
  // A seeded table of 8 segments of 8 inputs. Chooses the shift likewise. Checks no limit.
  TensorIndex add_spline(TensorIndex input, bool is_rectifier);
  // Seeded flip bits, and thresholds among the input's usual values.
  TensorIndex add_threshold(TensorIndex input);
  TensorIndex add_gather(TensorIndex input, Gather gather, ring::Shape shape);
  TensorIndex add_product(Product::Kind kind, std::vector<TensorIndex> inputs);

  ring::Shape get_shape(TensorIndex tensor) const { return program_.nodes[tensor].shape; }
  // The proved bound on the tensor's absolute values.
  int64_t get_magnitude(TensorIndex tensor) const;

  // Assigns the widths and fills in the manifest.
  CompiledModel build_model(const std::string& name, const std::vector<TensorIndex>& outputs) &&;

 private:
  TensorIndex add_node(Operation operation, std::vector<TensorIndex> inputs, ring::Shape shape);
  // The shift that leaves `result_bits` bits of the tensor's largest magnitude on a seeded input.
  uint32_t choose_shift(TensorIndex input, uint32_t result_bits);

  std::mt19937_64 generator_;
  Program program_;
  Parameters parameters_;
};

// A square window.
ring::Window make_window(uint32_t size, uint32_t stride = 1, uint32_t padding = 0);

// Output[row][column][channel] is input[rows[row]][columns[column]][channels[channel]], or 0 if an index is negative.
Gather make_gather(const ring::Shape& input, std::vector<int32_t> rows, std::vector<int32_t> columns,
                   std::vector<int32_t> channels);

// first, first + 1, ...
std::vector<int32_t> list_indexes(uint32_t count, int32_t first = 0);

// Sets is_clip in every Requantize. The test models clamp by design, so without it nearly every scan is out of range.
CompiledModel set_clips(CompiledModel model, bool is_clip);

// "tiny": 8x8x1 input, convolution, Clip, and a fully connected layer with 3 logits.
CompiledModel build_tiny_model(uint64_t seed);

// "residual": ResNet's stem with max pool, one block per stride, global pooling and 3 logits. Has Clips.
CompiledModel build_residual_model(uint64_t seed, uint32_t image_size = 32, uint32_t channel_count = 8,
                                   const std::vector<uint32_t>& block_strides = {1, 2});

// "segmentation": a U-Net with one level, whose output has the masks "lung" and "heart" at the input's resolution. With
// `has_scores`, 3 logits precede them. Has Clips.
CompiledModel build_segmentation_model(uint64_t seed, uint32_t image_size = 32, bool has_scores = false);

// "products": a squeeze-and-excitation block with Splines, a scaling of each pixel by its sum of squares, a
// transposition, attention, and 3 logits. Has Clips.
CompiledModel build_product_model(uint64_t seed, uint32_t image_size = 8);

struct ExtraOperations {
  bool has_splines = false;
  bool has_gathers = false;
  bool has_products = false;
  bool has_thresholds = false;
};

// "random": a graph over the operations of ReLU networks and `extra_operations`, with signed inputs and activations,
// consecutive linear layers, padding, dilation, groups and several outputs. Every node reaches an output.
CompiledModel build_random_model(uint64_t seed, ExtraOperations extra_operations = {});

// Uniform in the Input node's range.
RingArray generate_input(const Program& program, uint64_t seed);

}  // namespace twinfer::model::testing
