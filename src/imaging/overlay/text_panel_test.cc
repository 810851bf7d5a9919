#include "imaging/overlay/text_panel.h"

#include <gtest/gtest.h>

namespace twinfer::imaging {
namespace {

TEST(TextPanelTest, ShowsTheLastWordOfALongLabel) {
  const auto render_label = [](const std::string& side) {
    const TextRow row = {
        .text = "Moderate or large pleural effusion on the " + side, .value = "positive  0.912", .is_bold = true};
    return render_text_panel({&row, 1}, 512)->samples;
  };
  EXPECT_NE(render_label("left"), render_label("right"));
}

}  // namespace
}  // namespace twinfer::imaging
