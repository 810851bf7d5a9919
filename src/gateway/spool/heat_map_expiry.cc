#include "gateway/spool/heat_map_expiry.h"

#include "gateway/spool/request_rows.h"

namespace twinfer::gateway {
namespace {

constexpr uint64_t kMaxVisitedCount = 200;

void remove_heat_maps(Transaction& transaction, const std::string& id, std::string_view sealed_record) {
  Result<wire::SpooledRequest> stored = open_request(transaction, id, sealed_record);
  const auto version = stored.is_ok() ? transaction.read_version(stored->version_id()) : nullptr;
  if (version != nullptr && stored->logits_fixed_point_size() > std::ssize(version->manifest.labels)) {
    const size_t previous_size = stored->ByteSizeLong();
    stored->mutable_logits_fixed_point()->Truncate(int(version->manifest.labels.size()));
    update_request(transaction, id, *stored, previous_size);
  }
}

}  // namespace

void expire_heat_maps(Transaction& transaction, size_t limit_bytes) {
  wire::SpoolState& state = transaction.get_state();
  const auto is_above_capacity = [&] {
    return double(state.used_bytes()) > kHeatMapCapacityFraction * double(limit_bytes);
  };
  const uint64_t retention_us = to_microseconds(kMinHeatMapRetention);
  if (!is_above_capacity() || transaction.get_clock_us() < retention_us) {
    return;
  }
  for (const SqlRow& row : transaction.query_rows(
           "SELECT retention_start_us, id, record FROM requests WHERE retention_start_us BETWEEN ?1 AND ?3 "
           "AND (retention_start_us > ?1 OR id > ?2) ORDER BY retention_start_us, id LIMIT ?4",
           {state.heat_map_cursor_us(), state.heat_map_cursor_id(), transaction.get_clock_us() - retention_us,
            kMaxVisitedCount})) {
    if (!is_above_capacity()) {
      return;
    }
    remove_heat_maps(transaction, row[1].bytes, row[2].bytes);
    state.set_heat_map_cursor_us(row[0].integer);
    state.set_heat_map_cursor_id(row[1].bytes);
  }
}

}  // namespace twinfer::gateway
