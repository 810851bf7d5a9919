#include "lattice/short_fractions/word_kernels.h"

#include <gtest/gtest.h>

#include <random>

#include "lattice/parameters.h"
#include "ring/testing/targets.h"
#include "ring/word.h"

namespace twinfer::lattice {
namespace {

// A window of 3x3 pixels with stride 1 on a square input, in the layout of DenseWindow.
class WindowProduct {
 public:
  static constexpr ring::Range kChannels{kLaneCount, 4 * kLaneCount};

  WindowProduct(uint32_t output_size, const std::function<uint64_t()>& generate_word)
      : window_{kChannels, output_size + 2, size_t{output_size + 2} * (output_size + 2), output_size},
        input_(kChannels.end * window_.input_pixel_count),
        weights_(9 * kChannels.get_size() * kPanelWidth) {
    std::ranges::generate(input_, generate_word);
    std::ranges::generate(weights_, generate_word);
    for (uint32_t index = 0; index < output_size * output_size; ++index) {
      origins_.push_back(index / output_size * (output_size + 2) + index % output_size);
      pixels_.push_back(index);
    }
    for (size_t tap = 0; tap < 9; ++tap) {
      for (size_t channel = kChannels.begin; channel < kChannels.end; ++channel) {
        const size_t pixel =
            channel / kLaneCount * window_.input_pixel_count + tap / 3 * window_.input_row_size + tap % 3;
        offsets_.push_back(pixel * kLaneCount + channel % kLaneCount);
      }
    }
  }

  void expect_exact_sums(unsigned product_bits) const {
    const WordProduct product{weights_.data(), input_.data(), kLaneCount,        origins_,
                              pixels_,         product_bits,  kWinogradExtraBits};
    std::vector<uint64_t> expected(pixels_.size() * kPanelWidth);
    for (size_t index = 0; index < expected.size(); ++index) {
      for (size_t term = 0; term < offsets_.size(); ++term) {
        expected[index] += input_[origins_[index / kPanelWidth] * kLaneCount + offsets_[term]] *
                           weights_[term * kPanelWidth + index % kPanelWidth];
      }
    }
    const auto expect_sums = [&](const std::vector<uint64_t>& sums) {
      for (size_t index = 0; index < sums.size(); ++index) {
        ASSERT_EQ((sums[index] - (expected[index] << product.shift)) << (64 - product_bits - product.shift), 0)
            << "product_bits=" << product_bits << ", index=" << index;
      }
    };
    ring::testing::for_each_target([&] {
      std::vector<uint64_t> sums(expected.size());
      convolve_words(product, offsets_, sums.data());
      expect_sums(sums);
      std::ranges::fill(sums, 0);
      convolve_dense_window(product, window_, sums.data());
      expect_sums(sums);
    });
  }

 private:
  DenseWindow window_;
  std::vector<uint64_t> input_;
  std::vector<uint64_t> weights_;
  std::vector<uint32_t> origins_;
  std::vector<uint32_t> pixels_;
  std::vector<size_t> offsets_;
};

TEST(WordKernelsTest, SumsAreExactAtTheLimitsOfEachMultiplier) {
  std::mt19937_64 generator(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (const uint32_t output_size : {3, 7, 9, 23}) {
    const WindowProduct random_product(output_size, std::ref(generator));
    // The only 16-bit values whose sum of two products overflows.
    const WindowProduct extreme_product(output_size, [] { return uint64_t{0x8000800080008000}; });
    for (const unsigned product_bits : {20, 46, 47, 48, 49, 50, 51, 52, 53, 62}) {
      random_product.expect_exact_sums(product_bits);
      extreme_product.expect_exact_sums(product_bits);
    }
  }
}

}  // namespace
}  // namespace twinfer::lattice
