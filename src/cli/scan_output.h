// What `infer`, `load` and `reference` have in common: loading a scan and printing its result.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>

#include "base/buffer.h"
#include "base/result.h"
#include "imaging/decoder_pool.h"
#include "model/manifest.h"

namespace twinfer::cli {

// Decodes and preprocesses an image file into the model's integer input.
Result<RingArray> load_scan(imaging::DecoderPool& decoders, const std::filesystem::path& path,
                            const model::Manifest& manifest);

// The keys `scan`, `status` ("succeeded"), `logits_fixed_point`, `logits` and `scores`.
nlohmann::ordered_json describe_success(const std::string& scan, const model::Manifest& manifest,
                                        std::span<const int64_t> logits_fixed_point);

// The keys `scan`, `status` ("refused" or "failed") and `error`.
nlohmann::ordered_json describe_failure(const std::string& scan, const Error& error, bool is_refused = false);

// One line of JSON, without a newline. Invalid UTF-8, as in some file names, becomes U+FFFD.
std::string format_json_line(const nlohmann::ordered_json& value);

// Prints a result of describe_*() to stdout as one line. The text form also shows `latency_s` if present.
void print_scan_result(const nlohmann::ordered_json& result, bool prints_json);

// Prints a flat object as one line of JSON, or as one line per key.
void print_fields(const nlohmann::ordered_json& fields, bool prints_json);

}  // namespace twinfer::cli
