#include "usage/counter_store.h"

#include "storage/sqlite_format.h"

namespace twinfer::usage {
namespace {

constexpr storage::SqliteFormat kFormat = {"usage file", 0x54575553 /* TWUS */, 1, R"(
  CREATE TABLE counters (
    row_index INTEGER PRIMARY KEY, day INTEGER NOT NULL, hospital TEXT NOT NULL, source INTEGER NOT NULL,
    model TEXT NOT NULL, id BLOB NOT NULL, count INTEGER NOT NULL, UNIQUE (day, hospital, source, model, id));
  CREATE TABLE counter_counts (
    day INTEGER, hospital TEXT, source INTEGER, count INTEGER NOT NULL, PRIMARY KEY (day, hospital, source));
  CREATE TRIGGER count_counter AFTER INSERT ON counters BEGIN
    INSERT INTO counter_counts VALUES (new.day, new.hospital, new.source, 1) ON CONFLICT DO UPDATE SET count = count + 1;
  END;)"};

constexpr const char* kInsertOrUpdate =
    "INSERT INTO counters VALUES (NULL, ?1, ?2, ?3, ?4, ?5, ?6) ON CONFLICT DO UPDATE SET count = ?6 WHERE count < ?6";
constexpr const char* kUpdate =
    "UPDATE counters SET count = ?6 WHERE (day, hospital, source, model, id) = (?1, ?2, ?3, ?4, ?5) AND count < ?6";

}  // namespace

Result<std::shared_ptr<CounterStore>> CounterStore::open_file(const std::filesystem::path& path,
                                                              size_t max_daily_counter_count) {
  auto database = storage::open_durable_database(std::filesystem::absolute(path), kFormat);
  if (!database.is_ok()) {
    return add_context(database.get_error(), path.string());
  }
  return std::shared_ptr<CounterStore>(
      new CounterStore(std::make_unique<storage::SqliteDatabase>(*std::move(database)), max_daily_counter_count));
}

CounterStore::CounterStore(std::unique_ptr<storage::SqliteDatabase> database, size_t max_daily_counter_count)
    : database_(std::move(database)), max_daily_counter_count_(max_daily_counter_count) {}

CounterStore::~CounterStore() = default;

Status CounterStore::merge_counters(const std::vector<wire::UsageCounter>& counters) {
  const std::lock_guard lock(mutex_);
  return database_->run_transaction([&]() -> Status {
    for (const wire::UsageCounter& counter : counters) {
      const auto source = static_cast<uint64_t>(counter.source());
      TWINFER_ASSIGN_OR_RETURN(const AttemptId id, AttemptId::parse_bytes(counter.id()));
      TWINFER_ASSIGN_OR_RETURN(
          const uint64_t counter_count,
          database_->query_integer("SELECT count FROM counter_counts WHERE (day, hospital, source) = (?1, ?2, ?3)",
                                   {counter.day(), counter.hospital_name(), source}));
      const bool is_full = source == wire::UsageCounter::SOURCE_CLIENT && counter_count >= max_daily_counter_count_;
      TWINFER_RETURN_IF_ERROR(database_->run_statement(
          is_full ? kUpdate : kInsertOrUpdate,
          {counter.day(), counter.hospital_name(), source, counter.model_name(), Bytes(id.bytes), counter.count()}));
    }
    return {};
  });
}

Result<wire::UsagePage> CounterStore::read_page(const wire::UsageQuery& query) {
  wire::UsagePage page;
  const auto read_row = [&](const storage::SqliteDatabase::Row& row) {
    wire::UsageCounter& counter = *page.add_counters();
    page.set_next_cursor(page.counters_size() == kPageCounterCount ? row.get_integer(0) : 0);
    counter.set_day(static_cast<uint32_t>(row.get_integer(1)));
    counter.set_hospital_name(std::string(row.get_bytes(2)));
    counter.set_source(static_cast<wire::UsageCounter::Source>(row.get_integer(3)));
    counter.set_model_name(std::string(row.get_bytes(4)));
    counter.set_id(std::string(row.get_bytes(5)));
    counter.set_count(static_cast<uint32_t>(row.get_integer(6)));
    return validate_counter(counter);
  };
  const std::lock_guard lock(mutex_);
  // The unary plus selects the primary key, so that no page sorts the whole range of days.
  TWINFER_RETURN_IF_ERROR(database_->run_statement(
      "SELECT * FROM counters WHERE row_index > ?1 AND +day BETWEEN ?2 AND ?3 ORDER BY row_index LIMIT ?4",
      {query.cursor(), query.first_day(), query.last_day(), kPageCounterCount}, read_row));
  return page;
}

}  // namespace twinfer::usage
