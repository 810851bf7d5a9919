#include "ring/convolution.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <fstream>
#include <random>

#include "ring/testing/convolution_shapes.h"
#include "ring/testing/targets.h"
#include "ring/winograd_convolution.h"

namespace twinfer::ring {
namespace {

using testing::generate_words;

template <typename Word>
void accumulate_pixel_naively(const ConvolutionShape& shape, const SecretArray<Word>& weights,
                              const SecretArray<Word>& input, int64_t row, int64_t column, Word* output) {
  const auto& [rows, columns] = shape.window;
  const size_t depth = shape.input.channel_count / shape.group_count;
  const size_t group_size = shape.output.channel_count / shape.group_count;
  for (int64_t tap = 0; tap < rows.size * columns.size; ++tap) {
    const int64_t input_row = row * rows.stride + tap / columns.size * rows.dilation - rows.pad_begin;
    const int64_t input_column = column * columns.stride + tap % columns.size * columns.dilation - columns.pad_begin;
    if (input_row < 0 || input_row >= shape.input.height || input_column < 0 || input_column >= shape.input.width) {
      continue;
    }
    for (size_t channel = 0; channel < shape.input.channel_count; ++channel) {
      const Word value = input[(input_row * shape.input.width + input_column) * shape.input.channel_count + channel];
      const Word* weight_row = &weights[(tap * depth + channel % depth) * shape.output.channel_count];
      const size_t group_begin = channel / depth * group_size;
      for (size_t index = group_begin; index < group_begin + group_size; ++index) {
        output[index] += value * weight_row[index];
      }
    }
  }
}

// Checks the whole output, and each region on an input whose other rows hold different values.
template <typename Word = uint32_t>
void expect_naive_result(const ConvolutionShape& shape, Algorithm algorithm,
                         unsigned direct_ring_bits = kWordBits<Word>) {
  const unsigned ring_bits = algorithm == Algorithm::kDirect ? direct_ring_bits : kMaxWinogradRingBits;
  twinfer::testing::SeededRandom random(shape.get_weight_count());
  const SecretArray<Word> weights = generate_words<Word>(shape.get_weight_count(), random);
  const SecretArray<Word> input = generate_words<Word>(shape.input.get_element_count(), random);
  const SecretArray<Word> initial_output = generate_words<Word>(shape.output.get_element_count(), random);
  const size_t channel_count = shape.output.channel_count;
  SecretArray<Word> expected = SecretArray<Word>::copy_from(initial_output);
  for (size_t pixel = 0; pixel < size_t{shape.output.height} * shape.output.width; ++pixel) {
    accumulate_pixel_naively(shape, weights, input, pixel / shape.output.width, pixel % shape.output.width,
                             &expected[pixel * channel_count]);
  }
  std::vector<OutputRegion> regions = split_output(shape);
  if (regions.size() > 1) {
    regions.push_back({{0, shape.output.height}, {0, channel_count}});
  }

  testing::for_each_target([&] {
    BasicConvolution<Word> convolution(shape, algorithm, ring_bits);
    for (size_t end = weights.size(); end > 0;) {
      const size_t count = 1 + random.generate_uint64() % end;
      end -= count;
      convolution.write_weights(end, std::span(weights).subspan(end, count));
    }
    EXPECT_EQ(convolution.get_byte_count(), get_prepared_byte_count(shape, sizeof(Word)));
    EXPECT_TRUE(convolution.has_intact_weights());
    for (const OutputRegion& region : regions) {
      const Range input_rows = get_input_rows(shape.window.rows, shape.input.height, region.rows);
      const size_t row_size = size_t{shape.input.width} * shape.input.channel_count;
      SecretArray<Word> partial_input = SecretArray<Word>::create_zeroed(input.size());
      std::copy_n(input.data() + input_rows.begin * row_size, input_rows.get_size() * row_size,
                  partial_input.data() + input_rows.begin * row_size);
      SecretArray<Word> output = SecretArray<Word>::copy_from(initial_output);
      convolution.accumulate_region(partial_input, output, region);

      size_t mismatch_count = 0;
      for (size_t index = 0; index < output.size(); ++index) {
        const size_t row = index / channel_count / shape.output.width;
        const size_t channel = index % channel_count;
        const bool is_inside = row >= region.rows.begin && row < region.rows.end && channel >= region.channels.begin &&
                               channel < region.channels.end;
        mismatch_count += is_inside ? (output[index] - expected[index]) << (kWordBits<Word> - ring_bits) != 0
                                    : output[index] != initial_output[index];
      }
      EXPECT_EQ(mismatch_count, 0) << "region at row " << region.rows.begin << ", channel " << region.channels.begin;
    }
  });
}

uint32_t draw_integer(std::mt19937& generator, uint32_t minimum, uint32_t maximum) {
  return minimum + generator() % (maximum - minimum + 1);
}

// The output's size is independent of the input's, which gives every padding at the end.
ConvolutionShape draw_shape(std::mt19937& generator) {
  const auto draw = [&](uint32_t minimum, uint32_t maximum) { return draw_integer(generator, minimum, maximum); };
  const uint32_t group_count = draw(0, 1) == 0 ? 1 : draw(2, 21);
  const uint32_t max_group_size = group_count == 1 ? 70 : std::array{1, 3, 35}[draw(0, 2)];
  return {
      .input = {draw(1, 12), draw(1, 12), group_count * draw(1, std::min(max_group_size, 9U))},
      .output = {draw(1, 9), draw(1, 9), group_count * draw(1, max_group_size)},
      .window = {{draw(1, 4), draw(1, 3), draw(1, 3), draw(0, 4)}, {draw(1, 4), draw(1, 3), draw(1, 3), draw(0, 4)}},
      .group_count = group_count};
}

TEST(ConvolutionTest, MatchesNaiveLoopOnNetworkLayers) {
  for (const testing::Layer& layer : testing::list_layers()) {
    SCOPED_TRACE(layer.name);
    expect_naive_result(layer.shape, select_algorithm(layer.shape, 30));
  }
}

// The segments of all its pixel classes take 78 MiB.
TEST(ConvolutionTest, WidePaddedKernelMatchesNaiveLoopInLittleMemory) {
  const auto read_peak_kib = [] {
    std::ifstream status("/proc/self/status");
    for (std::string word; status >> word && word != "VmHWM:";) {
    }
    size_t peak_kib = 0;
    status >> peak_kib;
    return peak_kib;
  };
  malloc_trim(0);
  std::ofstream("/proc/self/clear_refs") << "5";  // Resets the peak.
  const size_t initial_kib = read_peak_kib();
  expect_naive_result(testing::create_square_shape(49, 2, 2, 49, 1, 2), Algorithm::kDirect);
  // A sanitizer's allocator keeps no count, and does not reuse freed memory.
  if (mallinfo2().uordblks > 0) {
    EXPECT_LT(read_peak_kib(), initial_kib + (16 << 10));
  }
}

TEST(ConvolutionTest, MatchesNaiveLoopOnRandomShapes) {
  for (uint32_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 generator(seed);
    expect_naive_result(draw_shape(generator), Algorithm::kDirect);
  }
}

TEST(ConvolutionTest, WideWordsMatchNaiveLoopOnRandomShapes) {
  for (uint32_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 generator(seed);
    expect_naive_result<uint64_t>(draw_shape(generator), Algorithm::kDirect, std::array{38, 52, 53, 64}[seed % 4]);
  }
}

TEST(ConvolutionTest, WinogradMatchesNaiveLoopOnRandomShapes) {
  for (uint32_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 generator(seed);
    const auto draw = [&](uint32_t minimum, uint32_t maximum) { return draw_integer(generator, minimum, maximum); };
    const ConvolutionShape shape{.input = {draw(1, 22), draw(1, 22), 16 * draw(1, 3)},
                                 .output = {draw(1, 22), draw(1, 22), 32 * draw(1, 2)},
                                 .window = {{3, 1, 1, draw(0, 3)}, {3, 1, 1, draw(0, 3)}}};
    expect_naive_result(shape, seed % 2 == 0 ? Algorithm::kWinograd4x4 : Algorithm::kWinograd2x2);
  }
}

TEST(ConvolutionTest, WideRingsUseDirectConvolution) {
  const ConvolutionShape shape = testing::create_square_shape(56, 64, 64, 3, 1);
  EXPECT_EQ(select_algorithm(shape, 30), Algorithm::kWinograd4x4);
  EXPECT_EQ(select_algorithm(shape, 31), Algorithm::kDirect);
}

TEST(SplitOutputTest, CoversEachOutputOnceInRowOrder) {
  for (const testing::Layer& layer : testing::list_layers()) {
    SCOPED_TRACE(layer.name);
    const Shape& output = layer.shape.output;
    const std::vector<OutputRegion> regions = split_output(layer.shape);
    EXPECT_TRUE(std::ranges::is_sorted(regions, {}, [](const OutputRegion& region) { return region.rows.begin; }));
    std::vector<int> cover_counts(size_t{output.height} * output.channel_count);
    for (const OutputRegion& region : regions) {
      EXPECT_GT(region.rows.get_size() * region.channels.get_size(), 0);
      for (size_t row = region.rows.begin; row < region.rows.end; ++row) {
        for (size_t channel = region.channels.begin; channel < region.channels.end; ++channel) {
          ++cover_counts.at(row * output.channel_count + channel);
        }
      }
    }
    EXPECT_EQ(std::ranges::count(cover_counts, 1), cover_counts.size());
  }
}

TEST(SplitOutputTest, GivesFourCoresWorkOnTheDeepestLayer) {
  EXPECT_GE(split_output(testing::create_square_shape(7, 512, 512, 3, 1)).size(), 4);
}

TEST(SplitOutputTest, ALayerWithManyWeightsStartsWithItsFirstRows) {
  for (const OutputRegion& region : split_output(testing::create_square_shape(14, 1024, 256, 1, 1))) {
    EXPECT_LE(region.rows.get_size(), 4);
  }
}

TEST(GetInputRowsTest, ExcludesThePadding) {
  const WindowAxis axis{.size = 3, .stride = 2, .dilation = 2, .pad_begin = 2};
  EXPECT_EQ(get_input_rows(axis, 9, {0, 1}), (Range{0, 3}));
  EXPECT_EQ(get_input_rows(axis, 9, {2, 5}), (Range{2, 9}));
  EXPECT_EQ(get_input_rows(axis, 9, {7, 8}).get_size(), 0);
}

}  // namespace
}  // namespace twinfer::ring
