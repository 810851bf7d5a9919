#include "gateway/reconciliation/resend_key.h"

namespace twinfer::gateway {

using model::view_as_bytes;

// Format 1 stored the same digests of keys and of submitted bytes, so its requests are still found.
ResendKey compute_resend_key(Interface interface, std::string_view model_name, const ResendIdentity& identity,
                             const std::optional<ModelVersionId>& requested_version_id, Bytes contents) {
  if (identity.key.empty()) {
    return {};
  }
  const std::string scope = fmt::format("{}:{}:{}:", int(interface), model_name.size(), model_name);
  ResendKey key = {compute_short_digest({view_as_bytes(scope), view_as_bytes(identity.key)})};
  if (identity.instance.empty()) {
    key.contents_digest = compute_short_digest({requested_version_id.value_or(ModelVersionId()).bytes, contents});
  } else {
    key.instance_digest =
        compute_short_digest({view_as_bytes("instance:"), view_as_bytes(scope), view_as_bytes(identity.instance)});
    key.contents_digest = compute_short_digest({view_as_bytes(identity.attributes)});
    key.rendering = identity.rendering;
    key.order_digest = compute_short_digest({view_as_bytes(identity.order_attributes)});
  }
  return key;
}

std::string compute_instance_digest(std::string_view model_name, const std::string& sop_instance_uid) {
  return compute_resend_key(Interface::kDicom, model_name, {sop_instance_uid, sop_instance_uid}).instance_digest;
}

std::string compute_input_digest(const std::string& instance_digest, std::span<const uint32_t> input) {
  if (instance_digest.empty()) {
    return "";
  }
  return compute_short_digest(
      {view_as_bytes(instance_digest), {reinterpret_cast<const uint8_t*>(input.data()), input.size_bytes()}});
}

std::string compute_preview_digest(std::string_view preview) {
  return preview.empty() ? "" : compute_short_digest({view_as_bytes(preview)});
}

}  // namespace twinfer::gateway
