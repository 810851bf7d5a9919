// The layout that the model formats share (docs/reference/formats.md). Integers are little-endian.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "model/program.h"

namespace twinfer::model {

struct Format {
  std::string_view name;
  std::string_view magic;  // 8 bytes.
  uint32_t version = 1;
  uint32_t min_version = version;  // The oldest one that is read.
};

// The magic, the version, the size of `header`, and `header`.
std::string encode_header(const Format& format, std::string_view header);

struct Container {
  Bytes header;
  Bytes body;
  uint32_t version = 0;
};

Result<Container> parse_container(const Format& format, Bytes file);

// Appends each node's weights and then its bias, and then their high words, if they have any.
void append_parameters(const Parameters& parameters, std::vector<Bytes>& parts);

// The size of a valid program's parameters. With `has_high_weights`, the weights have 64 bits in any program.
size_t get_parameter_bytes(const Program& program, bool has_high_weights);

// The inverse of append_parameters(), for a valid program.
Result<Parameters> parse_parameters(const Program& program, Bytes bytes, bool has_high_weights = false);

Buffer join_parts(std::span<const Bytes> parts);

}  // namespace twinfer::model
