#include "gateway/storage_check.h"

#include <unistd.h>

#include "gateway/spool/key_check.h"

namespace twinfer::gateway {
namespace {

// The gateway or the package's unit creates it at the first start.
bool is_directory_created_at_start(const std::filesystem::path& directory, const SpoolOptions& options) {
  std::error_code error;
  const std::filesystem::path relative_path =
      std::filesystem::absolute(options.data_directory, error).lexically_normal().lexically_relative(directory);
  return directory == "/var/lib/twinfer/tombstones" || directory.parent_path() == "/var/log/twinfer" ||
         (!relative_path.empty() && *relative_path.begin() != "..");
}

// This process may have another user than the gateway, so a missing permission is no evidence.
Status check_written_file(std::string_view key, const std::filesystem::path& path, const SpoolOptions& options) {
  const std::filesystem::path directory = std::filesystem::absolute(path).lexically_normal().parent_path();
  if (std::error_code error; std::filesystem::is_directory(path, error)) {
    return make_error(ErrorCode::kInvalidArgument, "{} {} is a directory, expected a file", key, path.string());
  }
  const int error_number = access((directory / "").c_str(), F_OK) == 0 ? 0 : errno;
  if (error_number == ENOTDIR || (error_number == ENOENT && !is_directory_created_at_start(directory, options))) {
    return make_error(ErrorCode::kInvalidArgument, "cannot write {} {}: {}", key, path.string(),
                      std::generic_category().message(error_number));
  }
  return {};
}

}  // namespace

Status check_storage(const GatewayConfig& config, bool is_offline) {
  const SpoolOptions& spool = config.spool;
  TWINFER_RETURN_IF_ERROR(check_written_file("tombstone_file", spool.tombstone_file, spool));
  if (!config.service.access_log_file.empty()) {
    TWINFER_RETURN_IF_ERROR(check_written_file("access_log_file", config.service.access_log_file, spool));
  }
  return is_offline && !spool.database_url.empty() ? Status() : check_spool_key(spool);
}

}  // namespace twinfer::gateway
