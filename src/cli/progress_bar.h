// A one-line progress display on stderr. It prints nothing unless stderr is a terminal.
#pragma once

#include <chrono>
#include <cstddef>
#include <optional>
#include <string>

namespace twinfer::cli {

class ProgressBar {
 public:
  explicit ProgressBar(size_t total_count, std::string title = "");
  ~ProgressBar() { erase_line(); }

  void show_progress(size_t done_count, size_t error_count);
  // Call before printing anything else.
  void erase_line();

 private:
  const size_t total_count_;
  const std::string title_;
  const bool is_terminal_;
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  bool is_visible_ = false;
};

// One ProgressBar per stage of a command.
class StagedProgressBar {
 public:
  void show_progress(std::string_view stage, size_t done_count, size_t total_count);
  // Call before printing anything else.
  void erase_line() { bar_.reset(); }

 private:
  std::optional<ProgressBar> bar_;
};

}  // namespace twinfer::cli
