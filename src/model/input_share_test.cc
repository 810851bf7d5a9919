#include "model/input_share.h"

#include <gmock/gmock.h>

namespace twinfer::model {
namespace {

// Clients and servers of different releases must agree. The first block is AES-128 of zero under the zero key.
TEST(InputShareTest, SeedExpandsToTheAesCounterStream) {
  const RingArray share = expand_input_share(Seed(), 3);
  EXPECT_THAT(std::vector(share.begin(), share.end()), ::testing::ElementsAre(0xd44be966, 0x3b2c8aef, 0x59fa4c88));
}

}  // namespace
}  // namespace twinfer::model
