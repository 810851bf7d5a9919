// The triples of a bundle's matrix Products, as further tasks of its TripleJob. Each Product runs the whole lattice
// exchange, with a fresh mask as its weights, and shares no secret with another. See protocol/triples/matrix_layout.h.
#pragma once

#include <memory>

#include "lattice/public_polynomials.h"
#include "lattice/triple_scheme.h"
#include "pipeline/job.h"
#include "protocol/pair_bundle.h"

namespace twinfer::supply {

// Task `index` of a schedule whose tasks begin at `first_index` of their job. Its stage is its lattice::TaskKind.
pipeline::JobTask describe_lattice_task(const lattice::Schedule& schedule, uint32_t index,
                                        pipeline::JobTaskIndex first_index);

// Immutable, and without secrets.
struct MatrixPlan {
  // They follow lattice::TaskKind.
  enum Stage : uint32_t { kStartMask = 3, kMaskTask, kStartBundle, kBundleTask, kFinish };

  // Fails like lattice::create_triple_scheme().
  static Result<MatrixPlan> create(const protocol::PairBundleLayout& layout, const lattice::Parameters& parameters,
                                   size_t max_schedule_bytes);

  // Requires that `description` has only the three stages of a bundle's schedule.
  void append_tasks(pipeline::JobDescription& description) const;
  static bool has_task(const pipeline::JobTask& task);
  // Of the schedules and their tasks, and of the running exchanges.
  size_t bound_schedule_bytes() const;
  size_t bound_working_bytes() const;

  std::vector<std::shared_ptr<const lattice::TripleScheme>> schemes;  // By PairBundleLayout::matrices.
  std::vector<uint32_t> first_unit_indexes = {0};
};

// One party's state for one bundle.
class MatrixTriples {
 public:
  // Only the constructor uses `random`. `plan` and `draft` outlive the object.
  MatrixTriples(const MatrixPlan& plan, const lattice::PublicSeed& public_seed, protocol::BundleDraft& draft,
                RandomSource& random);
  ~MatrixTriples();

  // Fails only if a bit has flipped in memory.
  Status run_task(const pipeline::JobTask& task, Bytes received, MutableBytes message);

  class Exchange;

 private:
  const MatrixPlan& plan_;
  std::vector<std::unique_ptr<Exchange>> exchanges_;
};

}  // namespace twinfer::supply
