// The stored form of a model's input: a checksum, then each element minus the input's minimum, in as few bits as its
// range needs.
#pragma once

#include "base/buffer.h"
#include "gateway/core/request.h"

namespace twinfer::gateway {

// `input` comes from model::quantize_pixels() or model::quantize_onnx_tensor() for the record's version.
Buffer encode_input(const RequestRecord& record, std::span<const uint32_t> input);

// kDataLoss if `encoded` is damaged or belongs to another request.
Result<RingArray> decode_input(const RequestRecord& record, Bytes encoded);

// The first 16 bytes of SHA-256.
std::string compute_short_digest(std::initializer_list<Bytes> parts);
// Outlives the input, so that a client can prove that it holds the scan of a result.
std::string compute_input_checksum(std::span<const uint32_t> input);

}  // namespace twinfer::gateway
