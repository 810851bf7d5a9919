#include "model_store/disk.h"

#include <fcntl.h>
#include <unistd.h>

#include <absl/cleanup/cleanup.h>

#include <fstream>

#include "base/file.h"
#include "model/model_file.h"

namespace twinfer::model_store {
namespace {

Error make_disk_error(std::string_view action, const std::filesystem::path& path,
                      std::error_code error = {errno, std::generic_category()}) {
  return make_error(ErrorCode::kIoFailure, "cannot {} {}: {}", action, path.string(), error.message());
}

class DirectoryDisk final : public ModelDisk {
 public:
  explicit DirectoryDisk(std::filesystem::path directory) : directory_(std::move(directory)) {}

  Result<std::map<std::string, size_t>> list_files() override {
    std::map<std::string, size_t> sizes;
    try {
      for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
        if (entry.is_regular_file()) {
          sizes[entry.path().filename()] = entry.file_size();
        }
      }
    } catch (const std::filesystem::filesystem_error& error) {
      return make_disk_error("list", directory_, error.code());
    }
    return sizes;
  }

  Result<size_t> get_available_bytes() override {
    std::error_code error;
    const size_t byte_count = std::filesystem::space(directory_, error).available;
    if (error) {
      return make_disk_error("get the free space of", directory_, error);
    }
    return byte_count;
  }

  Result<std::string> read_file(const std::string& name) override {
    return twinfer::read_file(directory_ / name, model::kMaxModelFileBytes);
  }

  Status read_at(const std::string& name, size_t offset, MutableBytes output) override {
    std::ifstream file(directory_ / name, std::ios::binary);
    if (!file.seekg(offset).read(reinterpret_cast<char*>(output.data()), output.size())) {
      return make_error(ErrorCode::kDataLoss, "cannot read {} bytes at offset {} of {}", output.size(), offset, name);
    }
    return {};
  }

  Status write_at(const std::string& name, size_t offset, Bytes bytes) override {
    const std::filesystem::path path = directory_ / name;
    const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
    if (descriptor < 0) {
      return make_disk_error("open", path);
    }
    const absl::Cleanup close_file = [descriptor] { close(descriptor); };
    if (offset > static_cast<size_t>(lseek(descriptor, 0, SEEK_END))) {
      return make_error(ErrorCode::kFailedPrecondition, "offset {} is past the end of {}", offset, name);
    }
    for (size_t done = 0; done < bytes.size();) {
      const ssize_t count = pwrite(descriptor, &bytes[done], bytes.size() - done, offset + done);
      if (count < 0) {
        return make_disk_error("write", path);
      }
      done += count;
    }
    // Starts the writeback, so that no sync of the ledger waits behind a whole share. commit_file() reports any error.
    sync_file_range(descriptor, offset, bytes.size(), SYNC_FILE_RANGE_WRITE);
    return {};
  }

  Status commit_file(const std::string& name, const std::string& final_name) override {
    const std::filesystem::path path = directory_ / name;
    const int descriptor = open(path.c_str(), O_WRONLY | O_CLOEXEC);
    if (descriptor < 0) {
      return make_disk_error("open", path);
    }
    const absl::Cleanup close_file = [descriptor] { close(descriptor); };
    if (fsync(descriptor) != 0 || rename(path.c_str(), (directory_ / final_name).c_str()) != 0) {
      Error error = make_disk_error("commit", path);
      // After a failed sync, a second one can succeed without writing the data.
      unlink(path.c_str());
      return error;
    }
    return sync_directory(directory_);
  }

  Status remove_file(const std::string& name) override {
    if (unlink((directory_ / name).c_str()) != 0 && errno != ENOENT) {
      return make_disk_error("remove", directory_ / name);
    }
    return {};
  }

 private:
  std::filesystem::path directory_;
};

}  // namespace

Result<std::shared_ptr<ModelDisk>> open_model_directory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) {
    return make_disk_error("create", directory, error);
  }
  TWINFER_RETURN_IF_ERROR(sync_directory(directory / ".."));
  // A killed process may have renamed a file without syncing the directory.
  TWINFER_RETURN_IF_ERROR(sync_directory(directory));
  return std::shared_ptr<ModelDisk>(std::make_shared<DirectoryDisk>(directory));
}

}  // namespace twinfer::model_store
