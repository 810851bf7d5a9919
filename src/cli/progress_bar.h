// A one-line progress display on stderr. It prints nothing unless stderr is a terminal.
#pragma once

#include <chrono>
#include <cstddef>

namespace twinfer::cli {

class ProgressBar {
 public:
  explicit ProgressBar(size_t total_count);
  ~ProgressBar() { erase_line(); }

  void show_progress(size_t done_count, size_t error_count);
  // Call before printing anything else.
  void erase_line();

 private:
  const size_t total_count_;
  const bool is_terminal_;
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  bool is_visible_ = false;
};

}  // namespace twinfer::cli
