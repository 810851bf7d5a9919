// The .twm file: a compiled model with its weights in the clear, which stays with the vendor
// (docs/reference/formats.md).
#pragma once

#include <filesystem>
#include <string>

#include "base/buffer.h"
#include "base/result.h"
#include "model/digest.h"
#include "model/manifest.h"

namespace twinfer::model {

inline constexpr uint32_t kModelFormatVersion = 3;

// The limit for model files and share files.
inline constexpr size_t kMaxModelFileBytes = (size_t{1} << 30) + (size_t{2} << 20);

// Both directions validate the model.
Result<Buffer> serialize_model(const CompiledModel& model);
Result<CompiledModel> parse_model(Bytes file);

// The checksum of the manifest and the parameters, as it ends a file of format 1. Sharings derive from it, so it never
// changes with the format. It can confirm a guess of the weights, so it is as secret as they are.
Digest compute_model_checksum(const CompiledModel& model);

// Replaces `path` atomically. Only the owner can read the file.
Status write_model_file(const std::filesystem::path& path, const CompiledModel& model);
Result<CompiledModel> read_model_file(const std::filesystem::path& path);

// The manifest in the JSON mapping of proto/model.proto.
std::string format_manifest_json(const Manifest& manifest);

}  // namespace twinfer::model
