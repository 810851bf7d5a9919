// What a study's HL7 messages share in the spool: a lease that orders them, and the priority that they repeat.
// See journal/study-priority.md.
//
// The lease is independent of any report's row, so a correction, a hold or an erasure does not end it while the
// receiver may still process the message. It is never renewed.
#pragma once

#include "gateway/core/site_findings.h"
#include "gateway/spool/request_rows.h"

namespace twinfer::gateway {

// While other studies have due messages, a study's next message follows its last one by this time.
inline constexpr Duration kStudyTurnInterval = std::chrono::seconds(1);
inline constexpr Duration kMaxStudyLeaseDuration = std::chrono::minutes(1);

// A concurrent transaction must have this subject to call the next two functions.
std::string get_study_lock_subject(const std::string& study_uid);
// False while the study has another lease. `token` is not 0.
bool acquire_study_lease(Transaction& transaction, const std::string& study_uid, uint64_t token, Duration duration);
// Does nothing unless the lease has `token`.
void release_study_lease(Transaction& transaction, const std::string& study_uid, uint64_t token);
// An SQL expression: when the last lease of the study of the request in `id_column` ends or has ended, or else 0.
std::string format_study_lease_end(std::string_view id_column);
// Requires an exclusive transaction.
void delete_ended_study_leases(Transaction& transaction);

// Whether a number or an issuer of the order differs. An absent one is no evidence.
bool has_other_order_number(const wire::Hl7Subject& first, const wire::Hl7Subject& second);

// Whether the spool has stored an acknowledgement of the HL7 message, and no refusal after its commit.
bool has_acknowledgement(const wire::Delivery& delivery);

// The highest one for the study and patient of `image` under the order of `subject`, among the requests that are
// neither corrected nor orphaned. An administrator's release without the query overrides the PACS. A message counts if
// it is acknowledged, or if a transmission has no stored outcome, as after a crash.
WorklistPriority load_study_priority(Transaction& transaction, const wire::ImageIdentifiers& image,
                                     const wire::Hl7Subject& subject);

}  // namespace twinfer::gateway
