#include "compiler/image_finder.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "base/file.h"
#include "compiler/onnx_constant.h"
#include "imaging/preprocessing.h"

namespace twinfer::compiler {
namespace {

namespace fs = std::filesystem;

// Another extension may be the last component of a UID.
std::string remove_image_extension(fs::path path) {
  return has_image_extension(path) ? path.replace_extension() : path;
}

// The offset of each component of `path`.
std::vector<size_t> list_component_offsets(const std::string& path) {
  std::vector<size_t> offsets = {0};
  for (size_t index = path.find('/'); index != std::string::npos; index = path.find('/', index + 1)) {
    offsets.push_back(index + 1);
  }
  return offsets;
}

}  // namespace

bool has_image_extension(const fs::path& name) {
  static const std::set<std::string> kExtensions = {".dcm",  ".dic", ".dicom", ".ima", ".img", ".jfif",
                                                    ".jpeg", ".jpg", ".png",   ".tif", ".tiff"};
  return kExtensions.contains(absl::AsciiStrToLower(name.extension().string()));
}

fs::path resolve_parent_directory(const fs::path& path) {
  std::error_code error;
  const fs::path directory = fs::canonical(fs::absolute(path, error).parent_path(), error);
  return error ? path : directory / path.filename();
}

ImageFinder::ImageFinder(const fs::path& csv_path, const fs::path& scan_directory, const std::vector<fs::path>& scans,
                         bool is_strict)
    : directories_{scan_directory, csv_path.parent_path(), ""}, is_strict_(is_strict) {
  for (const fs::path& scan : scans) {
    resolved_scans_.insert(resolve_parent_directory(scan));
    std::error_code ignored;
    const std::string key = remove_image_extension(fs::absolute(scan, ignored).lexically_normal());
    for (const size_t offset : list_component_offsets(key)) {
      scans_by_suffix_.emplace(key.substr(offset), scan);
    }
    scans_by_relative_path_.emplace(remove_image_extension(scan.lexically_relative(scan_directory)), scan);
  }
}

std::vector<ImageMatch> ImageFinder::find_images(const std::string& cell) const {
  std::vector<ImageMatch> matches;
  if (cell.empty()) {
    return matches;
  }
  const fs::path name = absl::StrReplaceAll(cell, {{"\\", "/"}});
  for (const fs::path& directory : directories_) {
    if (std::error_code error; fs::is_regular_file(directory / name, error)) {
      matches.push_back({directory / name});
    }
  }
  if (matches.empty()) {
    return search_scans(name.lexically_normal());
  }
  if (is_strict_ &&
      std::ranges::none_of(matches, [&](const ImageMatch& match) { return is_listed_scan(match.path); })) {
    std::ranges::copy_if(search_scans(name.lexically_normal()), std::back_inserter(matches),
                         [](const ImageMatch& match) { return match.ignored_parts == "*"; });
  }
  return matches;
}

// Either the name ends a scan's absolute path, or a scan's relative path ends the name.
std::vector<ImageMatch> ImageFinder::search_scans(const fs::path& name) const {
  const std::string key = remove_image_extension(name);
  for (const bool ignores_extension : {false, true}) {
    for (const size_t offset : list_component_offsets(key)) {
      const ScanIndex& index = offset == 0 || !is_strict_ ? scans_by_suffix_ : scans_by_relative_path_;
      std::vector<ImageMatch> matches;
      for (auto [entry, end] = index.equal_range(key.substr(offset)); entry != end; ++entry) {
        if (ignores_extension || !has_image_extension(name) || entry->second.filename() == name.filename()) {
          matches.push_back(
              {entry->second, key.substr(0, offset) + '*' + (ignores_extension ? name.extension().string() : "")});
        }
      }
      if (!matches.empty()) {
        return matches;
      }
    }
  }
  return {};
}

Result<ImageMatch> ImageFinder::resolve_name(const std::string& cell) const {
  const std::vector<ImageMatch> matches = find_images(cell);
  if (matches.empty()) {
    return make_model_error("image '{}' is neither beside the file, nor in the scans' or the working directory", cell);
  }
  const fs::path& path = matches[0].path;
  for (const ImageMatch& other : matches) {
    if (std::error_code ignored; fs::equivalent(path, other.path, ignored)) {
      continue;
    }
    TWINFER_ASSIGN_OR_RETURN(const std::string contents, read_file(path, imaging::kMaxFileByteCount));
    TWINFER_ASSIGN_OR_RETURN(const std::string other_contents, read_file(other.path, imaging::kMaxFileByteCount));
    if (contents != other_contents) {
      return make_model_error("image '{}' may be {} or {}; give its absolute path", cell, path.string(),
                              other.path.string());
    }
  }
  return matches[0];
}

}  // namespace twinfer::compiler
