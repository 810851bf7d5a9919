#include "gateway/spool/gateway_registry.h"

#include "gateway/spool/tombstone_store.h"

namespace twinfer::gateway {
namespace {

bool is_gateway_registered(uint64_t counter) { return counter % 2 == 1; }

uint64_t find_gateway_counter(const TombstoneStore& tombstones, const std::string& gateway_name) {
  const TombstoneBatch matches = tombstones.find_tombstones(wire::Tombstone::GATEWAY, gateway_name);
  return !matches.empty() && matches[0].id() == gateway_name ? matches[0].counter() : 0;
}

bool has_confirmation(const Transaction& transaction, const std::string& gateway_name) {
  return std::ranges::count(transaction.get_state().confirmed_gateway_names(), gateway_name) > 0;
}

std::vector<std::string> list_awaited_gateways(Transaction& transaction) {
  std::vector<std::string> names;
  if (transaction.get_connection().is_shared() && transaction.get_state().timeline_id() != 0) {
    for (const wire::Tombstone& gateway : transaction.get_tombstones().find_tombstones(wire::Tombstone::GATEWAY, "")) {
      if (is_gateway_registered(gateway.counter()) && !has_confirmation(transaction, gateway.id())) {
        names.push_back(gateway.id());
      }
    }
  }
  return names;
}

}  // namespace

void confirm_gateway(Transaction& transaction, const std::string& gateway_name) {
  if (!transaction.get_connection().is_shared()) {
    return;
  }
  TombstoneStore& tombstones = transaction.get_tombstones();
  if (const uint64_t counter = find_gateway_counter(tombstones, gateway_name); !is_gateway_registered(counter)) {
    tombstones.store_tombstones(transaction,
                                std::array{create_tombstone(wire::Tombstone::GATEWAY, gateway_name, counter + 1)});
  }
  if (!has_confirmation(transaction, gateway_name)) {
    transaction.get_mutable_state().add_confirmed_gateway_names(gateway_name);
  }
}

bool is_gateway_confirmed(Transaction& transaction, const std::string& gateway_name) {
  return has_confirmation(transaction, gateway_name) &&
         is_gateway_registered(find_gateway_counter(transaction.get_tombstones(), gateway_name));
}

Status remove_gateway(SpoolDatabase& database, const std::string& gateway_name) {
  return database.run_write([&](Transaction& transaction) -> Status {
    TombstoneStore& tombstones = transaction.get_tombstones();
    const uint64_t counter = find_gateway_counter(tombstones, gateway_name);
    if (!is_gateway_registered(counter)) {
      return make_error(ErrorCode::kNotFound, "no gateway '{}' is registered in the spool", gateway_name);
    }
    tombstones.store_tombstones(transaction,
                                std::array{create_tombstone(wire::Tombstone::GATEWAY, gateway_name, counter + 1)});
    return {};
  });
}

uint64_t get_last_waiting_number(Transaction& transaction) {
  return list_awaited_gateways(transaction).empty() ? 0 : transaction.get_state().restored_event_count();
}

Status check_other_gateways(Transaction& transaction, const std::string& own_name) {
  std::vector<std::string> names = list_awaited_gateways(transaction);
  std::erase(names, own_name);
  if (names.empty()) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    "the restored requests wait for {}, whose files may have later outcomes or erasures; start it, or "
                    "run `twinfer spool remove-gateway` if it is lost",
                    fmt::join(names, ", "));
}

}  // namespace twinfer::gateway
