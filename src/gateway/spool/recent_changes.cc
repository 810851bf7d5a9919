#include "gateway/spool/recent_changes.h"

#include <set>

#include "gateway/core/image_identifiers.h"

namespace twinfer::gateway {
namespace {

constexpr int kMaxChangeCount = 32;
constexpr Duration kMaxChangeAge = std::chrono::minutes(10);

uint32_t compute_tag(Transaction& transaction, std::string_view kind, std::string_view value) {
  const std::string digest = transaction.get_key().compute_keyed_digest(fmt::format("change:{}:{}", kind, value));
  return uint32_t{uint8_t(digest[0])} << 8 | uint8_t(digest[1]);
}

std::set<uint32_t> compute_tags(Transaction& transaction, const wire::ImageIdentifiers& image,
                                const std::string& key_digest) {
  std::set<uint32_t> tags;
  const auto add_tag = [&](std::string_view kind, const std::string& value) {
    if (!value.empty()) {
      tags.insert(compute_tag(transaction, kind, value));
    }
  };
  for (const std::string& form : list_stored_forms(image.patient_id())) {
    add_tag("patient", form);
  }
  add_tag("study", image.study_instance_uid());
  add_tag("accession", image.accession_number());
  add_tag("instance", image.sop_instance_uid());
  add_tag("key", key_digest);
  return tags;
}

}  // namespace

void record_change(Transaction& transaction, const wire::ImageIdentifiers& image, const std::string& key_digest,
                   uint64_t message_id) {
  auto& changes = *transaction.get_mutable_state().mutable_recent_changes();
  // One message has one entry, so that its parts do not displace each other's changes.
  if (message_id == 0 || changes.empty() || changes.rbegin()->message_id() != message_id) {
    changes.Add()->set_message_id(message_id);
  }
  wire::RecentChange& change = *changes.rbegin();
  change.set_event_number(transaction.allocate_event_number());
  change.set_clock_us(transaction.get_clock_us());
  std::set<uint32_t> tags = compute_tags(transaction, image, key_digest);
  tags.insert(change.tags().begin(), change.tags().end());
  change.mutable_tags()->Assign(tags.begin(), tags.end());
  forget_old_changes(transaction);
}

void forget_old_changes(Transaction& transaction) {
  wire::SpoolState& state = transaction.get_mutable_state();
  auto& changes = *state.mutable_recent_changes();
  while (changes.size() > kMaxChangeCount ||
         (!changes.empty() && changes[0].clock_us() + to_microseconds(kMaxChangeAge) < state.clock_us())) {
    state.set_forgotten_change_number(changes[0].event_number());
    changes.erase(changes.begin());
  }
}

Status check_sender_waits(const Receipt& receipt) {
  if (receipt.is_abandoned()) {
    return Error{ErrorCode::kUnavailable, "the client has closed its side of the connection"};
  }
  return {};
}

Status check_change_order(Transaction& transaction, const wire::ImageIdentifiers& image, const std::string& key_digest,
                          const MessageOrder& order) {
  if (!order.receipt_number) {
    return {};
  }
  const wire::SpoolState& state = transaction.get_state();
  if (order.is_abandoned && order.may_precede(state.erasure_number(), 0)) {
    return Error{ErrorCode::kUnavailable, "the sender has closed the connection, and the scan may have been erased"};
  }
  const std::set<uint32_t> tags = compute_tags(transaction, image, key_digest);
  const auto is_later_change = [&](const wire::RecentChange& change) {
    return order.may_precede(change.event_number(), change.message_id()) &&
           std::ranges::any_of(change.tags(), [&](uint32_t tag) { return tags.contains(tag); });
  };
  if ((!tags.empty() && order.may_precede(state.forgotten_change_number(), 0)) ||
      std::ranges::any_of(state.recent_changes(), is_later_change)) {
    return Error{ErrorCode::kUnavailable, "the scan may have been withdrawn since this message began"};
  }
  return {};
}

}  // namespace twinfer::gateway
