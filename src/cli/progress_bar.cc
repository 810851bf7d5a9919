#include "cli/progress_bar.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/event_loop.h"

namespace twinfer::cli {

ProgressBar::ProgressBar(size_t total_count, std::string title)
    : total_count_(total_count), title_(std::move(title)), is_terminal_(isatty(STDERR_FILENO) != 0) {}

void ProgressBar::show_progress(size_t done_count, size_t error_count) {
  if (!is_terminal_) {
    return;
  }
  constexpr size_t kWidth = 24;
  const size_t filled_width = kWidth * done_count / std::max<size_t>(total_count_, 1);
  const double elapsed_s = to_seconds(std::chrono::steady_clock::now() - start_time_);
  fmt::print(stderr, "\r{}[{:<{}}] {}/{} scans, {:.1f}/s{}\033[K", title_, std::string(filled_width, '#'), kWidth,
             done_count, total_count_, done_count == 0 ? 0.0 : done_count / elapsed_s,
             error_count == 0 ? "" : fmt::format(", {} without a result", error_count));
  is_visible_ = true;
}

void ProgressBar::erase_line() {
  if (std::exchange(is_visible_, false)) {
    fmt::print(stderr, "\r\033[K");
  }
}

void StagedProgressBar::show_progress(std::string_view stage, size_t done_count, size_t total_count) {
  if (done_count == 0 || !bar_) {
    bar_.emplace(total_count, fmt::format("{} ", stage));
  }
  bar_->show_progress(done_count, 0);
}

}  // namespace twinfer::cli
