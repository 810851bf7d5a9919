// The picture for a reader: the scan as a viewer shows its file, tinted by heat maps, beside a panel of text.
#pragma once

#include "imaging/overlay/preview.h"
#include "imaging/overlay/text_panel.h"

namespace twinfer::imaging {

// The tint starts at the level 0.5, and is strongest from 1.
struct HeatLayer {
  uint32_t height = 0;
  uint32_t width = 0;
  ImageRegion region;  // The part of the model's input that the grid covers. Its edge cells extend over the rest.
  std::vector<float> levels;  // Row-major.
  Colour colour{};
};

// An RGB image with the scan at its top left. Darkens the part of the scan that `preprocessing` crops, and then says
// so below `rows`. Earlier layers cover later ones. Thread-safe.
Result<Image> render_overlay(const Preview& preview, const Preprocessing& preprocessing,
                             std::span<const HeatLayer> layers, const TextPanel& text_panel, std::vector<TextRow> rows);

// `image` is RGB. The file is uncompressed, so that neither its size nor the time depends on the pixels.
Result<std::string> encode_png(const Image& image);

}  // namespace twinfer::imaging
