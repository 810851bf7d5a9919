#include "server/output_mask.h"

#include <gmock/gmock.h>

#include <set>

namespace twinfer::server {
namespace {

constexpr uint32_t kElementCount = 100;
constexpr unsigned kNarrowRingBits = 13;

// Two outputs of kElementCount elements, with kNarrowRingBits and 32 bits.
std::vector<uint32_t> mask_zeros(uint8_t key_byte, uint8_t bundle_byte, Party party) {
  model::Program program;
  program.nodes.emplace_back().shape = {1, 1, kElementCount};
  program.outputs = {{.tensor = 0, .ring_bits = kNarrowRingBits}, {.tensor = 0, .ring_bits = 32}};
  BundleId bundle_id;
  bundle_id.bytes[0] = bundle_byte;
  std::vector<uint32_t> share(size_t{2} * kElementCount);
  mask_output_share(program, Seed{{key_byte}}, bundle_id, party, share);
  return share;
}

TEST(OutputMaskTest, KeepsTheSumAndSetsNoBitAboveTheRing) {
  const std::vector<uint32_t> leader = mask_zeros(1, 1, Party::kLeader);
  const std::vector<uint32_t> follower = mask_zeros(1, 1, Party::kFollower);
  for (size_t index = 0; index < kElementCount; ++index) {
    EXPECT_EQ((leader[index] | follower[index]) >> kNarrowRingBits, 0);
    EXPECT_EQ((leader[index] + follower[index]) % (1U << kNarrowRingBits), 0);
    EXPECT_EQ(leader[kElementCount + index] + follower[kElementCount + index], 0);
  }
}

TEST(OutputMaskTest, IsFreshForEachKeyBundleAndElement) {
  std::set<uint32_t> masks;
  for (const auto& share :
       {mask_zeros(1, 1, Party::kLeader), mask_zeros(2, 1, Party::kLeader), mask_zeros(1, 2, Party::kLeader)}) {
    masks.insert(share.begin() + kElementCount, share.end());
  }
  EXPECT_EQ(masks.size(), 3 * kElementCount);
}

}  // namespace
}  // namespace twinfer::server
