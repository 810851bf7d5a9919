#include "model/model_file.h"

#include <google/protobuf/util/json_util.h>

#include "base/file.h"
#include "model/container.h"
#include "model/manifest_codec.h"
#include "model/version.h"

namespace twinfer::model {
namespace {

constexpr Format kModelFormat{"compiled model (.twm)", "TWINMODL", kModelFormatVersion, 1};
constexpr Format kFirstModelFormat{kModelFormat.name, kModelFormat.magic, 1};

std::string encode_model_header(const CompiledModel& model) {
  wire::ModelFile message;
  *message.mutable_manifest() = encode_manifest(model.manifest);
  message.mutable_validation()->set_calibration_image_count(model.validation.calibration_image_count);
  message.mutable_validation()->set_expected_score_image_count(model.validation.expected_score_image_count);
  if (const std::optional<Digest>& digest = model.validation.canary_digest) {
    message.mutable_validation()->set_canary_digest(digest->data(), digest->size());
  }
  return encode_header(kModelFormat, message.SerializeAsString());
}

std::vector<Bytes> list_parts(const std::string& header, const Parameters& parameters) {
  std::vector<Bytes> parts = {view_as_bytes(header)};
  append_parameters(parameters, parts);
  return parts;
}

}  // namespace

Result<Buffer> serialize_model(const CompiledModel& model) {
  // Validates the manifest, and refuses one that is too large to publish.
  TWINFER_RETURN_IF_ERROR(create_version(model.manifest, {}));
  TWINFER_RETURN_IF_ERROR(validate_parameters(model.manifest.program, model.parameters));
  const std::string header = encode_model_header(model);
  std::vector<Bytes> parts = list_parts(header, model.parameters);
  const Digest checksum = compute_digest(parts);
  parts.emplace_back(checksum);
  return join_parts(parts);
}

Result<CompiledModel> parse_model(Bytes file) {
  TWINFER_ASSIGN_OR_RETURN(const Container container, parse_container(kModelFormat, file));
  if (container.body.size() < sizeof(Digest) ||
      !std::ranges::equal(compute_digest({file.first(file.size() - sizeof(Digest))}), file.last(sizeof(Digest)))) {
    return make_error(ErrorCode::kDataLoss, "the compiled model is truncated or corrupt: its checksum does not match");
  }
  wire::ModelFile message;
  TWINFER_RETURN_IF_ERROR(container.version == kFirstModelFormat.version
                              ? parse_strictly(container.header, *message.mutable_manifest())
                              : parse_strictly(container.header, message));
  CompiledModel model{.validation = {message.validation().calibration_image_count(),
                                     message.validation().expected_score_image_count(),
                                     parse_digest(message.validation().canary_digest())}};
  TWINFER_ASSIGN_OR_RETURN(model.manifest, decode_manifest(message.manifest()));
  const Bytes parameter_bytes = container.body.first(container.body.size() - sizeof(Digest));
  TWINFER_ASSIGN_OR_RETURN(model.parameters, parse_parameters(model.manifest.program, parameter_bytes));
  return model;
}

Digest compute_model_checksum(const CompiledModel& model) {
  const std::string header = encode_header(kFirstModelFormat, encode_manifest(model.manifest).SerializeAsString());
  return compute_digest(list_parts(header, model.parameters));
}

Status write_model_file(const std::filesystem::path& path, const CompiledModel& model) {
  TWINFER_ASSIGN_OR_RETURN(const Buffer file, serialize_model(model));
  return write_file_durably(path, view_as_text(file));
}

Result<CompiledModel> read_model_file(const std::filesystem::path& path) {
  TWINFER_ASSIGN_OR_RETURN(const std::string file, read_file(path, kMaxModelFileBytes));
  Result<CompiledModel> model = parse_model(view_as_bytes(file));
  if (!model.is_ok()) {
    return add_context(model.get_error(), path.string());
  }
  return model;
}

std::string format_manifest_json(const Manifest& manifest) {
  google::protobuf::util::JsonPrintOptions options;
  options.always_print_primitive_fields = true;
  options.preserve_proto_field_names = true;
  std::string json;
  TWINFER_CHECK(google::protobuf::util::MessageToJsonString(encode_manifest(manifest), &json, options).ok());
  return json;
}

}  // namespace twinfer::model
