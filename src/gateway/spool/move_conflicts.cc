#include "gateway/spool/move_conflicts.h"

#include <deque>

#include "gateway/spool/identifier_index.h"
#include "gateway/spool/resend_rule.h"
#include "gateway/spool/same_acquisition.h"

namespace twinfer::gateway {
namespace {

constexpr uint64_t kReadBatchSize = 512;
// A device may give all its images one acquisition time. Older ones are loaded only if their sketch is nearly equal.
constexpr size_t kMaxComparedCopyCount = 16;
// Of one picture, such as a phantom's. Its newest copies have held the older ones.
constexpr size_t kMaxSimilarCopyCount = 16;

using StoredRequests = std::map<std::string, wire::SpooledRequest>;

// The instance's requests that have no successor, except those of the same move, which their spool has compared.
StoredRequests load_foreign_requests(Transaction& transaction, const std::string& instance_digest, uint64_t move_id) {
  StoredRequests requests;
  for (const SqlRow& row : transaction.query_rows("SELECT id, record FROM requests WHERE instance_digest = ?1",
                                                  {transaction.get_key().compute_keyed_digest(instance_digest)})) {
    Result<wire::SpooledRequest> stored = open_request(transaction, row[0].bytes, row[1].bytes);
    if (stored.is_ok() && stored->move_id() != move_id && stored->superseding_id().empty()) {
      requests.emplace(row[0].bytes, *std::move(stored));
    }
  }
  return requests;
}

// Anything else may be a correction: without the pixels, another input does not prove another scan.
bool are_equal_images(const wire::SpooledRequest& first, const wire::SpooledRequest& second) {
  return first.key_digest() == second.key_digest() && first.contents_digest() == second.contents_digest() &&
         first.input_digest() == second.input_digest() && first.rendering() == second.rendering();
}

bool are_in_same_study(const wire::ImageIdentifiers& first, const wire::ImageIdentifiers& second) {
  return first.patient_id() == second.patient_id() && first.issuer_of_patient_id() == second.issuer_of_patient_id() &&
         first.study_instance_uid() == second.study_instance_uid() &&
         (!first.has_patient_digest() || !second.has_patient_digest() ||
          first.patient_digest() == second.patient_digest());
}

std::string compute_instance_digest(const std::string& model_name, const std::string& uid) {
  return compute_resend_key(Interface::kDicom, model_name, {.key = uid, .instance = uid}).instance_digest;
}

std::set<std::string> list_excluded_uids(const wire::Exclusion& exclusion) {
  std::set<std::string> uids(exclusion.earlier_sop_instance_uids().begin(),
                             exclusion.earlier_sop_instance_uids().end());
  uids.insert(exclusion.identifiers().sop_instance_uid());
  uids.erase("");
  return uids;
}

// For a request with one of the exclusion's UIDs. For an image of the same patient and study, neither a temporary
// refusal nor another model's is a correction.
bool may_correct_request(const wire::Exclusion& exclusion, const wire::SpooledRequest& stored,
                         std::string_view model_name) {
  return !are_in_same_study(exclusion.identifiers(), stored.origin().identifiers()) ||
         (!exclusion.is_temporary() && (exclusion.model_name().empty() || exclusion.model_name() == model_name));
}

// The gateways of the target may send an image to other models than the source's gateway did. Either version may be the
// correction. Returns whether there is one.
bool hold_other_models_versions(Transaction& transaction, const RequestContents& request,
                                const std::set<std::string>& model_names) {
  const wire::ImageIdentifiers& image = request.stored.origin().identifiers();
  const std::string& uid = image.sop_instance_uid();
  bool has_other_version = false;
  for (const std::string& name : model_names) {
    const std::string digest = compute_instance_digest(name, uid);
    if (digest == request.stored.instance_digest()) {
      continue;
    }
    for (const auto& [id, foreign] : load_foreign_requests(transaction, digest, request.stored.move_id())) {
      if (foreign.contents_digest() != request.stored.contents_digest() ||
          !are_in_same_study(foreign.origin().identifiers(), image)) {
        has_other_version = true;
        ReportQueue::hold_report(transaction, id, HoldCause::kPossibleCorrection);
      }
    }
  }
  return has_other_version;
}

const std::string& get_copy_time(const wire::SpooledRequest& stored) {
  const wire::ImageIdentifiers& image = stored.origin().identifiers();
  return image.acquisition_time().empty() ? image.study_time() : image.acquisition_time();
}

// The values that a correction with new UIDs may keep.
std::set<std::string> list_copy_keys(const wire::SpooledRequest& stored) {
  return {get_copy_time(stored), stored.input_checksum()};
}

}  // namespace

size_t hold_excluded_reports(Transaction& transaction, std::span<const wire::Exclusion> exclusions, uint64_t move_id) {
  std::set<std::string> held_ids;
  const std::set<std::string> model_names = transaction.list_model_names();
  for (const wire::Exclusion& exclusion : exclusions) {
    if (exclusion.cause() == kRejectionNoteCause) {
      for (const std::string& id : list_indexed_ids(transaction, IdentifierKind::kStudyInstanceUid,
                                                    exclusion.identifiers().study_instance_uid(), "", INT32_MAX)) {
        if (const auto stored = load_request(transaction, id); stored.is_ok() && stored->move_id() != move_id) {
          held_ids.insert(id);
        }
      }
    }
  }
  // One round trip for all images, since a study of another modality has many.
  struct Lookup {
    const wire::Exclusion& exclusion;
    const std::string& model_name;
    SqlRows rows;
  };
  std::deque<Lookup> lookups;
  for (const wire::Exclusion& exclusion : exclusions) {
    for (const std::string& uid : list_excluded_uids(exclusion)) {
      for (const std::string& name : model_names) {
        transaction.send_query(
            lookups.emplace_back(Lookup{exclusion, name}).rows,
            "SELECT id, record FROM requests JOIN reports ON request_id = id WHERE instance_digest = ?1",
            {transaction.get_key().compute_keyed_digest(compute_instance_digest(name, uid))});
      }
    }
  }
  transaction.receive_rows();
  for (const auto& [exclusion, model_name, rows] : lookups) {
    for (const SqlRow& row : rows) {
      const Result<wire::SpooledRequest> stored = open_request(transaction, row[0].bytes, row[1].bytes);
      if (stored.is_ok() && stored->move_id() != move_id && may_correct_request(exclusion, *stored, model_name)) {
        held_ids.insert(row[0].bytes);
      }
    }
  }
  for (const std::string& id : held_ids) {
    ReportQueue::hold_report(transaction, id, HoldCause::kPossibleCorrection);
  }
  return held_ids.size();
}

Result<bool> check_exclusion_order(Transaction& transaction, const RequestContents& request,
                                   const std::optional<Receipt>& receipt,
                                   const std::optional<PictureSketch>& file_sketch) {
  // An exclusion with this cause is ignored, or slow images under one UID would refuse each other without end.
  constexpr const char* kCause = "a refused version of this instance may be newer; send it again";
  if (!receipt || request.stored.instance_digest().empty() ||
      (!receipt->is_abandoned() && !receipt->is_delayed(transaction.get_clock_us()))) {
    return true;
  }
  const wire::ImageIdentifiers& image = request.stored.origin().identifiers();
  for (const SqlRow& row :
       transaction.query_rows("SELECT id, record FROM exclusions WHERE time_us > ?1", {receipt->position.clock_us})) {
    const std::optional<wire::Exclusion> exclusion = open_exclusion(transaction, row[0].bytes, row[1].bytes);
    if (!exclusion || exclusion->message_id() == receipt->message_id || exclusion->cause() == kCause) {
      continue;
    }
    if (list_excluded_uids(*exclusion).contains(image.sop_instance_uid()) &&
        may_correct_request(*exclusion, request.stored, request.version->manifest.name)) {
      return Error{ErrorCode::kUnavailable, kCause};
    }
    const std::optional<bool> has_copy = has_refused_copy(*exclusion, image, file_sketch);
    if (!has_copy.has_value()) {
      return false;
    }
    if (*has_copy) {
      return Error{ErrorCode::kUnavailable, kCause};
    }
  }
  return true;
}

size_t MoveConflictDetector::hold_conflicting_reports(Transaction& transaction,
                                                      std::span<const RequestContents* const> requests) {
  read_new_exclusions(transaction);
  while (read_new_requests(transaction)) {
  }
  const std::set<std::string> model_names = transaction.list_model_names();
  std::map<std::string, StoredRequests> foreign_requests;  // By instance digest.
  size_t conflict_count = 0;
  for (const RequestContents* request : requests) {
    const wire::SpooledRequest& moved = request->stored;
    if (moved.instance_digest().empty() || !moved.superseding_id().empty()) {
      continue;
    }
    if (!foreign_requests.contains(moved.instance_digest())) {
      foreign_requests[moved.instance_digest()] =
          load_foreign_requests(transaction, moved.instance_digest(), moved.move_id());
    }
    bool has_conflict = is_excluded(*request);
    has_conflict |= hold_other_models_versions(transaction, *request, model_names);
    has_conflict |= find_other_patients_copies(transaction, *request);
    for (const auto& [id, foreign] : foreign_requests[moved.instance_digest()]) {
      if (!are_equal_images(moved, foreign)) {
        has_conflict = true;
        ReportQueue::hold_report(transaction, id, HoldCause::kPossibleCorrection);
      }
    }
    if (has_conflict) {
      ++conflict_count;
      ReportQueue::hold_report(transaction, request->id, HoldCause::kPossibleCorrection);
    }
  }
  similar_pictures_.clear();
  return conflict_count;
}

bool MoveConflictDetector::read_new_requests(Transaction& transaction) {
  const SqlRows rows = transaction.query_rows(
      "SELECT id, record, number, (SELECT count(*) FROM reports WHERE request_id = id) FROM requests "
      "WHERE number > ?1 ORDER BY number LIMIT ?2",
      {last_number_, kReadBatchSize});
  for (const SqlRow& row : rows) {
    last_number_ = row[2].integer;
    const Result<wire::SpooledRequest> stored = open_request(transaction, row[0].bytes, row[1].bytes);
    if (stored.is_ok() && stored->move_id() != move_id_ && !stored->instance_digest().empty()) {
      for (const std::string& key : list_copy_keys(*stored)) {
        ids_by_copy_key_.emplace(key, row[0].bytes);
      }
      auto& pictures = row[3].integer != 0 ? undelivered_pictures_ : other_pictures_;
      pictures[get_copy_time(*stored)].push_back({row[0].bytes, last_number_, get_sketch(*stored)});
    }
  }
  return rows.size() == kReadBatchSize;
}

const std::set<std::string>& MoveConflictDetector::find_similar_ids(const RequestContents& request) {
  SimilarPictures& similar = similar_pictures_[request.id];
  const uint64_t compared_number = std::exchange(similar.last_number, last_number_);
  for (const auto* pictures : {&undelivered_pictures_, &other_pictures_}) {
    const auto position = pictures->find(get_copy_time(request.stored));
    if (position == pictures->end() || request.version == nullptr ||
        (pictures == &other_pictures_ && request.delivery_context.empty())) {
      continue;
    }
    const PictureSketch sketch(model::get_input_shape(request.version->manifest), get_sketch(request.stored));
    for (auto picture = position->second.rbegin();
         !sketch.is_empty() && picture != position->second.rend() && picture->number > compared_number; ++picture) {
      if (sketch.compare_signs(picture->sketch) == PictureRelation::kNearlyEqual) {
        similar.ids.insert(picture->id);
      }
      if (similar.ids.size() >= kMaxSimilarCopyCount) {
        return similar.ids;
      }
    }
  }
  return similar.ids;
}

bool MoveConflictDetector::find_other_patients_copies(Transaction& transaction, const RequestContents& request) {
  const wire::SpooledRequest& moved = request.stored;
  bool has_copy = false;
  std::set<std::string> ids = find_similar_ids(request);
  for (const std::string& key : list_copy_keys(moved)) {
    auto [position, end] = ids_by_copy_key_.equal_range(key);
    for (size_t count = 0; end != position && count < kMaxComparedCopyCount; ++count) {
      ids.insert((--end)->second);
    }
  }
  // The inputs of two versions cannot be compared, so a time that is no placeholder decides.
  const wire::ImageIdentifiers& image = moved.origin().identifiers();
  const auto may_be_copy_under_other_version = [&](const wire::SpooledRequest& stored) {
    const wire::ImageIdentifiers& other = stored.origin().identifiers();
    return ids.size() < kMaxComparedCopyCount && stored.version_id() != moved.version_id() &&
           !image.acquisition_time().empty() && other.acquisition_time() == image.acquisition_time() &&
           !are_in_same_study(image, other);
  };
  for (const std::string& id : ids) {
    const Result<wire::SpooledRequest> stored = load_request(transaction, id);
    if (stored.is_ok() && stored->superseding_id().empty() &&
        (is_other_patients_copy(transaction, moved, *stored) || may_be_copy_under_other_version(*stored))) {
      has_copy = true;
      ReportQueue::hold_report(transaction, id, HoldCause::kPossibleCorrection);
    }
  }
  return has_copy;
}

bool MoveConflictDetector::is_excluded(const RequestContents& request) const {
  const wire::ImageIdentifiers& image = request.stored.origin().identifiers();
  const auto [begin, end] = refused_images_.equal_range(image.sop_instance_uid());
  return rejected_study_uids_.contains(image.study_instance_uid()) || std::any_of(begin, end, [&](const auto& entry) {
           return may_correct_request(
               *entry.second, request.stored,
               request.version == nullptr ? entry.second->model_name() : request.version->manifest.name);
         });
}

void MoveConflictDetector::read_new_exclusions(Transaction& transaction) {
  for (const SqlRow& row : transaction.query_rows("SELECT id, record FROM exclusions WHERE time_us >= ?1",
                                                  {std::exchange(exclusion_time_us_, transaction.get_clock_us())})) {
    std::optional<wire::Exclusion> exclusion = open_exclusion(transaction, row[0].bytes, row[1].bytes);
    if (!exclusion) {
      continue;
    }
    const wire::ImageIdentifiers& image = exclusion->identifiers();
    if (exclusion->cause() == kRejectionNoteCause && !image.study_instance_uid().empty()) {
      rejected_study_uids_.insert(image.study_instance_uid());
    }
    const auto shared = std::make_shared<const wire::Exclusion>(*exclusion);
    for (const std::string& uid : list_excluded_uids(*exclusion)) {
      refused_images_.emplace(uid, shared);
    }
  }
}

}  // namespace twinfer::gateway
