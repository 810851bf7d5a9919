// The weights that one party's digests cover, and each digest's u. They are wiped at destruction.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/buffer.h"
#include "lattice/triple_scheme.h"

namespace twinfer::lattice {

// Writes a layer's B_i from `first_index` on, in the order of ring::ConvolutionShape. The index and the size are
// multiples of 16, and may extend past the last weight. Bits above the layer's ring are ignored. With short
// fractions it writes all 64 bits of W_i instead. Thread-safe.
template <ring::RingWord Word>
using BasicWeightSource = std::function<void(size_t layer_index, size_t first_index, std::span<Word> weights)>;
using WeightSource = BasicWeightSource<uint32_t>;

// The base of both schemes' mask writers. Calls for different panels may run concurrently.
template <ring::RingWord Word>
class PanelSecrets {
 public:
  using Weight = std::make_signed_t<Word>;

  const TripleScheme& get_scheme() const { return *scheme_; }
  // These require that all tasks of the mask have run.
  bool has_intact_panel(size_t panel_index) const;
  // Sign-extended, and indexed by tap, input channel and kPanelWidth output channels.
  std::span<const Weight> get_weights(size_t panel_index) const { return panels_[panel_index].weights; }
  std::span<const int8_t> get_blinding_secrets(size_t panel_index, size_t batch_index) const {
    return panels_[panel_index].blinding_secrets[batch_index];
  }

 protected:
  explicit PanelSecrets(std::shared_ptr<const TripleScheme> scheme)
      : scheme_(std::move(scheme)), panels_(scheme_->layout.panels.size()) {}

  void load_weights(size_t panel_index, const BasicWeightSource<Word>& weight_source);
  // Calls `visit` with the coefficient's index, its sign and the kLaneCount weights of each term of one polynomial of
  // a kAccumulateDigests step.
  template <typename Visitor>
  void visit_terms(const Step& step, size_t first_channel, const Visitor& visit) const;
  // Runs a kExchangeDigests step, at most once. `write` takes the sampler's index, and returns u.
  void store_blinding_secrets(const Step& step, const std::function<SecretArray<int8_t>(size_t)>& write);
  // A writer adds the checksum of an unfinished sum after each step, and subtracts it before the next.
  uint64_t& get_checksum(size_t panel_index) { return panels_[panel_index].checksum; }

 private:
  struct PanelState {
    SecretArray<Weight> weights;
    std::array<SecretArray<int8_t>, kPanelWidth / kLaneCount> blinding_secrets;
    uint64_t checksum = 0;
  };

  std::shared_ptr<const TripleScheme> scheme_;
  std::vector<PanelState> panels_;
};

template <ring::RingWord Word>
template <typename Visitor>
void PanelSecrets<Word>::visit_terms(const Step& step, size_t first_channel, const Visitor& visit) const {
  const Layout& layout = scheme_->layout;
  const Panel& panel = layout.panels[step.index];
  const Opening& opening = layout.get_opening(panel);
  const size_t degree = layout.parameters.degree;
  const std::vector<uint32_t> tap_offsets = layout.list_tap_offsets(layout.get_product(panel));
  for (size_t channel = first_channel; channel < panel.input_channels.end; channel += opening.polynomial_count) {
    for (size_t tap = 0; tap < tap_offsets.size(); ++tap) {
      // X^-n = -X^(degree - n).
      const size_t offset = tap_offsets[tap] * opening.pixel_stride + channel / opening.polynomial_count;
      const size_t term = tap * panel.input_channels.get_size() + channel - panel.input_channels.begin;
      visit((degree - offset) & (degree - 1), offset == 0 ? 1 : -1,
            get_weights(step.index).subspan(term * kPanelWidth + step.part_index * kLaneCount, kLaneCount));
    }
  }
}

}  // namespace twinfer::lattice
