#include "model_store/command_log.h"

#include "model/digest.h"

namespace twinfer::model_store {

void CommandLog::add_commands(const std::string& organisation, const wire::Proposal& proposal, TimePoint arrival_time) {
  std::deque<Entry>& entries = entries_[organisation];
  for (const wire::CommandAge& command : proposal.command_ages()) {
    if (command.record_digest().size() == sizeof(model::Digest)) {
      entries.push_back({command.record_digest(), arrival_time - std::chrono::milliseconds(command.age_ms())});
    }
    if (entries.size() > kMaxEntryCount) {
      entries.pop_front();
    }
  }
}

void CommandLog::list_commands(const std::string& organisation, TimePoint now, wire::ModelInventory& inventory) const {
  if (const auto entries = entries_.find(organisation); entries != entries_.end()) {
    for (const Entry& entry : entries->second) {
      wire::CommandAge& command = *inventory.add_command_ages();
      command.set_record_digest(entry.record_digest);
      command.set_age_ms(static_cast<uint32_t>(
          std::min<int64_t>(std::chrono::ceil<std::chrono::milliseconds>(now - entry.start_time).count(), UINT32_MAX)));
    }
  }
}

}  // namespace twinfer::model_store
