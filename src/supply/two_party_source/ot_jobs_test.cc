#include <gmock/gmock.h>

#include <set>

#include "base/testing/failed_check.h"
#include "base/testing/seeded_random.h"
#include "ot/testing/parameters.h"
#include "ot/testing/recorded_pads.h"
#include "pipeline/testing/job_runner.h"
#include "supply/two_party_source/pad_job.h"

namespace twinfer::supply {
namespace {

using ot::testing::RecordedPads;
using pipeline::JobTask;
using pipeline::testing::MessageHook;
using pipeline::testing::run_job_pair;
using protocol::ByRole;
using protocol::get_other_role;
using protocol::kRoles;
using protocol::Role;
using ::testing::HasSubstr;
using twinfer::testing::SeededRandom;

const ot::Parameters& kParameters = ot::testing::get_test_parameters();

using SharedBases = ByRole<std::shared_ptr<OtBases>>;

// Indexed by party, which is also the role.
struct BootstrapPair {
  explicit BootstrapPair(RandomSource& random, const ot::Parameters& parameters = kParameters)
      : jobs{OtBootstrapJob(parameters, Party::kLeader, random), OtBootstrapJob(parameters, Party::kFollower, random)} {
  }

  ByRole<Status> run_jobs(uint64_t order_seed = 0, const MessageHook& on_message = nullptr) {
    return run_job_pair({&jobs[0], &jobs[1]}, order_seed, on_message);
  }

  std::array<OtBootstrapJob, 2> jobs;
};

struct PadPair {
  // `bases` is indexed by role.
  PadPair(const SharedBases& bases, ByRole<size_t> batch_counts, RandomSource& random)
      : plan(std::make_shared<PadPlan>(*bases[0]->sender.parameters, batch_counts)),
        directions{RecordedPads(batch_counts[0]), RecordedPads(batch_counts[1])},
        jobs{
            PadJob(plan, bases[0], 0, {directions[0].store_sender_batch, directions[1].store_receiver_batch}, random),
            PadJob(plan, bases[1], 1, {directions[1].store_sender_batch, directions[0].store_receiver_batch}, random)} {
  }

  ByRole<Status> run_jobs(uint64_t order_seed = 0, const MessageHook& on_message = nullptr) {
    return run_job_pair({&jobs[0], &jobs[1]}, order_seed, on_message);
  }

  std::shared_ptr<const PadPlan> plan;
  ByRole<RecordedPads> directions;  // By the sender's role.
  ByRole<PadJob> jobs;
};

bool have_succeeded(const ByRole<Status>& statuses) { return statuses[0].is_ok() && statuses[1].is_ok(); }

SharedBases create_bases(RandomSource& random, uint64_t order_seed = 0,
                         const ot::Parameters& parameters = kParameters) {
  BootstrapPair pair(random, parameters);
  TWINFER_CHECK(have_succeeded(pair.run_jobs(order_seed)));
  return {std::make_shared<OtBases>(pair.jobs[0].take_bases()), std::make_shared<OtBases>(pair.jobs[1].take_bases())};
}

const std::string& get_stage_name(const pipeline::Job& job, const JobTask& task) {
  return job.get_description().stage_names[task.stage_index];
}

TEST(OtJobsTest, BundlesHaveValidAndDistinctOtsInAnyTaskOrderAndWithSwappedRoles) {
  std::set<ot::BatchWords> seen;
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SeededRandom random(seed);
    SharedBases bases = create_bases(random, seed);
    for (const ByRole<size_t> batch_counts : {ByRole<size_t>{300, 1}, {0, 124}, {125, 28}, {29, 249}}) {
      PadPair pair(bases, batch_counts, random);
      ASSERT_TRUE(have_succeeded(pair.run_jobs(seed)));
      for (const RecordedPads& direction : pair.directions) {
        EXPECT_EQ(direction.count_invalid_ots(), 0U);
        EXPECT_TRUE(direction.insert_batches(seen));
      }
      std::swap(bases[0], bases[1]);
    }
  }
}

TEST(OtJobsTest, EveryPublishedSetGivesValidOts) {
  for (const ot::Parameters& parameters : ot::list_published_parameters()) {
    SeededRandom random(1);
    PadPair pair(create_bases(random, 1, parameters), {200, 1}, random);
    ASSERT_TRUE(have_succeeded(pair.run_jobs(1)));
    EXPECT_EQ(pair.directions[0].count_invalid_ots() + pair.directions[1].count_invalid_ots(), 0U);
  }
}

TEST(OtJobsTest, AResNet18BundleHasSmallFramesAndTheDocumentedCost) {
  const ot::Parameters& parameters = ot::get_ferret_b12_parameters();
  const PadPlan plan(parameters, {124000, 124000});
  const pipeline::JobDescription bootstrap = describe_ot_bootstrap_job(parameters);
  EXPECT_NEAR(count_message_bytes(plan.description)[0], 2.84e6, 0.05e6);
  EXPECT_NEAR(count_message_bytes(bootstrap)[0], 36.95e6, 0.05e6);
  EXPECT_NEAR(get_ot_bases_bytes(parameters), 148.9e6, 0.05e6);
  for (const pipeline::JobDescription* description : {&plan.description, &bootstrap}) {
    for (const JobTask& task : description->tasks) {
      EXPECT_LE(std::max(task.message_bytes[0], task.message_bytes[1]), 256U << 10);
    }
  }
}

TEST(OtJobsTest, EitherNonceChangesBothContexts) {
  std::set<uint64_t> contexts;
  for (const auto& [leader_seed, follower_seed] : {std::pair{1, 2}, {3, 2}, {1, 4}, {1, 1}}) {
    SeededRandom leader_random(leader_seed);
    SeededRandom follower_random(follower_seed);
    OtBootstrapJob leader(kParameters, Party::kLeader, leader_random);
    OtBootstrapJob follower(kParameters, Party::kFollower, follower_random);
    ASSERT_TRUE(have_succeeded(run_job_pair({&leader, &follower})));
    const OtBases bases = leader.take_bases();
    for (const ot::Context& context : {bases.sender.context, bases.receiver.context}) {
      EXPECT_TRUE(contexts.insert(context.digest[0].low).second);
    }
  }
}

// Replaces one message of `deviating_role` by random bytes.
MessageHook create_corruption(const pipeline::Job& job, Role deviating_role, std::string stage_name,
                              uint32_t unit_index) {
  return [&job, deviating_role, stage_name, unit_index](Role sender, const JobTask& task, MutableBytes message) {
    if (sender == deviating_role && get_stage_name(job, task) == stage_name && task.unit_index == unit_index) {
      SeededRandom(unit_index).fill_bytes(message);
    }
  };
}

// The role that detects the change counts a failed check. Its partner gets no acknowledgement and counts nothing.
void expect_failed_check(const ByRole<Status>& statuses, const ByRole<const OtJob*>& jobs, Role detecting_role) {
  ASSERT_FALSE(statuses[detecting_role].is_ok());
  EXPECT_EQ(statuses[detecting_role].get_error().code, ErrorCode::kProtocolViolation);
  EXPECT_THAT(statuses[detecting_role].get_error().message, HasSubstr("failed the check"));
  EXPECT_TRUE(jobs[detecting_role]->has_failed_check());
  ASSERT_FALSE(statuses[get_other_role(detecting_role)].is_ok());
  EXPECT_EQ(statuses[get_other_role(detecting_role)].get_error().code, ErrorCode::kUnavailable);
  EXPECT_FALSE(jobs[get_other_role(detecting_role)]->has_failed_check());
}

TEST(OtJobsTest, AChangedBootstrapMessageEndsBothJobs) {
  struct Case {
    std::string stage_name;
    uint32_t unit_index;
    bool is_from_receiver;
  };
  for (const auto& [stage_name, unit_index, is_from_receiver] : {Case{"write_offer", 0, true},
                                                                 {"write_requests", 31, false},
                                                                 {"write_chunk", 0, true},
                                                                 {"write_chunk", 1, true},
                                                                 {"write_challenge", 0, false},
                                                                 {"write_response", 0, true}}) {
    for (const Role role : kRoles) {
      SCOPED_TRACE(stage_name);
      SeededRandom random(role);
      BootstrapPair pair(random);
      expect_failed_check(pair.run_jobs(role + 1, create_corruption(pair.jobs[0], role, stage_name, unit_index)),
                          {&pair.jobs[0], &pair.jobs[1]}, is_from_receiver ? get_other_role(role) : role);
    }
  }
}

TEST(OtJobsTest, AnInvalidPointIsAnErrorButNoFailedCheck) {
  SeededRandom random(1);
  BootstrapPair pair(random, ot::get_ferret_b12_parameters());
  const ByRole<Status> statuses = pair.run_jobs(0, [&](Role sender, const JobTask& task, MutableBytes message) {
    if (sender == 0 && get_stage_name(pair.jobs[0], task) == "write_offer") {
      std::ranges::fill(message, 0);
    }
  });
  ASSERT_FALSE(statuses[1].is_ok());
  EXPECT_THAT(statuses[1].get_error().message, HasSubstr("invalid or gives the identity"));
  EXPECT_FALSE(pair.jobs[1].has_failed_check());
}

TEST(OtJobsTest, AChangedPadMessageEndsBothJobs) {
  for (const std::string stage_name : {"write_segment", "write_query", "answer_query"}) {
    for (uint32_t seed = 0; seed < 6; ++seed) {
      SCOPED_TRACE(stage_name);
      const Role role = seed % 2;
      const Role detecting_role = stage_name == "write_query" ? role : get_other_role(role);
      // Each of the three iterations has four segments.
      const uint32_t unit_index = stage_name == "write_segment" ? seed % 3 * 4 + seed % 4 : 0;
      SeededRandom random(seed);
      PadPair pair(create_bases(random), {372, 372}, random);
      expect_failed_check(pair.run_jobs(seed, create_corruption(pair.jobs[0], role, stage_name, unit_index)),
                          {&pair.jobs[0], &pair.jobs[1]}, detecting_role);
    }
  }
}

TEST(OtJobsDeathTest, AnUnfinishedBootstrapYieldsNoBasesAndNoJobPassesAfterAFailedOne) {
  SeededRandom random(1);
  TWINFER_EXPECT_FAILED_CHECK(BootstrapPair(random).jobs[0].take_bases(), "is_acknowledged_");
  const SharedBases bases = create_bases(random);
  PadPair pair(bases, {1, 1}, random);
  ASSERT_FALSE(have_succeeded(pair.run_jobs(0, create_corruption(pair.jobs[0], 0, "write_segment", 0))));
  TWINFER_EXPECT_FAILED_CHECK(PadPair(bases, {1, 1}, random).run_jobs(), "verified_iteration_count");
}

// The longest chain of messages, which bounds a bundle's latency.
TEST(OtJobsTest, APadJobHasFourFlightsWhateverItsIterations) {
  const PadPlan plan(ot::get_ferret_b12_parameters(), {400000, 400000});
  std::vector<size_t> flight_counts;
  for (const JobTask& task : plan.description.tasks) {
    size_t flight_count = task.received_task ? flight_counts[*task.received_task] + 1 : 0;
    for (const pipeline::JobTaskIndex dependency : task.dependencies) {
      flight_count = std::max(flight_count, flight_counts[dependency]);
    }
    EXPECT_TRUE(plan.description.stage_names[task.stage_index] != "read_segment" || flight_count == 1);
    flight_counts.push_back(flight_count);
  }
  EXPECT_EQ(flight_counts.back(), 4U);
}

}  // namespace
}  // namespace twinfer::supply
