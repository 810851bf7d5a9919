#include "gateway/spool/same_acquisition.h"

#include <spdlog/spdlog.h>

#include "gateway/core/image_identifiers.h"
#include "gateway/core/input_codec.h"
#include "gateway/rendering/instance_header.h"
#include "gateway/spool/identifier_index.h"
#include "gateway/spool/picture_sketch.h"
#include "gateway/spool/recent_changes.h"
#include "gateway/spool/resend_rule.h"
#include "imaging/overlay/preview.h"
#include "imaging/resize.h"

namespace twinfer::gateway {

// Has no identifier of the patient, since the cache outlives an erasure.
struct StoredPicture {
  std::string id;
  uint64_t event_number = 0;
  std::shared_ptr<const model::ModelVersion> version;  // Null if the request cannot be a copy.
  std::string patient_tag;
  std::string acquisition_time;
  std::string study_time;
  std::string modality;                 // Empty if the report has left.
  bool is_from_earlier_format = false;  // Before format 4. It then has no acquisition time, and may lack a sketch.
  std::string input_checksum;
  std::string sketch;
  // Copies of this entry with the pictures and acquisition times of the image's earlier versions.
  std::vector<std::shared_ptr<const StoredPicture>> earlier_pictures;
};

namespace {

using StoredPictures = std::vector<std::shared_ptr<const StoredPicture>>;

// Of one picture. The newest copies have held the older ones.
constexpr size_t kMaxCopyCount = 64;
// The requests before a delayed image's receipt that it is compared with, also if their reports are delivered.
constexpr uint64_t kRecentEventCount = 1024;
constexpr size_t kLoadBatchSize = 256;
// Small, since running gateways wait while a batch's previews are decoded.
constexpr size_t kSketchBatchSize = 16;
constexpr Duration kEvictionInterval = std::chrono::minutes(5);

struct ComparedPicture {
  std::string input_checksum;
  PictureSketch sketch;
  PictureSketch input_sketch;  // Of the cropped or padded input, like an earlier format's pending request's.
};

bool is_nearly_equal(const std::string& checksum, const PictureSketch& sketch, const std::string& other_checksum,
                     const std::string& other_sketch) {
  return (!checksum.empty() && checksum == other_checksum) ||
         (!sketch.is_empty() && sketch.compare_signs(other_sketch) == PictureRelation::kNearlyEqual);
}

Result<ComparedPicture> decode_picture(const AcquiredImage& image, const model::Manifest& manifest) {
  TWINFER_ASSIGN_OR_RETURN(const RingArray input, image.create_input(manifest));
  TWINFER_ASSIGN_OR_RETURN(PictureSketch sketch, compute_sketch(manifest, input, image.create_input));
  return ComparedPicture{compute_input_checksum(input), std::move(sketch),
                         PictureSketch(model::get_input_shape(manifest), input)};
}

// A file whose window is refused still has a picture.
Result<ComparedPicture> decode_with_any_window(const AcquiredImage& image, const model::Manifest& manifest) {
  Result<ComparedPicture> picture = decode_picture(image, manifest);
  if (picture.is_ok() || picture.get_error().code == ErrorCode::kUnavailable) {
    return picture;
  }
  model::Manifest unwindowed = manifest;
  unwindowed.preprocessing.windowing = imaging::Windowing::kMinMax;
  return decode_picture(image, unwindowed);
}

bool has_other_instance_and_patient(const wire::ImageIdentifiers& first, const wire::ImageIdentifiers& second) {
  return first.sop_instance_uid() != second.sop_instance_uid() && has_other_patient(first, second);
}

bool may_be_copy(const wire::SpooledRequest& stored) {
  return !stored.instance_digest().empty() && !stored.origin().identifiers().is_anonymized();
}

bool may_be_copies(const wire::SpooledRequest& first, const wire::SpooledRequest& second) {
  const wire::ImageIdentifiers& first_image = first.origin().identifiers();
  const wire::ImageIdentifiers& second_image = second.origin().identifiers();
  return may_be_copy(first) && may_be_copy(second) && has_other_instance_and_patient(first_image, second_image) &&
         are_times_compatible(first_image.acquisition_time(), second_image.acquisition_time());
}

// The study's time stands in if either image lacks an acquisition time.
bool has_equal_time(const wire::ImageIdentifiers& image, const std::string& acquisition_time,
                    const std::string& study_time) {
  return acquisition_time.empty() || image.acquisition_time().empty()
             ? !study_time.empty() && study_time == image.study_time()
             : acquisition_time == image.acquisition_time();
}

bool may_be_outdated(Transaction& transaction, const std::optional<Receipt>& receipt) {
  return receipt && (receipt->is_abandoned() || receipt->is_delayed(transaction.get_clock_us()));
}

// Equal tags imply one patient, so that the image needs no decoding.
std::string compute_patient_tag(Transaction& transaction, const wire::ImageIdentifiers& image) {
  return transaction.get_key().compute_keyed_digest(fmt::format("patient:{}:{}:{}{}{}", image.patient_id().size(),
                                                                image.issuer_of_patient_id().size(), image.patient_id(),
                                                                image.issuer_of_patient_id(), image.patient_digest()));
}

StoredPictures load_earlier_pictures(Transaction& transaction, const wire::SpooledRequest& stored,
                                     const StoredPicture& current) {
  StoredPictures pictures;
  if (current.version == nullptr) {
    return pictures;
  }
  const std::vector<wire::SpooledRequest> lineage = load_lineage(transaction, stored);
  for (const wire::SpooledRequest& earlier : std::span(lineage).subspan(1)) {
    StoredPicture picture = current;
    picture.version = transaction.read_version(earlier.version_id());
    if (const std::string& time = earlier.origin().identifiers().acquisition_time(); !time.empty()) {
      picture.acquisition_time = time;
    }
    picture.input_checksum = earlier.input_checksum();
    picture.sketch = get_sketch(earlier);
    if (picture.version != nullptr) {
      pictures.push_back(std::make_shared<const StoredPicture>(std::move(picture)));
    }
  }
  return pictures;
}

// `row` has the event number, the record and the delivery context. Null for a damaged request, whose report is never
// sent.
std::shared_ptr<const StoredPicture> convert_picture(Transaction& transaction, const std::string& id,
                                                     const SqlRow& row) {
  const Result<wire::SpooledRequest> stored = open_request(transaction, id, row[1].bytes);
  if (!stored.is_ok()) {
    return nullptr;
  }
  const wire::ImageIdentifiers& image = stored->origin().identifiers();
  StoredPicture picture = {.id = id,
                           .event_number = row[0].integer,
                           .version = may_be_copy(*stored) ? transaction.read_version(stored->version_id()) : nullptr,
                           .patient_tag = compute_patient_tag(transaction, image),
                           .acquisition_time = image.acquisition_time(),
                           .study_time = image.study_time(),
                           .input_checksum = stored->input_checksum(),
                           .sketch = get_sketch(*stored)};
  const std::string context = transaction.get_key().open_value("reports", id, row[2].bytes).value_or("");
  if (const auto attributes = decode_delivery_context(context); attributes.is_ok()) {
    picture.modality = attributes->modality;
    if (is_former_delivery_context(context)) {
      picture.is_from_earlier_format = stored->picture_sketch().empty();
      picture.study_time = get_image_identifiers(*attributes).study_time();
    }
  }
  picture.earlier_pictures = load_earlier_pictures(transaction, *stored, picture);
  return std::make_shared<const StoredPicture>(std::move(picture));
}

// Includes each undelivered report with a compatible time. May repeat an id.
std::vector<std::string> list_candidate_ids(Transaction& transaction, const AcquiredImage& image) {
  std::vector<std::string> ids;
  const auto add_rows = [&](const SqlRows& rows) {
    std::ranges::transform(rows, std::back_inserter(ids), [](const SqlRow& row) { return row[0].bytes; });
  };
  const auto add_indexed_ids = [&](IdentifierKind kind, std::string_view value, size_t max_count) {
    std::ranges::move(list_indexed_ids(transaction, kind, value, "", max_count), std::back_inserter(ids));
  };
  const std::string& time = image.identifiers.acquisition_time();
  if (time.empty()) {
    add_rows(transaction.query_rows("SELECT request_id FROM reports"));
  } else {
    add_indexed_ids(IdentifierKind::kAcquisitionTime, time, INT32_MAX);
    add_indexed_ids(IdentifierKind::kAcquisitionTime, "", INT32_MAX);
  }
  if (may_be_outdated(transaction, image.receipt)) {
    if (!time.empty()) {
      add_indexed_ids(IdentifierKind::kFormerAcquisitionTime, time, kMaxCopyCount);
    }
    add_rows(
        transaction.query_rows("SELECT id FROM requests WHERE number > ?1",
                               {std::max(image.receipt->position.event_count, kRecentEventCount) - kRecentEventCount}));
  }
  return ids;
}

// Without a sketch, only the study time shows a copy whose pixels have changed. One that several patients share is a
// placeholder.
StoredPictures select_same_study_time(StoredPictures candidates, const std::string& study_time) {
  std::erase_if(candidates, [&](const auto& stored) {
    return !stored->is_from_earlier_format || study_time.empty() || stored->study_time != study_time;
  });
  const bool is_placeholder = std::ranges::any_of(
      candidates, [&](const auto& stored) { return stored->patient_tag != candidates[0]->patient_tag; });
  return is_placeholder ? StoredPictures() : candidates;
}

// The request ids by descending event number.
Result<std::map<uint64_t, std::string, std::greater<>>> select_same_pictures(const StoredPictures& candidates,
                                                                             const AcquiredImage& image) {
  std::map<uint64_t, std::string, std::greater<>> ids;
  std::map<ModelVersionId, std::optional<ComparedPicture>> pictures;  // Absent: the image cannot be decoded.
  // A time that only one other patient has also links pictures that cannot be compared, as after a narrow window.
  const auto has_same_time = [&](const auto& stored) {
    return has_equal_time(image.identifiers, stored->acquisition_time, stored->study_time);
  };
  std::set<std::string_view> simultaneous_patient_tags;
  for (const auto& stored : candidates) {
    if (has_same_time(stored) && simultaneous_patient_tags.size() < 2) {
      simultaneous_patient_tags.insert(stored->patient_tag);
    }
  }
  for (const auto& stored : candidates) {
    const model::Manifest& manifest = stored->version->manifest;
    const auto [position, is_new] = pictures.try_emplace(stored->version->id);
    std::optional<ComparedPicture>& picture = position->second;
    if (is_new) {
      Result<ComparedPicture> decoded = decode_with_any_window(image, manifest);
      if (decoded.is_ok()) {
        picture = *std::move(decoded);
      } else if (decoded.get_error().code == ErrorCode::kUnavailable) {
        return decoded.get_error();
      }
    }
    // A PACS forwards many incomparable instances of other modalities, such as videos, documents and dose screens.
    const auto is_incomparable = [&] {
      if (!stored->modality.empty() && !image.modality.empty() && stored->modality != image.modality) {
        return false;
      }
      return picture ? !picture->sketch.is_empty() &&
                           picture->sketch.compare_signs(stored->sketch) == PictureRelation::kUnknown
                     : stored->modality == image.modality;
    };
    if ((picture &&
         is_nearly_equal(picture->input_checksum, picture->sketch, stored->input_checksum, stored->sketch)) ||
        (picture && stored->is_from_earlier_format && is_nearly_equal("", picture->input_sketch, "", stored->sketch)) ||
        (simultaneous_patient_tags.size() == 1 && has_same_time(stored) && is_incomparable())) {
      ids[stored->event_number] = stored->id;
    }
  }
  for (const auto& stored : select_same_study_time(candidates, image.identifiers.study_time())) {
    ids[stored->event_number] = stored->id;
  }
  while (ids.size() > kMaxCopyCount) {
    ids.erase(std::prev(ids.end()));
  }
  return ids;
}

Status check_acquisition_order(Transaction& transaction, const std::optional<Receipt>& receipt, uint64_t event_number,
                               const wire::SpooledRequest& stored) {
  if (may_be_outdated(transaction, receipt) && stored.message_id() != receipt->message_id &&
      (receipt->is_abandoned() ||
       std::max(event_number, stored.refused_correction_number()) > receipt->position.event_count)) {
    return Error{ErrorCode::kUnavailable, "another patient's copy of this image may be newer; send it again"};
  }
  return {};
}

void hold_copy(Transaction& transaction, const std::string& id, uint64_t message_id) {
  ReportQueue::hold_report(transaction, id, HoldCause::kPossibleCorrection);
  record_request_change(transaction, id, message_id);
  spdlog::warn("another patient's image of the same acquisition holds the report of request {:02x}",
               fmt::join(model::view_as_bytes(id), ""));
}

bool has_undelivered_report(const wire::SpooledRequest& stored) {
  return stored.report_outcome() == wire::REPORT_OUTCOME_UNSPECIFIED;
}

// kDistinct unless `stored` may be another patient's copy.
PictureRelation compare_refused_picture(Transaction& transaction, const wire::SpooledRequest& stored,
                                        const wire::Exclusion& exclusion, const wire::RefusedPicture& picture,
                                        const PictureSketch& sketch) {
  const wire::ImageIdentifiers& image = stored.origin().identifiers();
  if (!may_be_copy(stored) || !has_other_patient(exclusion.identifiers(), image) ||
      !are_times_compatible(picture.acquisition_time(), image.acquisition_time())) {
    return PictureRelation::kDistinct;
  }
  const auto version = transaction.read_version(stored.version_id());
  const bool is_comparable = !sketch.is_empty() && version != nullptr &&
                             PictureSketch::has_all_cells(model::get_input_shape(version->manifest));
  return is_comparable ? sketch.compare_signs(get_sketch(stored)) : PictureRelation::kUnknown;
}

PictureSketch compute_former_sketch(Transaction& transaction, const RequestRecord& record) {
  const std::string id = record.id.to_bytes();
  const ring::Shape& shape = model::get_input_shape(record.version->manifest);
  if (auto preview =
          imaging::decode_preview(ReportQueue::load_preview(transaction, id), imaging::PreviewCoding::kJpegLs);
      preview.is_ok()) {
    const imaging::Image image =
        imaging::resize_image(imaging::convert_to_gray(std::move(preview->image)), {shape.height, 0, shape.height},
                              {shape.width, 0, shape.width}, imaging::ResizeFilter::kPillowBilinear);
    return {{shape.height, shape.width}, std::vector<uint32_t>(image.samples.begin(), image.samples.end())};
  }
  for (const SqlRow& row : transaction.query_rows("SELECT input FROM inputs WHERE request_id = ?1", {id})) {
    const std::string encoded = transaction.get_key().open_value("inputs", id, row[0].bytes).value_or("");
    if (const Result<RingArray> input = decode_input(record, model::view_as_bytes(encoded)); input.is_ok()) {
      return {shape, *input};
    }
  }
  return {};
}

// For the first report after `after_id`. Returns its request id, which is empty if there is none.
std::string add_former_sketch(Transaction& transaction, const std::string& after_id) {
  if (transaction.get_state().has_former_sketches()) {
    return "";
  }
  const SqlRows rows = transaction.query_rows(
      "SELECT request_id FROM reports WHERE request_id > ?1 ORDER BY request_id LIMIT 1", {after_id});
  if (rows.empty()) {
    transaction.get_state().set_has_former_sketches(true);
    transaction.renew_leases();  // Stores the state.
    return "";
  }
  const std::string& id = rows[0][0].bytes;
  Result<wire::SpooledRequest> stored = load_request(transaction, id);
  if (const auto record = convert_request(transaction, id, stored); record.is_ok() && get_sketch(*stored).empty()) {
    const size_t previous_size = stored->ByteSizeLong();
    stored->set_former_sketch(compute_former_sketch(transaction, *record).serialize_signs());
    update_request(transaction, id, *stored, previous_size);
  }
  return id;
}

}  // namespace

Result<StoredPictures> PictureCache::load_pictures(SpoolDatabase& database, std::span<const std::string> ids) {
  StoredPictures pictures;
  std::vector<std::string> missing_ids;
  std::unique_lock lock(mutex_);
  for (const std::string& id : ids) {
    if (const auto entry = entries_.find(id); entry != entries_.end()) {
      entry->second.is_used = true;
      pictures.push_back(entry->second.picture);
    } else {
      missing_ids.push_back(id);
    }
  }
  lock.unlock();
  const size_t cached_count = pictures.size();
  for (size_t start = 0; start < missing_ids.size(); start += kLoadBatchSize) {
    TWINFER_RETURN_IF_ERROR(database.run_read([&](Transaction& transaction) {
      std::vector<SqlRows> rows(std::min(kLoadBatchSize, missing_ids.size() - start));
      for (size_t index = 0; index < rows.size(); ++index) {
        transaction.send_query(
            rows[index],
            "SELECT number, record, context FROM requests LEFT JOIN reports ON request_id = id WHERE id = ?1",
            {missing_ids[start + index]});
      }
      transaction.receive_rows();
      for (size_t index = 0; index < rows.size(); ++index) {
        if (!rows[index].empty()) {
          pictures.push_back(convert_picture(transaction, missing_ids[start + index], rows[index][0]));
        }
      }
      return Status();
    }));
  }
  std::erase(pictures, nullptr);
  lock.lock();
  for (const auto& picture : std::span(pictures).subspan(cached_count)) {
    entries_[picture->id] = {picture};
  }
  return pictures;
}

void PictureCache::evict_unused_pictures(uint64_t clock_us) {
  const std::scoped_lock lock(mutex_);
  if (clock_us - eviction_clock_us_ >= to_microseconds(kEvictionInterval)) {
    eviction_clock_us_ = clock_us;
    std::erase_if(entries_, [](const auto& entry) { return !entry.second.is_used; });
    for (auto& [id, entry] : entries_) {
      entry.is_used = false;
    }
  }
}

bool is_other_patients_copy(Transaction& transaction, const wire::SpooledRequest& first,
                            const wire::SpooledRequest& second) {
  return may_be_copies(first, second) && is_other_patients_copy(first, load_sketch(transaction, first), second);
}

bool is_other_patients_copy(const wire::SpooledRequest& first, const PictureSketch& first_sketch,
                            const wire::SpooledRequest& second) {
  return may_be_copies(first, second) &&
         is_nearly_equal(first.input_checksum(), first_sketch, second.input_checksum(), get_sketch(second));
}

const std::string& get_sketch(const wire::SpooledRequest& stored) {
  return stored.picture_sketch().empty() ? stored.former_sketch() : stored.picture_sketch();
}

PictureSketch load_sketch(Transaction& transaction, const wire::SpooledRequest& stored) {
  const auto version = transaction.read_version(stored.version_id());
  return version != nullptr ? PictureSketch(model::get_input_shape(version->manifest), get_sketch(stored))
                            : PictureSketch();
}

std::optional<bool> has_refused_copy(const wire::Exclusion& exclusion, const wire::ImageIdentifiers& image,
                                     const std::optional<PictureSketch>& file_sketch) {
  if (image.is_anonymized() || !has_other_instance_and_patient(exclusion.identifiers(), image)) {
    return false;
  }
  for (const wire::RefusedPicture& picture : exclusion.pictures()) {
    if (!are_times_compatible(picture.acquisition_time(), image.acquisition_time())) {
      continue;
    }
    if (!file_sketch) {
      return std::nullopt;
    }
    const PictureRelation relation =
        file_sketch->is_empty() ? PictureRelation::kUnknown : file_sketch->compare_signs(picture.sketch());
    if (relation == PictureRelation::kNearlyEqual ||
        (relation == PictureRelation::kUnknown &&
         has_equal_time(image, picture.acquisition_time(), exclusion.identifiers().study_time()))) {
      return true;
    }
  }
  return false;
}

bool is_original_of_refused_picture(Transaction& transaction, const wire::SpooledRequest& stored,
                                    const wire::Exclusion& exclusion, const wire::RefusedPicture& picture,
                                    const PictureSketch& sketch) {
  const wire::ImageIdentifiers& image = stored.origin().identifiers();
  const PictureRelation relation = compare_refused_picture(transaction, stored, exclusion, picture, sketch);
  return relation == PictureRelation::kNearlyEqual ||
         (relation == PictureRelation::kUnknown && stored.report_outcome() != wire::REPORT_OUTCOME_DELIVERED &&
          has_equal_time(image, picture.acquisition_time(), exclusion.identifiers().study_time()));
}

// A device's copy may lack the issuer that the PACS adds to its own. The name and the birth date then decide.
bool has_other_patient(const wire::ImageIdentifiers& first, const wire::ImageIdentifiers& second) {
  const auto are_different = [](const std::string& value, const std::string& other_value) {
    return !value.empty() && !other_value.empty() && value != other_value;
  };
  const bool has_other_issuer = first.issuer_of_patient_id() != second.issuer_of_patient_id() &&
                                (are_different(first.issuer_of_patient_id(), second.issuer_of_patient_id()) ||
                                 are_different(first.name_tag(), second.name_tag()) ||
                                 are_different(first.birth_date_tag(), second.birth_date_tag()));
  return first.patient_id() != second.patient_id() || has_other_issuer ||
         (first.has_patient_digest() && second.has_patient_digest()
              ? first.patient_digest() != second.patient_digest()
              : first.patient_id().empty() && first.study_instance_uid() != second.study_instance_uid());
}

void hold_copies_of_predecessors(Transaction& transaction, const ResendMatch& match,
                                 const wire::SpooledRequest& successor) {
  for (const auto& [id, predecessor] : match.predecessors) {
    if (transaction.get_state().held_count() == 0 || !predecessor.is_ok() ||
        predecessor->key_digest() != successor.key_digest() ||
        (predecessor->input_digest() == successor.input_digest() &&
         predecessor->origin().identifiers().acquisition_time() ==
             successor.origin().identifiers().acquisition_time()) ||
        transaction
            .query_rows("SELECT 1 FROM reports WHERE request_id = ?1 AND hold_cause IN (?2, ?3)",
                        {id, uint64_t(HoldCause::kPossibleCorrection), uint64_t(HoldCause::kCancelledImage)})
            .empty()) {
      continue;
    }
    const PictureSketch sketch = load_sketch(transaction, *predecessor);
    const auto is_copy = [&sketch, &held = *predecessor](const wire::SpooledRequest& version) {
      return is_other_patients_copy(held, sketch, version);
    };
    for (const std::string& copy_id : list_candidate_ids(transaction, {predecessor->origin().identifiers()})) {
      const Result<wire::SpooledRequest> copy = load_request(transaction, copy_id);
      if (copy.is_ok() && has_undelivered_report(*copy) &&
          has_other_instance_and_patient(copy->origin().identifiers(), successor.origin().identifiers()) &&
          std::ranges::any_of(load_lineage(transaction, *copy), is_copy)) {
        hold_copy(transaction, copy_id, successor.message_id());
      }
    }
  }
}

PictureSketch parse_sketch(const wire::RefusedPicture& picture) {
  return {{kSketchPreprocessing.height, kSketchPreprocessing.width}, picture.sketch()};
}

void hold_concurrent_originals(Transaction& transaction, const wire::Exclusion& exclusion,
                               uint64_t compared_event_count) {
  if (exclusion.pictures().empty() || transaction.get_state().event_count() == compared_event_count) {
    return;
  }
  const wire::RefusedPicture& picture = exclusion.pictures(0);
  const PictureSketch sketch = parse_sketch(picture);
  for (const SqlRow& row :
       transaction.query_rows("SELECT id, record FROM requests WHERE number > ?1", {compared_event_count})) {
    const Result<wire::SpooledRequest> stored = open_request(transaction, row[0].bytes, row[1].bytes);
    if (!stored.is_ok() || !has_undelivered_report(*stored)) {
      continue;
    }
    const bool has_same_instance =
        stored->origin().identifiers().sop_instance_uid() == exclusion.identifiers().sop_instance_uid();
    if (compare_refused_picture(transaction, *stored, exclusion, picture, sketch) >=
        (has_same_instance ? PictureRelation::kUnknown : PictureRelation::kNearlyEqual)) {
      hold_copy(transaction, row[0].bytes, exclusion.message_id());
    }
  }
}

void index_earlier_acquisitions(Transaction& transaction, const std::string& id, const wire::SpooledRequest& stored) {
  for (const wire::SpooledRequest& earlier : load_lineage(transaction, stored)) {
    const wire::ImageIdentifiers& image = earlier.origin().identifiers();
    if (!are_times_compatible(image.acquisition_time(), stored.origin().identifiers().acquisition_time())) {
      index_acquisition(transaction, id, image);
    }
  }
}

Status add_former_sketches(SpoolDatabase& database) {
  for (std::string id(1, '\0'); !id.empty() && !database.get_initial_state().has_former_sketches();) {
    TWINFER_ASSIGN_OR_RETURN(id, database.run_write([&](Transaction& transaction) -> Result<std::string> {
      std::string last_id = id;
      for (size_t count = 0; count < kSketchBatchSize && !last_id.empty(); ++count) {
        last_id = add_former_sketch(transaction, last_id);
      }
      return last_id;
    }));
  }
  return {};
}

Result<uint64_t> hold_reports_of_same_acquisition(SpoolDatabase& database, PictureCache& cache,
                                                  const AcquiredImage& image) {
  uint64_t event_count = database.get_position().event_count;
  if (image.identifiers.is_anonymized()) {
    return event_count;
  }
  std::vector<std::string> candidate_ids;
  std::string patient_tag;
  TWINFER_RETURN_IF_ERROR(database.run_read([&](Transaction& transaction) {
    event_count = transaction.get_state().event_count();
    candidate_ids = list_candidate_ids(transaction, image);
    patient_tag = compute_patient_tag(transaction, image.identifiers);
    return Status();
  }));
  TWINFER_ASSIGN_OR_RETURN(StoredPictures candidates, cache.load_pictures(database, candidate_ids));
  for (size_t index = candidates.size(); index-- > 0;) {
    std::ranges::copy(candidates[index]->earlier_pictures, std::back_inserter(candidates));
  }
  std::erase_if(candidates, [&](const auto& stored) {
    return stored->version == nullptr || stored->patient_tag == patient_tag ||
           !are_times_compatible(stored->acquisition_time, image.identifiers.acquisition_time());
  });
  TWINFER_ASSIGN_OR_RETURN(const auto ids, select_same_pictures(candidates, image));
  if (ids.empty()) {
    return event_count;
  }
  return database.run_write([&](Transaction& transaction) -> Result<uint64_t> {
    TWINFER_RETURN_IF_ERROR(check_change_order(transaction, image.identifiers, "", image.receipt));
    std::vector<std::string> undelivered_ids;
    for (const auto& [event_number, id] : ids) {
      const Result<wire::SpooledRequest> stored = load_request(transaction, id);
      if (stored.is_ok() && has_other_instance_and_patient(stored->origin().identifiers(), image.identifiers)) {
        TWINFER_RETURN_IF_ERROR(check_acquisition_order(transaction, image.receipt, event_number, *stored));
        if (has_undelivered_report(*stored)) {
          undelivered_ids.push_back(id);
        }
      }
    }
    for (const std::string& id : undelivered_ids) {
      hold_copy(transaction, id, image.receipt ? image.receipt->message_id : 0);
    }
    if (image.held_copy_ids != nullptr) {
      *image.held_copy_ids = std::move(undelivered_ids);
    }
    transaction.renew_leases();  // Stores the state, also if the reports were held already.
    return event_count;
  });
}

Result<std::vector<std::string>> list_concurrent_copies(Transaction& transaction, const wire::SpooledRequest& stored,
                                                        const std::optional<Receipt>& receipt,
                                                        std::optional<uint64_t> compared_event_count) {
  std::vector<std::string> ids;
  if (!compared_event_count || !may_be_copy(stored) || transaction.get_state().event_count() == compared_event_count) {
    return ids;
  }
  for (const SqlRow& row :
       transaction.query_rows("SELECT id, record, number FROM requests WHERE number > ?1", {*compared_event_count})) {
    const Result<wire::SpooledRequest> other = open_request(transaction, row[0].bytes, row[1].bytes);
    if (other.is_ok() && is_other_patients_copy(transaction, stored, *other)) {
      TWINFER_RETURN_IF_ERROR(check_acquisition_order(transaction, receipt, row[2].integer, *other));
      ids.push_back(row[0].bytes);
    }
  }
  return ids;
}

void hold_concurrent_copies(Transaction& transaction, const std::string& id, std::span<const std::string> copy_ids,
                            uint64_t message_id) {
  for (const std::string& copy_id : copy_ids) {
    if (const auto stored = load_request(transaction, copy_id); stored.is_ok() && has_undelivered_report(*stored)) {
      hold_copy(transaction, copy_id, message_id);
    }
  }
  if (!copy_ids.empty()) {
    hold_copy(transaction, id, message_id);
  }
}

}  // namespace twinfer::gateway
