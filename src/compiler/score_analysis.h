// Properties of the arithmetic after an output's activation, as a function of one class's log-odds.
#pragma once

#include "compiler/graph.h"

namespace twinfer::compiler {

// Of a probability by its log-odds.
inline constexpr double kMaxProbabilitySlope = 0.25;

// The magnitude of the score's derivative by the log-odds, at `probability`. At a kink, that of the steeper side.
double compute_score_slope(const model::ScoreFunction& function, double probability);
double compute_max_score_slope(const model::ScoreFunction& function);

// Requires a function that prepare_score_functions() accepts.
bool is_decreasing(const model::ScoreFunction& function);

// Decides whether the client may apply the score functions of `output`. It receives the logits, so each function must
// be invertible: otherwise the graph withholds something that the logit reveals. A sigmoid's logit whose score is
// constant is multiplied by 0 on shares, in a node that is added to `graph`. A mere logarithm is removed, so that
// log-softmax gives probabilities.
Status prepare_score_functions(Graph& graph, GraphOutput& output);

}  // namespace twinfer::compiler
