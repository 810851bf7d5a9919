// The transformed digests that a mask's bundles read.
#pragma once

#include <memory>
#include <vector>

#include "lattice/panel_secrets.h"
#include "lattice/public_polynomials.h"
#include "ring/elementwise.h"

namespace twinfer::lattice {

class DigestBatches {
 public:
  explicit DigestBatches(std::shared_ptr<const TripleScheme> scheme)
      : scheme_(std::move(scheme)), panels_(scheme_->layout.panels.size()) {}

  // These require that all tasks of the mask have run.
  std::span<const double> get_batch(size_t panel_index, size_t batch_index) const {
    return panels_[panel_index][batch_index].values;
  }
  uint64_t get_checksum(size_t panel_index, size_t batch_index) const {
    return panels_[panel_index][batch_index].checksum;
  }
  // Compares a panel's digests, and its part of `secrets`, with their checksums.
  template <ring::RingWord Word>
  size_t count_damaged_arrays(const PanelSecrets<Word>& secrets, size_t panel_index) const {
    size_t count = secrets.has_intact_panel(panel_index) ? 0 : 1;
    for (const Batch& batch : panels_[panel_index]) {
      count += ring::compute_array_checksum(batch.values) == batch.checksum ? 0 : 1;
    }
    return count;
  }

 protected:
  const TripleScheme& get_scheme() const { return *scheme_; }
  // Takes the result of a kExchangeDigests step.
  void store_batch(const Step& step, FloatArray values) {
    const uint64_t checksum = ring::compute_array_checksum(values);
    panels_[step.index][step.part_index] = {std::move(values), checksum};
  }

 private:
  struct Batch {
    FloatArray values;
    uint64_t checksum = 0;
  };

  std::shared_ptr<const TripleScheme> scheme_;
  std::vector<std::array<Batch, kPanelWidth / kLaneCount>> panels_;
};

}  // namespace twinfer::lattice
