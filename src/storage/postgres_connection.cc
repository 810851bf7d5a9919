#include "storage/postgres_connection.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <endian.h>
#include <libpq-fe.h>
#include <poll.h>

#include <atomic>
#include <map>
#include <thread>

namespace twinfer::storage {
namespace {

using Settings = std::map<std::string, std::string>;
using PgResult = std::unique_ptr<PGresult, decltype(&PQclear)>;

constexpr Oid kBigintType = 20;
constexpr Oid kByteaType = 17;
constexpr int kBinaryFormat = 1;
// "TWIN".
constexpr uint32_t kLockKey = 0x5457494e;
// The longest silence of the server. Above the session's lock_timeout.
constexpr int kResponseTimeoutMs = 4000;
constexpr auto kStandbyPollInterval = std::chrono::milliseconds(2);

// The planner settings keep every plan on an index, also while the statistics describe an empty table.
// Without backend_flush_after, a checkpoint syncs a backlog's inputs at once, and commits wait for that.
constexpr const char* kSessionSettings[][2] = {{"synchronous_commit", "on"},
                                               {"client_min_messages", "warning"},
                                               {"idle_in_transaction_session_timeout", "2s"},
                                               {"lock_timeout", "3s"},
                                               {"tcp_keepalives_idle", "10"},
                                               {"tcp_keepalives_interval", "5"},
                                               {"enable_seqscan", "off"},
                                               {"enable_bitmapscan", "off"},
                                               {"enable_sort", "off"},
                                               {"plan_cache_mode", "force_generic_plan"},
                                               {"backend_flush_after", "256kB"},
                                               {"jit", "off"}};

// The timeout could end a session just as a transaction begins. Servers before PostgreSQL 14 lack the setting.
constexpr const char* kDisableIdleTimeout =
    "SELECT set_config('idle_session_timeout', '0', false) WHERE current_setting('idle_session_timeout', true) <> '0'";

// idle_in_transaction_session_timeout misses a client that stalls in the middle of a message. Each statement sets
// state_change, so a long transaction that makes progress continues.
constexpr const char* kEndStalledSession =
    "SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid) "
    "WHERE locktype = 'advisory' AND CAST(objid AS BIGINT) = ?1 AND granted AND datname = current_database() "
    "AND wait_event_type = 'Client' AND state_change < clock_timestamp() - interval '2.5 s'";
// A backend that waits for the standby outlives its client's kResponseTimeoutMs. One with the exclusive lock stays,
// so that no further write commits on the primary alone.
constexpr const char* kEndAbandonedSessions =
    "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = current_user "
    "AND datname = current_database() AND application_name = current_setting('application_name') "
    "AND state_change < clock_timestamp() - interval '4 s' AND pid NOT IN (SELECT pid FROM pg_locks "
    "WHERE locktype = 'advisory' AND classid = 0 AND CAST(objid AS BIGINT) = ?1 AND mode = 'ExclusiveLock' AND "
    "granted)";

// An unprivileged role sees only the process ids of the replication clients.
constexpr const char* kSoleClientQuery = "SELECT min(pid) FROM pg_stat_replication HAVING count(*) = 1";
// Returns whether commits wait for a replication client, and the log's end.
constexpr const char* kReplicationQuery =
    "SELECT current_setting('synchronous_standby_names') <> '', CAST(pg_current_wal_flush_lsn() - '0/0' AS BIGINT)";
enum ReplicationColumn { kIsSynchronous, kLogPosition };

constexpr const char* kStandbyPositionQuery =
    "SELECT CAST(pg_last_wal_receive_lsn() - '0/0' AS BIGINT) WHERE pg_is_in_recovery()";
// Of the last commit that the standby has replayed, by the primary's clock.
constexpr const char* kReplayTimeQuery =
    "SELECT CAST(extract(epoch FROM pg_last_xact_replay_timestamp()) * 1000000 AS BIGINT)";
constexpr const char* kStartTimeQuery =
    "SELECT CAST(extract(epoch FROM pg_postmaster_start_time()) * 1000000 AS BIGINT)";
constexpr const char* kTimeQuery = "SELECT CAST(extract(epoch FROM clock_timestamp()) * 1000000 AS BIGINT)";
// A commit waits for the standby only if its transaction has written to the log. This writes no row.
constexpr const char* kLogWriteStatement = "SELECT pg_logical_emit_message(true, 'twinfer', '')";
constexpr const char* kWriteQuery = "SELECT 1 WHERE pg_current_xact_id_if_assigned() IS NOT NULL";

std::string normalize_message(std::string message) {
  absl::StrReplaceAll({{"\n", " "}, {"\t", " "}}, &message);
  absl::RemoveExtraAsciiWhitespace(&message);
  return message;
}

// libpq ends a password at its first '@' or '/'. It takes the rest for a host, a port or a database, which its errors
// quote.
bool has_unescaped_password(std::string_view url) {
  if (!url.starts_with("postgresql://") && !url.starts_with("postgres://")) {
    return false;
  }
  url.remove_prefix(url.find("//") + 2);
  const size_t next_index = url.find_first_of("@?", std::min(url.find_first_of("@/"), url.size()) + 1);
  return next_index != std::string_view::npos && url[next_index] == '@';
}

// The settings for each host of `url`.
Result<std::vector<Settings>> parse_url(const std::string& url) {
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> options(PQconninfoParse(url.c_str(), nullptr),
                                                                             PQconninfoFree);
  if (options == nullptr || url.empty()) {  // libpq's message may quote the password.
    return Error{ErrorCode::kInvalidArgument, "expected a libpq URL, such as postgresql://USER@HOST1,HOST2/DATABASE"};
  }
  if (has_unescaped_password(url)) {
    return Error{ErrorCode::kInvalidArgument,
                 "in the URL's user, password and database, write '@' as %40 and '/' as %2F"};
  }
  // libpq counts whole seconds, so this allows at least 2 s.
  Settings settings = {{"connect_timeout", "3"}, {"fallback_application_name", "twinfer"}};
  for (const PQconninfoOption* option = options.get(); option->keyword != nullptr; ++option) {
    if (option->val != nullptr) {
      settings[option->keyword] = option->val;
    }
  }
  const auto split_list = [&](const char* key) -> std::vector<std::string> {
    return absl::StrSplit(settings.contains(key) ? settings[key] : "", ',');
  };
  std::vector<Settings> hosts(std::max(split_list("host").size(), split_list("hostaddr").size()), settings);
  for (const char* key : {"host", "hostaddr", "port"}) {
    const std::vector<std::string> values = split_list(key);
    if (values.size() != 1 && values.size() != hosts.size()) {
      return make_error(ErrorCode::kInvalidArgument, "the URL has {} hosts and {} values of {}", hosts.size(),
                        values.size(), key);
    }
    for (size_t index = 0; index < hosts.size(); ++index) {
      hosts[index][key] = values[index % values.size()];
    }
  }
  return hosts;
}

SqlRows copy_rows(const PGresult* result) {
  SqlRows rows(PQntuples(result), SqlRow(PQnfields(result)));
  for (int row = 0; row < PQntuples(result); ++row) {
    for (int column = 0; column < PQnfields(result); ++column) {
      const std::string_view data(PQgetvalue(result, row, column), PQgetlength(result, row, column));
      SqlValue& value = rows[row][column];
      if (PQftype(result, column) == kByteaType) {
        value.bytes = data;
      } else {  // An integer or a Boolean, big-endian.
        for (const char byte : data) {
          value.integer = value.integer << 8 | uint8_t(byte);
        }
      }
    }
  }
  return rows;
}

class PostgresConnection final : public SqlConnection {
 public:
  using HostIndex = std::shared_ptr<std::atomic<size_t>>;

  explicit PostgresConnection(std::vector<Settings> hosts, bool selects_standby = false,
                              HostIndex first_host_index = std::make_shared<std::atomic<size_t>>(0),
                              HostIndex first_standby_index = std::make_shared<std::atomic<size_t>>(0))
      : hosts_(std::move(hosts)),
        selects_standby_(selects_standby),
        first_host_index_(std::move(first_host_index)),
        first_standby_index_(std::move(first_standby_index)) {}

  bool is_shared() const override { return true; }
  size_t get_server_count() const override { return hosts_.size(); }

  std::unique_ptr<SqlConnection> create_sibling() const override {
    return std::make_unique<PostgresConnection>(hosts_, selects_standby_, first_host_index_, first_standby_index_);
  }

  Status run_transaction(const TransactionOptions& options, const Body& body) override {
    if (is_closed_by_server()) {
      close_connection();
    }
    TWINFER_RETURN_IF_ERROR(ensure_connection());
    begin_transaction(options);
    server_state_.clear();
    send_statement(kTimeQuery, {}, &server_state_);
    SqlRows client_before;
    SqlRows client_after;
    if (standby_process_id_ == 0) {
      send_statement(kSoleClientQuery, {}, &client_before);
    }
    if (const Status body_status = invoke_body(body); status_.is_ok()) {
      status_ = body_status;
    }
    SqlRows writes;
    send_statement(options.mode == TransactionMode::kExclusive ? kWriteQuery : kLogWriteStatement, {}, &writes);
    execute_statement("COMMIT");
    send_statement(kSoleClientQuery, {}, &client_after);
    for (const SqlRow& replication : query_rows(kReplicationQuery)) {
      const uint64_t process_id = client_after.empty() ? 0 : client_after[0][0].integer;
      const bool is_unchanged =
          process_id == (client_before.empty() ? standby_process_id_ : client_before[0][0].integer);
      // A restarted standby reports no current position until the primary writes again.
      if (status_.is_ok() && !writes.empty()) {
        status_ = verify_replication(replication, is_unchanged ? process_id : 0);
      }
    }
    if (!status_.is_ok()) {
      select_next_host();
    }
    return status_;
  }

  Status run_read(const Body&) override { abort_on_failed_check("!is_shared()", __FILE__, __LINE__); }

  void send_statement(const std::string& sql, SqlParameters parameters, SqlRows* rows) override {
    if (!status_.is_ok()) {
      return;
    }
    std::vector<uint64_t> integers;
    integers.reserve(parameters.size());
    std::vector<Oid> types;
    std::vector<const char*> values;
    std::vector<int> lengths;
    for (const SqlParameter& parameter : parameters) {
      const Bytes* bytes = std::get_if<Bytes>(&parameter.get_value());
      const void* data = bytes != nullptr ? static_cast<const void*>(bytes->data())
                                          : &integers.emplace_back(htobe64(std::get<uint64_t>(parameter.get_value())));
      types.push_back(bytes != nullptr ? kByteaType : kBigintType);
      values.push_back(static_cast<const char*>(data));
      lengths.push_back(int(bytes != nullptr ? bytes->size() : sizeof(uint64_t)));
    }
    const int count = int(parameters.size());
    const auto [statement, is_new] = statement_names_.try_emplace(sql, fmt::format("s{}", statement_names_.size()));
    const char* name = statement->second.c_str();
    if (is_new) {
      check_call(
          PQsendPrepare(connection_.get(), name, absl::StrReplaceAll(sql, {{"?", "$"}}).c_str(), count, types.data()));
      destinations_.push_back(nullptr);
    }
    const std::vector<int> formats(count, kBinaryFormat);
    check_call(PQsendQueryPrepared(connection_.get(), name, count, values.data(), lengths.data(), formats.data(),
                                   kBinaryFormat));
    destinations_.push_back(rows);
  }

  void receive_rows() override {
    if (status_.is_ok()) {
      check_call(PQpipelineSync(connection_.get()));
    }
    const std::vector<SqlRows*> destinations = std::exchange(destinations_, {});
    for (size_t index = 0; wait_for_result();) {
      const PgResult result(PQgetResult(connection_.get()), PQclear);
      const ExecStatusType code = PQresultStatus(result.get());
      if (result == nullptr) {  // Follows each command's result.
        check_call(int(PQstatus(connection_.get()) == CONNECTION_OK));
      } else if (code == PGRES_PIPELINE_SYNC) {
        return;
      } else if (code != PGRES_COMMAND_OK && code != PGRES_TUPLES_OK) {
        record_server_error(result.get());
      } else if (SqlRows* rows = destinations.at(index++)) {
        *rows = copy_rows(result.get());
      }
    }
  }

  bool has_table(std::string_view name) override { return read_table_oid(name) != 0; }

  // Equal steps on a new server repeat the table's OID. Only a standby shares the system identifier.
  std::string read_storage_identity(std::string_view name) override {
    const SqlRows rows = query_rows("SELECT system_identifier FROM pg_control_system()");
    return fmt::format("{}/{}", read_table_oid(name), rows.empty() ? 0 : rows[0][0].integer);
  }

  std::chrono::microseconds read_unix_time() override {
    return std::chrono::microseconds(read_server_state()[0].integer);
  }
  bool is_replicated() override { return is_replicated_; }

 private:
  // The keys are in ascending order, so that no two transactions wait for each other.
  void begin_transaction(const TransactionOptions& options) {
    if (options.mode == TransactionMode::kSnapshot) {
      execute_statement("BEGIN ISOLATION LEVEL REPEATABLE READ");
      return;
    }
    execute_statement("BEGIN ISOLATION LEVEL READ COMMITTED");
    execute_statement(options.mode == TransactionMode::kExclusive ? "SELECT pg_advisory_xact_lock(?1)"
                                                                  : "SELECT pg_advisory_xact_lock_shared(?1)",
                      {kLockKey});
    for (const uint32_t key : options.lock_keys) {
      execute_statement("SELECT pg_advisory_xact_lock(?1)", {uint64_t{kLockKey} << 32 | key});
    }
  }

  uint64_t read_table_oid(std::string_view name) {
    const SqlRows rows = query_rows("SELECT CAST(to_regclass(convert_from(?1, 'UTF8')) AS OID)", {name});
    return rows.empty() ? 0 : rows[0][0].integer;
  }

  // A WAL archiver or another replica that matches synchronous_standby_names also acknowledges commits, and may have
  // the standby's name. `sole_process_id` is that of the only replication client before and after the commit, or 0.
  // Once the standby has received such a commit, that client is known to be the standby.
  Status verify_replication(const SqlRow& replication, uint64_t sole_process_id) {
    const bool is_synchronous = replication[kIsSynchronous].integer != 0;
    if (is_synchronous && hosts_.size() == 1) {
      is_replicated_ = false;
      return Error{ErrorCode::kUnavailable,
                   "the primary has a synchronous standby, which cannot be verified since the URL has only one host; "
                   "list every server, as in postgresql://USER@HOST1,HOST2/DATABASE"};
    }
    if (!is_synchronous || (sole_process_id != 0 && sole_process_id == standby_process_id_)) {
      is_replicated_ = is_synchronous;
      standby_.reset();
      return {};
    }
    is_replicated_ = false;
    standby_process_id_ = 0;
    if (standby_ == nullptr || standby_->host_index_ != *first_standby_index_) {  // A sibling has left that standby.
      standby_ = std::make_unique<PostgresConnection>(hosts_, /*selects_standby=*/true, first_standby_index_);
      is_history_verified_ = false;
    }
    Status status = verify_standby(replication);
    for (size_t standby_count = 1; !status.is_ok() && status_.is_ok() && standby_count + 1 < hosts_.size();
         ++standby_count) {
      is_history_verified_ = false;
      status = verify_standby(replication);
    }
    TWINFER_RETURN_IF_ERROR(status);
    is_replicated_ = true;
    standby_process_id_ = sole_process_id;
    return {};
  }

  // After a failure, `standby_` connects to the next host.
  Status verify_standby(const SqlRow& replication) {
    const Result<uint64_t> position = standby_->wait_for_value(kStandbyPositionQuery, replication[kLogPosition].integer,
                                                               "it has not received the commit");
    if (!position.is_ok()) {
      standby_->select_next_host();
      return add_context(position.get_error(),
                         "a client other than the standby may have acknowledged the commit; check "
                         "synchronous_standby_names and the standby");
    }
    if (!is_history_verified_) {
      if (const Status status = verify_history(*position); !status.is_ok()) {
        standby_->select_next_host();
        return add_context(status.get_error(),
                           "the standby does not follow the primary; after a restore of the primary, rebuild it");
      }
      is_history_verified_ = true;
    }
    return {};
  }

  // After a restore of the primary, its former standby acknowledges positions at which it has other records, and
  // replays nothing. The replay time alone would miss that if the restore has also set the primary's clock back.
  Status verify_history(uint64_t standby_position) {
    // A query on the standby can delay its replay, so a standby process is verified only once.
    TWINFER_ASSIGN_OR_RETURN(const uint64_t start_time_us,
                             standby_->wait_for_value(kStartTimeQuery, 1, "it has no start time"));
    if (start_time_us == verified_start_time_us_) {
      return {};
    }
    for (const SqlRow& replication : query_rows(kReplicationQuery)) {
      if (standby_position > replication[kLogPosition].integer) {
        return Error{ErrorCode::kUnavailable, "its write-ahead log is ahead of the primary's"};
      }
      TWINFER_ASSIGN_OR_RETURN(
          const uint64_t replay_time_us,
          standby_->wait_for_value(kReplayTimeQuery, read_server_state()[0].integer, "it has not replayed the commit"));
      if (const SqlRows rows = query_rows(kTimeQuery); !rows.empty() && replay_time_us > rows[0][0].integer) {
        return Error{ErrorCode::kUnavailable, "its last commit is later than the primary's clock"};
      }
      verified_start_time_us_ = start_time_us;
    }
    return status_;
  }

  // Returns the first value of `query` that is at least `min_value`.
  Result<uint64_t> wait_for_value(const char* query, uint64_t min_value, const char* timeout_message) {
    TWINFER_RETURN_IF_ERROR(ensure_connection());
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::milliseconds(kResponseTimeoutMs);
    while (status_.is_ok()) {
      const SqlRows rows = query_rows(query);
      if (status_.is_ok() && !rows.empty() && rows[0][0].integer >= min_value) {
        return rows[0][0].integer;
      }
      if (rows.empty() || std::chrono::steady_clock::now() >= deadline) {
        record_error(ErrorCode::kUnavailable, timeout_message);
      }
      std::this_thread::sleep_for(kStandbyPollInterval);
    }
    return status_.get_error();
  }

  // Between transactions, the server sends only the error that ends the session.
  bool is_closed_by_server() const {
    pollfd descriptor = {connection_ != nullptr ? PQsocket(connection_.get()) : -1, POLLIN, 0};
    return poll(&descriptor, 1, 0) > 0;
  }

  void close_connection() {
    connection_.reset();
    standby_process_id_ = 0;
    is_history_verified_ = false;
    verified_start_time_us_ = 0;
  }

  void select_next_host() {
    close_connection();
    size_t failed_index = host_index_;  // Several siblings that fail on one host advance the index once.
    host_index_ = (host_index_ + 1) % hosts_.size();
    first_host_index_->compare_exchange_strong(failed_index, host_index_);
  }

  Status ensure_connection() {
    status_ = {};
    if (connection_ != nullptr) {
      return {};
    }
    std::string causes;
    host_index_ = *first_host_index_;
    for (size_t attempt = 0; attempt < hosts_.size(); ++attempt) {
      Settings settings = hosts_[host_index_];
      settings["target_session_attrs"] = selects_standby_ ? "standby" : "read-write";
      std::vector<const char*> keys;
      std::vector<const char*> values;
      for (const auto& [key, value] : settings) {
        keys.push_back(key.c_str());
        values.push_back(value.c_str());
      }
      keys.push_back(nullptr);
      values.push_back(nullptr);
      connection_.reset(PQconnectdbParams(keys.data(), values.data(), /*expand_dbname=*/0));
      if (PQstatus(connection_.get()) == CONNECTION_OK) {
        start_session();
        return {};
      }
      causes += PQerrorMessage(connection_.get());
      select_next_host();
    }
    return make_error(ErrorCode::kUnavailable, "no PostgreSQL {} is reachable: {}",
                      selects_standby_ ? "standby" : "primary", normalize_message(causes));
  }

  void start_session() {
    statement_names_.clear();
    PQsetNoticeReceiver(connection_.get(), handle_notice, this);
    check_call(PQsetnonblocking(connection_.get(), 1) == 0 ? PQenterPipelineMode(connection_.get()) : 0);
    for (const auto& [name, value] : kSessionSettings) {
      execute_statement(fmt::format("SET {} = '{}'", name, value));
    }
    execute_statement(kDisableIdleTimeout);
    execute_statement(kEndAbandonedSessions, {kLockKey});
    query_rows(kEndStalledSession, {kLockKey});
  }

  // PostgreSQL reports a cancelled wait for the standby as a warning, and the commit as a success.
  static void handle_notice(void* self, const PGresult* notice) {
    static_cast<PostgresConnection*>(self)->record_server_error(notice);
  }

  SqlRow read_server_state() {
    if (server_state_.empty()) {
      receive_rows();
    }
    return server_state_.empty() ? SqlRow(1) : server_state_[0];
  }

  bool wait_for_result() {
    while (status_.is_ok() && PQisBusy(connection_.get()) != 0) {
      const int flush_code = PQflush(connection_.get());
      check_call(int(flush_code >= 0));
      // A flush may also read.
      if (!status_.is_ok() || PQisBusy(connection_.get()) == 0) {
        break;
      }
      pollfd descriptor = {PQsocket(connection_.get()), short(flush_code > 0 ? POLLIN | POLLOUT : POLLIN), 0};
      if (poll(&descriptor, 1, kResponseTimeoutMs) == 0) {
        record_error(ErrorCode::kUnavailable,
                     fmt::format("no answer within {} s: the primary or its synchronous standby is unreachable",
                                 kResponseTimeoutMs / 1000));
      }
      check_call(PQconsumeInput(connection_.get()));
    }
    return status_.is_ok();
  }

  // `code` is 0 for a failure.
  void check_call(int code) {
    if (code == 0) {
      record_error(ErrorCode::kUnavailable, PQerrorMessage(connection_.get()));
    }
  }

  // Omits the error's detail, which may quote a row.
  void record_server_error(const PGresult* result) {
    const char* message = PQresultErrorField(result, PG_DIAG_MESSAGE_PRIMARY);
    const char* state = PQresultErrorField(result, PG_DIAG_SQLSTATE);
    const std::string_view code = state != nullptr ? state : "";
    const bool is_disk_error = code == "53100" || code == "58030";
    const bool is_damage = code == "XX001" || code == "XX002";
    record_error(is_damage       ? ErrorCode::kDataLoss
                 : is_disk_error ? ErrorCode::kIoFailure
                                 : ErrorCode::kUnavailable,
                 code == "55P03"      ? "an earlier transaction has not ended; it may wait for the synchronous standby"
                 : message != nullptr ? message
                                      : PQresultErrorMessage(result));
  }

  void record_error(ErrorCode code, std::string message) {
    if (status_.is_ok()) {
      status_ = make_error(code, "PostgreSQL at {}:{}: {}", PQhost(connection_.get()), PQport(connection_.get()),
                           normalize_message(std::move(message)));
    }
  }

  const std::vector<Settings> hosts_;
  const bool selects_standby_;
  const HostIndex first_host_index_;     // Of the host that a new connection tries first.
  const HostIndex first_standby_index_;  // The same for `standby_`, so that no sibling returns to a lagging standby.
  size_t host_index_ = 0;
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_{nullptr, PQfinish};
  std::map<std::string, std::string> statement_names_;  // By SQL text.
  std::vector<SqlRows*> destinations_;                  // For each command whose result is outstanding.
  SqlRows server_state_;                                // The time.
  Status status_;
  bool is_replicated_ = false;
  uint64_t verified_start_time_us_ = 0;  // Of the standby that was verified during this connection to the primary.
  bool is_history_verified_ = false;     // Since the present connections to the primary and the standby began.
  uint64_t standby_process_id_ = 0;      // Of the standby's WAL sender, or 0 if that is unknown.
  std::unique_ptr<PostgresConnection> standby_;  // Only while the primary's acknowledgement is ambiguous.
};

}  // namespace

Result<std::unique_ptr<SqlConnection>> create_postgres_connection(const std::string& url) {
  TWINFER_ASSIGN_OR_RETURN(std::vector<Settings> hosts, parse_url(url));
  return std::unique_ptr<SqlConnection>(std::make_unique<PostgresConnection>(std::move(hosts)));
}

}  // namespace twinfer::storage
