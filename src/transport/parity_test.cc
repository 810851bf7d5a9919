#include "transport/parity.h"

#include <gmock/gmock.h>

#include <random>

namespace twinfer::transport {
namespace {

using ::testing::HasSubstr;
using ::testing::UnorderedElementsAreArray;

constexpr size_t kRecordHeaderBytes = 4;

std::string get_contents(const Message& message) {
  return message.header + std::string(message.payload.begin(), message.payload.end());
}

// Returns the error's message, or "ok".
std::string decode_tag(ParityDecoder& decoder, const ParityTag& tag, size_t payload_bytes = 1) {
  std::string header(kRecordHeaderBytes + sizeof(tag), '\0');
  std::memcpy(&header[kRecordHeaderBytes], &tag, sizeof(tag));
  const auto result = decoder.decode_message({header, Buffer::create_zeroed(payload_bytes)});
  return result.is_ok() ? "ok" : result.get_error().message;
}

TEST(ParityTest, DeliversEachMemberOnceAndWithoutTheLastMessageInAnyOrder) {
  ParityEncoder encoder;
  ParityDecoder decoder(kRecordHeaderBytes);
  for (uint64_t seed = 0; seed <= ParityDecoder::kMaxOpenGroupCount; ++seed) {
    std::mt19937_64 generator(seed);
    std::vector<Message> messages(1 + generator() % (seed % 64 == 0 ? kMaxParityMemberCount : 4));
    std::vector<std::string> expected;
    for (Message& message : messages) {
      message.header.resize(kRecordHeaderBytes);
      message.payload = Buffer(generator() % 200 == 0 ? kMaxParityPayloadBytes : generator() % 20);
      std::ranges::generate(message.header, std::ref(generator));
      std::ranges::generate(message.payload, std::ref(generator));
      expected.push_back(get_contents(message));
      encoder.add_member(message.header, message.payload);
    }
    messages.push_back(encoder.take_parity_message());
    std::ranges::shuffle(messages, generator);

    std::vector<std::string> delivered;
    for (size_t index = 0; index < messages.size(); ++index) {
      const auto decoded = decoder.decode_message(std::move(messages[index]));
      ASSERT_TRUE(decoded.is_ok()) << decoded.get_error().message;
      std::ranges::transform(*decoded, std::back_inserter(delivered), get_contents);
      if (index + 2 >= messages.size()) {
        ASSERT_THAT(delivered, UnorderedElementsAreArray(expected)) << seed;
      }
    }
  }
}

TEST(ParityTest, PassesAMessageWithoutATag) {
  const auto decoded = ParityDecoder(kRecordHeaderBytes).decode_message({"head", Buffer::create_zeroed(1 << 20)});
  ASSERT_EQ(decoded->size(), 1);
  EXPECT_EQ(get_contents(decoded->front()), "head" + std::string(1 << 20, '\0'));
}

TEST(ParityTest, RefusesInconsistentGroups) {
  ParityDecoder decoder(kRecordHeaderBytes);
  EXPECT_THAT(decode_tag(decoder, {.index = kMaxParityMemberCount + 1}), HasSubstr("limit of the index"));
  EXPECT_THAT(decode_tag(decoder, {}, kMaxParityPayloadBytes + 1), HasSubstr("payload size"));
  EXPECT_EQ(decode_tag(decoder, {.group_id = 1, .index = 5}), "ok");
  EXPECT_THAT(decode_tag(decoder, {.group_id = 1, .index = 5}), HasSubstr("repeated"));
  EXPECT_THAT(decode_tag(decoder, {.group_id = 1, .index = 4, .is_parity = 1}), HasSubstr("member count"));
  EXPECT_EQ(decode_tag(decoder, {.group_id = 2, .index = 3, .is_parity = 1}), "ok");
  EXPECT_THAT(decode_tag(decoder, {.group_id = 2, .index = 2, .is_parity = 1}), HasSubstr("repeated"));
  EXPECT_THAT(decode_tag(decoder, {.group_id = 2, .index = 4}), HasSubstr("member count"));
  EXPECT_THAT(decode_tag(decoder, {.group_id = 3, .payload_bytes = 2, .index = 1, .is_parity = 1}),
              HasSubstr("longer than the parity"));
}

TEST(ParityTest, BoundsTheIncompleteGroups) {
  ParityDecoder decoder(kRecordHeaderBytes);
  for (uint32_t group_id = 1; group_id <= ParityDecoder::kMaxOpenGroupCount; ++group_id) {
    ASSERT_EQ(decode_tag(decoder, {.group_id = group_id, .index = 1, .is_parity = 1}), "ok");
  }
  EXPECT_THAT(decode_tag(decoder, {}), HasSubstr("incomplete groups"));
}

}  // namespace
}  // namespace twinfer::transport
