#include "supply/two_party_source/pad_job.h"

#include <numeric>

namespace twinfer::supply {
namespace {

using pipeline::JobTaskIndex;
using protocol::ByRole;
using protocol::get_other_role;
using protocol::Role;

// A unit index is iteration_index * max_segment_count + segment_index. A role skips the units that its direction lacks.
enum PadStage : uint32_t {
  kWriteSegment,
  kReadSegment,
  kJoinSegments,  // Does nothing. Its dependents wait for many tasks through one edge each.
  kWriteQuery,
  kAnswerQuery,
  kVerifyAnswer,
  kReadAcknowledgement,
};

// What a job waits for in the previous one.
enum PadMilestone : uint32_t { kAllWritten, kAllRead, kVerified };

// Zero after the direction's last iteration.
size_t get_segment_count(const PadPlan& plan, Role sender, size_t iteration_index) {
  return iteration_index < plan.segment_counts[sender].size() ? plan.segment_counts[sender][iteration_index] : 0;
}

// The list has all segments of one iteration and direction together, because they read one LPN table, which then stays
// in the cache. Segments wait only for the previous iteration's segments, so no flight limits the rate of the jobs.
pipeline::JobDescription describe_pad_job(const PadPlan& plan) {
  pipeline::JobDescription description{.stage_names = {"write_segment", "read_segment", "join", "write_query",
                                                       "answer_query", "verify_answer", "read_acknowledgement"},
                                       .is_compute_bound = true};
  const size_t segment_bytes = ot::get_segment_message_bytes(plan.parameters);
  // The last task of each chain, or none.
  std::vector<JobTaskIndex> all_written;
  std::vector<JobTaskIndex> all_read;
  for (size_t iteration_index = 0; iteration_index < plan.get_iteration_count(); ++iteration_index) {
    const ByRole<size_t> counts = {get_segment_count(plan, 0, iteration_index),
                                   get_segment_count(plan, 1, iteration_index)};
    const auto first_unit = static_cast<uint32_t>(iteration_index * plan.parameters.max_segment_count);
    std::vector<JobTaskIndex> writes;
    writes.reserve(std::max(counts[0], counts[1]));
    for (uint32_t index = 0; index < std::max(counts[0], counts[1]); ++index) {
      writes.push_back(
          description.add_task({kWriteSegment,
                                first_unit + index,
                                all_written,
                                {index < counts[0] ? segment_bytes : 0, index < counts[1] ? segment_bytes : 0},
                                {},
                                kAllWritten}));
    }
    all_written = {description.add_task({kJoinSegments, first_unit, writes})};
    std::vector<JobTaskIndex> reads;
    reads.reserve(writes.size());
    for (uint32_t index = 0; index < writes.size(); ++index) {
      reads.push_back(description.add_task({kReadSegment, first_unit + index, all_read, {}, writes[index], kAllRead}));
    }
    all_read = {description.add_task({kJoinSegments, first_unit, reads})};
  }
  const auto get_query_bytes = [&plan](Role sender) {
    return std::reduce(plan.segment_counts[sender].begin(), plan.segment_counts[sender].end()) * sizeof(ot::Block);
  };
  const JobTaskIndex query = description.add_task({kWriteQuery, 0, all_read, {get_query_bytes(1), get_query_bytes(0)}});
  const JobTaskIndex answer =
      description.add_task({kAnswerQuery, 0, all_written, {sizeof(ot::Digest), sizeof(ot::Digest)}, query});
  // Its frame is the acknowledgement, which an error suppresses.
  const JobTaskIndex verification = description.add_task({kVerifyAnswer, 0, {query}, {1, 1}, answer, kVerified});
  description.add_task({kReadAcknowledgement, 0, {answer, verification}, {}, verification});
  description.milestones = {all_written[0], all_read[0], verification};
  return description;
}

}  // namespace

PadPlan::PadPlan(const ot::Parameters& parameters, const ByRole<size_t>& sender_batch_counts)
    : parameters(parameters),
      batch_counts(sender_batch_counts),
      segment_counts{ot::get_segment_counts(parameters, batch_counts[0]),
                     ot::get_segment_counts(parameters, batch_counts[1])} {
  description = describe_pad_job(*this);
}

size_t get_pad_task_bytes(const ot::Parameters& parameters) { return ot::get_segment_working_bytes(parameters); }

size_t PadPlan::get_working_bytes(size_t worker_count) const { return worker_count * get_pad_task_bytes(parameters); }

PadJob::PadJob(std::shared_ptr<const PadPlan> plan, std::shared_ptr<OtBases> bases, Role role, PadSinks sinks,
               RandomSource& random)
    : plan_(std::move(plan)),
      bases_(std::move(bases)),
      role_(role),
      sinks_(std::move(sinks)),
      sender_(bases_->sender, plan_->batch_counts[role], random.generate_seed()),
      receiver_(bases_->receiver, plan_->batch_counts[get_other_role(role)]) {}

Status PadJob::run_task(const pipeline::JobTask& task, Bytes received, MutableBytes message) {
  const size_t iteration_index = task.unit_index / plan_->parameters.max_segment_count;
  const size_t segment_index = task.unit_index % plan_->parameters.max_segment_count;
  const bool is_sending = segment_index < get_segment_count(*plan_, role_, iteration_index);
  const bool is_receiving = segment_index < get_segment_count(*plan_, get_other_role(role_), iteration_index);
  switch (static_cast<PadStage>(task.stage_index)) {
    case kWriteSegment:
      if (is_sending) {
        sender_.write_segment(iteration_index, segment_index, message, sinks_.sender);
      }
      break;
    case kReadSegment:
      return is_receiving ? receiver_.read_segment(iteration_index, segment_index, received, sinks_.receiver)
                          : Status();
    case kJoinSegments:
      break;
    case kWriteQuery:
      receiver_.write_query(message);
      break;
    case kAnswerQuery:
      return sender_.answer_query(received, message);
    case kVerifyAnswer:
      message[0] = 0;
      return receiver_.verify_answer(received);
    case kReadAcknowledgement:
      sinks_.accept_pads();
      break;
  }
  return {};
}

}  // namespace twinfer::supply
