// A column of text, set by Pango in the system's fonts. Text is never interpreted as markup.
#pragma once

#include <array>
#include <span>

#include "imaging/image.h"

namespace twinfer::imaging {

using Colour = std::array<uint8_t, 3>;

inline constexpr Colour kTextColour = {236, 239, 244};
inline constexpr Colour kMutedColour = {160, 170, 184};

// Each text has a clipped box of its own, so its line breaks, direction marks and accents affect no other.
struct TextRow {
  std::string text;   // UTF-8. Invalid bytes are shown as U+FFFD.
  std::string value;  // At the right edge.
  Colour colour = kTextColour;
  int font_size = 16;  // In pixels.
  bool is_bold = false;
  int max_line_count = 8;  // A longer text ends in an ellipsis.
  bool starts_section = false;
};

// An RGB image that is high enough for `rows`, and at least `min_height`. Thread-safe. Fails if no font is installed.
Result<Image> render_text_panel(std::span<const TextRow> rows, uint32_t min_height);

}  // namespace twinfer::imaging
