// The flag --approved-descriptions of the commands that decode images themselves.
#pragma once

#include "cli/command.h"
#include "gateway/dicom/approved_descriptions.h"

namespace twinfer::cli {

// `filter` outlives `command`.
inline void add_approval_option(CLI::App& command, imaging::SiteFilter& filter) {
  const auto load_filter = [&filter](const std::string& path) {
    Result<imaging::SiteFilter> loaded_filter = gateway::load_approval_filter(path);
    if (!loaded_filter.is_ok()) {
      throw CommandFailure{loaded_filter.get_error()};
    }
    filter = *std::move(loaded_filter);
  };
  command.add_option_function<std::string>("--approved-descriptions", load_filter,
                                           "A TOML file with dicom.approved_descriptions, such as a gateway's");
}

}  // namespace twinfer::cli
