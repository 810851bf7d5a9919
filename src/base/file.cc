#include "base/file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <memory>
#include <system_error>

namespace twinfer {
namespace {

using File = std::unique_ptr<FILE, int (*)(FILE*)>;

Error make_file_error(std::string_view action, const std::filesystem::path& path, int error_number = errno) {
  return make_error(error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoFailure, "cannot {} {}: {}", action,
                    path.string(), std::generic_category().message(error_number));
}

}  // namespace

Result<std::string> read_file(const std::filesystem::path& path, size_t max_byte_count) {
  std::error_code error;
  const uintmax_t byte_count = std::filesystem::file_size(path, error);
  if (error) {
    return make_file_error("read", path, error.value());
  }
  if (byte_count > max_byte_count) {
    return make_error(ErrorCode::kInvalidArgument, "{} has {} bytes, above the limit of {}", path.string(), byte_count,
                      max_byte_count);
  }
  const File file(std::fopen(path.c_str(), "rbe"), std::fclose);
  std::string contents(byte_count, '\0');
  if (!file || std::fread(contents.data(), 1, contents.size(), file.get()) != contents.size()) {
    return make_file_error("read", path);
  }
  return contents;
}

Status write_file_durably(const std::filesystem::path& path, std::string_view contents, mode_t mode) {
  std::string temporary_path = path.string() + ".tmp-XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) {
    return make_file_error("write", path);
  }
  const File file(fdopen(descriptor, "wb"), std::fclose);
  TWINFER_CHECK(file != nullptr);
  if (fchmod(descriptor, mode) != 0 ||
      std::fwrite(contents.data(), 1, contents.size(), file.get()) != contents.size() || std::fflush(file.get()) != 0 ||
      fsync(descriptor) != 0 || std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    Error error = make_file_error("write", path);
    unlink(temporary_path.c_str());
    return error;
  }
  return sync_directory(std::filesystem::absolute(path).parent_path());
}

Status sync_directory(const std::filesystem::path& directory) {
  const File file(std::fopen(directory.c_str(), "re"), std::fclose);
  if (!file || fsync(fileno(file.get())) != 0) {
    return make_file_error("sync", directory);
  }
  return {};
}

}  // namespace twinfer
