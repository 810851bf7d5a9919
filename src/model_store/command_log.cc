#include "model_store/command_log.h"

#include "model/digest.h"

namespace twinfer::model_store {
namespace {

uint32_t get_age_ms(TimePoint time, TimePoint now) {
  return static_cast<uint32_t>(
      std::min<int64_t>(std::chrono::ceil<std::chrono::milliseconds>(now - time).count(), UINT32_MAX));
}

}  // namespace

void CommandLog::add_commands(const std::string& organisation, const wire::Proposal& proposal, TimePoint arrival_time) {
  std::deque<Entry>& entries = entries_[organisation];
  for (const wire::CommandAge& command : proposal.command_ages()) {
    if (command.record_digest().size() == sizeof(model::Digest)) {
      entries.push_back({command.record_digest(), arrival_time - std::chrono::milliseconds(command.age_ms())});
    }
    if (entries.size() > kMaxEntryCount) {
      TimePoint& evicted_time = evicted_start_times_.try_emplace(organisation, start_time_).first->second;
      evicted_time = std::max(evicted_time, entries.front().start_time);
      entries.pop_front();
    }
  }
}

void CommandLog::list_commands(const std::string& organisation, TimePoint now, wire::ModelInventory& inventory) const {
  const auto evicted = evicted_start_times_.find(organisation);
  inventory.set_command_log_age_ms(
      get_age_ms(evicted == evicted_start_times_.end() ? start_time_ : evicted->second, now));
  if (const auto entries = entries_.find(organisation); entries != entries_.end()) {
    for (const Entry& entry : entries->second) {
      wire::CommandAge& command = *inventory.add_command_ages();
      command.set_record_digest(entry.record_digest);
      command.set_age_ms(get_age_ms(entry.start_time, now));
    }
  }
}

}  // namespace twinfer::model_store
