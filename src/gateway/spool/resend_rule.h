// Decides whether a submission is new, an equal resend, or the successor of earlier requests.
//
// | Same key | Same input and instance | Same contents | The submission                               |
// |----------|-------------------------|---------------|----------------------------------------------|
// | yes      | yes, or no instance     | yes           | is that request, or retries it if it failed  |
// | yes      | no instance             | no            | is refused                                   |
// | yes      | any other case          |               | corrects it                                  |
// | no       | yes                     | any           | corrects it: the image has another patient   |
// | no       | no                      | any           | is another scan, if its picture is distinct  |
//
// A retry or a correction is a new request. The old one keeps its outcome, and loses its undelivered report.
//
// Every submission, also an equal one, thus supersedes, holds or is distinct from each other report of its instance. A
// held report is withdrawn once its picture arrives again under another key.
#pragma once

#include "gateway/spool/picture_sketch.h"
#include "gateway/spool/request_rows.h"

namespace twinfer::gateway {

// Unkeyed digests of a ResendIdentity. All are empty if it has no key.
struct ResendKey {
  std::string key_digest;
  std::string instance_digest;
  std::string contents_digest;  // Of the attributes if there is an instance, and otherwise of the submitted bytes.
  uint32_t rendering = 0;
  // Without an instance: the patient that the submission names, if any. A request of another patient is not equal.
  std::optional<wire::ImageIdentifiers> patient;
  bool is_anonymized = false;
  std::string acquisition_time;  // A request that states another one is not equal.
};

// A submission's input under one version.
struct InputSummary {
  std::string digest;  // Empty if the image cannot be decoded for that version.
  PictureSketch sketch;
  std::string preview_digest;  // Empty without an overlay. That also shows the pixels outside the input.
};

// The input digests of one submission, by version id. Inputs are comparable only under one version's preprocessing.
using InputDigests = std::map<std::string, InputSummary>;

// The first 16 bytes of SHA-256.
std::string compute_short_digest(std::initializer_list<Bytes> parts);
ResendKey compute_resend_key(Interface interface, std::string_view model_name, const ResendIdentity& identity,
                             const std::optional<ModelVersionId>& requested_version_id = {}, Bytes contents = {});
// An empty `input` stands for an unknown one.
std::string compute_input_digest(const std::string& instance_digest, std::span<const uint32_t> input);
// Empty for an empty `preview`.
std::string compute_preview_digest(std::string_view preview);
// Calls `create_input` for the sketch, unless `input` is the whole image after a bilinear resize. If the file's
// window saturates most of the picture, the sketch is computed without that window.
Result<InputSummary> summarize_input(const ResendKey& key, const model::Manifest& manifest,
                                     std::span<const uint32_t> input,
                                     const std::function<Result<RingArray>(const model::Manifest&)>& create_input);
// The same for the sketch alone.
Result<PictureSketch> compute_sketch(const model::Manifest& manifest, std::span<const uint32_t> input,
                                     const std::function<Result<RingArray>(const model::Manifest&)>& create_input);
// Whether two acquisition times are equal, or either is empty.
bool are_times_compatible(const std::string& first, const std::string& second);
// `stored`, and the nearest other versions of its image.
std::vector<wire::SpooledRequest> load_lineage(Transaction& transaction, const wire::SpooledRequest& stored);
// The last request with the key of `id` that supersedes it, or `id`.
std::string find_last_version(Transaction& transaction, std::string id);
// Whether both the stored request and the submission have an input under the former's version.
bool are_inputs_known(const wire::SpooledRequest& stored, const InputDigests& input_digests);
PictureRelation compare_pictures(const wire::SpooledRequest& stored, const ResendKey& key,
                                 const InputDigests& input_digests);
// The same, but kNearlyEqual if at least that holds for any version of the image of `stored`, as it does after a
// revert of both the patient and the pixels.
PictureRelation compare_with_all_versions(Transaction& transaction, const wire::SpooledRequest& stored,
                                          const ResendKey& key, const InputDigests& input_digests);

// A copy under a pseudonym corrects no request of a real patient. Whether the submission is anonymised, and `stored`
// has another key and is not known to be anonymised.
bool may_be_anonymized_copy(const wire::SpooledRequest& stored, const ResendKey& key);
// The same, if `stored` is known to be a real patient's. Formats 1 to 3 do not say, so their reports are held.
bool is_anonymized_copy(const wire::SpooledRequest& stored, const ResendKey& key);

// Whether any request has the key or the instance. If not, as usual, the other queries can be skipped.
bool may_be_resend(Transaction& transaction, const ResendKey& key);
// The versions that are missing from `input_digests`, of the requests for the same instance.
std::vector<std::shared_ptr<const model::ModelVersion>> list_missing_versions(Transaction& transaction,
                                                                              const ResendKey& key,
                                                                              const InputDigests& input_digests);

struct ResendMatch {
  std::optional<RequestRecord> equal_request;
  std::map<std::string, Result<wire::SpooledRequest>>
      predecessors;  // By request id. Only the equal request, if there is one.
  // The instance's other requests whose pictures are not distinct. They may be this image under the wrong patient.
  struct SimilarRequest {
    std::string id;
    wire::SpooledRequest stored;
    bool is_withdrawn = false;      // Otherwise its report is held.
    bool has_same_picture = false;  // Otherwise the pictures cannot be compared.
    bool is_nearly_equal = false;   // Its own picture is, and not only that of an earlier version.
  };
  std::vector<SimilarRequest> similar_requests;
};

// Raises an equal request to `priority`, and then gives it `timeout` from now. With `needs_report`, a request is equal
// only if its report is undelivered or delivered. kFailedPrecondition for a refusal.
Result<ResendMatch> match_resend(Transaction& transaction, const ResendKey& key, const InputDigests& input_digests,
                                 Priority priority, Duration timeout, bool needs_report = false,
                                 std::string_view study_instance_uid = {});
// A sender that gets no response sends the image elsewhere, and may then correct or erase it. The first copy must not
// undo that when a paused or busy gateway reaches it. So the result is kUnavailable, and a sender that still waits
// repeats the submission, if check_change_order() fails, or if it is:
// - abandoned, and the spool has another version of its image; or
// - delayed, and another message has brought a version of its image since its receipt.
Status check_submission_order(Transaction& transaction, const ResendKey& key, const InputDigests& input_digests,
                              const ResendMatch& match, const std::optional<Receipt>& receipt,
                              const wire::ImageIdentifiers& image = {});
// Raises `successor` to the priority of each request that it corrects while that is pending or undelivered.
void inherit_priority(Transaction& transaction, const ResendMatch& match, wire::SpooledRequest& successor);
void supersede_requests(Transaction& transaction, ResendMatch match, RequestContents& successor);
// For the equal request of `match`: the sender has confirmed its attributes, which also releases its report,
// unless a rejection note lists the instance.
void confirm_equal_request(Transaction& transaction, const ResendMatch& match, const InputDigests& input_digests,
                           const std::optional<Receipt>& receipt);
// Withdraws or holds the report of a request that gets no successor.
void invalidate_report(Transaction& transaction, const ResendMatch::SimilarRequest& request,
                       const std::optional<Receipt>& receipt);

}  // namespace twinfer::gateway
