// Whole-file input and durable output.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"

namespace twinfer {

// Refuses a file above `max_byte_count` before reading it.
Result<std::string> read_file(const std::filesystem::path& path, size_t max_byte_count);

// Replaces `path` atomically. After a successful return the contents survive a power loss.
Status write_file_durably(const std::filesystem::path& path, std::string_view contents, mode_t mode = 0600);

// Makes the creations, renames and removals in `directory` survive a power loss.
Status sync_directory(const std::filesystem::path& directory);

}  // namespace twinfer
