#include "imaging/overlay/text_panel.h"

#include <pango/pangocairo.h>

#include <algorithm>
#include <memory>
#include <mutex>

namespace twinfer::imaging {
namespace {

constexpr int kPanelWidth = 400;
constexpr int kMargin = 20;
constexpr int kTextWidth = kPanelWidth - 2 * kMargin;
constexpr int kRowGap = 6;
constexpr int kSectionGap = 24;
constexpr Colour kBackgroundColour = {22, 27, 34};

template <typename Object>
using GlibPointer = std::unique_ptr<Object, void (*)(void*)>;

struct TextBox {
  GlibPointer<PangoLayout> layout;
  Colour colour;
  int left = kMargin;
  int top = 0;
  int width = 0;
  int height = 0;
};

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

// A `max_width` of -1 gives one line of the text's own width.
TextBox lay_out_text(PangoContext* context, const TextRow& row, const std::string& text, int top, int max_width) {
  TextBox box = {{pango_layout_new(context), g_object_unref}, row.colour, kMargin, top};
  PangoLayout* layout = box.layout.get();
  PangoFontDescription* font = pango_font_description_from_string(row.is_bold ? "Sans Bold" : "Sans");
  pango_font_description_set_absolute_size(font, row.font_size * PANGO_SCALE);
  pango_layout_set_font_description(layout, font);
  pango_font_description_free(font);
  pango_layout_set_text(layout, convert_to_paragraph(text).c_str(), -1);
  pango_layout_set_width(layout, std::max(max_width * PANGO_SCALE, -1));
  pango_layout_set_height(layout, -row.max_line_count);
  pango_layout_set_wrap(layout, PANGO_WRAP_WORD_CHAR);
  pango_layout_set_ellipsize(layout, PANGO_ELLIPSIZE_END);
  pango_layout_get_pixel_size(layout, &box.width, &box.height);
  box.width = max_width < 0 ? box.width : max_width;
  return box;
}

void set_colour(cairo_t* canvas, Colour colour) {
  cairo_set_source_rgb(canvas, colour[0] / 255.0, colour[1] / 255.0, colour[2] / 255.0);
}

Result<Image> draw_boxes(std::span<const TextBox> boxes, int height) {
  Image panel = allocate_image(height, kPanelWidth, 3);
  std::vector<uint32_t> pixels(panel.get_pixel_count());
  cairo_surface_t* surface =
      cairo_image_surface_create_for_data(reinterpret_cast<uint8_t*>(pixels.data()), CAIRO_FORMAT_RGB24, kPanelWidth,
                                          height, kPanelWidth * sizeof(uint32_t));
  cairo_t* canvas = cairo_create(surface);
  set_colour(canvas, kBackgroundColour);
  cairo_paint(canvas);
  for (const TextBox& box : boxes) {
    cairo_reset_clip(canvas);
    cairo_rectangle(canvas, box.left - kRowGap, box.top, box.width + 2 * kRowGap, box.height);
    cairo_clip(canvas);
    set_colour(canvas, box.colour);
    cairo_move_to(canvas, box.left, box.top);
    pango_cairo_show_layout(canvas, box.layout.get());
  }
  const cairo_status_t status = cairo_status(canvas);
  cairo_destroy(canvas);
  cairo_surface_destroy(surface);
  if (status != CAIRO_STATUS_SUCCESS) {
    return make_error(ErrorCode::kUnavailable, "cannot draw the overlay's text: {}", cairo_status_to_string(status));
  }
  for (uint8_t* sample = panel.samples.data(); const uint32_t pixel : pixels) {
    for (const int shift : {16, 8, 0}) {
      *sample++ = static_cast<uint8_t>(pixel >> shift);
    }
  }
  return panel;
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

}  // namespace

Result<Image> render_text_panel(std::span<const TextRow> rows, uint32_t min_height) {
  // Pango's objects are not thread-safe, and a font map per thread would load each font again.
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  static PangoContext* context = create_context();
  if (context == nullptr) {
    return make_error(ErrorCode::kUnavailable,
                      "an overlay needs a font; install fontconfig-config and fonts-dejavu-core, and restart twinfer");
  }
  std::vector<TextBox> boxes;
  int top = kMargin;
  for (const TextRow& row : rows) {
    top += row.starts_section && !boxes.empty() ? kSectionGap : 0;
    TextBox value = lay_out_text(context, row, row.value, top, -1);
    value.left += kTextWidth - value.width;
    TextBox text =
        lay_out_text(context, row, row.text, top, kTextWidth - (row.value.empty() ? 0 : value.width + kMargin));
    top += text.height + kRowGap;
    boxes.push_back(std::move(text));
    boxes.push_back(std::move(value));
  }
  return draw_boxes(boxes, std::max(top + kMargin, static_cast<int>(min_height)));
}

}  // namespace twinfer::imaging
