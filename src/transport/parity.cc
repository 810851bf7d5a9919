#include "transport/parity.h"

#include <bit>
#include <functional>

namespace twinfer::transport {
namespace {

static_assert(sizeof(ParityTag) == 8 && std::endian::native == std::endian::little);

void append_tag(std::string& header, const ParityTag& tag) {
  header.append(reinterpret_cast<const char*>(&tag), sizeof(tag));
}

Error make_tag_error(const ParityTag& tag, std::string_view reason) {
  return make_error(ErrorCode::kProtocolViolation, "message {} of parity group {} {}", tag.index, tag.group_id, reason);
}

}  // namespace

void MessageSum::add_message(std::string_view message_header, Bytes message_payload, const ParityTag& tag) {
  if (payload.empty()) {
    header.resize(message_header.size());
    payload = Buffer::create_zeroed(kMaxParityPayloadBytes);
  }
  std::ranges::transform(message_header, header, header.begin(), std::bit_xor<char>());
  std::transform(message_payload.begin(), message_payload.end(), payload.begin(), payload.begin(),
                 std::bit_xor<uint8_t>());
  max_payload_bytes = std::max(max_payload_bytes, message_payload.size());
  payload_bytes ^= tag.payload_bytes;
}

void ParityEncoder::add_member(std::string& header, Bytes payload) {
  TWINFER_CHECK(payload.size() <= kMaxParityPayloadBytes && member_count_ < kMaxParityMemberCount);
  const ParityTag tag{group_id_, static_cast<uint16_t>(payload.size()), member_count_++, 0};
  sum_.add_message(header, payload, tag);
  append_tag(header, tag);
}

Message ParityEncoder::take_parity_message() {
  MessageSum sum = std::exchange(sum_, {});
  append_tag(sum.header, {group_id_++, sum.payload_bytes, std::exchange(member_count_, 0), 1});
  return {std::move(sum.header), Buffer::copy_from(Bytes(sum.payload).first(sum.max_payload_bytes))};
}

Result<std::vector<Message>> ParityDecoder::decode_message(Message message) {
  std::vector<Message> messages;
  if (message.header.size() != header_bytes_ + sizeof(ParityTag)) {
    messages.push_back(std::move(message));
    return messages;
  }
  ParityTag tag;
  std::memcpy(&tag, &message.header[header_bytes_], sizeof(tag));
  message.header.resize(header_bytes_);
  if (tag.index > kMaxParityMemberCount || message.payload.size() > kMaxParityPayloadBytes) {
    return make_tag_error(tag, "exceeds the limit of the index or the payload size");
  }
  Group& group = groups_[tag.group_id];
  if (groups_.size() > kMaxOpenGroupCount) {
    return make_tag_error(tag, "exceeds the limit of incomplete groups");
  }
  const uint32_t bit = uint32_t{1} << tag.index;
  if ((group.received_mask & bit) != 0 || (tag.is_parity != 0 && group.complete_mask != 0)) {
    return make_tag_error(tag, "is repeated");
  }
  group.received_mask |= bit;
  group.complete_mask |= tag.is_parity != 0 ? 2 * bit - 1 : 0;
  if (group.complete_mask != 0 && group.received_mask > group.complete_mask) {
    return make_tag_error(tag, "contradicts the group's member count");
  }

  MessageSum& sum = group.sum;
  if (!group.has_restored_member) {
    sum.add_message(message.header, message.payload, tag);
    if (tag.is_parity == 0) {
      messages.push_back(std::move(message));
    }
  }
  if (group.received_mask == group.complete_mask) {
    groups_.erase(tag.group_id);
  } else if (std::has_single_bit(group.complete_mask & ~group.received_mask)) {
    if (sum.payload_bytes > sum.max_payload_bytes) {
      return make_tag_error(tag, "restores a payload that is longer than the parity");
    }
    group.has_restored_member = true;
    messages.push_back({sum.header, Buffer::copy_from(Bytes(sum.payload).first(sum.payload_bytes))});
    sum = {};
  }
  return messages;
}

}  // namespace twinfer::transport
