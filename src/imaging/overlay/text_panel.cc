#include "imaging/overlay/text_panel.h"

#include <pango/pangocairo.h>

#include <algorithm>
#include <deque>
#include <memory>
#include <mutex>

namespace twinfer::imaging {
namespace {

constexpr int kPanelWidth = 400;
constexpr int kMargin = 20;
constexpr int kTextWidth = kPanelWidth - 2 * kMargin;
constexpr int kRowGap = 6;
constexpr int kSectionGap = 24;
constexpr int kValueFontSize = 15;
constexpr int kCharacterWidth = 9;
constexpr int kCharacterTop = 1;  // Aligns the baselines of a value and its text.
constexpr Colour kBackgroundColour = {22, 27, 34};

template <typename Object>
using GlibPointer = std::unique_ptr<Object, void (*)(void*)>;

// Valid UTF-8 without control characters and line separators, so that one text cannot pose as several rows.
std::string convert_to_paragraph(const std::string& text) {
  const GlibPointer<char> valid(g_utf8_make_valid(text.data(), std::ssize(text)), g_free);
  std::string paragraph;
  for (const char* position = valid.get(); *position != '\0';) {
    const char* next = g_utf8_find_next_char(position, nullptr);
    const GUnicodeType type = g_unichar_type(g_utf8_get_char(position));
    const bool is_break =
        type == G_UNICODE_CONTROL || type == G_UNICODE_LINE_SEPARATOR || type == G_UNICODE_PARAGRAPH_SEPARATOR;
    paragraph += is_break ? " " : std::string_view(position, next);
    position = next;
  }
  return paragraph;
}

// A font map lists generic families such as Sans even if no font is installed, so only loading one shows their absence.
bool can_load_font(PangoContext* context) {
  const GlibPointer<PangoFont> font(pango_context_load_font(context, pango_context_get_font_description(context)),
                                    g_object_unref);
  return font != nullptr;
}

// Null if there is no font.
PangoContext* create_context() {
  const GlibPointer<PangoFontMap> fonts(pango_cairo_font_map_new(), g_object_unref);
  PangoContext* context = pango_font_map_create_context(fonts.get());
  if (!can_load_font(context)) {
    g_object_unref(context);
    return nullptr;
  }
  cairo_font_options_t* options = cairo_font_options_create();
  cairo_font_options_set_antialias(options, CAIRO_ANTIALIAS_GRAY);  // A viewer scales the picture.
  pango_cairo_context_set_font_options(context, options);
  cairo_font_options_destroy(options);
  return context;
}

// The lines end at `text_width`. The cell has `padding` further pixels on each side, for glyphs that overhang.
Result<TextCell> render_cell(const TextRow& row, const char* font_family, int text_width, int padding) {
  // Pango's objects are not thread-safe, and a font map per thread would load each font again.
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  static PangoContext* context = create_context();
  if (context == nullptr) {
    return make_error(ErrorCode::kUnavailable,
                      "an overlay needs a font; install fontconfig-config and fonts-dejavu-core, and restart twinfer");
  }
  const GlibPointer<PangoLayout> layout(pango_layout_new(context), g_object_unref);
  PangoFontDescription* font = pango_font_description_from_string(font_family);
  pango_font_description_set_weight(font, row.is_bold ? PANGO_WEIGHT_BOLD : PANGO_WEIGHT_NORMAL);
  pango_font_description_set_absolute_size(font, row.font_size * PANGO_SCALE);
  pango_layout_set_font_description(layout.get(), font);
  pango_font_description_free(font);
  pango_layout_set_text(layout.get(), convert_to_paragraph(row.text).c_str(), -1);
  pango_layout_set_width(layout.get(), text_width * PANGO_SCALE);
  pango_layout_set_height(layout.get(), -row.max_line_count);
  pango_layout_set_wrap(layout.get(), PANGO_WRAP_WORD_CHAR);
  pango_layout_set_ellipsize(layout.get(), PANGO_ELLIPSIZE_END);
  TextCell cell = {.width = cairo_format_stride_for_width(CAIRO_FORMAT_A8, text_width + 2 * padding)};
  pango_layout_get_pixel_size(layout.get(), nullptr, &cell.height);
  cell.coverage.resize(static_cast<size_t>(cell.width) * cell.height);
  cairo_surface_t* surface =
      cairo_image_surface_create_for_data(cell.coverage.data(), CAIRO_FORMAT_A8, cell.width, cell.height, cell.width);
  cairo_t* canvas = cairo_create(surface);
  cairo_move_to(canvas, padding, 0);
  pango_cairo_show_layout(canvas, layout.get());
  const cairo_status_t status = cairo_status(canvas);
  cairo_destroy(canvas);
  cairo_surface_destroy(surface);
  if (status != CAIRO_STATUS_SUCCESS) {
    return make_error(ErrorCode::kUnavailable, "cannot draw the overlay's text: {}", cairo_status_to_string(status));
  }
  return cell;
}

Result<TextCell> render_row_cell(const TextRow& row, size_t value_length) {
  const int value_width = row.value.empty() ? 0 : static_cast<int>(value_length) * kCharacterWidth;
  return render_cell(row, "Sans", kTextWidth - value_width, kRowGap);
}

void extend_to_one_height(std::span<TextCell> cells) {
  const int height = std::ranges::max_element(cells, {}, &TextCell::height)->height;
  for (TextCell& cell : cells) {
    cell.height = height;
    cell.coverage.resize(static_cast<size_t>(cell.width) * height);
  }
}

// Without a branch on the coverage or the colour.
void copy_cell(const TextCell& cell, Colour colour, int left, int top, Image& panel) {
  const uint8_t* coverage = cell.coverage.data();
  for (int row = top; row < top + cell.height; ++row) {
    uint8_t* sample = &panel.samples[row * panel.get_row_size() + left * colour.size()];
    for (int column = 0; column < cell.width; ++column, ++coverage) {
      for (const int level : colour) {
        *sample = static_cast<uint8_t>((*coverage * level + (255 - *coverage) * *sample) / 255);
        ++sample;
      }
    }
  }
}

auto get_cell_key(const TextRow& row) { return std::tuple(row.text, row.font_size, row.is_bold, row.value.empty()); }

}  // namespace

Result<TextPanel> TextPanel::create(std::span<const std::vector<TextRow>> alternatives, size_t value_length) {
  TextPanel panel;
  panel.value_length_ = value_length;
  for (const std::vector<TextRow>& rows : alternatives) {
    std::vector<TextCell> cells(rows.size());
    for (size_t index = 0; index < rows.size(); ++index) {
      TWINFER_ASSIGN_OR_RETURN(cells[index], render_row_cell(rows[index], value_length));
    }
    extend_to_one_height(cells);
    for (size_t index = 0; index < rows.size(); ++index) {
      panel.cells_.emplace(get_cell_key(rows[index]), std::move(cells[index]));
    }
  }
  for (const bool is_bold : {false, true}) {
    std::vector<TextCell>& cells = panel.character_cells_[is_bold ? 1 : 0];
    for (char character = ' '; character <= '~'; ++character) {
      const TextRow row = {.text = {character}, .font_size = kValueFontSize, .is_bold = is_bold};
      TWINFER_ASSIGN_OR_RETURN(cells.emplace_back(), render_cell(row, "Monospace", kCharacterWidth + 1, 0));
    }
    extend_to_one_height(cells);
  }
  return panel;
}

const TextCell* TextPanel::find_cell(const TextRow& row) const {
  const auto cell = cells_.find(get_cell_key(row));
  return cell == cells_.end() ? nullptr : &cell->second;
}

void TextPanel::copy_value(const TextRow& row, int top, Image& panel) const {
  TWINFER_CHECK(row.value.size() <= value_length_);
  int left = kMargin + kTextWidth - static_cast<int>(value_length_) * kCharacterWidth;
  for (const char character : std::string(value_length_ - row.value.size(), ' ') + row.value) {
    copy_cell(character_cells_[row.is_bold ? 1 : 0].at(character - ' '), row.colour, left, top + kCharacterTop, panel);
    left += kCharacterWidth;
  }
}

Result<Image> TextPanel::render_rows(std::span<const TextRow> rows, uint32_t min_height) const {
  std::deque<TextCell> public_cells;
  std::vector<std::pair<const TextCell*, int>> cells_and_tops;
  int top = kMargin;
  for (const TextRow& row : rows) {
    const TextCell* cell = find_cell(row);
    if (cell == nullptr) {
      TWINFER_ASSIGN_OR_RETURN(public_cells.emplace_back(), render_row_cell(row, value_length_));
      cell = &public_cells.back();
    }
    top += row.starts_section && !cells_and_tops.empty() ? kSectionGap : 0;
    cells_and_tops.emplace_back(cell, top);
    top += std::max(cell->height, row.value.empty() ? 0 : character_cells_[0][0].height) + kRowGap;
  }
  Image panel = allocate_image(std::max<uint32_t>(top + kMargin, min_height), kPanelWidth, 3);
  const size_t row_size = panel.get_row_size();
  for (size_t index = 0; index < row_size; ++index) {
    panel.samples[index] = kBackgroundColour[index % kBackgroundColour.size()];
  }
  for (size_t row = 1; row < panel.height; ++row) {
    std::copy_n(panel.samples.data(), row_size, &panel.samples[row * row_size]);
  }
  for (size_t index = 0; index < rows.size(); ++index) {
    const auto [cell, row_top] = cells_and_tops[index];
    copy_cell(*cell, rows[index].colour, kMargin - kRowGap, row_top, panel);
    if (!rows[index].value.empty()) {
      copy_value(rows[index], row_top, panel);
    }
  }
  return panel;
}

}  // namespace twinfer::imaging
