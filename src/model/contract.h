// A manifest's contract in the words of `model compile`'s flags, for every place that shows or parses it.
#pragma once

#include <map>

#include "model/manifest.h"

namespace twinfer::model {

template <typename Value>
using NameTable = std::map<std::string, Value>;

extern const NameTable<OutputActivation> kActivationNames;
extern const NameTable<ImageNormalization> kNormalizationNames;
extern const NameTable<imaging::ResizeMode> kResizeModeNames;
extern const NameTable<imaging::ResizeFilter> kResizeFilterNames;
extern const NameTable<imaging::Equalization> kEqualizationNames;
extern const NameTable<imaging::Windowing> kWindowingNames;

template <typename Value>
const std::string& get_name(const NameTable<Value>& names, Value value) {
  return std::ranges::find(names, value, &NameTable<Value>::value_type::second)->first;
}

inline constexpr const char* kNoThreshold = "none";

struct ContractTerm {
  std::string name;  // The flag's, with underscores.
  std::string value;
};

// What happens to an image before black and white are mapped to the input range.
std::vector<ContractTerm> describe_preprocessing(const Manifest& manifest);

// The preprocessing, the eligibility, the output activations, and whichever further terms the vendor has declared.
std::vector<ContractTerm> describe_contract(const Manifest& manifest);

// Whether any label has one.
bool has_thresholds(const Manifest& manifest);

// Whether a label is one of the compiler's class_0, class_1, ..., which mean nothing to a reader.
bool has_placeholder_labels(const Manifest& manifest);

inline constexpr const char* kPlaceholderLabelsMessage = "the model has no labels; its vendor must give --labels";

}  // namespace twinfer::model
