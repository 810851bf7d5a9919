// Jobs with random directed messages, on two engines.
#include "pipeline/job.h"

#include <gmock/gmock.h>

#include <random>

#include "model/testing/test_models.h"
#include "pipeline/flow.h"
#include "pipeline/scheduler.h"
#include "pipeline/testing/engine_pair.h"
#include "pipeline/testing/job_runner.h"

namespace twinfer::pipeline::testing {
namespace {

using namespace std::chrono_literals;
using protocol::ByRole;
using protocol::kRoles;
using protocol::Role;
using ::testing::HasSubstr;

constexpr JobId kJobId{JobKind::kTriples, {7}};

// Each task's `unit_index` is its index. Every message is consumed, and about half of them are empty.
JobDescription generate_description(uint64_t seed, size_t min_task_count) {
  std::mt19937_64 random(seed);
  JobDescription description{.stage_names = {"even", "odd"}};
  std::vector<JobTaskIndex> unconsumed;
  for (uint32_t index = 0; index < min_task_count || !unconsumed.empty(); ++index) {
    JobTask task{.stage_index = index % 2, .unit_index = index};
    for (uint64_t count = index == 0 ? 0 : random() % 3; count > 0; --count) {
      task.dependencies.push_back(random() % index);
    }
    if (!unconsumed.empty() && random() % 4 > 0) {
      std::swap(unconsumed[random() % unconsumed.size()], unconsumed.back());
      task.received_task = unconsumed.back();
      unconsumed.pop_back();
    }
    if (index < min_task_count && random() % 3 > 0) {
      task.message_bytes = {random() % 2 * (random() % 4000), random() % 2 * (random() % 300)};
      unconsumed.push_back(index);
    }
    description.add_task(std::move(task));
  }
  return description;
}

// Expects that tasks follow their dependencies, and that each receives the bytes that its writer wrote.
class CheckingJob final : public Job {
 public:
  CheckingJob(JobDescription description, Role role)
      : description_(std::move(description)), role_(role), is_complete_(description_.tasks.size()) {}

  const JobDescription& get_description() const override { return description_; }
  Status run_task(const JobTask& task, Bytes received, MutableBytes message) override {
    for (const JobTaskIndex dependency : task.dependencies) {
      EXPECT_TRUE(is_complete_[dependency]);
    }
    const JobTaskIndex writer = task.received_task.value_or(0);
    const Role sender = protocol::get_other_role(role_);
    EXPECT_EQ(received.size(), task.received_task ? description_.tasks[writer].message_bytes[sender] : 0);
    EXPECT_EQ(std::ranges::count(received, static_cast<uint8_t>(2 * writer + sender)), std::ssize(received));
    std::ranges::fill(message, static_cast<uint8_t>(2 * task.unit_index + role_));
    EXPECT_FALSE(is_complete_[task.unit_index]);
    is_complete_[task.unit_index] = true;
    return task.unit_index == failing_index ? make_error(ErrorCode::kDataLoss, "the check failed") : Status();
  }
  bool is_complete() const { return std::ranges::count(is_complete_, false) == 0; }

  std::optional<JobTaskIndex> failing_index;

 private:
  JobDescription description_;
  Role role_;
  std::vector<bool> is_complete_;
};

struct JobPair {
  JobPair(const JobDescription& description, const PairOptions& options) : engines(model, options) {
    for (const Role role : kRoles) {
      jobs[role] = std::make_shared<CheckingJob>(description, role);
    }
  }

  void start_job(Role role, TimePoint due_time = {}) {
    const auto store_outcome = [this, role](Status outcome) { outcomes[role] = std::move(outcome); };
    ASSERT_TRUE(engines.get_engine(role).start_job(kJobId, role, jobs[role], due_time, store_outcome).is_ok());
  }
  bool run_until_complete() {
    return engines.run_until([this] { return outcomes[0] && outcomes[1]; }) && jobs[0]->is_complete() &&
           jobs[1]->is_complete();
  }

  model::CompiledModel model = model::testing::build_tiny_model(1);
  EnginePair engines;
  ByRole<std::shared_ptr<CheckingJob>> jobs;
  ByRole<std::optional<Status>> outcomes;
};

TEST(JobTest, RandomJobsCompleteAtTheSmallestWindowWithReorderedFrames) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    const JobDescription description = generate_description(seed, 200);
    JobPair pair(description, {.engine = {.weight_credit_bytes = 1},
                               .link = {.delay = 1ms, .jitter = 20ms, .max_in_flight_frame_count = 1 + seed % 16},
                               .seed = seed});
    pair.start_job(kRoles[seed % 2]);
    pair.engines.get_loop().post_after(seed % 3 * 30ms, [&] { pair.start_job(kRoles[1 - seed % 2]); });
    ASSERT_TRUE(pair.run_until_complete());
    for (const Role role : kRoles) {
      const Counters& counters = pair.engines.get_engine(role).get_counters();
      EXPECT_EQ(counters.sent.job_payload_bytes, count_message_bytes(description)[role]);
      EXPECT_LE(counters.peak_buffered_bytes, get_job_memory_bytes(description, {.weight_credit_bytes = 1}));
      EXPECT_EQ(counters.buffered_bytes, 0U);
    }
  }
}

// Runs two flows against each other until neither can proceed. Returns whether both are complete.
bool run_flows(const ByRole<TileGraph>& graphs) {
  ByRole<Flow> flows{Flow(graphs[0]), Flow(graphs[1])};
  for (const Role role : kRoles) {
    flows[role].signal_event(graphs[role].start_node);
  }
  for (size_t pass = 0; pass < graphs[0].nodes.size(); ++pass) {
    for (const Role role : kRoles) {
      Flow& partner = flows[protocol::get_other_role(role)];
      while (const TileNode* task = flows[role].peek_task()) {
        flows[role].take_task(*task);
        flows[role].complete_task(*task, {});
      }
      while (const TileNode* send = flows[role].peek_send()) {
        const TileMessage& message = graphs[role].outgoing.messages[send->outgoing_message];
        flows[role].take_send();
        const FrameHeader header{.gate_index = message.gate_index, .tile_index = message.tile_index};
        EXPECT_TRUE(partner.receive_message(header, Buffer(message.byte_count)).is_ok());
      }
      while (const std::optional<uint32_t> grant_index = flows[role].take_grant()) {
        EXPECT_TRUE(partner.receive_grant({.tile_index = *grant_index}, 0).is_ok());
      }
    }
  }
  return flows[0].is_complete() && flows[1].is_complete();
}

TEST(JobTest, AWindowThatIsOneGrantSmallerDeadlocks) {
  // Role 0 sends each message after role 1's answer to the previous one. The sizes are no multiples of a grant.
  JobDescription description{.stage_names = {"chain"}};
  description.add_task({.message_bytes = {1001, 0}});
  for (JobTaskIndex index = 0; index < 20; index += 2) {
    description.add_task({.message_bytes = {0, 1}, .received_task = index});
    description.add_task({.message_bytes = {index < 18 ? 1001U : 0U, 0}, .received_task = index + 1});
  }
  const Options options{.weight_credit_bytes = 1};
  ByRole<TileGraph> graphs{create_job_graph(description, options, kRoles[0]),
                           create_job_graph(description, options, kRoles[1])};
  EXPECT_TRUE(run_flows(graphs));
  for (CreditRule* credit : {&graphs[0].outgoing.credit, &graphs[1].incoming.credit}) {
    credit->window_bytes -= credit->grant_bytes;
    ++credit->grant_count;
  }
  EXPECT_FALSE(run_flows(graphs));
}

TEST(JobTest, LargeMessagesArriveWholeInReorderedFragments) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    JobDescription description = generate_description(seed, 40);
    for (JobTask& task : description.tasks) {
      task.message_bytes = {task.message_bytes[0] * 262, task.message_bytes[1] / 100 * kFragmentBytes};
    }
    const size_t max_payload_bytes = (1 + seed % 3) * kFragmentBytes;
    JobPair pair(description,
                 {.link = {.delay = 1ms, .jitter = 20ms, .max_payload_bytes = max_payload_bytes}, .seed = seed});
    pair.engines.get_outgoing_link(0).set_frame_observer(
        [=](const Frame& frame) { EXPECT_LE(frame.payload.size(), max_payload_bytes); });
    pair.start_job(protocol::kRole0);
    pair.start_job(protocol::kRole1);
    ASSERT_TRUE(pair.run_until_complete());
    EXPECT_EQ(pair.engines.get_engine(1).get_counters().received.job_payload_bytes,
              count_message_bytes(description)[0]);
    EXPECT_EQ(pair.engines.get_engine(0).get_counters().buffered_bytes, 0U);
  }
}

TEST(JobTest, RefusesFragmentsThatOverlapOrLeaveTheMessage) {
  JobDescription description{.stage_names = {"transfer"}};
  description.add_task({.message_bytes = {3 * kFragmentBytes + 5, 0}});
  description.add_task({.received_task = 0});
  const TileGraph graph = create_job_graph(description, {}, protocol::kRole1);
  Flow flow(graph);
  const auto receive_fragment = [&](uint32_t fragment_index, size_t byte_count) -> std::string {
    const auto message = flow.receive_message({.fragment_index = fragment_index}, Buffer::create_zeroed(byte_count));
    return !message.is_ok() ? message.get_error().message : *message == nullptr ? "partial" : "complete";
  };
  EXPECT_EQ(receive_fragment(1, 2 * kFragmentBytes), "partial");
  EXPECT_EQ(receive_fragment(2, kFragmentBytes + 5), "repeated frame");
  EXPECT_EQ(receive_fragment(0, 3 * kFragmentBytes + 5), "repeated frame");
  EXPECT_THAT(receive_fragment(0, kFragmentBytes - 1), HasSubstr("payload has"));
  EXPECT_THAT(receive_fragment(0, 0), HasSubstr("payload has"));
  EXPECT_THAT(receive_fragment(3, 6), HasSubstr("payload has"));
  EXPECT_THAT(receive_fragment(UINT16_MAX, kFragmentBytes), HasSubstr("payload has"));
  EXPECT_EQ(receive_fragment(3, 5), "partial");
  EXPECT_EQ(receive_fragment(0, kFragmentBytes), "complete");
  EXPECT_EQ(receive_fragment(0, kFragmentBytes), "repeated frame");
}

TEST(JobTest, OnlyTheReadyFrameLeavesBeforeThePartnerStarts) {
  JobPair pair(generate_description(1, 50), {.link = {.delay = 15ms}});
  pair.start_job(protocol::kRole0);
  EXPECT_FALSE(pair.run_until_complete());
  EXPECT_EQ(pair.engines.get_engine(0).get_counters().sent.frame_bytes, kFrameHeaderBytes);
  pair.start_job(protocol::kRole1);
  EXPECT_TRUE(pair.run_until_complete());
}

TEST(JobTest, AFailedTaskStopsTheEngineAndSendsNothing) {
  JobDescription description{.stage_names = {"check"}};
  description.add_task({.message_bytes = {100, 0}});
  description.add_task({.unit_index = 1, .received_task = 0});
  JobPair pair(description, {});
  pair.jobs[0]->failing_index = 0;
  pair.start_job(protocol::kRole0);
  pair.start_job(protocol::kRole1);
  EXPECT_FALSE(pair.run_until_complete());
  const Error error = pair.outcomes[0].value_or(Status()).get_error();
  EXPECT_EQ(error.code, ErrorCode::kDataLoss);
  EXPECT_THAT(error.message, HasSubstr("the check failed"));
  EXPECT_EQ(pair.engines.get_engine(0).get_counters().sent.job_payload_bytes, 0U);
  EXPECT_EQ(pair.engines.get_engine(0).receive_frame({}, {}).get_error().message, error.message);
}

TEST(JobTest, RefusesInvalidReadyFrames) {
  const auto receive_frames = [](const std::vector<FlowId>& flows, size_t payload_bytes) {
    JobPair pair({}, {});
    Status status;
    for (const FlowId& flow : flows) {
      status = pair.engines.get_engine(0).receive_frame(encode_frame_header({kSession, flow, FrameKind::kReady}),
                                                        Buffer(payload_bytes));
    }
    return status.is_ok() ? "" : status.get_error().message;
  };
  EXPECT_EQ(receive_frames({kJobId}, 0), "");
  EXPECT_THAT(receive_frames({kJobId, kJobId}, 0), HasSubstr("repeated ready frame"));
  EXPECT_THAT(receive_frames({kJobId}, 1), HasSubstr("malformed ready frame"));
  EXPECT_THAT(receive_frames({ScanId{}}, 0), HasSubstr("malformed ready frame"));
  std::vector<FlowId> flows;
  flows.reserve(5000);
  for (unsigned index = 0; index < 5000; ++index) {
    flows.emplace_back(JobId{JobKind::kPads, {static_cast<uint8_t>(index), static_cast<uint8_t>(index >> 8)}});
  }
  EXPECT_THAT(receive_frames(flows, 0), HasSubstr("unknown jobs"));
}

TEST(JobTest, FramesAreSpreadUntilTheDueTime) {
  JobDescription description{.stage_names = {"transfer"}};
  for (JobTaskIndex index = 0; index < 200; index += 2) {
    description.add_task({.unit_index = index, .message_bytes = {1000, 100}});
    description.add_task({.unit_index = index + 1, .received_task = index});
  }
  JobPair pair(description, {.link = {.delay = 1ms}});
  EventLoop& loop = pair.engines.get_loop();
  const TimePoint start_time = loop.get_time();
  pair.start_job(protocol::kRole0, start_time + 2s);
  pair.start_job(protocol::kRole1, start_time + 2s);
  loop.post_after(1s, [&] {
    EXPECT_NEAR(pair.engines.get_engine(0).get_counters().sent.job_payload_bytes, 50000, 10000);
    pair.engines.get_engine(0).advance_job_due_time(kJobId, start_time + 1200ms);
  });
  ASSERT_TRUE(pair.run_until_complete());
  EXPECT_NEAR(to_seconds(loop.get_time() - start_time), 1.2, 0.05);
}

TEST(JobTest, AScanWaitsOnlyForRunningJobTasks) {
  const auto measure_scan = [](uint32_t job_task_count) {
    JobDescription description{.stage_names = {"arithmetic"}};
    for (uint32_t index = 0; index < job_task_count; ++index) {
      description.add_task({.unit_index = index});
    }
    JobPair pair(description, {.link = {.delay = 15ms}, .task_durations = {1ms, 1ms}});
    pair.start_job(protocol::kRole0);
    pair.start_job(protocol::kRole1);
    const WeightMask mask = pair.engines.announce_weight_mask();
    pair.engines.open_weight_mask(mask);
    const TimePoint start_time = pair.engines.get_loop().get_time();
    const BatchId batch = pair.engines.submit_batch(pair.engines.generate_scans(mask, 1));
    pair.engines.expect_exact_outputs();
    EXPECT_EQ(pair.jobs[0]->is_complete(), job_task_count == 0);
    return pair.engines.get_completion_time(batch) - start_time;
  };
  EXPECT_LT(measure_scan(20000), measure_scan(0) * 11 / 10);
}

TEST(JobTest, WorkersPreferLargeMessagesAndTheLinkPrefersSmallOnes) {
  for (const bool is_large_due_first : {false, true}) {
    Scheduler scheduler(true);
    std::deque<ScheduledFlow> flows;
    for (const size_t byte_count : {kLargeMessageBytes, kLargeMessageBytes - 1}) {
      const JobDescription description{{"transfer"},
                                       {{}, {.message_bytes = {byte_count, byte_count}}, {.received_task = 1}}};
      ScheduledFlow& flow =
          flows.emplace_back(kJobId, std::make_shared<TileGraph>(create_job_graph(description, {}, protocol::kRole0)));
      flow.job = std::make_shared<CheckingJob>(description, protocol::kRole0);
      flow.due_time = TimePoint((flows.size() == 1) == is_large_due_first ? 1s : 2s);
      flow.progress.signal_event(flow.graph->start_node);
      scheduler.add_job(flow);
    }
    EXPECT_FALSE(scheduler.select_job_task(TimePoint(0s)).has_value());
    EXPECT_EQ(scheduler.select_job_task(TimePoint::max())->node, flows[0].progress.peek_writing_task());
    while (const auto selection = scheduler.select_job_task(TimePoint::max())) {
      selection->flow->progress.take_task(*selection->node);
      selection->flow->progress.complete_task(*selection->node, {});
    }
    EXPECT_EQ(scheduler.select_background_send()->flow, &flows[1]);
  }
}

TEST(JobTest, LargeMessagesOfAComputeBoundJobFollowTheTasksOfAnEarlierJob) {
  Scheduler scheduler(true);
  std::deque<ScheduledFlow> flows;
  for (const size_t byte_count : {size_t{1}, kLargeMessageBytes}) {
    const JobDescription description{.stage_names = {"transfer"},
                                     .tasks = {{.message_bytes = {byte_count, byte_count}}, {.received_task = 0}},
                                     .is_compute_bound = true};
    ScheduledFlow& flow =
        flows.emplace_back(kJobId, std::make_shared<TileGraph>(create_job_graph(description, {}, protocol::kRole0)));
    flow.job = std::make_shared<CheckingJob>(description, protocol::kRole0);
    flow.progress.signal_event(flow.graph->start_node);
    scheduler.add_job(flow);
  }
  EXPECT_EQ(scheduler.select_job_task(TimePoint::max())->flow, &flows.front());
}

TEST(JobTest, AnOverduePreemptibleJobGetsOnlyItsMinimumShareOfTheTasksAndTheBytes) {
  constexpr int kSelectionCount = 10 * (kPreemptionRatio + 1);
  Scheduler scheduler(true);
  std::deque<ScheduledFlow> flows;
  JobDescription description{.stage_names = {"transfer"}};
  for (JobTaskIndex index = 0; index < 2 * kSelectionCount; ++index) {
    description.add_task(index < kSelectionCount ? JobTask{.message_bytes = {64, 64}}
                                                 : JobTask{.received_task = index - kSelectionCount});
  }
  for (const bool is_preemptible : {true, false}) {
    ScheduledFlow& flow =
        flows.emplace_back(kJobId, std::make_shared<TileGraph>(create_job_graph(description, {}, protocol::kRole0)));
    flow.job = std::make_shared<CheckingJob>(description, protocol::kRole0);
    flow.due_time = TimePoint(is_preemptible ? 1s : 2s);
    flow.is_preemptible = is_preemptible;
    flow.progress.signal_event(flow.graph->start_node);
    scheduler.add_job(flow);
  }
  int task_count = 0;
  int send_count = 0;
  for (int index = 0; index < kSelectionCount; ++index) {
    const Scheduler::Selection task = *scheduler.select_job_task(TimePoint::max());
    task.flow->progress.take_task(*task.node);
    task.flow->progress.complete_task(*task.node, {});
    task_count += task.flow->is_preemptible ? 1 : 0;
  }
  for (int index = 0; index < kSelectionCount; ++index) {
    const Scheduler::Selection send = *scheduler.select_background_send();
    scheduler.record_background_send(send, 64);
    send_count += send.flow->is_preemptible ? 1 : 0;
  }
  EXPECT_EQ(task_count, 10);
  EXPECT_EQ(send_count, 10);
}

TEST(JobTest, TheTestRunnerRespectsTheDependenciesInEveryOrder) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    CheckingJob first(generate_description(seed, 100), protocol::kRole0);
    CheckingJob second(first.get_description(), protocol::kRole1);
    const ByRole<Status> outcomes = run_job_pair({&first, &second}, seed);
    EXPECT_TRUE(outcomes[0].is_ok() && outcomes[1].is_ok() && first.is_complete() && second.is_complete());
  }
}

}  // namespace
}  // namespace twinfer::pipeline::testing
