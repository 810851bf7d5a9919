#include "gateway/spool/log_origin.h"

#include <fstream>

#include "spool.pb.h"
#include "storage/sqlite_log.h"
#include "storage/sqlite_salvage.h"

namespace twinfer::gateway {
namespace {

// Absent unless `page` holds the spool's state, which every commit writes.
std::optional<uint64_t> find_commit_count(const SpoolKey& key, std::string_view page) {
  std::optional<uint64_t> commit_count;
  // A file's first page has another layout.
  storage::salvage_rows(
      std::string(kSpoolPageBytes, '\0').append(page), kSpoolPageBytes, [&](const storage::SqlRow& row) {
        const std::optional<std::string> serialized = open_spool_state(key, row.size() > 2 ? row[2].bytes : "");
        if (wire::SpoolState state; serialized && state.ParseFromString(*serialized)) {
          commit_count = state.commit_count();
        }
      });
  return commit_count;
}

}  // namespace

Status check_log_origin(const SpoolOptions& options) {
  const Result<SpoolKey> key = SpoolKey::load_file(get_key_path(options));
  if (!options.database_url.empty() || !key.is_ok()) {
    return {};
  }
  const std::filesystem::path path = options.data_directory / kSpoolFileName;
  bool is_file_older = false;
  const auto compare_page = [&](uint32_t page_number, std::string_view logged_page) {
    const std::optional<uint64_t> logged_count = find_commit_count(*key, logged_page);
    if (logged_count) {
      std::string page(kSpoolPageBytes, '\0');
      std::ifstream(path)
          .seekg(std::streamoff((page_number - 1) * kSpoolPageBytes))
          .read(page.data(), std::ssize(page));
      is_file_older = find_commit_count(*key, page).value_or(*logged_count) + 1 < *logged_count;
    }
    return !logged_count;
  };
  TWINFER_RETURN_IF_ERROR(storage::visit_logged_pages(path, kSpoolPageBytes, compare_page));
  if (is_file_older) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "it is an older copy than {}-wal belongs to; restore the backup into an empty directory",
                      kSpoolFileName);
  }
  return {};
}

}  // namespace twinfer::gateway
