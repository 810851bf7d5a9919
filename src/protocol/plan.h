// The protocol for one program, as a graph of stages that a scheduler may tile and order freely. Both parties and the
// dealer derive the same plan from the public program and link profile.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/link_profile.h"
#include "base/result.h"
#include "model/digest.h"
#include "model/program.h"
#include "protocol/material.h"
#include "protocol/role.h"
#include "ring/range.h"

namespace twinfer::protocol {

// Who generates the bundles. The results are identical.
enum class Mode {
  kDealer,
  kPair,  // The two servers. See pair_bundle.h.
};

using StageIndex = uint32_t;

struct Dependency {
  StageIndex stage = 0;  // An earlier stage.
  // The units of `stage` that must be complete before the given units of the dependent stage start. May be empty.
  std::function<ring::Range(ring::Range)> get_required_units;
};

enum class StageKind {
  kConvolution,  // A unit is an output region, large enough to be a task.
  kElementWise,  // A unit is a block of ring::kBlockElementCount elements.
};

// A local computation over independent units. Disjoint unit ranges may run concurrently.
struct Stage {
  std::string name;
  StageKind kind = StageKind::kElementWise;
  model::TensorIndex node_index = 0;
  size_t unit_count = 0;
  std::vector<Dependency> dependencies;
  // The number of flights that precede this stage on its longest path: at each role, and at the later one.
  ByRole<uint32_t> role_flight_depths{};
  uint32_t flight_depth = 0;
  // The same, but a stage that precedes every flight and sends nothing, such as a constant, is due only when its first
  // dependent is.
  uint32_t due_depth = 0;

  // The size of each role's message, or 0. A message names its gate and the flight within that gate.
  ByRole<size_t> message_bytes_per_unit{};
  uint32_t gate_index = 0;
  uint32_t flight_index = 0;
  // This stage consumes the partner's message of that stage, if any, unit for unit, and has a dependency on it. Every
  // message has exactly one consumer.
  std::optional<StageIndex> received_stage;
  // This stage needs that layer of the scan's OpenedWeights.
  std::optional<uint32_t> weight_layer;
};

// The masked weights F of one convolution, in blocks. Layers are ordered by first use.
struct WeightLayer {
  model::TensorIndex node_index = 0;
  size_t unit_count = 0;
  size_t message_bytes_per_unit = 0;
};

// Payload bytes, without framing.
struct Cost {
  uint32_t flight_count = 0;        // On the longest path.
  size_t peer_bytes = 0;            // Per scan, as the mean of the two directions.
  ByRole<size_t> sent_bytes{};      // Per scan.
  ByRole<size_t> ot_counts{};       // Per scan, by receiver, with those that remove guard bits. Only in Mode::kPair.
  size_t dealer_bytes = 0;          // Per scan.
  ByRole<size_t> bundle_bytes{};    // The chunks that each role stores per scan.
  size_t weight_mask_bytes = 0;     // Each way, per weight mask.
  size_t multiplication_count = 0;  // Of one plaintext evaluation.
};

// A buffer of a ScanEvaluation. It exists only while a stage from `first_stage` to `last_stage` has started and one of
// them is incomplete.
struct ScanBuffer {
  size_t byte_count = 0;
  StageIndex first_stage = UINT32_MAX;
  StageIndex last_stage = 0;
};

struct Layout;
struct PairBundleLayout;

// Immutable and thread-safe.
struct Plan {
  model::Program program;
  Mode mode = Mode::kDealer;
  // Of all shares in memory: 64 if a ring has more than 32 bits, and otherwise 32, whatever the program allows.
  unsigned word_bits = 32;
  LinkProfile link;  // That the gates were chosen for.
  // In topological order, and by due depth. A scan is complete when every unit of every stage is.
  std::vector<Stage> stages;
  std::vector<WeightLayer> weight_layers;
  Cost cost;
  std::vector<Cost> node_costs;  // Indexed by node. `flight_count` is what the node adds to its longest input path.

  // Each role stores its half of a bundle in chunks of these sizes, each at most kMaxChunkBytes.
  ByRole<std::vector<size_t>> chunk_byte_counts;
  std::shared_ptr<const PairBundleLayout> pair_bundle;  // Only in Mode::kPair.

  // Covers the stages, the bundle's layout and a seeded block of each gate. Nodes compare it before they use the plan.
  model::Digest digest{};
  uint64_t checksum = 0;  // See plan_checksum.h.

  // Upper bounds on memory, for admission.
  size_t memory_bytes = 0;       // Of the plan itself.
  size_t peak_memory_bytes = 0;  // The least `max_memory_bytes` that create_plan() accepts.
  std::vector<ScanBuffer> scan_buffers;
  size_t weights_memory_bytes = 0;  // One OpenedWeights or DealerWeightMask.

  std::shared_ptr<const Layout> layout;  // Private to this module.
};

// The width of each tensor's ring, or 0 if no output depends on the tensor. Requires a valid program.
std::vector<unsigned> derive_ring_bits(const model::Program& program);

// Validates `program`, which may come from an untrusted source. Fails with kResourceExhausted, before it builds
// a node with which the plan could take more than `max_memory_bytes`.
Result<std::shared_ptr<const Plan>> create_plan(model::Program program, Mode mode = Mode::kDealer,
                                                size_t max_memory_bytes = SIZE_MAX, const LinkProfile& link = {});

}  // namespace twinfer::protocol
