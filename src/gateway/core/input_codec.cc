#include "gateway/core/input_codec.h"

#include <bit>

#include "ring/bit_packing.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kChecksumBytes = sizeof(model::Digest);

struct InputLayout {
  explicit InputLayout(const model::Manifest& manifest)
      : element_count(model::get_input_shape(manifest).get_element_count()),
        block_count((element_count + ring::kBlockElementCount - 1) / ring::kBlockElementCount) {
    const auto& range = std::get<model::Input>(manifest.program.nodes[0].operation);
    minimum = static_cast<uint32_t>(range.minimum);
    bit_count = std::bit_width((static_cast<uint32_t>(range.maximum) - minimum) | 1);
  }

  size_t get_encoded_size() const { return kChecksumBytes + block_count * bit_count * ring::kBlockBytesPerBit; }

  size_t element_count;
  size_t block_count;
  uint32_t minimum;
  unsigned bit_count;
};

model::Digest compute_checksum(const RequestRecord& record, Bytes packed) {
  return model::compute_digest({record.id.bytes, record.version->id.bytes, packed});
}

}  // namespace

Buffer encode_input(const RequestRecord& record, std::span<const uint32_t> input) {
  const InputLayout layout(record.version->manifest);
  TWINFER_CHECK(input.size() == layout.element_count);
  RingArray offsets = RingArray::create_zeroed(layout.block_count * ring::kBlockElementCount);
  std::ranges::transform(input, offsets.begin(), [&](uint32_t value) { return value - layout.minimum; });
  Buffer encoded(layout.get_encoded_size());
  const MutableBytes packed = MutableBytes(encoded).subspan(kChecksumBytes);
  ring::pack_bits(offsets, layout.bit_count, packed);
  std::ranges::copy(compute_checksum(record, packed), encoded.begin());
  return encoded;
}

Result<RingArray> decode_input(const RequestRecord& record, Bytes encoded) {
  const InputLayout layout(record.version->manifest);
  if (encoded.size() != layout.get_encoded_size() ||
      !std::ranges::equal(compute_checksum(record, encoded.subspan(kChecksumBytes)), encoded.first(kChecksumBytes))) {
    return make_error(ErrorCode::kDataLoss, "the stored input is damaged; submit the scan again");
  }
  RingArray offsets(layout.block_count * ring::kBlockElementCount);
  ring::unpack_bits(encoded.subspan(kChecksumBytes), layout.bit_count, offsets);
  RingArray input(layout.element_count);
  std::transform(offsets.begin(), offsets.begin() + input.size(), input.begin(),
                 [&](uint32_t offset) { return offset + layout.minimum; });
  return input;
}

std::string compute_short_digest(std::initializer_list<Bytes> parts) {
  constexpr size_t kShortDigestBytes = 16;
  return std::string(model::view_as_text(model::compute_digest(parts)).substr(0, kShortDigestBytes));
}

std::string compute_input_checksum(std::span<const uint32_t> input) {
  return compute_short_digest({Bytes(reinterpret_cast<const uint8_t*>(input.data()), input.size_bytes())});
}

}  // namespace twinfer::gateway
