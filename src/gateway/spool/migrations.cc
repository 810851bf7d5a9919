#include "gateway/spool/migrations.h"

#include <absl/strings/match.h>

#include "gateway/core/request.h"

namespace twinfer::gateway {
namespace {

// Of the tables or the indexes that a spool of `format_version` has. `kind` is "TABLE" or "INDEX".
std::set<std::string_view> list_schema_names(std::string_view kind, uint64_t format_version) {
  const std::string create_prefix = fmt::format("CREATE {} ", kind);
  const std::string drop_prefix = fmt::format("DROP {} ", kind);
  std::set<std::string_view> names;
  for (const Migration& migration : list_migrations()) {
    if (migration.format_version > format_version) {
      break;
    }
    for (const std::string_view statement : migration.statements) {
      if (statement.starts_with(create_prefix)) {
        names.insert(statement.substr(0, statement.find(' ', create_prefix.size())).substr(create_prefix.size()));
      } else if (statement.starts_with(drop_prefix)) {
        names.erase(statement.substr(drop_prefix.size()));
      }
    }
  }
  return names;
}

}  // namespace

// Times are those of the spool's clock. Every query in steady operation reads a bounded range of one of these indexes.
// NOLINTBEGIN(bugprone-suspicious-missing-comma)
const std::vector<Migration>& list_migrations() {
  static const std::vector<Migration> kMigrations = {
      {2,
       "spool",
       {
           "CREATE TABLE spool (format_version BIGINT NOT NULL, key_check BYTEA, state BYTEA)",
           "CREATE TABLE versions (id BYTEA PRIMARY KEY, description BYTEA NOT NULL)",

           "CREATE TABLE requests (id BYTEA PRIMARY KEY, number BIGINT NOT NULL, version_id BYTEA, key_digest BYTEA, "
           "instance_digest BYTEA, input_digest BYTEA, end_number BIGINT, retention_start_us BIGINT, record BYTEA NOT "
           "NULL, "
           "rendering BIGINT)",
           "CREATE INDEX requests_by_number ON requests (number)",
           "CREATE INDEX requests_by_key ON requests (key_digest) WHERE key_digest IS NOT NULL",
           "CREATE INDEX requests_by_instance ON requests (instance_digest, version_id, rendering) "
           "WHERE instance_digest IS NOT NULL",
           "CREATE INDEX requests_by_input ON requests (input_digest) WHERE input_digest IS NOT NULL",
           "CREATE INDEX requests_by_end ON requests (end_number)",
           "CREATE INDEX requests_by_retention ON requests (retention_start_us) WHERE retention_start_us IS NOT NULL",

           "CREATE TABLE pending (request_id BYTEA PRIMARY KEY, number BIGINT NOT NULL, priority BIGINT NOT NULL, "
           "version_id BYTEA NOT NULL, sender BYTEA NOT NULL, byte_count BIGINT NOT NULL, deadline_us BIGINT NOT NULL, "
           "lease_token BIGINT NOT NULL, due_us BIGINT NOT NULL)",
           "CREATE INDEX pending_by_queue ON pending (priority, version_id, sender, number)",
           "CREATE INDEX pending_by_deadline ON pending (deadline_us)",
           "CREATE TABLE queues (priority BIGINT, version_id BYTEA, sender BYTEA, request_count BIGINT NOT NULL, "
           "byte_count BIGINT NOT NULL, PRIMARY KEY (priority, version_id, sender))",
           "CREATE TABLE inputs (request_id BYTEA PRIMARY KEY, input BYTEA NOT NULL)",

           "CREATE TABLE reports (request_id BYTEA PRIMARY KEY, lane BIGINT, lease_token BIGINT NOT NULL, "
           "due_us BIGINT NOT NULL, refusal_count BIGINT NOT NULL, last_error BYTEA, context BYTEA NOT NULL, "
           "hold_cause BIGINT)",
           "CREATE INDEX reports_by_lane ON reports (lane, due_us)",

           "CREATE TABLE documents (kind BYTEA, name BYTEA, contents BYTEA NOT NULL, PRIMARY KEY (kind, name))",
       }},
      {3,
       "identifiers",
       {
           "CREATE TABLE identifiers (digest BYTEA, id BYTEA, PRIMARY KEY (digest, id))",
           "CREATE INDEX identifiers_by_id ON identifiers (id)",
           ("CREATE TABLE exclusions (id BYTEA PRIMARY KEY, number BIGINT NOT NULL, time_us BIGINT NOT NULL, "
            "record BYTEA NOT NULL)"),
           "CREATE INDEX exclusions_by_number ON exclusions (number)",
           "CREATE INDEX exclusions_by_time ON exclusions (time_us)",
           "CREATE TABLE previews (request_id BYTEA PRIMARY KEY, preview BYTEA NOT NULL)",
       }},
      // Concurrent transactions append their changes of the counters and the queues. Opening the spool fills `queues`.
      {5,
       "counter_changes",
       {
           "ALTER TABLE spool ADD COLUMN revision BIGINT NOT NULL DEFAULT 0",
           "CREATE INDEX spool_by_revision ON spool (revision)",
           "CREATE TABLE counter_changes (revision BIGINT NOT NULL, event_count BIGINT, exclusion_count BIGINT, "
           "used_bytes BIGINT, work_bytes BIGINT, undelivered_count BIGINT, refused_count BIGINT, held_count BIGINT)",
           "CREATE INDEX counter_changes_by_revision ON counter_changes (revision)",
           "DROP TABLE queues",
           "CREATE TABLE queues (revision BIGINT NOT NULL, priority BIGINT, version_id BYTEA, sender BYTEA, "
           "request_count BIGINT, byte_count BIGINT, min_number BIGINT)",
           "CREATE INDEX queues_by_revision ON queues (revision)",

           // A request has one row for each destination. ?1 is kPacsDestination.
           "DROP INDEX reports_by_lane",
           "ALTER TABLE reports RENAME TO former_reports",
           "CREATE TABLE reports (request_id BYTEA NOT NULL, lane BIGINT, lease_token BIGINT NOT NULL, "
           "due_us BIGINT NOT NULL, refusal_count BIGINT NOT NULL, last_error BYTEA, context BYTEA NOT NULL, "
           "hold_cause BIGINT, destination BYTEA NOT NULL, PRIMARY KEY (request_id, destination))",
           "INSERT INTO reports SELECT request_id, lane, lease_token, due_us, refusal_count, last_error, context, "
           "hold_cause, ?1 FROM former_reports",
           "DROP TABLE former_reports",
           "CREATE INDEX reports_by_lane ON reports (lane, due_us)",
           "CREATE INDEX reports_by_destination ON reports (destination, lane, due_us)",
       }},
      // See study_state.h. `token` is 0 after a release.
      {6,
       "study_leases",
       {"CREATE TABLE study_leases (digest BYTEA PRIMARY KEY, token BIGINT NOT NULL, end_us BIGINT NOT NULL)"}},
      // A gateway of an earlier release that was paused during the conversion would refuse uploads with 409. Its query
      // of the state now fails, for which it answers 503. The index only shows that this migration has run.
      {7,
       "spool_by_format",
       {"ALTER TABLE spool RENAME COLUMN key_check TO key_digest",
        "CREATE INDEX spool_by_format ON spool (format_version)"}}};
  return kMigrations;
}
// NOLINTEND(bugprone-suspicious-missing-comma)

Status complete_dump_restore(storage::SqlConnection& connection, uint64_t format_version) {
  const std::set<std::string_view> table_names = list_schema_names("TABLE", format_version);
  // A dump ends with its indexes.
  for (const std::string_view index_name : list_schema_names("INDEX", format_version)) {
    if (!connection.has_table(index_name)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the index {} is missing, as after the restore of a truncated dump; restore a complete one",
                        index_name);
    }
  }
  for (const std::string_view table_name : list_schema_names("TABLE", UINT64_MAX)) {
    if (!table_names.contains(table_name) && connection.has_table(table_name)) {
      connection.execute_statement(fmt::format("DROP TABLE {}", table_name));
    }
  }
  return {};
}

void apply_migrations(storage::SqlConnection& connection) {
  for (const Migration& migration : list_migrations()) {
    if (!connection.has_table(migration.table_name)) {
      for (const char* statement : migration.statements) {
        if (absl::StrContains(statement, "?1")) {
          connection.execute_statement(statement, {kPacsDestination});
        } else {
          connection.execute_statement(statement);
        }
      }
    }
  }
}

}  // namespace twinfer::gateway
