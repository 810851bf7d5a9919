#include "imaging/pixel_task.h"

#include <gmock/gmock.h>

#include <random>

#include "imaging/overlay/overlay.h"

namespace twinfer::imaging {
namespace {

// A data set without a preamble, in implicit little endian, with 16-bit noise in the middle of its range.
std::string create_dicom_file(uint16_t side_length) {
  std::string file;
  const auto append_element = [&](uint16_t group, uint16_t element, std::string_view value) {
    const std::array<uint16_t, 4> header = {group, element, uint16_t(value.size()), uint16_t(value.size() >> 16)};
    file.append(reinterpret_cast<const char*>(header.data()), sizeof(header)).append(value);
  };
  const auto append_number = [&](uint16_t element, uint16_t value) {
    append_element(0x28, element, {reinterpret_cast<const char*>(&value), sizeof(value)});
  };
  append_element(0x08, 0x60, "CR");
  append_number(0x02, 1);
  append_element(0x28, 0x04, "MONOCHROME2 ");
  for (const auto& [element, value] : std::initializer_list<std::pair<uint16_t, uint16_t>>{
           {0x10, side_length}, {0x11, side_length}, {0x100, 16}, {0x101, 16}, {0x102, 15}, {0x103, 0}}) {
    append_number(element, value);
  }
  std::vector<uint16_t> samples(size_t{side_length} * side_length);
  std::ranges::generate(samples, [random = std::mt19937()]() mutable { return 20'000 + random() % 10'000; });
  append_element(0x7fe0, 0x10, {reinterpret_cast<const char*>(samples.data()), 2 * samples.size()});
  return file;
}

TEST(PixelTaskTest, EachResultEqualsThatOfItsTaskAlone) {
  const std::string file = create_dicom_file(64);
  std::vector<PixelTask> tasks(5, {{.height = 16, .width = 16, .channel_count = 1}, true, true});
  tasks[1].preprocessing.windowing = Windowing::kBitDepth;
  tasks[2].preprocessing.input_bits = kMaxInputBits;
  tasks[3].preprocessing.crop_fraction = 0.5;
  tasks[4].preprocessing.width = 24;
  tasks[4].needs_preview = false;
  const PixelResults results = run_pixel_tasks(file, tasks);
  for (size_t index = 0; index < tasks.size(); ++index) {
    Preview preview;
    EXPECT_EQ(results[index]->pixels, *preprocess_image(file, tasks[index].preprocessing, true, &preview)) << index;
    EXPECT_TRUE(index == 0 || results[index]->pixels != results[0]->pixels) << index;
    ASSERT_EQ(results[index]->preview != nullptr, tasks[index].needs_preview) << index;
    EXPECT_TRUE(!tasks[index].needs_preview || results[index]->preview->image.samples == preview.image.samples)
        << index;
  }
  EXPECT_EQ(results[0]->preview, results[3]->preview);
}

}  // namespace
}  // namespace twinfer::imaging
