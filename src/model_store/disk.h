// The model store's directory. A fake with power loss is in model_store/testing/simulated_model_disk.h.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>

#include "base/buffer.h"
#include "base/result.h"

namespace twinfer::model_store {

// The calls block. The store makes one at a time, on its executor.
class ModelDisk {
 public:
  virtual ~ModelDisk() = default;

  // The size of each file, by name.
  virtual Result<std::map<std::string, size_t>> list_files() = 0;
  virtual Result<size_t> get_available_bytes() = 0;
  virtual Result<std::string> read_file(const std::string& name) = 0;
  // Fills `output`, or fails.
  virtual Status read_at(const std::string& name, size_t offset, MutableBytes output) = 0;
  // Creates the file if needed, and refuses an offset past its end. Does not sync.
  virtual Status write_at(const std::string& name, size_t offset, Bytes bytes) = 0;
  // Syncs the file and atomically renames it. After a successful return `final_name` survives a power loss.
  virtual Status commit_file(const std::string& name, const std::string& final_name) = 0;
  // Succeeds for a missing file. Does not sync.
  virtual Status remove_file(const std::string& name) = 0;
};

// Creates `directory` if needed.
Result<std::shared_ptr<ModelDisk>> open_model_directory(const std::filesystem::path& directory);

}  // namespace twinfer::model_store
