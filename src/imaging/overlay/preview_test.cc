#include "imaging/overlay/preview.h"

#include <gmock/gmock.h>

#include <random>

#include "imaging/overlay/residual_coding.h"

namespace twinfer::imaging {
namespace {

// Noise is the largest input for the codec.
Preview generate_preview(uint32_t height, uint32_t width, uint32_t channel_count) {
  Preview preview = {allocate_image(height, width, channel_count), 3 * height, 3 * width, {.is_transposed = true}};
  std::ranges::generate(preview.image.samples, std::mt19937());
  return preview;
}

TEST(PreviewTest, CompressionKeepsTheGeometryAndEachSampleWithinTwoLevels) {
  for (const PreviewCoding coding : {PreviewCoding::kResiduals, PreviewCoding::kJpegLs}) {
    for (const Preview& preview :
         {generate_preview(1, 1, 1), generate_preview(301, 1024, 1), generate_preview(64, 33, 3)}) {
      const std::string encoded = encode_preview(preview, coding);
      ASSERT_EQ(find_stored_coding(encoded), coding);
      const Preview decoded = *decode_preview(encoded, coding);
      EXPECT_EQ(decoded.image.width, preview.image.width);
      EXPECT_EQ(decoded.source_height, preview.source_height);
      EXPECT_TRUE(decoded.reorientation.is_transposed);
      EXPECT_TRUE(std::ranges::equal(decoded.image.samples, preview.image.samples,
                                     [](int left, int right) { return std::abs(left - right) <= 2; }));
    }
  }
}

TEST(PreviewTest, StoredResidualsHaveTheDocumentedMeaning) {
  using namespace std::string_view_literals;
  // A Zstandard frame with one uncompressed block of 6 bytes.
  const std::string_view stream = "\x28\xb5\x2f\xfd\x20\x06\x31\x00\x00\x33\x47\x66\x34\x33\x66"sv;
  Image image = allocate_image(2, 3, 1);
  ASSERT_TRUE(decompress_residuals(stream, image));
  EXPECT_THAT(image.samples, ::testing::ElementsAre(0, 100, 255, 25 + 5, 114, 255));
}

TEST(PreviewTest, RefusesTruncatedData) {
  for (const PreviewCoding coding : {PreviewCoding::kRaw, PreviewCoding::kResiduals, PreviewCoding::kJpegLs}) {
    const std::string encoded = encode_preview(generate_preview(16, 16, 1), coding);
    for (const size_t size : {size_t{0}, size_t{19}, size_t{20}, encoded.size() / 2}) {
      EXPECT_THAT(decode_preview(encoded.substr(0, size), coding).get_error().message, ::testing::HasSubstr("damaged"));
    }
  }
}

}  // namespace
}  // namespace twinfer::imaging
