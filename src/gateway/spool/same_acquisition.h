// A PACS may give an image new UIDs when it corrects the patient. Only the picture then links the two. Two images are
// copies if they have other instances, other patients and nearly equal pictures, unless one is anonymised or they state
// different acquisition times. If the pictures cannot be compared, an equal time decides. Either image may be the right
// one, so a report is held, and never withdrawn.
#pragma once

#include <unordered_map>

#include "gateway/spool/picture_sketch.h"
#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

struct AcquiredImage {
  wire::ImageIdentifiers identifiers;
  std::optional<Receipt> receipt;
  // Whether or not the image is eligible. Called only for the versions of the requests that may be copies.
  std::function<Result<RingArray>(const model::Manifest&)> create_input;
  std::string modality;
  std::vector<std::string>* held_copy_ids = nullptr;  // If not null, receives the requests whose reports are held.
};

struct ResendMatch;
struct StoredPicture;

// The sketches of recently compared requests, so that each image does not decrypt a whole backlog. Thread-safe.
class PictureCache {
 public:
  // Omits missing and damaged requests.
  Result<std::vector<std::shared_ptr<const StoredPicture>>> load_pictures(SpoolDatabase& database,
                                                                          std::span<const std::string> ids);
  // Evicts the entries that were unused for 5 to 10 minutes of the spool's clock.
  void evict_unused_pictures(uint64_t clock_us);

 private:
  struct Entry {
    std::shared_ptr<const StoredPicture> picture;
    bool is_used = true;
  };

  std::mutex mutex_;
  std::unordered_map<std::string, Entry> entries_;  // By request id.
  uint64_t eviction_clock_us_ = 0;
};

// Once for each spool: gives a sketch to the undelivered reports from before format 4 that have a preview or an input.
Status add_former_sketches(SpoolDatabase& database);

// Holds the undelivered reports, of any model, of the image's copies. Returns the event number up to which it has
// compared requests. kUnavailable if the image is delayed or abandoned, and may be older than a copy, also one whose
// report is delivered.
Result<uint64_t> hold_reports_of_same_acquisition(SpoolDatabase& database, PictureCache& cache,
                                                  const AcquiredImage& image);
// The copies of a new request that were accepted after `compared_event_count`. kUnavailable as above.
Result<std::vector<std::string>> list_concurrent_copies(Transaction& transaction, const wire::SpooledRequest& stored,
                                                        const std::optional<Receipt>& receipt,
                                                        std::optional<uint64_t> compared_event_count);
// The order of such copies and the inserted request `id` is unknown, so this holds the reports of all.
void hold_concurrent_copies(Transaction& transaction, const std::string& id, std::span<const std::string> copy_ids,
                            uint64_t message_id);
// For an inserted request: a copy of an earlier version of its image may state that version's acquisition time.
void index_earlier_acquisitions(Transaction& transaction, const std::string& id, const wire::SpooledRequest& stored);
// A held image that its patient sends again with other pixels or another time holds its former copies, as an equal
// resend does. Precedes supersede_requests().
void hold_copies_of_predecessors(Transaction& transaction, const ResendMatch& match,
                                 const wire::SpooledRequest& successor);
bool has_other_patient(const wire::ImageIdentifiers& first, const wire::ImageIdentifiers& second);
// Whether two stored requests are copies.
bool is_other_patients_copy(Transaction& transaction, const wire::SpooledRequest& first,
                            const wire::SpooledRequest& second);
// The same for many comparisons with `first`. `first_sketch` is from load_sketch().
bool is_other_patients_copy(const wire::SpooledRequest& first, const PictureSketch& first_sketch,
                            const wire::SpooledRequest& second);
PictureSketch load_sketch(Transaction& transaction, const wire::SpooledRequest& stored);
const std::string& get_sketch(const wire::SpooledRequest& stored);
// Whether one of the exclusion's images is a copy of `image`. Absent if that depends on the absent `file_sketch`.
std::optional<bool> has_refused_copy(const wire::Exclusion& exclusion, const wire::ImageIdentifiers& image,
                                     const std::optional<PictureSketch>& file_sketch);
// Whether `stored` is another patient's request, of any instance, for a `picture` of `exclusion`. `sketch` is that
// picture's. If the two cannot be compared, an equal time decides, unless the report was delivered.
bool is_original_of_refused_picture(Transaction& transaction, const wire::SpooledRequest& stored,
                                    const wire::Exclusion& exclusion, const wire::RefusedPicture& picture,
                                    const PictureSketch& sketch);
PictureSketch parse_sketch(const wire::RefusedPicture& picture);
// For the exclusion of one image. Holds the reports of its copies that were accepted after `compared_event_count`.
void hold_concurrent_originals(Transaction& transaction, const wire::Exclusion& exclusion,
                               uint64_t compared_event_count);

}  // namespace twinfer::gateway
