// The public part of a model version's triple generation.
#pragma once

#include <memory>

#include "base/result.h"
#include "lattice/triple_scheme.h"
#include "pipeline/job.h"
#include "protocol/pair_bundle.h"
#include "protocol/plan.h"
#include "supply/two_party_source/matrix_triples.h"

namespace twinfer::supply {

// Immutable and thread-safe.
class TriplePlan {
 public:
  // Requires a plan without dealers. Fails with kResourceExhausted if the convolutions exceed a limit of lattice/, or
  // `max_schedule_bytes`.
  static Result<std::shared_ptr<const TriplePlan>> create(const protocol::Plan& plan,
                                                          const lattice::Parameters& parameters,
                                                          size_t max_schedule_bytes = SIZE_MAX);

  TriplePlan(std::shared_ptr<const lattice::TripleScheme> scheme, MatrixPlan matrices);

  const std::shared_ptr<const lattice::TripleScheme>& get_scheme() const { return scheme_; }
  const MatrixPlan& get_matrices() const { return matrices_; }
  const lattice::Cost& get_cost() const { return scheme_->cost; }
  bool has_short_fractions() const { return scheme_->layout.has_short_fractions; }
  // A task's unit_index is its index, here and in the scheme's schedule. The tasks of the matrices follow.
  const pipeline::JobDescription& get_digest_description() const { return digest_description_; }
  const pipeline::JobDescription& get_triple_description() const { return triple_description_; }

 private:
  std::shared_ptr<const lattice::TripleScheme> scheme_;
  MatrixPlan matrices_;
  pipeline::JobDescription digest_description_;
  pipeline::JobDescription triple_description_;
};

}  // namespace twinfer::supply
