#include "imaging/overlay/overlay.h"

#include <png.h>

#include <algorithm>
#include <cmath>

#include "imaging/resize.h"
#include "imaging/row_kernels.h"

namespace twinfer::imaging {
namespace {

constexpr uint32_t kMinShownSideLength = 512;

// The Catmull-Rom interpolation of a grid's axis at the centre of one pixel.
struct Taps {
  bool is_in_input = false;
  std::array<size_t, 4> indices{};
  std::array<float, 4> weights{};  // 0 outside the model's input, and more than one cell outside the grid.
};

std::vector<Taps> compute_taps(uint32_t pixel_count, AxisRange input, AxisRange grid = {}, uint32_t cell_count = 1) {
  std::vector<Taps> axis(pixel_count);
  for (uint32_t pixel = 0; pixel < pixel_count; ++pixel) {
    const double fraction = ((pixel + 0.5) / pixel_count - input.begin) / input.length;
    if (fraction < 0 || fraction > 1) {
      continue;
    }
    Taps& taps = axis[pixel];
    taps.is_in_input = true;
    const double position = (fraction - grid.begin) / grid.length * cell_count - 0.5;
    // Strides leave less than one cell between a grid and the input's edge. More is a part that the graph crops.
    if (!(position > -1.5 && position < cell_count + 0.5)) {
      continue;
    }
    for (int tap = 0; tap < 4; ++tap) {
      const double cell = std::floor(position) + tap - 1;
      taps.indices[tap] = static_cast<size_t>(std::clamp(cell, 0.0, cell_count - 1.0));
      taps.weights[tap] = static_cast<float>(compute_bicubic_weight(std::abs(position - cell)));
    }
  }
  return axis;
}

// A layer's grid, interpolated for an image of `height` x `width`.
class LayerTint {
 public:
  LayerTint(const HeatLayer& layer, const ImageRegion& region, uint32_t height, uint32_t width)
      : layer_(layer),
        row_taps_(compute_taps(height, region.rows, layer.region.rows, layer.height)),
        width_(width),
        wide_rows_(size_t{layer.height} * width) {
    const std::vector<Taps> columns = compute_taps(width, region.columns, layer.region.columns, layer.width);
    for (size_t index = 0; index < wide_rows_.size(); ++index) {
      const Taps& taps = columns[index % width];
      for (size_t tap = 0; tap < taps.indices.size(); ++tap) {
        wide_rows_[index] += taps.weights[tap] * layer.levels[index / width * layer.width + taps.indices[tap]];
      }
    }
  }

  void tint_row(size_t row, RowPlanes planes) const {
    std::array<const float*, 4> level_rows{};
    std::ranges::transform(row_taps_[row].indices, level_rows.begin(),
                           [&](size_t index) { return &wide_rows_[index * width_]; });
    tint_planes(level_rows, row_taps_[row].weights, layer_.colour, width_, planes);
  }

 private:
  const HeatLayer& layer_;
  const std::vector<Taps> row_taps_;
  const size_t width_;
  std::vector<float> wide_rows_;
};

void split_channels(const Image& scan, size_t row, RowPlanes planes) {
  const uint8_t* source = &scan.samples[row * scan.get_row_size()];
  for (size_t channel = 0; channel < planes.size(); ++channel) {
    std::copy_n(source, scan.width, planes[channel]);
    for (size_t column = 0; scan.channel_count > 1 && column < scan.width; ++column) {
      planes[channel][column] = source[planes.size() * column + channel];
    }
  }
}

// Writes the top left of `picture`, which is RGB. The first layer is on top.
void draw_tinted_scan(const Image& scan, std::span<const HeatLayer> layers, const ImageRegion& region, Image& picture) {
  std::vector<LayerTint> tints;
  for (const HeatLayer& layer : layers) {
    tints.emplace_back(layer, region, scan.height, scan.width);
  }
  const size_t width = scan.width;
  std::vector<uint8_t> samples(3 * width);
  const RowPlanes planes = {samples.data(), &samples[width], &samples[2 * width]};
  for (size_t row = 0; row < scan.height; ++row) {
    split_channels(scan, row, planes);
    std::for_each(tints.rbegin(), tints.rend(), [&](const LayerTint& tint) { tint.tint_row(row, planes); });
    interleave_row_planes(planes, width, &picture.samples[row * picture.get_row_size()]);
  }
}

// Returns whether any pixel is outside `region`.
bool darken_cropped_pixels(const ImageRegion& region, Image& scan) {
  const std::vector<Taps> columns = compute_taps(scan.width, region.columns);
  const auto is_outside = [](const Taps& taps) { return !taps.is_in_input; };
  const size_t begin = scan.channel_count * (std::ranges::find_if_not(columns, is_outside) - columns.begin());
  const size_t end = begin + scan.channel_count * std::ranges::count(columns, true, &Taps::is_in_input);
  bool is_cropped = false;
  const auto darken_samples = [&](std::span<uint8_t> samples) {
    is_cropped |= !samples.empty();
    std::ranges::for_each(samples, [](uint8_t& sample) { sample /= 2; });
  };
  for (size_t offset = 0; const Taps& taps : compute_taps(scan.height, region.rows)) {
    const std::span row = std::span(scan.samples).subspan(offset, scan.get_row_size());
    darken_samples(row.first(taps.is_in_input ? begin : end));
    darken_samples(row.subspan(end));
    offset += row.size();
  }
  return is_cropped;
}

Reorientation invert_reorientation(Reorientation change) {
  if (change.is_transposed) {
    std::swap(change.reverses_rows, change.reverses_columns);
  }
  return change;
}

void paste_image(const Image& part, size_t first_column, Image& picture) {
  for (size_t row = 0; row < part.height; ++row) {
    std::copy_n(&part.samples[row * part.get_row_size()], part.get_row_size(),
                &picture.samples[row * picture.get_row_size() + first_column * picture.channel_count]);
  }
}

// Has no object with a destructor, since libpng reports an error with longjmp.
bool write_uncompressed_png(png_structp writer, png_infop info, const Image& image, std::string* file) {
  if (setjmp(png_jmpbuf(writer)) != 0) {
    return false;
  }
  const auto append_bytes = [](png_structp png, png_bytep bytes, size_t byte_count) {
    static_cast<std::string*>(png_get_io_ptr(png))->append(reinterpret_cast<const char*>(bytes), byte_count);
  };
  png_set_write_fn(writer, file, append_bytes, [](png_structp) {});
  png_set_IHDR(writer, info, image.width, image.height, /*bit_depth=*/8, PNG_COLOR_TYPE_RGB, PNG_INTERLACE_NONE,
               PNG_COMPRESSION_TYPE_DEFAULT, PNG_FILTER_TYPE_DEFAULT);
  png_set_sRGB(writer, info, PNG_sRGB_INTENT_PERCEPTUAL);
  png_set_filter(writer, PNG_FILTER_TYPE_DEFAULT, PNG_FILTER_NONE);
  png_set_compression_level(writer, 0);
  png_write_info(writer, info);
  for (size_t row = 0; row < image.height; ++row) {
    png_write_row(writer, &image.samples[row * image.get_row_size()]);
  }
  png_write_end(writer, info);
  return true;
}

}  // namespace

Result<Image> render_overlay(const Preview& preview, const Preprocessing& preprocessing,
                             std::span<const HeatLayer> layers, const TextPanel& text_panel,
                             std::vector<TextRow> rows) {
  const ImageRegion region = find_input_region(preview.source_height, preview.source_width, preprocessing);
  const uint32_t side_length = std::max({preview.image.height, preview.image.width, kMinShownSideLength});
  Image scan = resize_long_side(preview.image, side_length);
  const bool is_cropped = darken_cropped_pixels(region, scan);
  if (is_cropped) {
    rows.push_back({.text = "The model has not seen the darkened margins.", .font_size = 14, .starts_section = true});
  }
  const Reorientation change = invert_reorientation(preview.reorientation);
  const auto [height, width] =
      change.is_transposed ? std::pair(scan.width, scan.height) : std::pair(scan.height, scan.width);
  TWINFER_ASSIGN_OR_RETURN(const Image panel, text_panel.render_rows(rows, height));
  Image picture = allocate_image(panel.height, width + panel.width, 3);
  if (change.reverses_rows || change.reverses_columns || change.is_transposed) {
    Image upright = allocate_image(scan.height, scan.width, 3);
    draw_tinted_scan(scan, layers, region, upright);
    paste_image(reorient_image(std::move(upright), change), 0, picture);
  } else {
    draw_tinted_scan(scan, layers, region, picture);
  }
  paste_image(panel, width, picture);
  return picture;
}

Result<std::string> encode_png(const Image& image) {
  png_structp writer = png_create_write_struct(PNG_LIBPNG_VER_STRING, nullptr, nullptr, nullptr);
  png_infop info = png_create_info_struct(writer);
  std::string file;
  const bool is_written = info != nullptr && write_uncompressed_png(writer, info, image, &file);
  png_destroy_write_struct(&writer, &info);
  if (!is_written) {
    return make_error(ErrorCode::kUnavailable, "cannot encode an overlay of {} x {} pixels", image.width, image.height);
  }
  return file;
}

}  // namespace twinfer::imaging
