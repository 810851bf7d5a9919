// The tables of an export, of an audit's merged sources, and of an audit index.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace twinfer::ledger {

// Its primary key spans `columns`, so equal rows of two sources merge.
struct UseTable {
  std::string_view name;
  std::string_view columns;
  std::string_view ledger_query;  // Selects `columns` from a ledger.
  // The same from the positions in the temporary tables `session_cursors` and `seed_cursor` on.
  std::string_view incremental_query;
  uint64_t first_format_version = 1;
};

inline constexpr std::array<UseTable, 4> kUseTables{{
    {"bundle_uses", "id, session_id, sequence_number, bundle_index, attempt_id",
     "SELECT bundle_id, session_id, sequence_number, bundle_index, attempt_id FROM ledger.consumed_bundles",
     "SELECT bundle_id, session_id, sequence_number, bundle_index, attempt_id FROM temp.session_cursors "
     "CROSS JOIN ledger.consumed_bundles USING (session_id) WHERE sequence_number >= first_number"},
    {"mask_uses", "id, session_id, sequence_number, version_id",
     "SELECT weight_mask_id, session_id, sequence_number, version_id FROM ledger.records WHERE kind = 1",
     "SELECT weight_mask_id, session_id, sequence_number, version_id FROM temp.session_cursors "
     "CROSS JOIN ledger.records USING (session_id) WHERE sequence_number >= first_number AND +kind = 1"},
    {"refusals", "id, session_id, sequence_number",
     "SELECT reused_id, session_id, sequence_number FROM ledger.refused_reuses",
     "SELECT reused_id, session_id, sequence_number FROM ledger.refused_reuses"},
    {"seed_uses", "id, session_id, party, use_index",
     "SELECT fingerprint, session_id, party, use_index FROM ledger.seed_uses",
     "SELECT fingerprint, session_id, party, use_index FROM ledger.seed_uses "
     "WHERE use_index >= (SELECT first_index FROM temp.seed_cursor)",
     2},
}};

}  // namespace twinfer::ledger
