#include "gateway/spool/study_state.h"

#include "gateway/spool/exclusion_table.h"
#include "gateway/spool/identifier_index.h"
#include "gateway/spool/request_changes.h"

namespace twinfer::gateway {

std::optional<StudyState> load_study_state(Transaction& transaction, const RequestRow& own_row,
                                           const RequestRecord& record, const std::string& destination) {
  const wire::ImageIdentifiers& image = own_row.get_image();
  StudyState study = {.own_request = {.record = record, .image = image, .skips_query = own_row.stored->skips_query()},
                      .restore_time = WallTime(WallTime::duration(transaction.get_state().restore_time_us()))};
  // Of requests and exclusions.
  std::vector<std::string> ids =
      list_indexed_ids(transaction, IdentifierKind::kStudyInstanceUid, image.study_instance_uid());
  std::erase(ids, own_row.id);
  for (const RequestRow& row : load_rows(transaction, ids)) {
    std::erase(ids, row.id);
    const wire::Delivery* delivery = row.stored ? find_delivery(*row.stored, destination) : nullptr;
    if (delivery != nullptr && is_being_sent(transaction, row, destination)) {
      return std::nullopt;
    }
    Result<RequestRecord> other_record = convert_request(transaction, row.id, row.stored);
    study.has_damaged_request |= !other_record.is_ok();
    if (other_record.is_ok()) {
      study.other_requests.push_back(
          {.record = *std::move(other_record),
           .image = row.get_image(),
           .is_started =
               delivery != nullptr && (delivery->start_token() != 0 || may_lack_transmissions(transaction, row)),
           .is_outdated = row.stored->is_image_outdated(),
           // A move gives the events other numbers.
           .is_resent = row.stored->move_id() == 0 &&
                        row.stored->last_submission_number() > transaction.get_state().uncertain_event_count(),
           .skips_query = row.stored->skips_query(),
           .sent_priority = static_cast<WorklistPriority>(delivery != nullptr ? delivery->sent_priority() : 0)});
    }
  }
  for (std::optional<wire::Exclusion>& exclusion : load_exclusions(transaction, ids)) {
    if (exclusion) {
      study.exclusions.push_back(*std::move(exclusion));
    }
  }
  return study;
}

}  // namespace twinfer::gateway
