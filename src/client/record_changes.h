// The records that each vendor's command adds to a register's value. These functions keep an unforced retirement from
// meeting the activation of its version.
#pragma once

#include "client/register_proposer.h"

namespace twinfer::client {

Result<uint64_t> get_next_sequence(const std::string& model_name, uint64_t max_sequence);
// Whether the activation in `records` names the version of `record`, which may be retired.
bool is_activated(const model::RecordSet& records, const model::LifecycleRecord& record);
Status check_not_retired(const model::RecordSet& records, const std::string& model_name, ModelVersionId version_id);

// For an activation, a retirement or a restriction. `was_activated`: the command's listing showed its version as
// activated.
Result<std::vector<model::LifecycleRecord>> plan_change(const RegisterValue& value, model::LifecycleRecord change,
                                                        bool was_activated);

// Adds to `skipped_records` the description of each revoked record that the vendor must replace. Fails if `value` has
// adopted records other than a claim: no listing has shown them, and a stolen key may have signed them.
Result<std::vector<model::LifecycleRecord>> plan_renewal(const RegisterValue& value, const std::string& model_name,
                                                         bool includes_revoked, std::set<std::string>& skipped_records);

}  // namespace twinfer::client
