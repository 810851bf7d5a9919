#include "lattice/panel_secrets.h"

#include <algorithm>

#include "ring/elementwise.h"

namespace twinfer::lattice {

using ring::Range;

template <ring::RingWord Word>
void PanelSecrets<Word>::load_weights(size_t panel_index, const BasicWeightSource<Word>& weight_source) {
  constexpr size_t kSourceAlignment = 16;
  const Panel& panel = scheme_->layout.panels[panel_index];
  const Product& product = scheme_->layout.get_product(panel);
  const Layer& layer = scheme_->layout.layers[product.use.layer_index];
  const ring::ConvolutionShape& shape = layer.shape;
  const size_t group_input_count = shape.input.channel_count / shape.group_count;
  const size_t group_output_count = shape.output.channel_count / shape.group_count;
  const unsigned unused_bits = scheme_->layout.has_short_fractions ? 0 : ring::kWordBits<Word> - layer.ring_bits;

  SecretArray<Weight>& weights = panels_[panel_index].weights;
  weights = SecretArray<Weight>::create_zeroed(scheme_->layout.count_terms(panel) * kPanelWidth);
  Weight* term_weights = weights.data();
  SecretArray<Word> words(kPanelWidth + kSourceAlignment);
  const auto load_term = [&](size_t tap, size_t input_channel) {
    const size_t group_index = input_channel / group_input_count;
    const Range channels{std::max(panel.output_channels.begin, group_index * group_output_count),
                         std::min(panel.output_channels.end, (group_index + 1) * group_output_count)};
    const size_t first_index =
        (tap * group_input_count + input_channel % group_input_count) * shape.output.channel_count + channels.begin;
    const size_t skipped_count = first_index % kSourceAlignment;
    const size_t word_count = skipped_count + channels.get_size() <= kSourceAlignment ? kSourceAlignment : words.size();
    weight_source(product.use.layer_index, first_index - skipped_count, std::span(words).first(word_count));
    std::transform(&words[skipped_count], &words[skipped_count] + channels.get_size(),
                   term_weights + (channels.begin - panel.output_channels.begin),
                   [=](Word word) { return static_cast<Weight>(word << unused_bits) >> unused_bits; });
  };
  const Opening& opening = scheme_->layout.get_opening(panel);
  const auto [row_count, column_count] = opening.fold;
  const size_t channel_count = opening.shape.channel_count / opening.fold.get_pixel_count();
  for (size_t row = product.axes[0].taps.begin; row < product.axes[0].taps.end; ++row) {
    for (size_t column = product.axes[1].taps.begin; column < product.axes[1].taps.end; ++column) {
      for (size_t channel = panel.input_channels.begin; channel < panel.input_channels.end; ++channel) {
        // A tap before the window wraps to one beyond it. Both have zero weights.
        const size_t block_pixel = channel / channel_count;
        const size_t tap_row =
            row * row_count + block_pixel / column_count - count_leading_taps(shape.window.rows, row_count);
        const size_t tap_column =
            column * column_count + block_pixel % column_count - count_leading_taps(shape.window.columns, column_count);
        if (tap_row < shape.window.rows.size && tap_column < shape.window.columns.size) {
          load_term(tap_row * shape.window.columns.size + tap_column,
                    product.use.first_input_channel + channel % channel_count);
        }
        term_weights += kPanelWidth;
      }
    }
  }
  panels_[panel_index].checksum += ring::compute_array_checksum(weights);
}

template <ring::RingWord Word>
void PanelSecrets<Word>::store_blinding_secrets(const Step& step,
                                                const std::function<SecretArray<int8_t>(size_t)>& write) {
  PanelState& panel = panels_[step.index];
  // A second digest with the same u would reveal the difference of their weights.
  TWINFER_CHECK(panel.blinding_secrets[step.part_index].empty());
  panel.blinding_secrets[step.part_index] = write(step.index * panel.blinding_secrets.size() + step.part_index);
  panel.checksum += ring::compute_array_checksum(panel.blinding_secrets[step.part_index]);
}

template <ring::RingWord Word>
bool PanelSecrets<Word>::has_intact_panel(size_t panel_index) const {
  const PanelState& panel = panels_[panel_index];
  return ring::compute_array_checksum(panel.weights) + ring::compute_total_checksum(panel.blinding_secrets) ==
         panel.checksum;
}

template class PanelSecrets<uint32_t>;
template class PanelSecrets<uint64_t>;

}  // namespace twinfer::lattice
