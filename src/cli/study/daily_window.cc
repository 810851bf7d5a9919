#include "cli/study/daily_window.h"

#include <regex>

namespace twinfer::cli {

Result<DailyWindow> DailyWindow::parse_text(const std::string& text) {
  std::smatch match;
  if (!std::regex_match(text, match, std::regex("([01][0-9]|2[0-3]):([0-5][0-9])-([01][0-9]|2[0-3]):([0-5][0-9])"))) {
    return make_error(ErrorCode::kInvalidArgument, "--hours is '{}', expected local times such as 20:00-06:00", text);
  }
  const auto get_time = [&](size_t index) {
    return std::chrono::minutes(60 * std::stoi(match[index]) + std::stoi(match[index + 1]));
  };
  return DailyWindow{get_time(1), get_time(3)};
}

}  // namespace twinfer::cli
