// The spool's tables, as numbered migrations. See docs/reference/formats.md.
#pragma once

#include "storage/sql_connection.h"

namespace twinfer::gateway {

struct Migration {
  uint64_t format_version = 0;  // That it leads to. Format 4 changed only the encrypted values.
  // One that it creates. The stored version may be damaged, so this table shows whether the migration has run.
  const char* table_name = nullptr;
  std::vector<const char*> statements;
};

const std::vector<Migration>& list_migrations();
// Precedes apply_migrations() for a shared spool whose state has `format_version`. A dump replaces only its own tables,
// so this drops those of later formats. It changes nothing, and fails, if the dump was truncated.
Status complete_dump_restore(storage::SqlConnection& connection, uint64_t format_version);
// Runs the missing ones, within the caller's transaction.
void apply_migrations(storage::SqlConnection& connection);

}  // namespace twinfer::gateway
