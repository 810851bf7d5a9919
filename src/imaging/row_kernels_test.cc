#include "imaging/row_kernels.h"

#include <gmock/gmock.h>

#include <random>

#include "imaging/overlay/preview.h"
#include "imaging/resize.h"
#include "ring/instruction_set.h"

namespace twinfer::imaging {
namespace {

Image create_noise(uint32_t height, uint32_t width, uint32_t channel_count) {
  Image image = allocate_image(height, width, channel_count);
  std::ranges::generate(image.samples, std::mt19937(height + width));
  return image;
}

// tests/test_imaging.py compares the resize of the best instruction set with Pillow's.
std::vector<std::vector<uint8_t>> run_kernels() {
  std::vector<std::vector<uint8_t>> outputs;
  for (const Image& image : {create_noise(1, 1, 1), create_noise(67, 131, 3), create_noise(15, 2101, 1)}) {
    outputs.push_back(resize_image(image, {37, 0, 37}, {75, 0, 75}, ResizeFilter::kPillowLanczos).samples);
    outputs.push_back(create_preview(image, "")->image.samples);
  }
  constexpr size_t kWidth = 1031;
  std::vector<uint8_t> samples = create_noise(3, kWidth, 1).samples;
  const std::vector<float> levels(samples.begin(), samples.end());
  const RowPlanes planes = {samples.data(), &samples[kWidth], &samples[2 * kWidth]};
  tint_planes({levels.data(), &levels[1], &levels[2], &levels[3]}, {-0.001F, 0.004F, 0.003F, -0.0005F}, {255, 99, 0},
              kWidth, planes);
  interleave_row_planes(planes, kWidth, outputs.emplace_back(samples.size()).data());
  return outputs;
}

TEST(RowKernelsTest, EveryInstructionSetGivesTheSameBits) {
  ASSERT_TRUE(ring::restrict_instruction_set("portable").is_ok());
  const std::vector<std::vector<uint8_t>> expected = run_kernels();
  for (const char* name : {"avx2", "avx512"}) {
    ASSERT_TRUE(ring::restrict_instruction_set(name).is_ok());
    EXPECT_EQ(run_kernels(), expected) << name;
  }
}

TEST(RowKernelsTest, TransposesEveryShape) {
  for (const uint32_t height : {1, 15, 16, 17, 40}) {
    for (const uint32_t width : {1, 15, 16, 31, 48}) {
      const Image image = create_noise(height, width, 1);
      std::vector<uint8_t> transposed(image.samples.size());
      transpose_bytes(image.samples.data(), width, height, width, transposed.data(), height);
      EXPECT_EQ(transposed, reorient_image(image, {.is_transposed = true}).samples) << height << "x" << width;
    }
  }
}

}  // namespace
}  // namespace twinfer::imaging
