#include "pipeline/scheduler.h"

#include <algorithm>

namespace twinfer::pipeline {
namespace {

using Selection = Scheduler::Selection;

// A node that is off the critical path becomes urgent this many flights before its scan needs it.
constexpr uint32_t kLookaheadFlightCount = 3;
// Weight masks get at least 1 part in (1 + kScanPartsPerWeightPart).
constexpr int64_t kScanPartsPerWeightPart = 7;

void advance_scan(ScheduledFlow& scan, uint32_t flight_depth) {
  for (ScheduledFlow* flow : {&scan, scan.weight_mask}) {
    flow->urgent_depth_limit = std::max(flow->urgent_depth_limit, flight_depth + kLookaheadFlightCount + 1);
  }
}

std::optional<Selection> select_task_among(std::span<ScheduledFlow* const> flows, TimePoint max_due_time) {
  std::optional<Selection> first;
  for (ScheduledFlow* flow : flows) {
    if (!flow->job || flow->due_time > max_due_time) {
      continue;
    }
    const TileNode* node = flow->progress.peek_task();
    if (!flow->job->get_description().is_compute_bound) {
      if (const TileNode* writer = flow->progress.peek_writing_task();
          writer != nullptr && flow->has_large_message(*writer)) {
        return Selection{flow, writer};
      }
      // Its credit lets the partner write.
      if (node != nullptr && node->incoming_message != kNoMessage &&
          flow->graph->incoming.messages[node->incoming_message].byte_count >= kLargeMessageBytes) {
        return Selection{flow, node};
      }
    }
    if (node != nullptr && !first) {
      first = Selection{flow, node};
    }
  }
  return first;
}

std::optional<Selection> select_send_among(std::span<ScheduledFlow* const> flows) {
  std::optional<Selection> best;
  for (ScheduledFlow* flow : flows) {
    const TileNode* node = flow->progress.peek_send();
    if (node == nullptr) {
      continue;
    }
    if (flow->is_weight_mask() && flow->progress.is_partner_ahead()) {
      return Selection{flow, node, true};
    }
    if (!best || (flow->job && !flow->has_large_message(*node) && best->flow->has_large_message(*best->node))) {
      best = Selection{flow, node};
    }
  }
  return best;
}

}  // namespace

void Scheduler::add_weight_mask(ScheduledFlow& flow) {
  flows_.push_back(&flow);
  if (flow.is_background()) {
    background_flows_.push_back(&flow);
  }
  update_order();
}

void Scheduler::add_scan(ScheduledFlow& flow, uint64_t priority) {
  flow.priority = priority;
  flow.weight_mask->priority = std::min(flow.weight_mask->priority, priority);
  std::erase(background_flows_, flow.weight_mask);
  advance_scan(flow, 0);
  flows_.push_back(&flow);
  update_order();
}

void Scheduler::add_job(ScheduledFlow& flow) {
  background_flows_.push_back(&flow);
  update_order();
}

void Scheduler::advance_due_time(ScheduledFlow& flow, TimePoint due_time) {
  if (due_time < flow.due_time) {
    flow.due_time = due_time;
    update_order();
  }
}

void Scheduler::remove_flow(ScheduledFlow& flow) {
  std::erase(background_flows_, &flow);
  std::erase(flows_, &flow);
  update_order();
}

void Scheduler::update_order() {
  std::ranges::stable_sort(flows_, {},
                           [](const ScheduledFlow* flow) { return std::pair(flow->priority, flow->is_weight_mask()); });
  std::ranges::stable_sort(background_flows_, {},
                           [](const ScheduledFlow* flow) { return std::pair(flow->is_preemptible, flow->due_time); });
  has_weight_mask_ = std::ranges::any_of(flows_, &ScheduledFlow::is_weight_mask);
  first_batch_ = BatchId{UINT64_MAX};
  for (const ScheduledFlow* flow : flows_) {
    if (const auto* scan = std::get_if<ScanId>(&flow->id)) {
      first_batch_ = std::min(first_batch_, scan->batch);
    }
  }
}

template <typename Peek, typename Cost>
std::optional<Scheduler::Selection> Scheduler::select_node(Peek peek_node, Cost get_cost, bool requires_urgent,
                                                           int64_t& weight_deficit) {
  std::optional<Selection> best;
  std::optional<Selection> first_weight_node;
  for (ScheduledFlow* flow : flows_) {
    const TileNode* node = peek_node(*flow);
    if (node == nullptr) {
      continue;
    }
    const Selection candidate{flow, node, node->due_depth < flow->urgent_depth_limit};
    if (!best || (candidate.is_urgent && !best->is_urgent)) {
      best = candidate;
    }
    if (!first_weight_node && flow->is_weight_mask()) {
      first_weight_node = candidate;
    }
    if (best->is_urgent && (first_weight_node || !has_weight_mask_)) {
      break;
    }
  }
  if (first_weight_node && weight_deficit > 0) {
    best = first_weight_node;
    best->is_urgent = true;
  }
  if (!best || (requires_urgent && !best->is_urgent)) {
    return std::nullopt;
  }
  if (best->flow->is_weight_mask()) {
    weight_deficit = std::max<int64_t>(weight_deficit, 0) - kScanPartsPerWeightPart * get_cost(*best);
  } else if (first_weight_node) {
    weight_deficit += get_cost(*best);
  }
  return best;
}

std::optional<Scheduler::Selection> Scheduler::select_task(bool requires_urgent) {
  // Without interleaving, both parties must choose the same batch, whatever the order in which they started them.
  const auto peek_task = [this](const ScheduledFlow& flow) {
    const bool is_eligible = interleaving_ || flow.is_weight_mask() || std::get<ScanId>(flow.id).batch == first_batch_;
    return is_eligible ? flow.progress.peek_task() : nullptr;
  };
  const auto selection = select_node(
      peek_task, [](const Selection&) { return int64_t{1}; }, requires_urgent, weight_task_deficit_);
  // Only a task that consumes a message shows how far its scan has come.
  if (selection && !selection->flow->is_weight_mask() && selection->node->incoming_message != kNoMessage) {
    advance_scan(*selection->flow, selection->node->due_depth);
  }
  return selection;
}

std::optional<Scheduler::Selection> Scheduler::select_foreground_send(size_t max_payload_bytes, TimePoint now) {
  const auto get_byte_count = [=](const Selection& send) {
    return static_cast<int64_t>(
        std::min(max_payload_bytes, send.flow->graph->outgoing.messages[send.node->outgoing_message].byte_count));
  };
  // Scans that fill the link leave it no idle time, so an overdue mask takes the masks' minimum share beside them.
  const bool has_scan_frame = std::ranges::any_of(flows_, [](const ScheduledFlow* flow) {
    return !flow->is_weight_mask() && flow->progress.peek_send() != nullptr;
  });
  const auto peek_send = [=](const ScheduledFlow& flow) {
    return flow.is_background() && !(has_scan_frame && flow.due_time <= now) ? nullptr : flow.progress.peek_send();
  };
  return select_node(peek_send, get_byte_count, false, weight_byte_deficit_);
}

template <typename Select>
std::optional<Scheduler::Selection> Scheduler::select_background_node(Select select_among,
                                                                      int64_t preemptible_deficit) const {
  const auto first_preemptible = std::ranges::find_if(background_flows_, &ScheduledFlow::is_preemptible);
  std::optional<Selection> preferred = select_among({background_flows_.begin(), first_preemptible});
  std::optional<Selection> preemptible = select_among({first_preemptible, background_flows_.end()});
  if (!preferred || !preemptible) {
    return preferred ? preferred : preemptible;
  }
  preferred->deficit_change = 1;
  preemptible->deficit_change = -kPreemptionRatio;
  return preemptible_deficit > 0 ? preemptible : preferred;
}

std::optional<Scheduler::Selection> Scheduler::select_job_task(TimePoint max_due_time) {
  const auto selection = select_background_node(
      [=](std::span<ScheduledFlow* const> flows) { return select_task_among(flows, max_due_time); },
      preemptible_task_deficit_);
  preemptible_task_deficit_ += selection ? selection->deficit_change : 0;
  return selection;
}

std::optional<Scheduler::Selection> Scheduler::select_background_send() const {
  return select_background_node(&select_send_among, preemptible_byte_deficit_);
}

void Scheduler::record_background_send(const Selection& selection, size_t byte_count) {
  preemptible_byte_deficit_ += selection.deficit_change * static_cast<int64_t>(byte_count);
}

}  // namespace twinfer::pipeline
