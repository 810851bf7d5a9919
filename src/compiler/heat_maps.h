// Heat maps as further outputs of a float graph, and their precision (journal/heat-maps.md).
#pragma once

#include <random>

#include "compiler/graph.h"

namespace twinfer::compiler {

// The bit allocation keeps each element of a map within this fraction of the map's standard deviation, at the miss
// rate of the scores. That rate is 4.4 deviations of the error, and an error of 0.045 gives a correlation of 0.999.
inline constexpr double kHeatMapTolerance = 0.15;

// Moves the map outputs of an imported graph behind the others. With `is_enabled`, a graph without any gets the class
// activation maps (Zhou et al., "Learning Deep Features for Discriminative Localization", CVPR 2016) of each output
// that is a linear function of global average pools. They include the bias, so a map's mean is its logit. It is negated
// if the score falls with the logit. A graph with scores must then have maps exactly if `is_enabled`. Masks come last.
// `declared_activations` are those of CompileOptions.
Status prepare_heat_maps(Graph& graph, bool is_enabled, double score_tolerance,
                         std::span<const model::OutputActivation> declared_activations);

// See model::OutputDescription::map_floors.
double get_map_floor(const GraphOutput& map);

// One label per channel of a map output. `labels` are those of the graph's scores.
std::vector<std::string> select_map_labels(const Graph& graph, const GraphOutput& map,
                                           std::span<const std::string> labels);

// For each map, its index in `graph.outputs` and the index of its first element among those of all outputs.
std::vector<std::pair<size_t, size_t>> list_map_offsets(const Graph& graph);

// A pseudorandom direction for one channel of the map, whose `values` are those after its activation. The direction's
// product with the errors of the map's logits is distributed like the error of the channel's most sensitive element, in
// the unit of the scores' tolerance.
Eigen::VectorXd draw_map_direction(const Graph& graph, const GraphOutput& map, Eigen::Index channel,
                                   std::span<const double> values, std::mt19937& generator);

// The fraction of the map's elements in `values` that miss kHeatMapTolerance.
double compute_map_miss_rate(const Graph& graph, const GraphOutput& map, std::span<const double> values,
                             std::span<const double> expected_values);

// The lowest Pearson correlation of `maps` with `expected_values`, which are the elements of the graph's map outputs.
// Constant expected maps have none, and count as 1.
double compute_min_correlation(const Graph& graph, std::span<const model::HeatMap> maps,
                               std::span<const double> expected_values);

}  // namespace twinfer::compiler
