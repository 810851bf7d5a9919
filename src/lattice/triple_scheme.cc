#include "lattice/triple_scheme.h"

#include "lattice/digest_sum.h"

namespace twinfer::lattice {
namespace {

size_t count_mask_bytes(const Layout& layout) {
  const size_t batch_size = layout.get_batch_size();
  size_t byte_count = PublicPolynomials::count_bytes(layout) +
                      std::min(kMaxOpenPanelCount, layout.panels.size()) * DigestSum::count_bytes(batch_size);
  for (const Panel& panel : layout.panels) {
    // B_i, then u and the partner's digests.
    byte_count +=
        layout.get_product(panel).get_tap_count() * panel.input_channels.get_size() * kPanelWidth *
            (layout.word_bits / 8) +
        ring::divide_rounding_up(panel.output_channels.get_size(), kLaneCount) * batch_size * (1 + sizeof(double));
  }
  return byte_count;
}

size_t count_bundle_bytes(const Layout& layout) {
  // Each tile's s and the partner's key.
  size_t byte_count = 2 * layout.key_count * layout.parameters.degree * sizeof(double);
  for (const Opening& opening : layout.openings) {
    const size_t word_bytes = layout.word_bits / 8;
    const size_t tile_element_bytes = word_bytes + layout.count_float_parts(opening) * sizeof(double);
    byte_count += opening.shape.get_element_count() * word_bytes + opening.get_tile_count() *
                                                                       opening.get_tile_pixel_count() *
                                                                       opening.shape.channel_count * tile_element_bytes;
  }
  for (const Layer& layer : layout.layers) {
    const ring::Shape& shape = layer.shape.output;
    byte_count += size_t{shape.height} * shape.width * ring::divide_rounding_up(shape.channel_count, kPanelWidth) *
                  kPanelWidth * sizeof(uint64_t);
  }
  return byte_count;
}

}  // namespace

Result<std::shared_ptr<const TripleScheme>> create_triple_scheme(const Parameters& parameters,
                                                                 std::vector<Layer> layers,
                                                                 const std::vector<OpeningShape>& openings,
                                                                 size_t max_schedule_bytes) {
  TripleScheme scheme;
  TWINFER_ASSIGN_OR_RETURN(scheme.layout, create_layout(parameters, std::move(layers), openings));
  TWINFER_ASSIGN_OR_RETURN(scheme.mask_schedule, create_mask_schedule(scheme.layout, max_schedule_bytes));
  TWINFER_ASSIGN_OR_RETURN(
      scheme.bundle_schedule,
      create_bundle_schedule(scheme.layout,
                             max_schedule_bytes - std::min(max_schedule_bytes, scheme.mask_schedule.bound_memory())));
  scheme.cost = {scheme.mask_schedule.count_message_bytes(), scheme.bundle_schedule.count_message_bytes(),
                 count_mask_bytes(scheme.layout), count_bundle_bytes(scheme.layout)};
  return std::make_shared<const TripleScheme>(std::move(scheme));
}

}  // namespace twinfer::lattice
