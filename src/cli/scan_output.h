// What `infer`, `load` and `reference` have in common: loading a scan and printing its result.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>

#include "base/buffer.h"
#include "base/result.h"
#include "cli/field_output.h"
#include "imaging/decoder_pool.h"
#include "model/manifest.h"

namespace twinfer::cli {

// Decodes and preprocesses an image file into the model's integer input.
Result<RingArray> load_scan(imaging::DecoderPool& decoders, const std::filesystem::path& path,
                            const model::Manifest& manifest, const imaging::SiteFilter& filter = {});

// The keys `scan` and `status` ("succeeded"), and those of model::describe_result().
nlohmann::ordered_json describe_success(const std::string& scan, const model::Manifest& manifest,
                                        std::span<const int64_t> logits_fixed_point, bool is_out_of_range);

// The keys `scan`, `status` ("refused" or "failed") and `error`.
nlohmann::ordered_json describe_failure(const std::string& scan, const Error& error, bool is_refused = false);

// Prints a result of describe_*() to stdout as one line. The text form also shows `latency_s` if present.
void print_scan_result(const nlohmann::ordered_json& result, bool prints_json);

}  // namespace twinfer::cli
