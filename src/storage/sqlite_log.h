// Reads SQLite's write-ahead log without SQLite, which takes a damaged frame for the log's end and discards the commits
// after it. See https://www.sqlite.org/fileformat2.html, section 4.
#pragma once

#include <filesystem>
#include <functional>

#include "base/result.h"

namespace twinfer::storage {

// kDataLoss if the log of the database at `path` is damaged before its last transaction. Damage in that one equals an
// interrupted write. Also if the log has commits while the database has no page.
Status check_write_ahead_log(const std::filesystem::path& path, size_t page_bytes);

// Calls `visit_page(page_number, page)` for the pages of an intact log's commits, oldest first, until it returns false.
Status visit_logged_pages(const std::filesystem::path& path, size_t page_bytes,
                          const std::function<bool(uint32_t, std::string_view)>& visit_page);

// Moves the log's commits into the database at `path`, whatever its header says, and removes the log. After a damaged
// log, only salvage_rows() can read the file. Fails if the database is open. An interrupted call can be repeated.
Status apply_write_ahead_log(const std::filesystem::path& path, size_t page_bytes);

}  // namespace twinfer::storage
