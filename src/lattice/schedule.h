// The work of a weight mask and of a bundle, cut into short tasks. Both parties run the same tasks.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/result.h"
#include "lattice/layout.h"

namespace twinfer::lattice {

// Each comment names what `index`, `part_index` and `range` select.
enum class StepKind : uint8_t {
  // The steps of a weight mask.
  kExpandPolynomials,  // A batch of public polynomials. Batch 0 is a_0 alone.
  kLoadWeights,        // A panel.
  kAccumulateDigests,  // A panel, a batch of its output channels, and the first input channels of its polynomials.
  kAddDigestTerms,     // A panel, nothing, and its terms. See Layout::has_direct_digests().
  kExchangeDigests,    // A panel and a batch of its output channels.

  // The steps of a bundle.
  kExchangeKeys,         // A batch of keys.
  kExchangeSamples,      // An opening, a tile, and one batch of polynomials.
  kEmitMask,             // An opening, nothing, and elements.
  kClearSums,            // A layer, and a first output channel.
  kMultiplyPolynomials,  // A panel and a tile.
  kConvolveFractions,    // A panel, a tile, and indices of its TileOutputs.
  kCheckPanel,           // A panel, after its last use and while it is in the cache.
  kEmitProduct,          // A layer, nothing, and elements.
  kReleaseSums,          // A layer.
  kReleaseTiles,         // An opening.
};

struct Step {
  StepKind kind{};
  size_t index = 0;
  size_t part_index = 0;
  ring::Range range;
  size_t message_byte_count = 0;
};

enum class TaskKind : uint8_t {
  kWrite,     // Reaches no received value, and depends only on kWrite tasks. May write a message.
  kRead,      // Takes the partner's message of the previous task, which has the same steps.
  kMultiply,  // Uses received values, and has no message.
};

struct Task {
  TaskKind kind{};
  ring::Range steps;
  size_t message_byte_count = 0;       // Those of its steps, in order.
  std::vector<uint32_t> dependencies;  // Earlier tasks. Tasks without a path between them may run concurrently.
};

struct Schedule {
  std::vector<Step> steps;
  std::vector<Task> tasks;

  size_t count_message_bytes() const;
  // With the vectors' spare capacity, the tasks' dependencies, and the copy of each task in a job's description.
  size_t bound_memory() const { return 2 * steps.size() * sizeof(Step) + 8 * tasks.size() * sizeof(Task); }
  std::span<const Step> get_steps(const Task& task) const {
    return std::span(steps).subspan(task.steps.begin, task.steps.get_size());
  }
};

// Steps are joined up to this size. One step's message can have up to 340 kB.
inline constexpr size_t kMaxJoinedMessageBytes = size_t{128} << 10;
// The digests of at most this many panels are in progress at once.
inline constexpr size_t kMaxOpenPanelCount = 16;
inline constexpr size_t kMaxAccumulatedPolynomialCount = 8;

// Both fail quickly if there would be too many steps.
Result<Schedule> create_mask_schedule(const Layout& layout, size_t max_byte_count = SIZE_MAX);
Result<Schedule> create_bundle_schedule(const Layout& layout, size_t max_byte_count = SIZE_MAX);

}  // namespace twinfer::lattice
