#include "gateway/spool/same_acquisition.h"

#include <spdlog/spdlog.h>

#include "gateway/spool/identifier_index.h"
#include "gateway/spool/input_codec.h"
#include "gateway/spool/picture_sketch.h"
#include "gateway/spool/recent_changes.h"
#include "gateway/spool/request_rows.h"

namespace twinfer::gateway {
namespace {

// A time that more undelivered, or more delivered, reports share is a placeholder, as in an anonymised archive, and
// identifies nothing.
constexpr size_t kMaxCandidateCount = 64;

struct AcquisitionCandidate {
  std::string id;
  wire::SpooledRequest stored;
  std::shared_ptr<const model::ModelVersion> version;
};

struct ComparedPicture {
  std::string input_checksum;
  PictureSketch sketch;

  bool is_nearly_equal(const wire::SpooledRequest& stored) const {
    return input_checksum == stored.input_checksum() ||
           (!sketch.is_empty() && sketch.compare_signs(stored.picture_sketch()) == PictureRelation::kNearlyEqual);
  }
};

// A device's copy may lack the issuer that the PACS adds to its own.
bool has_other_instance_and_patient(const wire::ImageIdentifiers& first, const wire::ImageIdentifiers& second) {
  const bool has_other_issuer = !first.issuer_of_patient_id().empty() && !second.issuer_of_patient_id().empty() &&
                                first.issuer_of_patient_id() != second.issuer_of_patient_id();
  return first.sop_instance_uid() != second.sop_instance_uid() &&
         (first.patient_id() != second.patient_id() || has_other_issuer ||
          first.patient_digest() != second.patient_digest());
}

bool may_be_outdated(Transaction& transaction, const std::optional<Receipt>& receipt) {
  return receipt && (receipt->is_abandoned() || receipt->is_delayed(transaction.get_clock_us()));
}

bool has_undelivered_report(const wire::SpooledRequest& stored) {
  return stored.report_outcome() == wire::REPORT_OUTCOME_UNSPECIFIED;
}

Result<std::vector<AcquisitionCandidate>> list_acquisition_candidates(SpoolDatabase& database,
                                                                      const AcquiredImage& image) {
  return database.run_read([&](Transaction& transaction) -> Result<std::vector<AcquisitionCandidate>> {
    std::vector<AcquisitionCandidate> candidates;
    std::vector<std::string> ids;
    const auto add_ids = [&](IdentifierKind kind) {
      const auto found =
          list_indexed_ids(transaction, kind, image.identifiers.acquisition_time(), "", kMaxCandidateCount + 1);
      ids.insert(ids.end(), found.begin(), found.size() > kMaxCandidateCount ? found.begin() : found.end());
    };
    add_ids(IdentifierKind::kAcquisitionTime);
    if (may_be_outdated(transaction, image.receipt)) {
      add_ids(IdentifierKind::kFormerAcquisitionTime);
    }
    for (const std::string& id : ids) {
      const Result<wire::SpooledRequest> stored = load_request(transaction, id);
      const auto version = stored.is_ok() ? transaction.read_version(stored->version_id()) : nullptr;
      // A damaged request's report is never sent.
      if (version != nullptr && has_other_instance_and_patient(stored->origin().identifiers(), image.identifiers)) {
        candidates.push_back({id, *stored, version});
      }
    }
    return candidates;
  });
}

Status check_acquisition_order(Transaction& transaction, const AcquiredImage& image, const std::string& id) {
  const std::optional<Receipt>& receipt = image.receipt;
  if (!may_be_outdated(transaction, receipt)) {
    return {};
  }
  for (const SqlRow& row : transaction.query_rows("SELECT number, record FROM requests WHERE id = ?1", {id})) {
    const Result<wire::SpooledRequest> stored = open_request(transaction, id, row[1].bytes);
    if (stored.is_ok() && stored->message_id() != receipt->message_id &&
        (receipt->is_abandoned() ||
         std::max(row[0].integer, stored->refused_correction_number()) > receipt->position.event_count)) {
      return Error{ErrorCode::kUnavailable, "another patient's copy of this image may be newer; send it again"};
    }
  }
  return {};
}

}  // namespace

bool is_other_patients_copy(Transaction& transaction, const wire::SpooledRequest& first,
                            const wire::SpooledRequest& second) {
  const auto version = transaction.read_version(first.version_id());
  const PictureSketch sketch = version != nullptr
                                   ? PictureSketch(model::get_input_shape(version->manifest), first.picture_sketch())
                                   : PictureSketch();
  return has_other_instance_and_patient(first.origin().identifiers(), second.origin().identifiers()) &&
         ComparedPicture{first.input_checksum(), sketch}.is_nearly_equal(second);
}

Status hold_reports_of_same_acquisition(SpoolDatabase& database, const AcquiredImage& image) {
  if (image.identifiers.acquisition_time().empty()) {
    return {};
  }
  TWINFER_ASSIGN_OR_RETURN(const auto candidates, list_acquisition_candidates(database, image));
  std::map<ModelVersionId, std::optional<ComparedPicture>> pictures;  // Absent: the image cannot be decoded.
  std::vector<std::string> ids;
  std::vector<std::string> undelivered_ids;
  for (const auto& [id, stored, version] : candidates) {
    const auto [position, is_new] = pictures.try_emplace(version->id);
    std::optional<ComparedPicture>& picture = position->second;
    if (is_new) {
      const Result<RingArray> input = image.create_input(version->manifest);
      if (input.is_ok()) {
        picture = {compute_input_checksum(*input), PictureSketch(model::get_input_shape(version->manifest), *input)};
      } else if (input.get_error().code == ErrorCode::kUnavailable) {
        return input.get_error();
      }
    }
    if (picture && picture->is_nearly_equal(stored)) {
      ids.push_back(id);
      if (has_undelivered_report(stored)) {
        undelivered_ids.push_back(id);
      }
    }
  }
  if (ids.empty()) {
    return {};
  }
  return database.run_write([&](Transaction& transaction) -> Status {
    TWINFER_RETURN_IF_ERROR(check_change_order(transaction, image.identifiers, "", image.receipt));
    for (const std::string& id : ids) {
      TWINFER_RETURN_IF_ERROR(check_acquisition_order(transaction, image, id));
    }
    for (const std::string& id : undelivered_ids) {
      ReportQueue::hold_report(transaction, id, HoldCause::kPossibleCorrection);
      record_request_change(transaction, id, image.receipt ? image.receipt->message_id : 0);
      spdlog::warn("another patient's image of the same acquisition holds the report of request {:02x}",
                   fmt::join(model::view_as_bytes(id), ""));
    }
    transaction.renew_leases();  // Stores the state, also if the reports were held already.
    return {};
  });
}

}  // namespace twinfer::gateway
