// The log of a node: one JSON object per line on stderr, with the keys time, level, role, node and message.
#pragma once

#include "identity/identity.h"

namespace twinfer::node {

void start_structured_log(const identity::Identity& node);

}  // namespace twinfer::node
