#include "gateway/spool/gateway_registry.h"

#include <absl/strings/numbers.h>

#include "base/file.h"
#include "base/random.h"
#include "gateway/spool/document_store.h"
#include "gateway/spool/tombstone_store.h"

namespace twinfer::gateway {
namespace {

// Its one document is the spool's clock at which the last wait for a gateway has ended.
constexpr std::string_view kWaitEndKind = "gateway wait end";
constexpr size_t kMaxFileIdBytes = 64;

std::string get_registration_id(Transaction& transaction, const std::string& gateway_name) {
  return gateway_name + '/' + transaction.get_tombstones().get_file_id();
}

bool is_gateway_registered(uint64_t counter) { return counter % 2 == 1; }

uint64_t find_gateway_counter(Transaction& transaction, const std::string& id) {
  const TombstoneBatch matches = transaction.get_tombstones().find_tombstones(wire::Tombstone::GATEWAY, id);
  return !matches.empty() && matches[0].id() == id ? matches[0].counter() : 0;
}

void store_gateway_counter(Transaction& transaction, const std::string& id, uint64_t counter) {
  transaction.get_tombstones().store_tombstones(transaction,
                                                std::array{create_tombstone(wire::Tombstone::GATEWAY, id, counter)});
}

bool has_confirmation(const Transaction& transaction, const std::string& id) {
  return std::ranges::count(transaction.get_state().confirmed_gateway_names(), id) > 0;
}

std::vector<std::string> list_awaited_gateways(Transaction& transaction) {
  std::vector<std::string> ids;
  if (transaction.get_connection().is_shared() && transaction.get_state().timeline_id() != 0) {
    for (const wire::Tombstone& gateway : transaction.get_tombstones().find_tombstones(wire::Tombstone::GATEWAY, "")) {
      if (is_gateway_registered(gateway.counter()) && !has_confirmation(transaction, gateway.id())) {
        ids.push_back(gateway.id());
      }
    }
  }
  return ids;
}

// Precedes each change that may end the wait.
void record_wait_end(Transaction& transaction) {
  if (!list_awaited_gateways(transaction).empty()) {
    DocumentStore::store_document(transaction, kWaitEndKind, "", std::to_string(transaction.get_clock_us()));
  }
}

}  // namespace

Result<std::string> load_file_id(const std::filesystem::path& tombstone_file) {
  const std::filesystem::path path = tombstone_file.string() + ".id";
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) {
    TWINFER_RETURN_IF_ERROR(write_file_durably(path, fmt::format("{:016x}", get_system_random().generate_uint64())));
  }
  return read_file(path, kMaxFileIdBytes);
}

void confirm_gateway(Transaction& transaction, const std::string& gateway_name) {
  if (!transaction.get_connection().is_shared()) {
    return;
  }
  const std::string id = get_registration_id(transaction, gateway_name);
  if (!has_confirmation(transaction, id)) {
    record_wait_end(transaction);
    transaction.get_mutable_state().add_confirmed_gateway_names(id);
  }
  if (const uint64_t counter = find_gateway_counter(transaction, id); !is_gateway_registered(counter)) {
    store_gateway_counter(transaction, id, counter + 1);
  }
}

bool is_gateway_confirmed(Transaction& transaction, const std::string& gateway_name) {
  const std::string id = get_registration_id(transaction, gateway_name);
  return has_confirmation(transaction, id) && is_gateway_registered(find_gateway_counter(transaction, id));
}

Status remove_gateways(SpoolDatabase& database, const std::string& selector) {
  return database.run_write([&](Transaction& transaction) -> Status {
    Status status = make_error(ErrorCode::kNotFound, "no gateway '{}' is registered in the spool", selector);
    for (const wire::Tombstone& gateway :
         transaction.get_tombstones().find_tombstones(wire::Tombstone::GATEWAY, selector)) {
      if (is_gateway_registered(gateway.counter()) && (gateway.id() + '/').starts_with(selector + '/')) {
        record_wait_end(transaction);
        store_gateway_counter(transaction, gateway.id(), gateway.counter() + 1);
        status = {};
      }
    }
    return status;
  });
}

uint64_t get_last_waiting_number(Transaction& transaction) {
  return list_awaited_gateways(transaction).empty() ? 0 : transaction.get_state().restored_event_count();
}

bool restart_restored_timeout(Transaction& transaction, RequestRow& row) {
  uint64_t wait_end_us = 0;
  if (!row.pending || !row.stored || row.event_number > transaction.get_state().restored_event_count() ||
      !absl::SimpleAtoi(DocumentStore::load_document(transaction, kWaitEndKind, "").value_or(""), &wait_end_us)) {
    return false;
  }
  const uint64_t deadline_us = std::max(row.pending->deadline_us, wait_end_us + uint64_t(row.stored->timeout_us()));
  return std::exchange(row.pending->deadline_us, deadline_us) != deadline_us;
}

Status check_other_gateways(Transaction& transaction, const std::string& own_name) {
  std::vector<std::string> ids = list_awaited_gateways(transaction);
  std::erase(ids, get_registration_id(transaction, own_name));
  if (ids.empty()) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    "the restored requests wait for {}, whose files may have later outcomes or erasures; start it, or "
                    "run `twinfer spool remove-gateway` if those files are lost",
                    fmt::join(ids, ", "));
}

}  // namespace twinfer::gateway
