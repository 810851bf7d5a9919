#include "server/fair_queue.h"

#include <gmock/gmock.h>

namespace twinfer::server {
namespace {

using ::testing::ElementsAre;

TEST(FairQueueTest, HospitalsAlternateAndKeepTheirOrder) {
  FairQueue queue;
  queue.push_attempt("busy", 0, AttemptId{{1}});
  queue.push_attempt("quiet", 1, AttemptId{{2}});
  for (uint8_t id = 3; id <= 6; ++id) {
    queue.push_attempt("busy", 1, AttemptId{{id}});
  }
  std::vector<int> order;
  while (const auto id = queue.pop_attempt([](AttemptId) { return true; })) {
    order.push_back(id->bytes[0]);
  }
  EXPECT_THAT(order, ElementsAre(1, 2, 3, 4, 5, 6));
}

}  // namespace
}  // namespace twinfer::server
