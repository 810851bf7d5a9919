// Who a peer is, as proved by its certificate and the cluster file.
#pragma once

#include <compare>
#include <string>
#include <string_view>

#include "base/result.h"

namespace twinfer::identity {

// A monitor may only read the status of nodes.
// No certificate names kPairUpdatePeer. It is a server of the same operator, which the cluster file need not list, on a
// connection that only exchanges pair updates.
enum class Role { kServer, kDealer, kVendor, kHospital, kMonitor, kPairUpdatePeer };

// "server", "dealer", "vendor", "hospital" or "monitor".
std::string_view get_role_name(Role role);
Result<Role> parse_role(std::string_view name);

struct Identity {
  Role role = Role::kHospital;
  // The owner of the CA that verified the certificate. Key quotas by it: an organisation can issue many names.
  std::string organisation;
  // A server's or dealer's name is in the cluster file under `organisation`. Other names are unique only within it.
  std::string name;

  // Such as "server pair0-party1 of operator1".
  std::string to_string() const;
  auto operator<=>(const Identity&) const = default;  // NOLINT(modernize-use-nullptr): a false positive
};

// Accepts 1 to 64 ASCII letters, digits, '-', '_' and '.' that do not begin with '.' or '-', so that a name is safe in
// paths, logs and metric labels.
Status validate_name(std::string_view name);

}  // namespace twinfer::identity
