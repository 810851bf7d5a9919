// The hours of each day in which a study may use the PACS.
#pragma once

#include <chrono>

#include "base/result.h"

namespace twinfer::cli {

struct DailyWindow {
  // Since midnight. Equal values stand for the whole day.
  std::chrono::minutes start{};
  std::chrono::minutes end{};

  // HH:MM-HH:MM, which may span midnight.
  static Result<DailyWindow> parse_text(const std::string& text);
  bool contains_time(std::chrono::minutes time_of_day) const {
    return start < end ? start <= time_of_day && time_of_day < end : start <= time_of_day || time_of_day < end;
  }
};

}  // namespace twinfer::cli
