#include "imaging/scan_list.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace twinfer::imaging {
namespace {

namespace fs = std::filesystem;

// What Windows, macOS and ext4 add to a directory, the index of a DICOM export, and the overlays of `twinfer infer`.
bool is_metadata_name(std::string_view name) {
  return name.starts_with("._") || name == ".DS_Store" || name == "Thumbs.db" || name == "desktop.ini" ||
         name == "__MACOSX" || name == "lost+found" || name == "DICOMDIR" || name.ends_with(".overlay.png");
}

Result<std::vector<fs::path>> list_directory(const fs::path& directory) {
  std::vector<fs::path> files;
  try {
    const auto options = fs::directory_options::follow_directory_symlink;
    for (fs::recursive_directory_iterator entry(directory, options), end; entry != end; ++entry) {
      if (const std::string name = entry->path().filename().string(); is_metadata_name(name)) {
        entry.disable_recursion_pending();
      } else if (name.starts_with('.')) {
        // It may be a series with such a name, or a trash or snapshot directory with copies of other scans.
        spdlog::warn("skipped {}, since its name starts with a dot; name it as an argument to read it",
                     entry->path().string());
        entry.disable_recursion_pending();
      } else if (!entry->is_directory()) {
        files.push_back(entry->path());
      }
    }
  } catch (const fs::filesystem_error& error) {
    return make_error(ErrorCode::kIoFailure, "cannot list {}: {}", directory.string(), error.code().message());
  }
  if (files.empty()) {
    return make_error(ErrorCode::kNotFound, "directory {} contains no files", directory.string());
  }
  std::sort(files.begin(), files.end());
  return files;
}

}  // namespace

Result<std::vector<fs::path>> list_scans(const std::vector<fs::path>& paths) {
  std::vector<fs::path> scans;
  for (const fs::path& path : paths) {
    if (std::error_code ignored; fs::is_directory(path, ignored)) {
      TWINFER_ASSIGN_OR_RETURN(const std::vector<fs::path> files, list_directory(path));
      scans.insert(scans.end(), files.begin(), files.end());
    } else {
      scans.push_back(path);
    }
  }
  return scans;
}

}  // namespace twinfer::imaging
