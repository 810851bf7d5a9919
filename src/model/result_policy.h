// What of a result is withheld, because it may differ from the float model's, and how that is explained.
#pragma once

#include "model/manifest.h"

namespace twinfer::model {

// A class activation map has the name of its scores' output, with this suffix.
inline constexpr char kClassActivationSuffix[] = "/map";

// Prepares the `maps` of compute_prediction() for a reader, with work that does not depend on their values.
// - If a map's peak and its output's RMS value are below its floor, rounding errors can dominate it. It gets
//   `is_empty`, and cells of 0.
// - A map that needs a floor and has none is removed.
// Returns whether any was removed.
bool restrict_heat_maps(const Manifest& manifest, std::vector<HeatMap>& maps);

std::vector<std::string> list_empty_maps(std::span<const HeatMap> maps);

// The explanation for the reader of a result with Evaluation::is_out_of_range(). A server that deviates can make that
// bit depend on the diagnosis, so the text must not invite a repetition.
std::string describe_out_of_range(const Manifest& manifest);

// Why the vendor should compile the model again. Empty if there is no reason.
std::string describe_compilation_advice(const Manifest& manifest);

}  // namespace twinfer::model
