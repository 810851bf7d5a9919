#include "supply/two_party_source/guard_bit_job.h"

#include <algorithm>

namespace twinfer::supply {
namespace {

// At most 128 KiB per frame.
constexpr size_t kUnitBlockCount = 64;
constexpr uint32_t kGuardRoundCount = 3;

std::vector<GuardBitJob::Unit> list_units(const protocol::PairBundleLayout& layout) {
  std::vector<GuardBitJob::Unit> units;
  for (size_t guard_index = 0; guard_index < layout.guards.size(); ++guard_index) {
    const size_t block_count = layout.guards[guard_index].guard_bits.block_count;
    for (size_t begin = 0; begin < block_count; begin += kUnitBlockCount) {
      units.push_back({guard_index, {begin, std::min(block_count, begin + kUnitBlockCount)}});
    }
  }
  for (size_t triple_index = 0; triple_index < layout.triples.size(); ++triple_index) {
    for (size_t index = 0; index < layout.triples[triple_index].exchange->get_unit_count(); ++index) {
      units.push_back({triple_index, {}, index});
    }
  }
  return units;
}

// By round.
std::vector<protocol::ByRole<size_t>> list_message_bytes(const protocol::PairBundleLayout& layout,
                                                         const GuardBitJob::Unit& unit) {
  if (const std::optional<size_t> index = unit.exchange_unit_index) {
    const protocol::TripleExchange& exchange = *layout.triples[unit.record_index].exchange;
    return {
        {exchange.get_message_bytes(protocol::kRole0, *index), exchange.get_message_bytes(protocol::kRole1, *index)},
        {}};
  }
  const protocol::PadRecord& record = layout.guards[unit.record_index].ots;
  TWINFER_CHECK(record.gate->get_round_count() == kGuardRoundCount);
  std::vector<protocol::ByRole<size_t>> rounds;
  for (size_t round_index = 0; round_index < kGuardRoundCount; ++round_index) {
    for (size_t& byte_count : rounds.emplace_back(record.get_message_bytes_per_block(round_index))) {
      byte_count *= unit.blocks.get_size();
    }
  }
  return rounds;
}

}  // namespace

pipeline::JobDescription describe_guard_bit_job(const protocol::PairBundleLayout& layout) {
  // A stage is a round of the gate, or of an exchange.
  pipeline::JobDescription description{
      {"commit_guard_bits", "multiply_guard_bits", "add_guard_products", "write_triple", "read_triple"}};
  const std::vector<GuardBitJob::Unit> units = list_units(layout);
  for (uint32_t unit_index = 0; unit_index < units.size(); ++unit_index) {
    pipeline::JobTask task{units[unit_index].exchange_unit_index ? kGuardRoundCount : 0, unit_index};
    for (const protocol::ByRole<size_t>& message_bytes : list_message_bytes(layout, units[unit_index])) {
      task.message_bytes = message_bytes;
      const pipeline::JobTaskIndex task_index = description.add_task(task);
      task.dependencies = {task_index};
      task.received_task = task_index;
      ++task.stage_index;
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
  if (unit.exchange_unit_index) {
    draft_->run_triple_round(unit.record_index, task.stage_index - kGuardRoundCount, *unit.exchange_unit_index,
                             received, message);
  } else {
    draft_->run_guard_round(unit.record_index, task.stage_index, unit.blocks, received, message);
  }
  return {};
}

}  // namespace twinfer::supply
