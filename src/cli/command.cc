#include "cli/command.h"

#include <cmath>

namespace twinfer::cli {

CLI::Validator create_range_validator(double minimum, double maximum) {
  const auto check_number = [=](const std::string& text) {
    return std::isnan(std::strtod(text.c_str(), nullptr))
               ? fmt::format("Value {} not in range {} to {}", text, minimum, maximum)
               : std::string();
  };
  return CLI::Range(minimum, maximum) & CLI::Validator(check_number, "");
}

void set_action(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    if (const Status status = action(); !status.is_ok()) {
      throw CommandFailure{status.get_error()};
    }
  });
}

}  // namespace twinfer::cli
