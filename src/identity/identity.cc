#include "identity/identity.h"

#include <algorithm>
#include <array>

namespace twinfer::identity {
namespace {
constexpr std::array<std::string_view, 5> kRoleNames = {"server", "dealer", "vendor", "hospital", "monitor"};
constexpr size_t kMaxNameLength = 64;
constexpr std::string_view kNameCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_.";
}  // namespace

std::string_view get_role_name(Role role) {
  return role == Role::kPairUpdatePeer ? "pair update peer" : kRoleNames.at(static_cast<size_t>(role));
}

Result<Role> parse_role(std::string_view name) {
  const auto* position = std::find(kRoleNames.begin(), kRoleNames.end(), name);
  if (position == kRoleNames.end()) {
    return make_error(ErrorCode::kInvalidArgument, "the role is not one of server, dealer, vendor, hospital, monitor");
  }
  return static_cast<Role>(position - kRoleNames.begin());
}

std::string Identity::to_string() const { return fmt::format("{} {} of {}", get_role_name(role), name, organisation); }

Status validate_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxNameLength || name.starts_with('.') || name.starts_with('-') ||
      name.find_first_not_of(kNameCharacters) != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a name must have 1 to {} ASCII letters, digits, '-', '_' or '.', and not begin with '-' or '.'",
                      kMaxNameLength);
  }
  return {};
}

}  // namespace twinfer::identity
