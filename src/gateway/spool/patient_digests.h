// Keyed digests of identifiers, for what outlasts a request. Each `digest_key` is one of a TombstoneStore's, so the
// digests stay comparable after a move.
#pragma once

#include "spool.pb.h"

namespace twinfer::gateway {

// Empty for an empty `value`.
std::string compute_field_digest(const std::string& digest_key, std::string_view field_name, const std::string& value);
// The fields that has_other_patient() reads.
wire::ImageIdentifiers compute_patient_digests(const std::string& digest_key, const wire::ImageIdentifiers& image);
// Unkeyed, and 32 bits long. It shows whether the patient has changed.
std::string compute_patient_tag(const wire::ImageIdentifiers& image);

}  // namespace twinfer::gateway
