#pragma once

#include <gmock/gmock.h>

#include "base/result.h"

namespace twinfer {

// Matches a Status or Result whose error has `code`, and a message that contains `text`.
MATCHER_P2(IsError, code, text, "") {
  if (arg.is_ok()) {
    *result_listener << "which is a success";
    return false;
  }
  const Error& error = arg.get_error();
  *result_listener << "which has the code " << static_cast<int>(error.code) << " and the message: " << error.message;
  return error.code == code && error.message.find(text) != std::string::npos;
}

}  // namespace twinfer
