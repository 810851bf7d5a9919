// MODEL.twm.publication: the version under which the vendor publishes a model file, and the seed of its sharing.
#pragma once

#include <array>
#include <filesystem>

#include "base/random.h"
#include "model/sharing.h"

namespace twinfer::model {

std::filesystem::path get_publication_path(const std::filesystem::path& model_path);

// The shares of the recorded version. If none is recorded for `model`, the contents of `model_path`, or if
// `needs_new_version` is set, draws a new sharing and records it durably first.
Result<std::array<ModelShare, 2>> prepare_publication(const std::filesystem::path& model_path,
                                                      const CompiledModel& model, bool needs_new_version,
                                                      RandomSource& random);

// The recorded version id. kNotFound if `model`, the contents of `model_path`, has not been published from there.
Result<ModelVersionId> read_published_version(const std::filesystem::path& model_path, const CompiledModel& model);

}  // namespace twinfer::model
