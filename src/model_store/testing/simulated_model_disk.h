// A ModelDisk in memory, with power loss and write failures.
#pragma once

#include "model/digest.h"
#include "model_store/disk.h"

namespace twinfer::model_store::testing {

class SimulatedModelDisk final : public ModelDisk {
 public:
  Result<std::map<std::string, size_t>> list_files() override {
    std::map<std::string, size_t> sizes;
    for (const auto& [name, contents] : files) {
      sizes[name] = contents.size();
    }
    return sizes;
  }
  Result<size_t> get_available_bytes() override { return available_bytes; }
  Result<std::string> read_file(const std::string& name) override {
    if (name == unreadable_name) {
      return make_error(ErrorCode::kIoFailure, "cannot read {}", name);
    }
    if (!files.contains(name)) {
      return make_error(ErrorCode::kNotFound, "{} does not exist", name);
    }
    return files[name];
  }
  Status read_at(const std::string& name, size_t offset, MutableBytes output) override {
    if (name == unreadable_name) {
      return make_error(ErrorCode::kIoFailure, "cannot read {}", name);
    }
    if (!files.contains(name) || offset + output.size() > files[name].size()) {
      return make_error(ErrorCode::kDataLoss, "{} is missing or truncated", name);
    }
    files[name].copy(reinterpret_cast<char*>(output.data()), output.size(), offset);
    return {};
  }
  Status write_at(const std::string& name, size_t offset, Bytes bytes) override {
    if (is_failing || (is_full && !bytes.empty())) {  // An empty file needs no data block.
      return make_error(ErrorCode::kIoFailure, "the disk is {}", is_failing ? "failing" : "full");
    }
    if (offset > files[name].size()) {
      return make_error(ErrorCode::kFailedPrecondition, "offset {} is past the end of {}", offset, name);
    }
    files[name].replace(offset, bytes.size(), model::view_as_text(bytes));
    return {};
  }
  Status commit_file(const std::string& name, const std::string& final_name) override {
    TWINFER_ASSIGN_OR_RETURN(files[final_name], read_file(name));
    files.erase(name);
    durable_files[final_name] = files[final_name];
    return {};
  }
  Status remove_file(const std::string& name) override {
    files.erase(name);
    return {};
  }

  // Undoes every write and removal that was not committed.
  void lose_power() { files = durable_files; }

  std::map<std::string, std::string> files;
  std::map<std::string, std::string> durable_files;
  bool is_full = false;
  bool is_failing = false;
  size_t available_bytes = SIZE_MAX;  // Only reported.
  std::string unreadable_name;
};

}  // namespace twinfer::model_store::testing
