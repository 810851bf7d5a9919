// While a spool waits for its move, a sender may correct one of its images at a gateway of the target. Two spools share
// no clock, so nothing shows which version of an image is the later one. The reports of both are held. A refused
// correction and a rejection note leave only an exclusion in the target.
#pragma once

#include <set>

#include "gateway/spool/picture_sketch.h"
#include "gateway/spool/request_rows.h"

namespace twinfer::gateway {

// For exclusions that the move `move_id` brings. Holds the target's other reports that they concern, and returns their
// number.
size_t hold_excluded_reports(Transaction& transaction, std::span<const wire::Exclusion> exclusions, uint64_t move_id);

// The same conflict for an image that has waited in a gateway. kUnavailable if `receipt` is delayed or abandoned, and
// another message has since brought a refused instance that may correct `request`. False if that depends on
// `file_sketch`, the image's sketch under kSketchPreprocessing, and it is absent.
Result<bool> check_exclusion_order(Transaction& transaction, const RequestContents& request,
                                   const std::optional<Receipt>& receipt,
                                   const std::optional<PictureSketch>& file_sketch);

// Serves one move. Every transaction is the target's.
class MoveConflictDetector {
 public:
  explicit MoveConflictDetector(uint64_t move_id) : move_id_(move_id) {}

  // Reads a bounded number of the requests that it has not seen yet, and returns whether more may remain. Repeat it
  // before the first batch, so that no transaction reads them all.
  bool read_new_requests(Transaction& transaction);
  // The requests read so far that have a nearly equal picture and the time of `request`, if either has a report. The
  // first call may compare them all, so make it outside a transaction. A repetition compares only the new ones.
  const std::set<std::string>& find_similar_ids(const RequestContents& request);
  // Call it after inserting `requests`. Returns how many of them have a conflict.
  size_t hold_conflicting_reports(Transaction& transaction, std::span<const RequestContents* const> requests);

 private:
  struct ForeignPicture {
    std::string id;
    uint64_t number = 0;
    std::string sketch;
  };
  struct SimilarPictures {
    uint64_t last_number = 0;  // Of the compared requests.
    std::set<std::string> ids;
  };

  void read_new_exclusions(Transaction& transaction);

  // Also holds their reports.
  bool find_other_patients_copies(Transaction& transaction, const RequestContents& request);
  bool is_excluded(const RequestContents& request) const;

  const uint64_t move_id_;
  std::multimap<std::string, std::shared_ptr<const wire::Exclusion>> refused_images_;  // By SOP instance UID.
  // The index has only the requests with an undelivered report.
  std::multimap<std::string, std::string> ids_by_copy_key_;
  // By get_copy_time(), oldest first.
  std::map<std::string, std::vector<ForeignPicture>> undelivered_pictures_;
  std::map<std::string, std::vector<ForeignPicture>> other_pictures_;
  std::map<std::string, SimilarPictures> similar_pictures_;  // By the id of a request of the present batch.
  uint64_t last_number_ = 0;
  std::set<std::string> rejected_study_uids_;
  uint64_t exclusion_time_us_ = 0;
};

}  // namespace twinfer::gateway
