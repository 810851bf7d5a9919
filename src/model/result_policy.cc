#include "model/result_policy.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "model/ambiguous_windows.h"

namespace twinfer::model {
namespace {

bool is_class_activation_map(const OutputDescription& map, const OutputDescription& scores) {
  return scores.map_labels.empty() && scores.name + kClassActivationSuffix == map.name;
}

// Release 0.2.0 inverted the class activation map of a score that falls with its logit. Its programs differ from those
// of release 0.2.1 only in secret weights, and later releases give every map a floor.
bool may_be_inverted(const Manifest& manifest, const OutputDescription& output) {
  const auto is_falling = [](const ScoreFunction& function) {
    return evaluate_score_function(function, 1) < evaluate_score_function(function, 0);
  };
  return output.map_floors.empty() && std::ranges::any_of(manifest.outputs, [&](const OutputDescription& scores) {
           return is_class_activation_map(output, scores) && std::ranges::any_of(scores.score_functions, is_falling);
         });
}

// The channels of a softmax sum to 1, and a class activation map is linear in a whole layer's features. Any other map
// can end in a ReLU or a Sigmoid, and a client does not know the program.
bool lacks_floor(const Manifest& manifest, const OutputDescription& output) {
  const auto is_source = [&](const OutputDescription& other) { return is_class_activation_map(output, other); };
  return !output.map_labels.empty() && !output.is_mask && output.map_floors.empty() &&
         output.activation != OutputActivation::kSoftmax && std::ranges::none_of(manifest.outputs, is_source);
}

double compute_rms_value(std::span<const HeatMap> maps) {
  double sum = 0;
  for (const HeatMap& map : maps) {
    for (const double value : map.values) {
      sum += value * value;
    }
  }
  return std::sqrt(sum / static_cast<double>(maps.size() * maps[0].values.size()));
}

// `maps` are the channels of one output.
void clear_empty_maps(std::span<HeatMap> maps, std::span<const double> floors) {
  const double rms_value = compute_rms_value(maps);
  for (size_t channel = 0; channel < maps.size(); ++channel) {
    HeatMap& map = maps[channel];
    const auto [minimum, maximum] = std::ranges::minmax(map.values);
    map.is_empty = std::max({rms_value, -minimum, maximum}) < floors[channel];
    for (double& value : map.values) {
      value = map.is_empty ? 0 : value;
    }
  }
}

bool is_from_first_release(const Manifest& manifest) {
  return std::get<Input>(manifest.program.nodes[0].operation).is_clamped;
}

}  // namespace

bool restrict_heat_maps(const Manifest& manifest, std::vector<HeatMap>& maps) {
  const size_t map_count = maps.size();
  auto first_map = maps.begin();
  for (const OutputDescription& output : manifest.outputs) {
    if (output.map_labels.empty() || first_map == maps.end()) {
      continue;
    }
    const auto end_map = first_map + std::ssize(output.map_labels);
    if (!output.map_floors.empty()) {
      clear_empty_maps({first_map, end_map}, output.map_floors);
    }
    const bool is_withheld = lacks_floor(manifest, output) || may_be_inverted(manifest, output);
    first_map = is_withheld ? maps.erase(first_map, end_map) : end_map;
  }
  return maps.size() < map_count || manifest.withholds_maps;
}

std::vector<std::string> list_empty_maps(std::span<const HeatMap> maps) {
  std::vector<std::string> labels;
  for (const HeatMap& map : maps) {
    if (map.is_empty) {
      labels.push_back(map.label);
    }
  }
  return labels;
}

std::string describe_out_of_range(const Manifest& manifest) {
  return fmt::format(
      "The image is outside the range that this model can evaluate, so it has no score. That says nothing about the "
      "patient or the image's quality. Do not repeat the scan because of it.{}",
      is_from_first_release(manifest) ? fmt::format(" {}", describe_compilation_advice(manifest)) : "");
}

Status check_model_is_usable(const Manifest& manifest) {
  if (manifest.withholds_maps && manifest.labels.empty()) {
    return make_error(ErrorCode::kUnavailable,
                      "the vendor must compile model {} again: an earlier release has given its mask a second "
                      "activation or a wrong region",
                      manifest.name);
  }
  return check_ambiguous_windows(manifest);
}

std::string describe_compilation_advice(const Manifest& manifest) {
  if (is_from_first_release(manifest)) {
    return "The vendor should compile this model again: with the ranges of release 0.1.0, ordinary images can get no "
           "score.";
  }
  if (manifest.withholds_maps ||
      std::ranges::any_of(manifest.outputs, std::bind_front(may_be_inverted, std::cref(manifest)))) {
    return "The vendor should compile this model again: an earlier release may have miscompiled its masks or heat "
           "maps, so they are withheld.";
  }
  const bool withholds_maps = std::ranges::any_of(
      manifest.outputs, [&](const OutputDescription& output) { return lacks_floor(manifest, output); });
  return withholds_maps
             ? "The vendor should compile this model again: its heat maps have no floor, so they are withheld."
             : "";
}

}  // namespace twinfer::model
