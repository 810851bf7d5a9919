// What of a result is withheld, because it may differ from the float model's, and how that is explained.
#pragma once

#include "model/manifest.h"

namespace twinfer::model {

// A class activation map has the name of its scores' output, with this suffix.
inline constexpr char kClassActivationSuffix[] = "/map";

// Prepares the `maps` of compute_prediction() for a reader, with work that does not depend on their values.
// - If a map's peak and its output's RMS value are below its floor, rounding errors can dominate it. It gets
//   `is_empty`, and cells of 0.
// - A map that needs a floor and has none is removed, and so is one that an earlier release may have inverted.
// Returns whether any was removed, here or for Manifest::withholds_maps.
bool restrict_heat_maps(const Manifest& manifest, std::vector<HeatMap>& maps);

std::vector<std::string> list_empty_maps(std::span<const HeatMap> maps);

// The explanation for the reader of a result with Evaluation::is_out_of_range(). A server that deviates can make that
// bit depend on the diagnosis, so the text must not invite a repetition.
std::string describe_out_of_range(const Manifest& manifest);

// Fails for a model of an earlier release that has no result which can be shown. The error is kUnavailable, so that a
// sender keeps its scan for the next version.
Status check_model_is_usable(const Manifest& manifest);

// Why the vendor should compile the model again. Empty if there is no reason.
std::string describe_compilation_advice(const Manifest& manifest);

}  // namespace twinfer::model
