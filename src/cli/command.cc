#include "cli/command.h"

namespace twinfer::cli {

void set_action(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    if (const Status status = action(); !status.is_ok()) {
      throw CommandFailure{status.get_error()};
    }
  });
}

}  // namespace twinfer::cli
