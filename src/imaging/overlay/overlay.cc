#include "imaging/overlay/overlay.h"
#include "imaging/resize.h"

#include <png.h>

#include <algorithm>
#include <cmath>

namespace twinfer::imaging {
namespace {

constexpr uint32_t kMinShownSideLength = 512;
constexpr float kMaxOpacity = 0.5F;  // The anatomy stays visible.

// The Catmull-Rom interpolation of a grid's axis at the centre of one pixel.
struct Taps {
  bool is_in_input = false;
  std::array<size_t, 4> indices{};
  std::array<float, 4> weights{};  // 0 outside the model's input.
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
    const double position = std::clamp((fraction - grid.begin) / grid.length, -1.0, 2.0) * cell_count - 0.5;
    for (int tap = 0; tap < 4; ++tap) {
      const double cell = std::floor(position) + tap - 1;
      taps.indices[tap] = static_cast<size_t>(std::clamp(cell, 0.0, cell_count - 1.0));
      taps.weights[tap] = static_cast<float>(compute_bicubic_weight(std::abs(position - cell)));
    }
  }
  return axis;
}

// A gray image for each colour channel, on which the compiler vectorises the loops.
using Planes = std::array<Image, 3>;

void tint_image(const HeatLayer& layer, const ImageRegion& region, Planes& planes) {
  const Image& image = planes[0];
  std::vector<float> wide_rows(size_t{layer.height} * image.width);
  const std::vector<Taps> columns = compute_taps(image.width, region.columns, layer.region.columns, layer.width);
  for (size_t index = 0; index < wide_rows.size(); ++index) {
    const Taps& taps = columns[index % image.width];
    for (size_t tap = 0; tap < taps.indices.size(); ++tap) {
      wide_rows[index] += taps.weights[tap] * layer.levels[index / image.width * layer.width + taps.indices[tap]];
    }
  }
  std::vector<int16_t> opacities(image.width);
  size_t row_offset = 0;
  for (const Taps& taps : compute_taps(image.height, region.rows, layer.region.rows, layer.height)) {
    std::vector<float> levels(image.width);
    for (size_t tap = 0; tap < taps.indices.size(); ++tap) {
      for (size_t column = 0; column < levels.size(); ++column) {
        levels[column] += taps.weights[tap] * wide_rows[taps.indices[tap] * levels.size() + column];
      }
    }
    // Without a branch, so that the time does not depend on the levels.
    std::ranges::transform(levels, opacities.begin(), [](float level) {
      return static_cast<int16_t>(
          std::clamp(static_cast<int>(256 * kMaxOpacity * (2 * level - 1)), 0, static_cast<int>(256 * kMaxOpacity)));
    });
    for (size_t channel = 0; channel < planes.size(); ++channel) {
      uint8_t* row = &planes[channel].samples[row_offset];
      // The product fits into 16 bits, since an opacity is at most 128.
      std::transform(opacities.begin(), opacities.end(), row, row,
                     [colour = layer.colour[channel]](int16_t opacity, uint8_t sample) {
                       return static_cast<uint8_t>(sample + static_cast<int16_t>(opacity * (colour - sample)) / 256);
                     });
    }
    row_offset += image.width;
  }
}

Planes split_channels(const Image& scan) {
  if (scan.channel_count == 1) {
    return {scan, scan, scan};
  }
  Planes planes;
  for (size_t channel = 0; channel < planes.size(); ++channel) {
    planes[channel] = allocate_image(scan.height, scan.width, 1);
    for (size_t index = 0; index < scan.get_pixel_count(); ++index) {
      planes[channel].samples[index] = scan.samples[planes.size() * index + channel];
    }
  }
  return planes;
}

Image merge_channels(const Planes& planes) {
  Image image = allocate_image(planes[0].height, planes[0].width, 3);
  const uint8_t* green = planes[1].samples.data();
  const uint8_t* blue = planes[2].samples.data();
  for (uint8_t* destination = image.samples.data(); const uint8_t red : planes[0].samples) {
    *destination++ = red;
    *destination++ = *green++;
    *destination++ = *blue++;
  }
  return image;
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
  Planes planes = split_channels(scan);
  std::for_each(layers.rbegin(), layers.rend(), [&](const HeatLayer& layer) { tint_image(layer, region, planes); });
  scan = reorient_image(merge_channels(planes), invert_reorientation(preview.reorientation));
  if (is_cropped) {
    rows.push_back({.text = "The model has not seen the darkened margins.", .font_size = 14, .starts_section = true});
  }
  TWINFER_ASSIGN_OR_RETURN(const Image panel, text_panel.render_rows(rows, scan.height));
  Image picture = allocate_image(panel.height, scan.width + panel.width, 3);
  paste_image(scan, 0, picture);
  paste_image(panel, scan.width, picture);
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
