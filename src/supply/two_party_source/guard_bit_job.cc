#include "supply/two_party_source/guard_bit_job.h"

#include <algorithm>

namespace twinfer::supply {
namespace {

// At most 128 KiB per frame.
constexpr size_t kUnitBlockCount = 64;

std::vector<GuardBitJob::Unit> list_units(const protocol::PairBundleLayout& layout) {
  std::vector<GuardBitJob::Unit> units;
  for (size_t guard_index = 0; guard_index < layout.guards.size(); ++guard_index) {
    const size_t block_count = layout.guards[guard_index].guard_bits.block_count;
    for (size_t begin = 0; begin < block_count; begin += kUnitBlockCount) {
      units.push_back({guard_index, {begin, std::min(block_count, begin + kUnitBlockCount)}});
    }
  }
  return units;
}

}  // namespace

pipeline::JobDescription describe_guard_bit_job(const protocol::PairBundleLayout& layout) {
  // A stage is a round of the gate.
  pipeline::JobDescription description{{"commit_guard_bits", "multiply_guard_bits", "add_guard_products"}};
  const std::vector<GuardBitJob::Unit> units = list_units(layout);
  for (uint32_t unit_index = 0; unit_index < units.size(); ++unit_index) {
    const protocol::PadRecord& record = layout.guards[units[unit_index].guard_index].ots;
    TWINFER_CHECK(record.gate->get_round_count() == description.stage_names.size());
    pipeline::JobTask task{.unit_index = unit_index};
    for (; task.stage_index < description.stage_names.size(); ++task.stage_index) {
      task.message_bytes = record.get_message_bytes_per_block(task.stage_index);
      for (size_t& byte_count : task.message_bytes) {
        byte_count *= units[unit_index].blocks.get_size();
      }
      const pipeline::JobTaskIndex task_index = description.add_task(task);
      task.dependencies = {task_index};
      task.received_task = task_index;
    }
  }
  return description;
}

GuardBitJob::GuardBitJob(std::shared_ptr<protocol::BundleDraft> draft)
    : draft_(std::move(draft)),
      units_(list_units(draft_->get_layout())),
      description_(describe_guard_bit_job(draft_->get_layout())) {}

Status GuardBitJob::run_task(const pipeline::JobTask& task, Bytes received, MutableBytes message) {
  const Unit& unit = units_[task.unit_index];
  draft_->run_guard_round(unit.guard_index, task.stage_index, unit.blocks, received, message);
  if (++finished_task_count_ == description_.tasks.size()) {
    draft_->compute_checksums(*checksums_);
  }
  return {};
}

std::shared_ptr<protocol::ChunkChecksums> GuardBitJob::get_checksums() const {
  draft_->compute_checksums(*checksums_);  // A job may have no task.
  return checksums_;
}

}  // namespace twinfer::supply
