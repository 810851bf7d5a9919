// The common differences between a declared contract and a vendor's real pipeline.
#pragma once

#include <functional>

#include "compiler/compiler.h"

namespace twinfer::compiler {

// The subject of the change that exchanges black and white. No option does that.
inline constexpr const char* kPolaritySubject = "polarity";

struct PipelineChange {
  std::string subject;  // A pipeline has at most one change of each subject.
  std::string description;
  std::function<void(CompileOptions&)> apply = [](CompileOptions&) {};
};

// The steps of a search: each single change, and then the combinations that are the defaults of common libraries.
std::vector<std::vector<PipelineChange>> list_pipeline_steps(const CompileOptions& declared);

}  // namespace twinfer::compiler
