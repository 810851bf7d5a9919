#include "imaging/overlay/text_panel.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <future>

namespace twinfer::imaging {
namespace {

TEST(TextPanelTest, ShowsTheLastWordOfALongLabel) {
  const auto render_label = [](const std::string& side) {
    const TextRow row = {
        .text = "Moderate or large pleural effusion on the " + side, .value = "positive  0.912", .is_bold = true};
    return TextPanel::create({}, 18)->render_rows({&row, 1}, 512)->samples;
  };
  EXPECT_NE(render_label("left"), render_label("right"));
}

TEST(TextPanelTest, ConcurrentThreadsDrawTheSamePixels) {
  const auto render_names = [] {
    const std::vector<TextRow> rows = {{.text = "Müller^Иван", .value = "0.912", .is_bold = true},
                                       {.text = "محمد שרה 山田", .font_size = 14}};
    return TextPanel::create({}, 18)->render_rows(rows, 512)->samples;
  };
  std::vector<std::future<decltype(render_names())>> panels(16);
  std::ranges::generate(panels, [&] { return std::async(std::launch::async, render_names); });
  const auto expected = render_names();
  for (auto& panel : panels) {
    EXPECT_EQ(panel.get(), expected);
  }
}

}  // namespace
}  // namespace twinfer::imaging
