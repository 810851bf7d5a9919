// Each is a document, whose key is the digest of get_search_value(), followed by the request's id.
#include "gateway/spool/expired_reports.h"

#include "base/random.h"
#include "gateway/reconciliation/decision.h"
#include "gateway/rendering/hl7_message.h"
#include "gateway/spool/document_store.h"
#include "gateway/spool/patient_digests.h"
#include "gateway/spool/request_rows.h"
#include "gateway/spool/tombstone_store.h"

namespace twinfer::gateway {
namespace {

constexpr std::string_view kExpiredReportKind = "expired report";
constexpr Duration kExpiredReportRetention = std::chrono::days(400);
// Of one search and of one deletion. A device may give all its images one time or one UID.
constexpr size_t kMaxExpiredReportCount = 64;

// A correction may change the UIDs, and another model version the input's checksum, but neither the exposure's time.
const std::string& get_search_value(const wire::ImageIdentifiers& image) {
  return image.exposure_time().empty() ? image.sop_instance_uid() : image.exposure_time();
}

wire::ExpiredReport compute_report_digests(const std::string& digest_key, const wire::SpooledRequest& stored,
                                           const wire::Hl7Subject& subject) {
  const wire::ImageIdentifiers& image = stored.origin().identifiers();
  wire::ExpiredReport report;
  *report.mutable_image() = compute_patient_digests(digest_key, image);
  report.mutable_image()->set_sop_instance_uid(compute_field_digest(digest_key, "UID", image.sop_instance_uid()));
  report.mutable_image()->set_accession_number(compute_field_digest(digest_key, "order", subject.accession_number()));
  report.set_input_digest(compute_field_digest(digest_key, "input", stored.input_checksum()));
  return report;
}

// By the document's key.
std::map<std::string, FormerResult> find_former_results(Transaction& transaction, const wire::SpooledRequest& stored,
                                                        const wire::Hl7Subject& subject) {
  const wire::ImageIdentifiers& image = stored.origin().identifiers();
  std::map<std::string, FormerResult> results;
  for (const std::string& digest_key : transaction.get_tombstones().list_digest_keys()) {
    const std::string prefix = compute_field_digest(digest_key, kExpiredReportKind, get_search_value(image));
    const std::string end_key = prefix + std::string(RequestId().to_bytes().size() + 1, '\xff');
    for (const auto& [key, value] :
         DocumentStore::load_documents(transaction, kExpiredReportKind, prefix, end_key, kMaxExpiredReportCount)) {
      const Result<RequestId> id = RequestId::parse_bytes(key.substr(prefix.size()));
      const wire::ExpiredReport own = compute_report_digests(digest_key, stored, subject);
      wire::ExpiredReport former;
      if (!id.is_ok() || !former.ParseFromString(value)) {
        continue;
      }
      const bool is_same_image =
          former.input_digest() == own.input_digest() ||
          (!image.exposure_time().empty() && former.image().sop_instance_uid() == own.image().sop_instance_uid());
      const bool has_other_order = !former.image().accession_number().empty() &&
                                   !own.image().accession_number().empty() &&
                                   former.image().accession_number() != own.image().accession_number();
      const bool is_other_patient = has_other_patient(former.image(), own.image());
      if (is_same_image && (is_other_patient || has_other_order)) {
        const bool is_other_study = former.image().study_instance_uid() != own.image().study_instance_uid();
        results[key] = {*id, is_other_patient && is_other_study && former.is_in_pacs(), former.has_copies()};
      }
    }
  }
  return results;
}

// `digests` have the selector's value in each field, under each key.
bool is_selected(const RequestSelector& selector, std::span<const wire::ImageIdentifiers> digests,
                 const std::string& key, const wire::ImageIdentifiers& image) {
  return std::ranges::any_of(digests, [&](const wire::ImageIdentifiers& expected) {
    switch (selector.kind) {
      case IdentifierKind::kPatientId:
        return image.patient_id() == expected.patient_id() &&
               (!selector.issuer || image.issuer_of_patient_id() == expected.issuer_of_patient_id());
      case IdentifierKind::kStudyInstanceUid:
        return image.study_instance_uid() == expected.study_instance_uid();
      case IdentifierKind::kAccessionNumber:
        return image.accession_number() == expected.accession_number();
      default:
        return key.ends_with(selector.value);
    }
  });
}

}  // namespace

// A successor or a recheck has dealt with an orphaned result, unless only its patient has changed, as in a merge.
void store_expired_report(Transaction& transaction, const std::string& id, const wire::SpooledRequest& stored) {
  const wire::ImageIdentifiers& image = stored.origin().identifiers();
  const wire::RecheckState& state = stored.recheck();
  if (!needs_recheck(stored) || image.is_anonymized() || stored.report_reference().empty() ||
      (state.is_orphaned() && (state.is_retracted() || state.is_image_absent() || !stored.superseding_id().empty()))) {
    return;
  }
  const wire::Delivery* message = find_delivery(stored, kHl7Destination);
  // A successor's message has retracted this one in a former order.
  const wire::Hl7Subject subject =
      message != nullptr && message->former_order_mask() == 0 ? message->sent_subject() : wire::Hl7Subject();
  if (state.is_duplicate_acknowledged()) {
    for (const auto& [key, result] : find_former_results(transaction, stored, subject)) {
      DocumentStore::remove_document(transaction, kExpiredReportKind, key);
    }
  }
  const std::string& digest_key = transaction.get_tombstones().get_digest_key();
  wire::ExpiredReport report = compute_report_digests(digest_key, stored, subject);
  report.set_time_us(transaction.get_state().database_time_us());
  for (const wire::Delivery& delivery : stored.deliveries()) {
    const bool is_sent = delivery.start_token() != 0;
    report.set_is_in_pacs(report.is_in_pacs() || (is_sent && delivery.destination() == kPacsDestination));
    report.set_has_copies(report.has_copies() || (is_sent && delivery.destination() != kPacsDestination));
  }
  if (state.is_orphaned()) {  // A person has acknowledged the copies, whose patient is then no longer the stored one.
    report.clear_has_copies();
  }
  DocumentStore::store_document(transaction, kExpiredReportKind,
                                compute_field_digest(digest_key, kExpiredReportKind, get_search_value(image)) + id,
                                report.SerializeAsString());
}

void delete_old_expired_reports(Transaction& transaction) {
  const int64_t limit_us =
      transaction.get_state().database_time_us() - int64_t(to_microseconds(kExpiredReportRetention));
  const auto position = std::bit_cast<std::array<char, sizeof(uint64_t)>>(get_system_random().generate_uint64());
  std::map<std::string, std::string> documents = DocumentStore::load_documents(
      transaction, kExpiredReportKind, {position.data(), position.size()}, {}, kMaxExpiredReportCount);
  if (documents.size() < kMaxExpiredReportCount) {  // The search wraps around.
    documents.merge(DocumentStore::load_documents(transaction, kExpiredReportKind, "", {}, kMaxExpiredReportCount));
  }
  for (const auto& [key, value] : documents) {
    if (wire::ExpiredReport report; !report.ParseFromString(value) || report.time_us() < limit_us) {
      DocumentStore::remove_document(transaction, kExpiredReportKind, key);
    }
  }
}

Status erase_expired_reports(SpoolDatabase& database, const RequestSelector& selector) {
  constexpr size_t kErasureBatchSize = 1024;
  wire::SpooledRequest selection;
  wire::ImageIdentifiers& image = *selection.mutable_origin()->mutable_identifiers();
  image.set_patient_id(selector.value);
  image.set_issuer_of_patient_id(selector.issuer.value_or(""));
  image.set_study_instance_uid(selector.value);
  std::vector<wire::ImageIdentifiers> digests;
  for (const std::string& digest_key : database.get_tombstones().list_digest_keys()) {
    digests.push_back(
        compute_report_digests(digest_key, selection, create_hl7_subject({.accession_number = selector.value}))
            .image());
  }
  std::vector<std::string> erased_keys;
  for (std::optional<std::string> first_key = ""; first_key;) {
    TWINFER_RETURN_IF_ERROR(database.run_read([&](Transaction& transaction) {
      const auto documents =
          DocumentStore::load_documents(transaction, kExpiredReportKind, first_key.value(), {}, kErasureBatchSize);
      first_key = documents.empty() ? std::nullopt : std::optional(documents.rbegin()->first + '\0');
      for (const auto& [key, value] : documents) {
        if (wire::ExpiredReport report;
            report.ParseFromString(value) && is_selected(selector, digests, key, report.image())) {
          erased_keys.push_back(key);
        }
      }
      return Status();
    }));
  }
  for (const std::string& key : erased_keys) {
    TWINFER_RETURN_IF_ERROR(DocumentStore(database).remove_document(kExpiredReportKind, key));
  }
  return erased_keys.empty() ? Status() : database.erase_stale_copies();
}

Result<std::vector<FormerResult>> list_former_results(SpoolDatabase& database, const wire::SpooledRequest& stored,
                                                      const std::string& accession_number) {
  if (!needs_recheck(stored) || stored.origin().identifiers().is_anonymized()) {
    return std::vector<FormerResult>();
  }
  const wire::Hl7Subject subject = create_hl7_subject({.accession_number = accession_number});
  return database.run_read([&](Transaction& transaction) -> Result<std::vector<FormerResult>> {
    std::vector<FormerResult> results;
    for (const auto& [key, result] : find_former_results(transaction, stored, subject)) {
      results.push_back(result);
    }
    return results;
  });
}

}  // namespace twinfer::gateway
