// An integer program under construction, with the proved bounds of its nodes.
#pragma once

#include "compiler/graph.h"
#include "model/bounds.h"

namespace twinfer::compiler {

class ProgramBuilder {
 public:
  explicit ProgramBuilder(uint32_t word_bits) { program_.word_bits = word_bits; }

  // The node has the name of `origin`, and its shape unless `shape` is given.
  model::TensorIndex add_node(const GraphNode& origin, model::Operation operation,
                              std::vector<model::TensorIndex> inputs, model::NodeParameters parameters = {},
                              std::optional<ring::Shape> shape = {});
  // `input` + `constant`. Fails if the constant does not fit a word.
  Result<model::TensorIndex> add_constant(const GraphNode& origin, model::TensorIndex input, int64_t constant);

  // Requires weights that fit 32 bits, and a bias that fits a word.
  model::NodeParameters encode_parameters(std::span<const double> weights, std::span<const double> bias) const;

  // Extends the bounds to all nodes so far.
  Status update_bounds();
  const model::ChannelBounds& get_bounds(model::TensorIndex tensor) const { return bounds_.at(tensor); }

  model::Program& get_program() { return program_; }
  model::Parameters& get_parameters() { return parameters_; }

 private:
  model::Program program_;
  model::Parameters parameters_;
  std::vector<model::ChannelBounds> bounds_;
};

}  // namespace twinfer::compiler
