#include "imaging/overlay/residual_coding.h"

#include <zstd.h>

#include <algorithm>

namespace twinfer::imaging {
namespace {

constexpr int kStep = 2 * kMaxLevelError + 1;
constexpr int kResidualOffset = 255 / kStep;  // A residual is stored as 0 to twice this.

// Predicts each row from the decoded row above, which is black at first.
class RowPredictor {
 public:
  explicit RowPredictor(const Image& image)
      : channel_count_(image.channel_count),
        predictions_(image.get_row_size()),
        padded_row_(image.get_row_size() + 2 * channel_count_) {}

  const std::vector<int16_t>& get_predictions() const { return predictions_; }

  // Returns the decoded row, and predicts the next one.
  const int16_t* decode_row(const uint8_t* residuals) {
    int16_t* row = &padded_row_[channel_count_];
    const size_t row_size = predictions_.size();
    for (size_t index = 0; index < row_size; ++index) {
      const auto level = static_cast<int16_t>(predictions_[index] + kStep * (residuals[index] - kResidualOffset));
      row[index] = std::min<int16_t>(std::max<int16_t>(level, 0), 255);
    }
    const int16_t* left = padded_row_.data();
    const int16_t* right = row + channel_count_;
    std::copy_n(row, channel_count_, padded_row_.data());
    std::copy_n(row + row_size - channel_count_, channel_count_, row + row_size);
    for (size_t index = 0; index < row_size; ++index) {
      predictions_[index] =
          static_cast<int16_t>(static_cast<uint16_t>(left[index] + 2 * row[index] + right[index] + 2) / 4);
    }
    return row;
  }

 private:
  const size_t channel_count_;
  std::vector<int16_t> predictions_;
  std::vector<int16_t> padded_row_;  // Repeats the first and the last pixel.
};

}  // namespace

std::string compress_residuals(const Image& image) {
  std::vector<uint8_t> residuals(image.samples.size());
  RowPredictor predictor(image);
  for (size_t offset = 0; offset < residuals.size(); offset += image.get_row_size()) {
    const std::vector<int16_t>& predictions = predictor.get_predictions();
    std::transform(predictions.begin(), predictions.end(), &image.samples[offset], &residuals[offset],
                   [](int16_t prediction, uint8_t sample) {
                     return static_cast<uint16_t>(sample - prediction + kStep * kResidualOffset + kMaxLevelError) /
                            kStep;
                   });
    predictor.decode_row(&residuals[offset]);
  }
  std::string stream(ZSTD_compressBound(residuals.size()), '\0');
  const size_t byte_count =
      ZSTD_compress(stream.data(), stream.size(), residuals.data(), residuals.size(), /*compressionLevel=*/1);
  TWINFER_CHECK(ZSTD_isError(byte_count) == 0);
  stream.resize(byte_count);
  return stream;
}

bool decompress_residuals(std::string_view stream, Image& image) {
  std::vector<uint8_t>& samples = image.samples;
  if (ZSTD_decompress(samples.data(), samples.size(), stream.data(), stream.size()) != samples.size()) {
    return false;
  }
  RowPredictor predictor(image);
  for (size_t offset = 0; offset < samples.size(); offset += image.get_row_size()) {
    std::copy_n(predictor.decode_row(&samples[offset]), image.get_row_size(), &samples[offset]);
  }
  return true;
}

}  // namespace twinfer::imaging
