// Shapes and operands for the convolution tests and benchmarks.
#pragma once

#include <string>
#include <vector>

#include "base/testing/seeded_random.h"
#include "ring/shape.h"

namespace twinfer::ring::testing {

// A square input and a square window, with padding of half the window.
inline ConvolutionShape create_square_shape(uint32_t input_size, uint32_t input_channel_count,
                                            uint32_t output_channel_count, uint32_t window_size, uint32_t stride,
                                            uint32_t group_count = 1) {
  const WindowAxis axis{.size = window_size, .stride = stride, .pad_begin = window_size / 2};
  const uint32_t output_size = (input_size - 1) / stride + 1;
  return {.input = {input_size, input_size, input_channel_count},
          .output = {output_size, output_size, output_channel_count},
          .window = {axis, axis},
          .group_count = group_count};
}

struct Layer {
  std::string name;
  ConvolutionShape shape;
};

// The layers of ResNet-18 at 1x224x224, then other kinds.
inline std::vector<Layer> list_layers() {
  return {{"7x7s2_224x1x64", create_square_shape(224, 1, 64, 7, 2)},
          {"3x3_56x64", create_square_shape(56, 64, 64, 3, 1)},
          {"3x3_28x128", create_square_shape(28, 128, 128, 3, 1)},
          {"3x3_14x256", create_square_shape(14, 256, 256, 3, 1)},
          {"3x3_7x512", create_square_shape(7, 512, 512, 3, 1)},
          {"3x3s2_56x64x128", create_square_shape(56, 64, 128, 3, 2)},
          {"3x3s2_28x128x256", create_square_shape(28, 128, 256, 3, 2)},
          {"3x3s2_14x256x512", create_square_shape(14, 256, 512, 3, 2)},
          {"1x1s2_56x64x128", create_square_shape(56, 64, 128, 1, 2)},
          {"1x1s2_28x128x256", create_square_shape(28, 128, 256, 1, 2)},
          {"1x1s2_14x256x512", create_square_shape(14, 256, 512, 1, 2)},
          {"matrix_512x3", create_square_shape(1, 512, 3, 1, 1)},
          {"matrix_512x1000", create_square_shape(1, 512, 1000, 1, 1)},
          {"depthwise_56x144", create_square_shape(56, 144, 144, 3, 1, 144)},
          {"groups32_28x256", create_square_shape(28, 256, 256, 3, 1, 32)},
          {"3x3_28x37x45", create_square_shape(28, 37, 45, 3, 1)}};
}

template <typename Word = uint32_t>
SecretArray<Word> generate_words(size_t word_count, RandomSource& random) {
  SecretArray<Word> words(word_count);
  random.fill_bytes({reinterpret_cast<uint8_t*>(words.data()), word_count * sizeof(Word)});
  return words;
}

}  // namespace twinfer::ring::testing
