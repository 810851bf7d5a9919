// A column of text, set by Pango in the system's fonts. Text is never interpreted as markup.
#pragma once

#include <array>
#include <map>
#include <span>
#include <tuple>

#include "imaging/image.h"

namespace twinfer::imaging {

using Colour = std::array<uint8_t, 3>;

inline constexpr Colour kTextColour = {236, 239, 244};
inline constexpr Colour kMutedColour = {160, 170, 184};

// Each text has a clipped box of its own, so its line breaks, direction marks and accents affect no other.
struct TextRow {
  std::string text;   // UTF-8. Invalid bytes are shown as U+FFFD.
  std::string value;  // Printable ASCII, at the right edge.
  Colour colour = kTextColour;
  int font_size = 16;  // In pixels.
  bool is_bold = false;
  int max_line_count = 8;  // A longer text ends in an ellipsis.
  bool starts_section = false;
};

// How much of each pixel a text covers, by row.
struct TextCell {
  int width = 0;
  int height = 0;
  std::vector<uint8_t> coverage;
};

// Draws rows whose choice, order, colour and value are secret with the same work: it copies cells of fixed size, which
// it has rendered beforehand. Thread-safe. Every function fails if no font is installed.
class TextPanel {
 public:
  // Each element of `alternatives` has rows that can replace each other. Only whether their values are empty counts.
  // A value has at most `value_length` characters.
  static Result<TextPanel> create(std::span<const std::vector<TextRow>> alternatives, size_t value_length);

  // Null for a row that was not among the alternatives. The work for such a row depends on its text.
  const TextCell* find_cell(const TextRow& row) const;
  // An RGB image that is high enough for `rows`, and at least `min_height`.
  Result<Image> render_rows(std::span<const TextRow> rows, uint32_t min_height) const;

 private:
  void copy_value(const TextRow& row, int top, Image& panel) const;

  size_t value_length_ = 0;
  // By text, font size, boldness and the presence of a value.
  std::map<std::tuple<std::string, int, bool, bool>, TextCell> cells_;
  std::array<std::vector<TextCell>, 2> character_cells_;  // By boldness, from the space on.
};

}  // namespace twinfer::imaging
