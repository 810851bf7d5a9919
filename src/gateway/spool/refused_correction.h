// What an image that is not accepted does to the requests for its instance. It has no report of its own, but it may
// show that theirs names the wrong patient. The first row that applies decides, under each request's version:
//
// | The image has                                                             | The request's report                  |
// |---------------------------------------------------------------------------|---------------------------------------|
// | Patient Identity Removed, and the request is a real patient's             | stays: see is_anonymized_copy()       |
// | the same key, attributes and rendering, is eligible, and no other input   | stays: the image is a copy            |
// | the same input                                                            | is withdrawn                          |
// | another key and a distinct picture                                        | stays: the image is another scan      |
// | any other case                                                            | is held: the image may be either      |
#pragma once

#include <set>

#include "gateway/spool/resend_rule.h"

namespace twinfer::gateway {

struct ImageInspection {
  std::optional<RingArray> input;  // Whether or not the image is eligible. Absent if it cannot be decoded.
  bool is_ineligible = false;
};

struct RefusedImage {
  ResendKey resend_key;  // With an instance.
  std::optional<Receipt> receipt;
  // Called only for the versions of the requests for the same instance.
  std::function<ImageInspection(const model::Manifest&)> inspect_image;
  InvalidatedRequests* invalidated_requests = nullptr;  // If not null, ids are appended to it.
  wire::ImageIdentifiers identifiers;
};

// `input_digests` has an empty digest for a version without an input. Fails as check_submission_order() does.
// With `is_erased`, a report is held and never withdrawn: the image may be outdated, and leaves no exclusion to show
// that.
Status apply_refused_correction(Transaction& transaction, const RefusedImage& image, const InputDigests& input_digests,
                                const std::set<std::string>& ineligible_version_ids, bool is_erased);

}  // namespace twinfer::gateway
