#include "usage/counter_store.h"

#include <set>

#include "storage/sqlite_format.h"

namespace twinfer::usage {
namespace {

constexpr std::string_view kVersion1Schema = R"(
  CREATE TABLE counters (
    row_index INTEGER PRIMARY KEY, day INTEGER NOT NULL, hospital TEXT NOT NULL, source INTEGER NOT NULL,
    model TEXT NOT NULL, id BLOB NOT NULL, count INTEGER NOT NULL, UNIQUE (day, hospital, source, model, id));
  CREATE TABLE counter_counts (
    day INTEGER, hospital TEXT, source INTEGER, count INTEGER NOT NULL, PRIMARY KEY (day, hospital, source));
  CREATE TRIGGER count_counter AFTER INSERT ON counters BEGIN
    INSERT INTO counter_counts VALUES (new.day, new.hospital, new.source, 1) ON CONFLICT DO UPDATE SET count = count + 1;
  END;)";

// `vendor` is NULL only in a row of version 1 whose model has had no owner since. Counters from `first_day` on hold
// only counts from the time of a name's present owner.
constexpr std::string_view kVersion2Additions = R"(
  ALTER TABLE counters ADD checksum INTEGER;
  ALTER TABLE counters ADD vendor TEXT;
  CREATE TABLE model_owners (model TEXT PRIMARY KEY, vendor TEXT NOT NULL, first_day INTEGER NOT NULL);)";

// Only an archive has checkpoints.
constexpr const char* kVersion3Additions = R"(
  ALTER TABLE counters ADD version BLOB;
  CREATE TABLE checkpoints (server TEXT PRIMARY KEY, row_index INTEGER NOT NULL, digest INTEGER NOT NULL);)";

// A server takes no counter of an earlier day, with two days to spare for a correction of its clock.
constexpr uint32_t kOpenDayCount = kRetainedDayCount + 2;

// A new disk does not know the owners of earlier days, so an equal copy (?10) may add the vendor.
constexpr const char* kInsertOrUpdate = R"(
  INSERT INTO counters VALUES (NULL, ?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9)
  ON CONFLICT DO UPDATE SET count = ?6, checksum = ?7, vendor = ?8, version = ?9
  WHERE count < ?6 OR (?10 AND count = ?6 AND vendor = '' AND ?8 != '') RETURNING row_index)";
constexpr const char* kCountCopies =
    "SELECT count(*) FROM counters WHERE (day, hospital, source, model, id) = (?1, ?2, ?3, ?4, ?5)";

// The vendor's term can be exchanged without making a damaged row's checksum valid.
uint64_t compute_checksum(const wire::UsageCounter& counter) {
  const std::string text =
      fmt::format("{} {} {} {} {} {}{}", counter.day(), counter.hospital_name(), static_cast<int>(counter.source()),
                  counter.model_name(), counter.count(), counter.id(), counter.version_id());
  return hash_text(text) ^ hash_text(counter.vendor_name());
}

// Empty if `counter` may hold counts from the time of another owner.
Result<std::string> find_vendor_name(storage::SqliteDatabase& database, const wire::UsageCounter& counter) {
  std::string vendor_name;
  const auto read_row = [&](const storage::SqliteDatabase::Row& row) {
    vendor_name = row.get_bytes(0);
    return Status();
  };
  TWINFER_RETURN_IF_ERROR(
      database.run_statement("SELECT vendor FROM model_owners WHERE model = ? AND first_day <= ? AND ? IN ('', vendor)",
                             {counter.model_name(), counter.day(), counter.vendor_name()}, read_row));
  return vendor_name;
}

// `row` has all columns of the table `counters`.
wire::UsageCounter read_counter(const storage::SqliteDatabase::Row& row) {
  wire::UsageCounter counter;
  counter.set_day(static_cast<uint32_t>(row.get_integer(1)));
  counter.set_hospital_name(std::string(row.get_bytes(2)));
  counter.set_source(static_cast<wire::UsageCounter::Source>(row.get_integer(3)));
  counter.set_model_name(std::string(row.get_bytes(4)));
  counter.set_id(std::string(row.get_bytes(5)));
  counter.set_count(static_cast<uint32_t>(row.get_integer(6)));
  counter.set_vendor_name(std::string(row.get_bytes(8)));
  counter.set_version_id(std::string(row.get_bytes(9)));
  return counter;
}

Result<wire::UsageCounter> read_intact_counter(const storage::SqliteDatabase::Row& row) {
  wire::UsageCounter counter = read_counter(row);
  if (compute_checksum(counter) != row.get_integer(7)) {
    return make_error(ErrorCode::kDataLoss, "row {} of the usage file does not match its checksum", row.get_integer(0));
  }
  TWINFER_RETURN_IF_ERROR(validate_counter(counter));
  return counter;
}

}  // namespace

Result<std::shared_ptr<CounterStore>> CounterStore::open_file(const std::filesystem::path& path,
                                                              size_t max_daily_counter_count) {
  const std::string schema = fmt::format("{}{}", kVersion1Schema, kVersion2Additions);
  auto database = storage::open_durable_database(
      std::filesystem::absolute(path),
      {"usage file", 0x54575553 /* TWUS */, 3, schema, kVersion2Additions, 1, /*checks_pages=*/true});
  if (!database.is_ok()) {
    return add_context(database.get_error(), path.string());
  }
  std::shared_ptr<CounterStore> store(
      new CounterStore(std::make_unique<storage::SqliteDatabase>(*std::move(database)), max_daily_counter_count));
  if (const Status status = store->upgrade_tables(); !status.is_ok()) {
    return add_context(status.get_error(), path.string());
  }
  return store;
}

Result<std::shared_ptr<CounterStore>> CounterStore::create_temporary() {
  TWINFER_ASSIGN_OR_RETURN(auto database, storage::SqliteDatabase::open_file("", SQLITE_OPEN_READWRITE));
  TWINFER_RETURN_IF_ERROR(
      database.run_script(fmt::format("{}{}{}", kVersion1Schema, kVersion2Additions, kVersion3Additions)));
  return std::shared_ptr<CounterStore>(
      new CounterStore(std::make_unique<storage::SqliteDatabase>(std::move(database)), SIZE_MAX));
}

CounterStore::CounterStore(std::unique_ptr<storage::SqliteDatabase> database, size_t max_daily_counter_count)
    : database_(std::move(database)), max_daily_counter_count_(max_daily_counter_count) {}

CounterStore::~CounterStore() = default;

Status CounterStore::upgrade_tables() {
  TWINFER_RETURN_IF_ERROR(database_->run_transaction([&]() -> Status {
    TWINFER_ASSIGN_OR_RETURN(const uint64_t is_upgraded,
                             database_->query_integer("SELECT 1 FROM sqlite_schema WHERE name = 'checkpoints'"));
    return is_upgraded == 0 ? database_->run_script(kVersion3Additions) : Status();
  }));
  return add_missing_checksums();
}

// Rows of version 1 have none.
Status CounterStore::add_missing_checksums() {
  return database_->run_transaction([&]() -> Status {
    std::map<uint64_t, uint64_t> checksums;
    const auto add_checksum = [&](const storage::SqliteDatabase::Row& row) {
      checksums[row.get_integer(0)] = compute_checksum(read_counter(row));
      return Status();
    };
    TWINFER_RETURN_IF_ERROR(
        database_->run_statement("SELECT * FROM counters WHERE checksum IS NULL", {}, add_checksum));
    for (const auto& [row_index, checksum] : checksums) {
      TWINFER_RETURN_IF_ERROR(
          database_->run_statement("UPDATE counters SET checksum = ? WHERE row_index = ?", {checksum, row_index}));
    }
    return {};
  });
}

// Clients also send their counters of earlier days, whose owner a new file does not know.
Status CounterStore::record_owner(const std::string& model_name, const std::string& vendor_name, uint32_t current_day) {
  TWINFER_ASSIGN_OR_RETURN(const uint64_t is_known,
                           database_->query_integer("SELECT 1 FROM model_owners WHERE model = ?", {model_name}));
  if (is_known == 0) {
    // SQLite has no XOR operator.
    TWINFER_RETURN_IF_ERROR(
        database_->run_statement("UPDATE counters SET vendor = ?2, checksum = (checksum | ?3) & ~(checksum & ?3) "
                                 "WHERE model = ?1 AND vendor IS NULL",
                                 {model_name, vendor_name, hash_text("") ^ hash_text(vendor_name)}));
  }
  return database_->run_statement(
      "INSERT INTO model_owners VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET vendor = ?2, first_day = ?3 + 1 "
      "WHERE vendor != ?2",
      {model_name, vendor_name, current_day});
}

Status CounterStore::write_counter(const wire::UsageCounter& counter, bool is_copy,
                                   std::vector<uint64_t>& changed_rows) {
  const auto source = static_cast<uint64_t>(counter.source());
  TWINFER_ASSIGN_OR_RETURN(const AttemptId id, AttemptId::parse_bytes(counter.id()));
  TWINFER_ASSIGN_OR_RETURN(
      const uint64_t counter_count,
      database_->query_integer("SELECT count FROM counter_counts WHERE (day, hospital, source) = (?1, ?2, ?3)",
                               {counter.day(), counter.hospital_name(), source}));
  TWINFER_ASSIGN_OR_RETURN(const uint64_t copy_count,
                           database_->query_integer(kCountCopies, {counter.day(), counter.hospital_name(), source,
                                                                   counter.model_name(), Bytes(id.bytes)}));
  if (copy_count == 0 && source == wire::UsageCounter::SOURCE_CLIENT && counter_count >= max_daily_counter_count_) {
    return {};
  }
  return database_->run_statement(
      kInsertOrUpdate,
      {counter.day(), counter.hospital_name(), source, counter.model_name(), Bytes(id.bytes), counter.count(),
       compute_checksum(counter), counter.vendor_name(),
       Bytes(reinterpret_cast<const uint8_t*>(counter.version_id().data()), counter.version_id().size()),
       uint64_t{is_copy}},
      [&](const storage::SqliteDatabase::Row& row) {
        changed_rows.push_back(row.get_integer(0));
        return Status();
      });
}

Status CounterStore::change_counters(const std::function<Status(std::vector<uint64_t>&)>& write) {
  const std::lock_guard lock(mutex_);
  std::vector<uint64_t> changed_rows;
  TWINFER_RETURN_IF_ERROR(database_->run_transaction([&] { return write(changed_rows); }));
  change_count_ += changed_rows.size();
  change_log_.insert(change_log_.end(), changed_rows.begin(), changed_rows.end());
  while (change_log_.size() > kMaxLoggedChangeCount) {
    change_log_.pop_front();
  }
  return {};
}

Status CounterStore::merge_counters(const std::vector<wire::UsageCounter>& counters, const ModelOwners& owners,
                                    uint32_t current_day) {
  return change_counters([&](std::vector<uint64_t>& changed_rows) -> Status {
    for (const auto& [model_name, vendor_name] : owners) {
      TWINFER_RETURN_IF_ERROR(record_owner(model_name, vendor_name, current_day));
    }
    for (wire::UsageCounter counter : counters) {
      TWINFER_ASSIGN_OR_RETURN(*counter.mutable_vendor_name(), find_vendor_name(*database_, counter));
      TWINFER_RETURN_IF_ERROR(write_counter(counter, /*is_copy=*/false, changed_rows));
    }
    return {};
  });
}

Status CounterStore::merge_copies(const std::vector<wire::UsageCounter>& counters) {
  return change_counters([&](std::vector<uint64_t>& changed_rows) -> Status {
    for (const wire::UsageCounter& counter : counters) {
      TWINFER_RETURN_IF_ERROR(validate_counter(counter));
      TWINFER_RETURN_IF_ERROR(write_counter(counter, /*is_copy=*/true, changed_rows));
    }
    return {};
  });
}

Result<wire::UsageChanges> CounterStore::read_changes(wire::UsageCursor cursor, uint64_t process_id) {
  const std::lock_guard lock(mutex_);
  const uint64_t first_change_index = change_count_ - change_log_.size();
  if (cursor.process_id() != process_id || cursor.change_index() < first_change_index ||
      cursor.change_index() > change_count_) {
    cursor.set_process_id(process_id);
    cursor.set_row_index(INT64_MAX);
    cursor.set_change_index(change_count_);
  }
  wire::UsageChanges changes;
  // read_page() reports a damaged row, which must not stop the copies of the others.
  const auto add_counter = [&](const storage::SqliteDatabase::Row& row) {
    if (Result<wire::UsageCounter> counter = read_intact_counter(row); counter.is_ok()) {
      *changes.add_counters() = *std::move(counter);
    }
    return Status();
  };
  std::set<uint64_t> row_indexes;
  while (cursor.change_index() < change_count_ && row_indexes.size() < kChangePageCounterCount) {
    row_indexes.insert(change_log_[cursor.change_index() - first_change_index]);
    cursor.set_change_index(cursor.change_index() + 1);
  }
  for (const uint64_t row_index : row_indexes) {
    TWINFER_RETURN_IF_ERROR(
        database_->run_statement("SELECT * FROM counters WHERE row_index = ?", {row_index}, add_counter));
  }
  // The rows below the cursor's are those from before its first change that no page has had.
  if (const uint64_t end_index = cursor.row_index(); end_index > 0) {
    size_t row_count = 0;
    TWINFER_RETURN_IF_ERROR(
        database_->run_statement("SELECT * FROM counters WHERE row_index < ? ORDER BY row_index DESC LIMIT ?",
                                 {end_index, kChangePageCounterCount}, [&](const storage::SqliteDatabase::Row& row) {
                                   ++row_count;
                                   cursor.set_row_index(row.get_integer(0));
                                   return add_counter(row);
                                 }));
    cursor.set_row_index(row_count == kChangePageCounterCount ? cursor.row_index() : 0);
  }
  changes.set_has_more(cursor.row_index() > 0 || cursor.change_index() < change_count_);
  *changes.mutable_next_cursor() = std::move(cursor);
  return changes;
}

Result<wire::UsagePage> CounterStore::read_page(const wire::UsageQuery& query, uint64_t view_digest,
                                                uint32_t current_day) {
  const std::lock_guard lock(mutex_);
  wire::UsagePage page;
  wire::UsageCheckpoint& checkpoint = *page.mutable_checkpoint();
  // A replaced or restored file has another row at that index, or none.
  TWINFER_ASSIGN_OR_RETURN(
      const uint64_t is_valid,
      database_->query_integer("SELECT 1 FROM counters WHERE row_index = ? AND checksum = ?",
                               {query.checkpoint().row_index(), query.checkpoint().digest() ^ view_digest}));
  if (is_valid != 0) {
    checkpoint = query.checkpoint();
  }
  const uint64_t cursor = query.cursor() == 0 ? checkpoint.row_index() : query.cursor();
  bool are_all_closed = cursor == checkpoint.row_index();
  size_t row_count = 0;
  const auto read_row = [&](const storage::SqliteDatabase::Row& row) -> Status {
    TWINFER_ASSIGN_OR_RETURN(wire::UsageCounter counter, read_intact_counter(row));
    page.set_next_cursor(++row_count == kPageCounterCount ? row.get_integer(0) : 0);
    are_all_closed = are_all_closed && uint64_t{counter.day()} + kOpenDayCount < current_day;
    if (are_all_closed) {
      checkpoint.set_row_index(row.get_integer(0));
      checkpoint.set_digest(row.get_integer(7) ^ view_digest);
    }
    if (counter.day() >= query.first_day() && counter.day() <= query.last_day()) {
      *page.add_counters() = std::move(counter);
    }
    return {};
  };
  // The rows of all days are checked, since the damage may be in the day.
  TWINFER_RETURN_IF_ERROR(database_->run_statement(
      "SELECT * FROM counters WHERE row_index > ? ORDER BY row_index LIMIT ?", {cursor, kPageCounterCount}, read_row));
  return page;
}

Status CounterStore::merge_page(const std::string& server_name, const wire::UsagePage& page) {
  TWINFER_RETURN_IF_ERROR(merge_counters({page.counters().begin(), page.counters().end()}));
  const std::lock_guard lock(mutex_);
  return database_->run_statement(
      "INSERT INTO checkpoints VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET row_index = ?2, digest = ?3 "
      "WHERE (row_index, digest) != (?2, ?3)",
      {server_name, page.checkpoint().row_index(), page.checkpoint().digest()});
}

Result<wire::UsageCheckpoint> CounterStore::read_checkpoint(const std::string& server_name) {
  wire::UsageCheckpoint checkpoint;
  const auto read_row = [&](const storage::SqliteDatabase::Row& row) {
    checkpoint.set_row_index(row.get_integer(0));
    checkpoint.set_digest(row.get_integer(1));
    return Status();
  };
  const std::lock_guard lock(mutex_);
  TWINFER_RETURN_IF_ERROR(
      database_->run_statement("SELECT row_index, digest FROM checkpoints WHERE server = ?", {server_name}, read_row));
  return checkpoint;
}

Status CounterStore::visit_totals(bool is_by_version, const std::function<void(const Key&, const Total&)>& visit) {
  CounterSet counters;
  Key current_key;
  const auto flush_counters = [&] {
    for (const auto& [key, total] : std::exchange(counters, {}).compute_totals(is_by_version)) {
      visit(key, total);
    }
  };
  const auto read_row = [&](const storage::SqliteDatabase::Row& row) -> Status {
    TWINFER_ASSIGN_OR_RETURN(const wire::UsageCounter counter, read_intact_counter(row));
    if (const Key key{counter.day(), counter.hospital_name(), counter.model_name()};
        std::exchange(current_key, key) != key) {
      flush_counters();
    }
    counters.merge_counter(counter);
    return {};
  };
  const std::lock_guard lock(mutex_);
  // No check covers the index, and SQLite's sort spills to a temporary file.
  TWINFER_RETURN_IF_ERROR(
      database_->run_statement("SELECT * FROM counters NOT INDEXED ORDER BY day, hospital, model", {}, read_row));
  flush_counters();
  return {};
}

}  // namespace twinfer::usage
