#include "model/container.h"

#include <bit>

#include "model/digest.h"
#include "model/version.h"

namespace twinfer::model {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr size_t kMagicBytes = 8;
constexpr size_t kPrefixBytes = 16;

Bytes view_words(std::span<const uint32_t> words) {
  return {reinterpret_cast<const uint8_t*>(words.data()), words.size_bytes()};
}

RingArray take_words(Bytes& bytes, size_t word_count) {
  RingArray words(word_count);
  std::copy_n(bytes.begin(), word_count * sizeof(uint32_t), reinterpret_cast<uint8_t*>(words.data()));
  bytes = bytes.subspan(word_count * sizeof(uint32_t));
  return words;
}

}  // namespace

std::string encode_header(const Format& format, std::string_view header) {
  const std::array<uint32_t, 2> fields = {format.version, static_cast<uint32_t>(header.size())};
  return std::string(format.magic).append(view_as_text(view_words(fields))).append(header);
}

Result<Container> parse_container(const Format& format, Bytes file) {
  if (file.size() < kPrefixBytes || !view_as_text(file).starts_with(format.magic)) {
    return make_error(ErrorCode::kInvalidArgument, "not a {}: it does not begin with '{}'", format.name, format.magic);
  }
  Bytes rest = file.subspan(kMagicBytes);
  const RingArray fields = take_words(rest, 2);
  const uint32_t version = fields[0];
  const uint32_t header_size = fields[1];
  if (version < format.min_version || version > format.version) {
    return make_error(ErrorCode::kFailedPrecondition, "the {} has format version {}, expected {}{}", format.name,
                      version, format.min_version < format.version ? fmt::format("{} to ", format.min_version) : "",
                      format.version);
  }
  if (header_size > kMaxDescriptionBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the {} has a header of {} bytes, above the limit of {}",
                      format.name, header_size, kMaxDescriptionBytes);
  }
  if (header_size > rest.size()) {
    return make_error(ErrorCode::kDataLoss, "the {} is truncated", format.name);
  }
  return Container{rest.first(header_size), rest.subspan(header_size), version};
}

void append_parameters(const Parameters& parameters, std::vector<Bytes>& parts) {
  for (const NodeParameters& node : parameters) {
    parts.insert(parts.end(), {view_words(node.weights), view_words(node.bias)});
    if (!node.high_weights.empty() || !node.high_bias.empty()) {
      parts.insert(parts.end(), {view_words(node.high_weights), view_words(node.high_bias)});
    }
  }
}

size_t get_parameter_bytes(const Program& program, bool has_high_weights) {
  size_t byte_count = 0;
  for (TensorIndex index = 0; index < program.nodes.size(); ++index) {
    byte_count += get_weight_count(program, index) * (has_high_weights ? 8 : program.word_bits / 8) +
                  get_bias_count(program, index) * (program.word_bits / 8);
  }
  return byte_count;
}

Result<Parameters> parse_parameters(const Program& program, Bytes bytes, bool has_high_weights) {
  has_high_weights = has_high_weights || program.word_bits == 64;
  const size_t expected_size = get_parameter_bytes(program, has_high_weights);
  if (bytes.size() != expected_size) {
    return make_error(ErrorCode::kDataLoss, "the parameters have {} bytes, expected {}", bytes.size(), expected_size);
  }
  Parameters parameters(program.nodes.size());
  for (TensorIndex index = 0; index < program.nodes.size(); ++index) {
    parameters[index].weights = take_words(bytes, get_weight_count(program, index));
    parameters[index].bias = take_words(bytes, get_bias_count(program, index));
    if (has_high_weights) {
      parameters[index].high_weights = take_words(bytes, parameters[index].weights.size());
    }
    if (program.word_bits == 64) {
      parameters[index].high_bias = take_words(bytes, parameters[index].bias.size());
    }
  }
  return parameters;
}

Buffer join_parts(std::span<const Bytes> parts) {
  size_t byte_count = 0;
  for (const Bytes part : parts) {
    byte_count += part.size();
  }
  Buffer joined(byte_count);
  uint8_t* destination = joined.data();
  for (const Bytes part : parts) {
    destination = std::ranges::copy(part, destination).out;
  }
  return joined;
}

}  // namespace twinfer::model
