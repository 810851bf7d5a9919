#include "model/version.h"

#include "model/container.h"
#include "model/manifest_codec.h"
#include "model/miscompiled_maps.h"

namespace twinfer::model {
namespace {

constexpr Format kDescriptionFormat{"version description", "TWINVERS", 3, 1};

// The oldest format that can hold `manifest`. So a model of an earlier release keeps its version id.
Format select_description_format(const Manifest& manifest) {
  if (std::ranges::any_of(manifest.outputs, &OutputDescription::is_activated_by_servers)) {
    return kDescriptionFormat;
  }
  const imaging::Preprocessing& preprocessing = manifest.preprocessing;
  const bool needs_second_version =
      manifest.program.word_bits == 64 || preprocessing.is_floating_point() || preprocessing.is_transposed ||
      preprocessing.truncates_levels || preprocessing.resize_mode > imaging::ResizeMode::kPad ||
      preprocessing.resize_filter > imaging::ResizeFilter::kOpenCvNearest ||
      preprocessing.equalization > imaging::Equalization::kClahe ||
      std::ranges::any_of(manifest.outputs,
                          [](const OutputDescription& output) { return !output.map_floors.empty() || output.is_mask; });
  return {kDescriptionFormat.name, kDescriptionFormat.magic, needs_second_version ? 2U : 1U};
}

ModelVersionId compute_version_id(std::string_view description) {
  const Digest digest = compute_digest({view_as_bytes(description)});
  ModelVersionId id;
  std::copy_n(digest.begin(), id.bytes.size(), id.bytes.begin());
  return id;
}

Status check_version_id(std::string_view description, ModelVersionId expected_id) {
  if (const ModelVersionId id = compute_version_id(description); id != expected_id) {
    return make_error(ErrorCode::kInvalidArgument, "the description belongs to version {}, expected {}", id.to_hex(),
                      expected_id.to_hex());
  }
  return {};
}

Result<std::shared_ptr<const ModelVersion>> decode_version(std::string description, bool is_program_opaque) {
  if (description.size() > kMaxDescriptionBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the version description has {} bytes, above the limit of {}",
                      description.size(), kMaxDescriptionBytes);
  }
  TWINFER_ASSIGN_OR_RETURN(const Container container, parse_container(kDescriptionFormat, view_as_bytes(description)));
  wire::VersionDescription message;
  TWINFER_RETURN_IF_ERROR(parse_message(container.header, message));
  const bool withholds_maps = has_miscompiled_map(message.manifest());  // Needs the whole program.
  // Every release knows the operations of release 0.1.0, and check_ambiguous_windows() needs them.
  if (is_program_opaque && message.manifest().input().encoding() != static_cast<uint32_t>(InputEncoding::kOnnxValues)) {
    TWINFER_RETURN_IF_ERROR(reduce_program_to_interface(*message.mutable_manifest()));
  }
  TWINFER_RETURN_IF_ERROR(refuse_unknown_fields(message));
  const auto has_digest_size = [](const std::string& digest) { return digest.size() == sizeof(Digest); };
  if (!container.body.empty() || message.share_digests_size() != 2 ||
      !std::ranges::all_of(message.share_digests(), has_digest_size)) {
    return make_error(ErrorCode::kInvalidArgument, "the version description does not end with two 32-byte digests");
  }
  ModelVersion version;
  TWINFER_ASSIGN_OR_RETURN(version.manifest, decode_manifest(message.manifest()));
  version.manifest.withholds_maps = withholds_maps;
  for (int party = 0; party < 2; ++party) {
    std::ranges::copy(message.share_digests(party), version.share_digests[party].begin());
  }
  version.id = compute_version_id(description);
  version.description = std::move(description);
  return std::make_shared<const ModelVersion>(std::move(version));
}

}  // namespace

Result<std::shared_ptr<const ModelVersion>> create_version(const Manifest& manifest,
                                                           const std::array<Digest, 2>& share_digests) {
  TWINFER_RETURN_IF_ERROR(validate_manifest(manifest));
  wire::VersionDescription message;
  *message.mutable_manifest() = encode_manifest(manifest);
  for (const Digest& digest : share_digests) {
    message.add_share_digests(digest.data(), digest.size());
  }
  return parse_version(encode_header(select_description_format(manifest), message.SerializeAsString()));
}

Result<std::shared_ptr<const ModelVersion>> parse_version(std::string description) {
  return decode_version(std::move(description), /*is_program_opaque=*/false);
}

Result<std::shared_ptr<const ModelVersion>> parse_version(std::string description, ModelVersionId expected_id) {
  TWINFER_RETURN_IF_ERROR(check_version_id(description, expected_id));
  return parse_version(std::move(description));
}

Result<std::shared_ptr<const ModelVersion>> parse_version_for_client(std::string description,
                                                                     ModelVersionId expected_id) {
  TWINFER_RETURN_IF_ERROR(check_version_id(description, expected_id));
  return decode_version(std::move(description), /*is_program_opaque=*/true);
}

}  // namespace twinfer::model
