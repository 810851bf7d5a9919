// The model files of `twinfer load --verify`, each with its reference evaluator and its preprocessed scans.
#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "base/ids.h"
#include "cli/load/workload.h"
#include "model/evaluator.h"
#include "model/version.h"

namespace twinfer::cli {

struct LoadModel {
  std::filesystem::path path;
  model::CompiledModel compiled;
  model::Evaluator evaluator;
  // By position in the list of scans. Empty for scans that no request uses.
  std::vector<RingArray> scans;

  RingArray create_input(uint32_t scan_index) const;
};

class LoadModels {
 public:
  // A request uses scan_paths[scan_index % scan_paths.size()].
  static Result<LoadModels> load_files(const std::vector<std::filesystem::path>& model_paths,
                                       const std::vector<std::filesystem::path>& scan_paths,
                                       const std::vector<ScheduledRequest>& requests);

  // The file that was published as `version`. Reads the publication records when it first sees a version, so a file
  // may be published during the run.
  Result<const LoadModel*> find_model(const model::ModelVersion& version);

 private:
  std::vector<LoadModel> models_;
  std::map<ModelVersionId, Result<const LoadModel*>> matches_;
};

}  // namespace twinfer::cli
