#include "server/fair_queue.h"

#include <gmock/gmock.h>

namespace twinfer::server {
namespace {

using ::testing::ElementsAre;

// The first bytes of the ids, in the order of admission. Ids below `first_timely_id` are overdue.
std::vector<int> pop_all_attempts(FairQueue& queue, int first_timely_id) {
  std::vector<int> order;
  while (const auto id =
             queue.pop_attempt([](AttemptId) { return true; },
                               [&](AttemptId attempt_id) { return attempt_id.bytes[0] < first_timely_id; })) {
    order.push_back(id->bytes[0]);
  }
  return order;
}

FairQueue create_queue() {
  FairQueue queue;
  queue.push_attempt("busy", 0, AttemptId{{1}});
  queue.push_attempt("quiet", 1, AttemptId{{2}});
  for (uint8_t id = 3; id <= 6; ++id) {
    queue.push_attempt("busy", 1, AttemptId{{id}});
  }
  return queue;
}

TEST(FairQueueTest, HospitalsAlternateAndKeepTheirOrder) {
  FairQueue queue = create_queue();
  EXPECT_THAT(pop_all_attempts(queue, 0), ElementsAre(1, 2, 3, 4, 5, 6));
}

TEST(FairQueueTest, TimelyAttemptsOvertakeOverdueOnesOfTheirHospitalAndRank) {
  FairQueue queue = create_queue();
  EXPECT_THAT(pop_all_attempts(queue, 5), ElementsAre(1, 2, 6, 5, 3, 4));
}

}  // namespace
}  // namespace twinfer::server
