#include "lattice/triple_scheme.h"

#include "lattice/short_fractions/fourier_kernels.h"
#include "lattice/transform_tables.h"
#include "ring/elementwise.h"

#include "lattice/digest_sum.h"
#include "lattice/short_fractions/short_polynomials.h"

namespace twinfer::lattice {
namespace {

size_t count_mask_bytes(const Layout& layout) {
  const size_t batch_size = layout.get_batch_size();
  const bool is_short = layout.has_short_fractions;
  const size_t sum_bytes =
      is_short ? layout.parameters.degree * kPanelWidth * sizeof(uint64_t) : DigestSum::count_bytes(batch_size);
  size_t byte_count = (is_short ? ShortPolynomials::count_bytes(layout) : PublicPolynomials::count_bytes(layout)) +
                      std::min(kMaxOpenPanelCount, layout.panels.size()) * sum_bytes;
  for (const Panel& panel : layout.panels) {
    // The weights, then u and the transformed digests, which replace the copy of a shorter own message.
    byte_count +=
        layout.count_terms(panel) * kPanelWidth * (is_short ? sizeof(uint64_t) : layout.word_bits / 8) +
        ring::divide_rounding_up(panel.output_channels.get_size(), kLaneCount) * batch_size * (1 + sizeof(double));
  }
  return byte_count;
}

size_t count_bundle_bytes(const Layout& layout, size_t message_bytes) {
  // Each tile's s and the partner's key.
  size_t byte_count = 2 * layout.key_count * layout.parameters.degree * sizeof(double);
  // The copies of the own messages.
  byte_count += layout.has_short_fractions ? message_bytes : 0;
  for (const Opening& opening : layout.openings) {
    const size_t word_bytes = layout.word_bits / 8;
    const size_t tile_element_bytes =
        layout.has_short_fractions ? sizeof(uint64_t) : word_bytes + layout.count_float_parts(opening) * sizeof(double);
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

uint64_t compute_scheme_checksum(const TripleScheme& scheme) {
  using ring::compute_array_checksum;
  const Layout& layout = scheme.layout;
  uint64_t checksum = compute_array_checksum(layout.layers) + compute_array_checksum(layout.openings) +
                      compute_array_checksum(layout.products) + compute_array_checksum(layout.panels) +
                      compute_array_checksum(scheme.mask_schedule.steps) +
                      compute_array_checksum(scheme.bundle_schedule.steps) + compute_root_checksum();
  for (size_t prime_index = 0; prime_index < kPrimes.size(); ++prime_index) {
    checksum += compute_array_checksum(std::span(&get_twiddle_factors(prime_index), 1));
  }
  return checksum;
}

}  // namespace

void TripleScheme::check_memory() const {
  check_memory_integrity(compute_scheme_checksum(*this) == checksum, "a table of the triple generator");
}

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
                 count_mask_bytes(scheme.layout),
                 count_bundle_bytes(scheme.layout, scheme.bundle_schedule.count_message_bytes())};
  scheme.checksum = compute_scheme_checksum(scheme);
  return std::make_shared<const TripleScheme>(std::move(scheme));
}

}  // namespace twinfer::lattice
