// Expected failures: bad input, a missing peer, overload. Messages never contain shares, seeds or patient data.
#pragma once

#include <fmt/core.h>

#include <optional>
#include <string>
#include <type_traits>
#include <utility>
#include <variant>

#include "base/check.h"

namespace twinfer {

// The values are sent on the wire.
enum class ErrorCode {
  kInvalidArgument = 1,
  kNotFound = 2,
  kPermissionDenied = 3,
  kResourceExhausted = 4,
  kUnavailable = 5,
  kDeadlineExceeded = 6,
  kFailedPrecondition = 7,
  kDataLoss = 8,
  kProtocolViolation = 9,
  kIoFailure = 10,
};

struct Error {
  ErrorCode code;
  std::string message;
};

template <typename... Arguments>
Error make_error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// Returns `error` with "<context>: " before its message.
inline Error add_context(const Error& error, std::string_view context) {
  return make_error(error.code, "{}: {}", context, error.message);
}

// Success (default-constructed) or an Error.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(Error error) : error_(std::move(error)) {}

  bool is_ok() const { return !error_.has_value(); }
  const Error& get_error() const {
    TWINFER_CHECK(error_.has_value());
    return *error_;
  }

 private:
  std::optional<Error> error_;
};

// A value or an Error.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(T value) : state_(std::in_place_index<0>, std::move(value)) {}
  Result(Error error) : state_(std::in_place_index<1>, std::move(error)) {}

  bool is_ok() const { return state_.index() == 0; }
  const Error& get_error() const {
    TWINFER_CHECK(!is_ok());
    return std::get<1>(state_);
  }
  T& operator*() & { return *operator->(); }
  const T& operator*() const& { return *operator->(); }
  T operator*() && { return std::move(*operator->()); }
  T* operator->() { return const_cast<T*>(std::as_const(*this).operator->()); }
  const T* operator->() const {
    if (!is_ok()) {
      abort_on_failed_check(get_error().message.c_str(), __FILE__, __LINE__);
    }
    return &std::get<0>(state_);
  }

 private:
  std::variant<T, Error> state_;
};

}  // namespace twinfer

#define TWINFER_RETURN_IF_ERROR(expression)                                   \
  do {                                                                        \
    if (const auto& checked_status = (expression); !checked_status.is_ok()) { \
      return checked_status.get_error();                                      \
    }                                                                         \
  } while (false)

#define TWINFER_CONCATENATE_EXPANDED(left, right) left##right
#define TWINFER_CONCATENATE(left, right) TWINFER_CONCATENATE_EXPANDED(left, right)

// TWINFER_ASSIGN_OR_RETURN(auto text, read_file(path));
#define TWINFER_ASSIGN_OR_RETURN(target, expression)           \
  auto TWINFER_CONCATENATE(result_, __LINE__) = (expression);  \
  if (!TWINFER_CONCATENATE(result_, __LINE__).is_ok()) {       \
    return TWINFER_CONCATENATE(result_, __LINE__).get_error(); \
  }                                                            \
  target = *std::move(TWINFER_CONCATENATE(result_, __LINE__))  // NOLINT(bugprone-macro-parentheses)
