// The map of a Gather, as runs of consecutive elements.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "model/program.h"
#include "ring/elementwise.h"
#include "ring/range.h"

namespace twinfer::model {

// Output element first_output + i is input element first_input + i, for i < size. All are 0 if first_input is
// Gather::kZeroOffset.
struct GatherRun {
  size_t first_output = 0;
  int64_t first_input = 0;
  size_t size = 0;
};

// Immutable and thread-safe.
class GatherMap {
 public:
  // Requires a valid `gather`.
  explicit GatherMap(const Gather& gather);

  // Calls `visit(run)` for runs that cover the output's `elements` once, in ascending order.
  template <typename Visitor>
  void visit_runs(ring::Range elements, const Visitor& visit) const {
    for (size_t element = elements.begin; element < elements.end;) {
      const size_t row = element / last_axis_.size();
      const size_t row_begin = row * last_axis_.size();
      const size_t row_end = std::min(row_begin + last_axis_.size(), elements.end);
      const int64_t row_offset = get_row_offset(row);
      while (element < row_end) {
        const auto [offset, run_size] = last_axis_[element - row_begin];
        const size_t size = std::min<size_t>(run_size, row_end - element);
        const bool is_zero = row_offset == Gather::kZeroOffset || offset == Gather::kZeroOffset;
        visit(GatherRun{element, is_zero ? Gather::kZeroOffset : row_offset + offset, size});
        element += size;
      }
    }
  }

  // `output` holds exactly `elements`.
  template <typename Word>
  void gather_elements(const Word* input, ring::Range elements, Word* output) const {
    visit_runs(elements, [&](const GatherRun& run) {
      Word* destination = output + (run.first_output - elements.begin);
      if (run.first_input == Gather::kZeroOffset) {
        std::fill_n(destination, run.size, 0);
      } else {
        std::copy_n(input + run.first_input, run.size, destination);
      }
    });
  }

  // A range that contains the input elements that the output's `elements` read. Its cost is the number of offsets.
  ring::Range bound_input_elements(ring::Range elements) const;

  uint64_t compute_checksum() const {
    return ring::compute_total_checksum(axes_) + ring::compute_array_checksum(last_axis_);
  }

 private:
  struct LastAxisEntry {
    int32_t offset = 0;
    uint32_t run_size = 1;  // Of the run that begins here.
  };

  // The sum of the offsets of all axes but the last, or Gather::kZeroOffset.
  int64_t get_row_offset(size_t row) const;

  std::vector<std::vector<int32_t>> axes_;
  std::vector<LastAxisEntry> last_axis_;
};

}  // namespace twinfer::model
