// Each is a document, whose key is the digest of get_search_value(), followed by the request's id. A rejection
// note names only UIDs, so a second document with the same value has the study's digest in place of that one.
#include "gateway/spool/expired_reports.h"

#include "base/random.h"
#include "gateway/reconciliation/decision.h"
#include "gateway/rendering/hl7_message.h"
#include "gateway/spool/document_store.h"
#include "gateway/spool/expired_alerts.h"
#include "gateway/spool/patient_digests.h"
#include "gateway/spool/request_changes.h"
#include "gateway/spool/tombstone_store.h"

namespace twinfer::gateway {
namespace {

constexpr std::string_view kExpiredReportKind = "expired report";
constexpr Duration kExpiredReportRetention = std::chrono::days(400);
// Of one search and of one deletion. A device may give all its images one time or one UID.
constexpr size_t kMaxExpiredReportCount = 64;
constexpr size_t kMaxExpiredStudyReportCount = 4096;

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
  report.mutable_image()->set_content_tags(compute_field_digest(digest_key, "content", image.content_tags()));
  report.set_input_digest(compute_field_digest(digest_key, "input", stored.input_checksum()));
  return report;
}

struct ExpiredDocument {
  std::string key;
  RequestId id;
  wire::ExpiredReport report;
  bool has_same_time = false;  // As the image that has found it.
};

std::vector<ExpiredDocument> load_expired_documents(Transaction& transaction, const std::string& prefix,
                                                    size_t max_count) {
  const std::string end_key = prefix + std::string(RequestId().to_bytes().size() + 1, '\xff');
  std::vector<ExpiredDocument> documents;
  if (prefix.empty()) {
    return documents;
  }
  for (const auto& [key, value] :
       DocumentStore::load_documents(transaction, kExpiredReportKind, prefix, end_key, max_count)) {
    const Result<RequestId> id = RequestId::parse_bytes(key.substr(prefix.size()));
    if (wire::ExpiredReport report; id.is_ok() && report.ParseFromString(value)) {
      documents.push_back({key, *id, std::move(report)});
    }
  }
  return documents;
}

// Release 0.3.0 stored no exposure time, so the search value of its results is the UID.
std::vector<ExpiredDocument> load_image_documents(Transaction& transaction, const std::string& digest_key,
                                                  const wire::ImageIdentifiers& image) {
  std::vector<ExpiredDocument> documents;
  for (const std::string& value : {image.exposure_time(), image.sop_instance_uid()}) {
    for (ExpiredDocument& document : load_expired_documents(
             transaction, compute_field_digest(digest_key, kExpiredReportKind, value), kMaxExpiredReportCount)) {
      document.has_same_time = value == image.exposure_time();
      documents.push_back(std::move(document));
    }
  }
  return documents;
}

void remove_expired_report(Transaction& transaction, const ExpiredDocument& document) {
  DocumentStore::remove_document(transaction, kExpiredReportKind, document.key);
  DocumentStore::remove_document(transaction, kExpiredReportKind,
                                 document.report.image().study_instance_uid() + document.id.to_bytes());
}

// `own` has the digests of the image that has found `document`.
bool is_report_of_image(const ExpiredDocument& document, const wire::ExpiredReport& own) {
  const wire::ExpiredReport& former = document.report;
  return (!own.input_digest().empty() && former.input_digest() == own.input_digest()) ||
         (document.has_same_time && former.image().sop_instance_uid() == own.image().sop_instance_uid());
}

bool are_digests_different(const std::string& first, const std::string& second) {
  return !first.empty() && !second.empty() && first != second;
}

bool has_other_subject(const wire::ExpiredReport& former, const wire::ExpiredReport& own) {
  return has_other_patient(former.image(), own.image()) ||
         are_digests_different(former.image().accession_number(), own.image().accession_number());
}

std::vector<std::pair<ExpiredDocument, FormerResult>> find_former_results(Transaction& transaction,
                                                                          const wire::SpooledRequest& stored,
                                                                          const wire::Hl7Subject& subject) {
  const wire::ImageIdentifiers& image = stored.origin().identifiers();
  std::vector<std::pair<ExpiredDocument, FormerResult>> results;
  for (const std::string& digest_key : transaction.get_tombstones().list_digest_keys()) {
    for (const ExpiredDocument& document : load_image_documents(transaction, digest_key, image)) {
      const wire::ExpiredReport own = compute_report_digests(digest_key, stored, subject);
      const wire::ExpiredReport& former = document.report;
      if (is_report_of_image(document, own) && has_other_subject(former, own)) {
        const bool is_other_study = former.image().study_instance_uid() != own.image().study_instance_uid();
        const bool are_copies_merged =
            former.merged_patient_digest() == compute_field_digest(digest_key, "tag", compute_patient_tag(image)) &&
            !are_digests_different(former.image().accession_number(), own.image().accession_number());
        results.emplace_back(document, FormerResult{document.id,
                                                    has_other_patient(former.image(), own.image()) && is_other_study &&
                                                        former.is_in_pacs(),
                                                    former.has_copies() && !are_copies_merged});
      }
    }
  }
  return results;
}

// An unchanged image outdates nothing, although the model's version or the site's lists may now exclude it.
bool is_outdated_by(const ExpiredDocument& document, const RefusedImage& image, const std::string& digest_key) {
  const wire::ExpiredReport& former = document.report;
  wire::SpooledRequest stored;
  *stored.mutable_origin()->mutable_identifiers() = image.identifiers;
  wire::ExpiredReport own = compute_report_digests(
      digest_key, stored, create_hl7_subject({.accession_number = image.identifiers.accession_number()}));
  const auto has_digest = [&](const std::set<std::string>& values, const char* field_name, const std::string& digest) {
    return std::ranges::any_of(values, [&](const std::string& value) {
      return compute_field_digest(digest_key, field_name, value) == digest;
    });
  };
  own.set_input_digest(has_digest(image.input_checksums, "input", former.input_digest()) ? former.input_digest() : "");
  const bool is_ineligible = has_digest(image.ineligible_model_names, "model", former.model_digest());
  const bool has_other_content = are_digests_different(former.image().content_tags(), own.image().content_tags());
  return is_report_of_image(document, own) && (has_other_subject(former, own) ? is_ineligible || !image.may_get_request
                                                                              : is_ineligible && has_other_content);
}

// `expected` has the digest of the selector's value in each field.
bool is_selected(const RequestSelector& selector, const wire::ImageIdentifiers& expected, const std::string& key,
                 const wire::ImageIdentifiers& image) {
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
}

using SelectedImages = std::map<std::string, wire::ImageIdentifiers>;  // By the document's key.

// By digest key.
Result<std::map<std::string, SelectedImages>> find_selected_images(SpoolDatabase& database,
                                                                   const RequestSelector& selector) {
  constexpr size_t kErasureBatchSize = 1024;
  wire::SpooledRequest selection;
  wire::ImageIdentifiers& image = *selection.mutable_origin()->mutable_identifiers();
  image.set_patient_id(selector.value);
  image.set_issuer_of_patient_id(selector.issuer.value_or(""));
  image.set_study_instance_uid(selector.value);
  std::map<std::string, wire::ImageIdentifiers> expected_digests;
  for (const std::string& digest_key : database.get_tombstones().list_digest_keys()) {
    expected_digests[digest_key] =
        compute_report_digests(digest_key, selection, create_hl7_subject({.accession_number = selector.value})).image();
  }
  std::map<std::string, SelectedImages> images;
  for (std::optional<std::string> first_key = ""; first_key;) {
    TWINFER_RETURN_IF_ERROR(database.run_read([&](Transaction& transaction) {
      const auto documents =
          DocumentStore::load_documents(transaction, kExpiredReportKind, first_key.value(), {}, kErasureBatchSize);
      first_key = documents.empty() ? std::nullopt : std::optional(documents.rbegin()->first + '\0');
      for (const auto& [key, value] : documents) {
        wire::ExpiredReport report;
        const bool is_valid = report.ParseFromString(value);
        for (const auto& [digest_key, expected] : expected_digests) {
          if (is_valid && is_selected(selector, expected, key, report.image())) {
            images[digest_key][key] = report.image();
          }
        }
      }
      return Status();
    }));
  }
  return images;
}

// The images of one study have one patient, apart from a correction.
bool is_patient_of_any(const wire::ImageIdentifiers& image, std::span<const wire::ImageIdentifiers> others) {
  return std::ranges::any_of(others, [&](const wire::ImageIdentifiers& other) {
    return image.study_instance_uid() == other.study_instance_uid() || !has_other_patient(image, other);
  });
}

}  // namespace

// A successor or a recheck has dealt with an orphaned result, unless only its patient has changed, as in a merge.
void store_expired_report(Transaction& transaction, const std::string& id, const wire::SpooledRequest& stored,
                          bool may_lack_transmissions) {
  const wire::ImageIdentifiers& image = stored.origin().identifiers();
  const wire::RecheckState& state = stored.recheck();
  if (!needs_recheck(stored) || image.is_anonymized() || stored.report_reference().empty() ||
      (state.is_orphaned() && (state.is_retracted() || state.is_image_absent() || !stored.superseding_id().empty()))) {
    return;
  }
  if (const Result<RequestId> request_id = RequestId::parse_bytes(id);
      request_id.is_ok() && stored.is_image_outdated() && state.is_report_check_due() &&
      stored.superseding_id().empty()) {
    store_expired_alert(transaction, *request_id, "no recheck has followed a correction or a rejection of its image");
    return;
  }
  const wire::Delivery* message = find_delivery(stored, kHl7Destination);
  // A successor's message has retracted this one in a former order.
  const bool has_order =
      message != nullptr && message->former_order_mask() == 0 &&
      (message->has_sent_subject() || may_have_reached_destination(*message, may_lack_transmissions));
  const wire::Hl7Subject subject = has_order ? get_sent_subject(*message, image) : wire::Hl7Subject();
  if (state.is_duplicate_acknowledged()) {
    for (const auto& [document, result] : find_former_results(transaction, stored, subject)) {
      remove_expired_report(transaction, document);
    }
  }
  const std::string& digest_key = transaction.get_tombstones().get_digest_key();
  wire::ExpiredReport report = compute_report_digests(digest_key, stored, subject);
  if (const auto version = transaction.read_version(stored.version_id())) {
    report.set_model_digest(compute_field_digest(digest_key, "model", version->manifest.name));
  }
  report.set_time_us(transaction.get_state().database_time_us());
  for (const wire::Delivery& delivery : stored.deliveries()) {
    const bool is_sent = may_have_reached_destination(delivery, may_lack_transmissions);
    report.set_is_in_pacs(report.is_in_pacs() || (is_sent && delivery.destination() == kPacsDestination));
    report.set_has_copies(report.has_copies() || (is_sent && delivery.destination() != kPacsDestination));
  }
  // A person has acknowledged that the copies are that patient's.
  report.set_merged_patient_digest(compute_field_digest(digest_key, "tag", state.merged_patient_tag()));
  for (const std::string& prefix : {compute_field_digest(digest_key, kExpiredReportKind, get_search_value(image)),
                                    report.image().study_instance_uid()}) {
    if (!prefix.empty()) {
      DocumentStore::store_document(transaction, kExpiredReportKind, prefix + id, report.SerializeAsString());
    }
  }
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

Result<std::vector<std::string>> select_expired_reports(SpoolDatabase& database, const SearchResult& matches) {
  const RequestSelector& selector = matches.selector.value();
  TWINFER_ASSIGN_OR_RETURN(const auto selection, find_selected_images(database, selector));
  const bool may_select_others =
      selector.kind == IdentifierKind::kPatientId || selector.kind == IdentifierKind::kAccessionNumber;
  const bool has_matches = !matches.requests.empty() || !matches.exclusions.empty();
  // The digests of two moved spools are not comparable, and two sites may well use one accession number.
  bool has_several_patients = selector.kind == IdentifierKind::kAccessionNumber && selection.size() > 1;
  std::vector<std::string> keys;
  for (const auto& [digest_key, images] : selection) {
    std::vector<wire::ImageIdentifiers> patients;
    patients.reserve(matches.requests.size() + matches.exclusions.size() + 1);
    for (const FoundRequest& request : matches.requests) {
      patients.push_back(compute_patient_digests(digest_key, request.stored.origin().identifiers()));
    }
    for (const auto& [id, exclusion] : matches.exclusions) {
      patients.push_back(compute_patient_digests(digest_key, exclusion.identifiers()));
    }
    if (!has_matches) {
      patients.push_back(images.begin()->second);
    }
    for (const auto& [key, image] : images) {
      if (!may_select_others || is_patient_of_any(image, patients)) {
        keys.push_back(key);
      } else {
        has_several_patients = true;
      }
    }
  }
  if (has_several_patients && !has_matches) {
    return Error{ErrorCode::kFailedPrecondition,
                 "the selection matches the digests of several patients' expired results, expected one, so nothing has "
                 "changed; select one by its patient ID and issuer, or its study"};
  }
  return keys;
}

Status erase_expired_reports(SpoolDatabase& database, std::span<const std::string> keys) {
  for (const std::string& key : keys) {
    TWINFER_RETURN_IF_ERROR(DocumentStore(database).remove_document(kExpiredReportKind, key));
  }
  return keys.empty() ? Status() : database.erase_stale_copies();
}

Result<std::vector<FormerResult>> list_former_results(SpoolDatabase& database, const wire::SpooledRequest& stored,
                                                      const std::string& accession_number) {
  if (!needs_recheck(stored) || stored.origin().identifiers().is_anonymized()) {
    return std::vector<FormerResult>();
  }
  const wire::Hl7Subject subject = create_hl7_subject({.accession_number = accession_number});
  return database.run_read([&](Transaction& transaction) -> Result<std::vector<FormerResult>> {
    std::vector<FormerResult> results;
    for (const auto& [document, result] : find_former_results(transaction, stored, subject)) {
      results.push_back(result);
    }
    return results;
  });
}

bool may_have_expired_report(Transaction& transaction, const wire::ImageIdentifiers& image) {
  return !image.is_anonymized() &&
         std::ranges::any_of(transaction.get_tombstones().list_digest_keys(), [&](const std::string& digest_key) {
           return !load_image_documents(transaction, digest_key, image).empty();
         });
}

void alert_corrected_reports(Transaction& transaction, const RefusedImage& image) {
  for (const std::string& digest_key : transaction.get_tombstones().list_digest_keys()) {
    for (const ExpiredDocument& document : load_image_documents(transaction, digest_key, image.identifiers)) {
      if (is_outdated_by(document, image, digest_key)) {
        store_expired_alert(transaction, document.id, "the gateway has since refused a correction of its image");
        remove_expired_report(transaction, document);
      }
    }
  }
}

void alert_rejected_reports(Transaction& transaction, const wire::ImageIdentifiers& note,
                            const std::set<std::string>& rejected_uids) {
  for (const std::string& digest_key : transaction.get_tombstones().list_digest_keys()) {
    const wire::ImageIdentifiers patient = compute_patient_digests(digest_key, note);
    std::set<std::string> uid_digests;
    for (const std::string& uid : rejected_uids) {
      uid_digests.insert(compute_field_digest(digest_key, "UID", uid));
    }
    for (const ExpiredDocument& document :
         load_expired_documents(transaction, patient.study_instance_uid(), kMaxExpiredStudyReportCount)) {
      if (!uid_digests.contains(document.report.image().sop_instance_uid())) {
        continue;
      }
      if (has_other_patient(patient, document.report.image())) {  // The result may be right, so its digests stay.
        store_expired_alert(transaction, document.id, "a rejection note under another patient lists its image",
                            "unless that rejects a former version, ");
      } else {
        store_expired_alert(transaction, document.id, "a rejection note lists its image");
        remove_expired_report(transaction, document);
      }
    }
  }
}

}  // namespace twinfer::gateway
