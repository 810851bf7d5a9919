// The digests by which a submission is compared with stored requests. All are unkeyed.
#pragma once

#include <span>

#include "gateway/core/input_codec.h"
#include "spool.pb.h"

namespace twinfer::gateway {

// Of a ResendIdentity. All digests are empty if it has no key.
struct ResendKey {
  std::string key_digest;
  std::string instance_digest;
  std::string contents_digest;  // Of the attributes if there is an instance, and otherwise of the submitted bytes.
  uint32_t rendering = 0;
  // Without an instance: the patient that the submission names, if any. A request of another patient is not equal.
  std::optional<wire::ImageIdentifiers> patient;
  // With an instance. It is no part of `contents_digest`, so that a request of an earlier format can still be equal.
  std::string order_digest;
};

ResendKey compute_resend_key(Interface interface, std::string_view model_name, const ResendIdentity& identity,
                             const std::optional<ModelVersionId>& requested_version_id = {}, Bytes contents = {});
// ResendKey::instance_digest for a DICOM image with this SOP instance UID.
std::string compute_instance_digest(std::string_view model_name, const std::string& sop_instance_uid);
// An empty `input` stands for an unknown one.
std::string compute_input_digest(const std::string& instance_digest, std::span<const uint32_t> input);
// Empty for an empty `preview`.
std::string compute_preview_digest(std::string_view preview);

}  // namespace twinfer::gateway
