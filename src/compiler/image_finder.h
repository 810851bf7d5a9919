// Resolves the image names of a CSV file, which may come from another machine or from before a conversion.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"

namespace twinfer::compiler {

struct ImageMatch {
  std::filesystem::path path;
  // The leading directories and the extension of the name that `path` lacks, such as "C:/export/*.dcm". Else "*".
  std::string ignored_parts = "*";
};

bool has_image_extension(const std::filesystem::path& name);

// Equal for all spellings of one directory entry.
std::filesystem::path resolve_parent_directory(const std::filesystem::path& path);

class ImageFinder {
 public:
  // `scans` are the files below `scan_directory`. Without `is_strict`, a name's directories may contradict its file's,
  // and a file outside `scan_directory` hides one inside. That is safe only if the row's values verify the image.
  ImageFinder(const std::filesystem::path& csv_path, const std::filesystem::path& scan_directory,
              const std::vector<std::filesystem::path>& scans, bool is_strict);

  std::vector<ImageMatch> find_images(const std::string& cell) const;
  // Fails unless `cell` names a file, or several with equal contents.
  Result<ImageMatch> resolve_name(const std::string& cell) const;
  bool is_listed_scan(const std::filesystem::path& path) const {
    return resolved_scans_.contains(resolve_parent_directory(path));
  }

 private:
  using ScanIndex = std::multimap<std::string, std::filesystem::path>;  // The keys have no image extension.

  std::vector<ImageMatch> search_scans(const std::filesystem::path& name) const;

  std::vector<std::filesystem::path> directories_;
  bool is_strict_;
  std::set<std::filesystem::path> resolved_scans_;
  ScanIndex scans_by_suffix_;  // Each suffix of the absolute path.
  ScanIndex scans_by_relative_path_;
};

}  // namespace twinfer::compiler
