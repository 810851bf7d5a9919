#include "ledger/sqlite_ledger.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/file.h"
#include "base/testing/error_matcher.h"
#include "base/testing/seeded_random.h"
#include "base/testing/simulated_event_loop.h"
#include "ledger/audit.h"
#include "ledger/ledger_writer.h"
#include "storage/sqlite_database.h"

namespace twinfer::ledger {
namespace {

using storage::SqliteDatabase;

using ::testing::ElementsAre;
using ::testing::HasSubstr;

// Wraps SQLite's default VFS to track unsynced writes and to fail syncs of the write-ahead log.
class LogMonitor {
 public:
  LogMonitor() : original_vfs_(sqlite3_vfs_find(nullptr)), vfs_(*original_vfs_) {
    instance_ = this;
    vfs_.zName = "log_monitor";
    vfs_.xOpen = open_file;
    sqlite3_vfs_register(&vfs_, 1);
  }
  ~LogMonitor() {
    sqlite3_vfs_unregister(&vfs_);
    sqlite3_vfs_register(original_vfs_, 1);
  }

  size_t sync_count = 0;
  size_t written_byte_count = 0;
  bool has_unsynced_writes = false;
  bool is_sync_failing = false;

 private:
  static int open_file(sqlite3_vfs*, const char* name, sqlite3_file* file, int flags, int* output_flags) {
    const int code = instance_->original_vfs_->xOpen(instance_->original_vfs_, name, file, flags, output_flags);
    if (code == SQLITE_OK && (flags & SQLITE_OPEN_WAL) != 0) {
      instance_->original_methods_ = file->pMethods;
      instance_->methods_ = *file->pMethods;
      instance_->methods_.xWrite = write_file;
      instance_->methods_.xSync = sync_file;
      file->pMethods = &instance_->methods_;
    }
    return code;
  }
  static int write_file(sqlite3_file* file, const void* data, int byte_count, sqlite3_int64 offset) {
    instance_->has_unsynced_writes = true;
    instance_->written_byte_count += byte_count;
    return instance_->original_methods_->xWrite(file, data, byte_count, offset);
  }
  static int sync_file(sqlite3_file* file, int flags) {
    if (instance_->is_sync_failing) {
      return SQLITE_IOERR_FSYNC;
    }
    ++instance_->sync_count;
    instance_->has_unsynced_writes = false;
    return instance_->original_methods_->xSync(file, flags);
  }

  static inline LogMonitor* instance_ = nullptr;
  sqlite3_vfs* original_vfs_;
  sqlite3_vfs vfs_;
  const sqlite3_io_methods* original_methods_ = nullptr;
  sqlite3_io_methods methods_{};
};

class SqliteLedgerTest : public ::testing::Test {
 protected:
  ~SqliteLedgerTest() override { std::filesystem::remove_all(root_); }

  LedgerRecord create_record(uint64_t sequence_number, size_t bundle_count) {
    LedgerRecord record{session_id_, sequence_number, bundle_count == 0 ? RecordKind::kWeightMask : RecordKind::kBatch,
                        ModelVersionId::generate(random_), WeightMaskId::generate(random_)};
    for (size_t index = 0; index < bundle_count; ++index) {
      record.bundles.push_back({AttemptId::generate(random_), BundleId::generate(random_)});
    }
    return record;
  }
  LedgerRecord move_to_new_session(LedgerRecord record) {
    record.session_id = SessionId::generate(random_);
    record.sequence_number = 0;
    return record;
  }
  void expect_refusal(const std::vector<LedgerRecord>& records, const std::string& cause) {
    const std::vector<Watermark> watermarks = *ledger_->get_watermarks();
    const Status status = ledger_->append_records(records);
    ASSERT_FALSE(status.is_ok());
    EXPECT_EQ(status.get_error().code, ErrorCode::kFailedPrecondition);
    EXPECT_THAT(status.get_error().message, HasSubstr(cause));
    EXPECT_EQ(*ledger_->get_watermarks(), watermarks);
  }

  LogMonitor log_;
  twinfer::testing::SeededRandom random_{1};
  SessionId session_id_ = SessionId::generate(random_);
  std::filesystem::path root_ =
      std::filesystem::temp_directory_path() / ("ledger 'test' " + SessionId::generate(get_system_random()).to_hex());
  std::filesystem::path directory_ = root_ / "first";
  std::unique_ptr<Ledger> ledger_ = *open_sqlite_ledger(directory_);
  std::vector<LedgerRecord> records_{create_record(0, 0), create_record(1, 3), create_record(2, 1)};
};

TEST_F(SqliteLedgerTest, RecoversRecordsFromTheFilesOfAnUnclosedLedger) {
  ASSERT_TRUE(ledger_->append_records(records_).is_ok());
  std::filesystem::copy(directory_, root_ / "copy");
  const auto recovered = *open_sqlite_ledger(root_ / "copy");
  EXPECT_THAT(*recovered->get_watermarks(), ElementsAre(Watermark{session_id_, 3}));
  EXPECT_EQ(*recovered->read_records({session_id_, 0}, SIZE_MAX), records_);
  EXPECT_THAT(*recovered->read_records({session_id_, 1}, 1), ElementsAre(records_[1]));
  EXPECT_THAT(*recovered->read_records({session_id_, UINT64_MAX}, 5), ElementsAre());
}

TEST_F(SqliteLedgerTest, ReadsWatermarksInPages) {
  const std::array<SessionId, 3> ids{{{{0}}, {{1}}, {{200}}}};
  for (const SessionId id : ids) {
    ASSERT_TRUE(ledger_->append_records({{.session_id = id}}).is_ok());
  }
  ASSERT_TRUE(std::ranges::is_sorted(ids));
  EXPECT_THAT(*ledger_->read_watermarks(std::nullopt, 2), ElementsAre(Watermark{ids[0], 1}, Watermark{ids[1], 1}));
  EXPECT_THAT(*ledger_->read_watermarks(ids[1], 2), ElementsAre(Watermark{ids[2], 1}));
  EXPECT_THAT(*ledger_->read_watermarks(ids[2], 2), ElementsAre());
}

TEST_F(SqliteLedgerTest, SyncsBeforeEverySuccessEvenWithoutNewRecords) {
  for (const auto& records : {records_, records_, std::vector<LedgerRecord>()}) {
    log_.sync_count = 0;
    ASSERT_TRUE(ledger_->append_records(records).is_ok());
    EXPECT_EQ(log_.sync_count, 1);
    EXPECT_FALSE(log_.has_unsynced_writes);
  }
  EXPECT_EQ(*ledger_->read_records({session_id_, 0}, 10), records_);
}

TEST_F(SqliteLedgerTest, ReportsAFailedSyncAndRecovers) {
  log_.is_sync_failing = true;
  EXPECT_EQ(ledger_->append_records(records_).get_error().code, ErrorCode::kIoFailure);
  EXPECT_THAT(*ledger_->get_watermarks(), ElementsAre());
  log_.is_sync_failing = false;
  EXPECT_TRUE(ledger_->append_records(records_).is_ok());
}

// After a failed sync Linux keeps the pages readable, but never writes them.
TEST_F(SqliteLedgerTest, CommitsAfterARestartDoNotDependOnFramesWhoseSyncFailed) {
  const auto read_log = [&](const char* name) { return *read_file(root_ / name / "ledger.sqlite-wal", 1 << 20); };
  ASSERT_TRUE(ledger_->append_records({records_[0]}).is_ok());
  const size_t synced_size = read_log("first").size();
  log_.is_sync_failing = true;
  ASSERT_THAT(ledger_->append_records({records_[1]}), IsError(ErrorCode::kIoFailure, "disk I/O error"));
  log_.is_sync_failing = false;
  const std::string unsynced_frames = read_log("first").substr(synced_size);
  ASSERT_FALSE(unsynced_frames.empty());

  std::filesystem::copy(directory_, root_ / "restarted");
  const auto restarted = *open_sqlite_ledger(root_ / "restarted");
  ASSERT_TRUE(restarted->append_records(records_).is_ok());

  std::filesystem::copy(root_ / "restarted", root_ / "power_loss");
  std::string log = read_log("power_loss");
  if (log.find(unsynced_frames) == synced_size) {
    std::fill_n(&log[synced_size], unsynced_frames.size(), '\0');
  }
  ASSERT_TRUE(write_file_durably(root_ / "power_loss/ledger.sqlite-wal", log).is_ok());
  EXPECT_EQ(*(*open_sqlite_ledger(root_ / "power_loss"))->read_records({session_id_, 0}, 10), records_);
}

TEST_F(SqliteLedgerTest, OpensBesideAReaderAndWritesEveryFrameOfTheLogAgain) {
  ASSERT_TRUE(ledger_->append_records({records_[0]}).is_ok());
  SqliteDatabase reader = *SqliteDatabase::open_file(get_ledger_path(directory_), SQLITE_OPEN_READONLY);
  ASSERT_TRUE(reader.run_script("BEGIN; SELECT * FROM records").is_ok());
  ASSERT_TRUE(ledger_->append_records({records_[1]}).is_ok());
  ledger_.reset();

  log_.written_byte_count = 0;
  auto restarted = open_sqlite_ledger(directory_);
  ASSERT_TRUE(restarted.is_ok()) << restarted.get_error().message;
  EXPECT_GE(log_.written_byte_count, std::filesystem::file_size(directory_ / "ledger.sqlite-wal"));
  EXPECT_FALSE(log_.has_unsynced_writes);
  ASSERT_TRUE((*restarted)->append_records({records_[2]}).is_ok());
  EXPECT_EQ(*reader.query_integer("SELECT count(*) FROM records"), 1);
  std::filesystem::copy(directory_, root_ / "copy");
  EXPECT_EQ(*(*open_sqlite_ledger(root_ / "copy"))->read_records({session_id_, 0}, 10), records_);
}

TEST_F(SqliteLedgerTest, RebuildsDamagedWatermarksAndRefusesDamagedRecords) {
  ASSERT_TRUE(ledger_->append_records(records_).is_ok());
  ledger_.reset();
  const auto damage_and_open = [&](const std::string& script) {
    EXPECT_TRUE(
        SqliteDatabase::open_file(get_ledger_path(directory_), SQLITE_OPEN_READWRITE)->run_script(script).is_ok());
    return open_sqlite_ledger(directory_);
  };
  for (const std::string assignment : {"session_id = randomblob(16)", "record_count = 7", "record_count = 1"}) {
    EXPECT_THAT(*(*damage_and_open("UPDATE sessions SET " + assignment))->get_watermarks(),
                ElementsAre(Watermark{session_id_, 3}))
        << assignment;
  }
  EXPECT_THAT(*(*damage_and_open("DELETE FROM sessions"))->get_watermarks(), ElementsAre(Watermark{session_id_, 3}));
  EXPECT_THAT(damage_and_open("UPDATE records SET session_id = randomblob(16) WHERE sequence_number = 2"),
              IsError(ErrorCode::kDataLoss, "move ledger.sqlite* away"));
}

TEST_F(SqliteLedgerTest, WriterStaysUnhealthyAfterAnAppendFindsADamagedPage) {
  ledger_.reset();
  {
    auto database = SqliteDatabase::open_file(get_ledger_path(directory_), SQLITE_OPEN_READWRITE);
    const uint64_t page_bytes = *database->query_integer("PRAGMA page_size");
    const uint64_t page_number = *database->query_integer(
        "SELECT rootpage FROM sqlite_master WHERE type = 'index' AND tbl_name = 'consumed_bundles' LIMIT 1");
    std::fstream file(get_ledger_path(directory_));
    file.seekp((page_number - 1) * page_bytes) << std::string(page_bytes, '\0');
  }
  twinfer::testing::SimulatedEventLoop loop;
  twinfer::testing::SimulatedExecutor executor(loop);
  LedgerWriter writer(loop, executor, *open_sqlite_ledger(directory_));
  const auto append_records = [&](std::vector<LedgerRecord> records) {
    std::optional<Status> result;
    writer.append_records(std::move(records), [&](Status status) { result = status; });
    loop.run_for(std::chrono::seconds(1));
    return result.value();
  };
  EXPECT_THAT(append_records(records_), IsError(ErrorCode::kDataLoss, "malformed"));
  EXPECT_TRUE(append_records({records_[0]}).is_ok());
  EXPECT_THAT(writer.check_health(), IsError(ErrorCode::kUnavailable, "the ledger is damaged"));
}

TEST_F(SqliteLedgerTest, FailsAfterItsFileIsDeleted) {
  std::filesystem::remove_all(directory_);
  EXPECT_EQ(ledger_->append_records(records_).get_error().code, ErrorCode::kIoFailure);
}

TEST_F(SqliteLedgerTest, RefusesGapsAndConflictsAtomically) {
  ASSERT_TRUE(ledger_->append_records(records_).is_ok());
  expect_refusal({create_record(3, 1), create_record(5, 1)}, "the next sequence number is 4");
  expect_refusal({create_record(UINT64_MAX, 1)}, "the next sequence number is 3");
  expect_refusal({create_record(3, 1), create_record(1, 3)}, "a different record");
}

TEST_F(SqliteLedgerTest, RefusesReuseAfterARestartAndReportsItToTheAudit) {
  ASSERT_TRUE(ledger_->append_records(records_).is_ok());
  ledger_.reset();
  ledger_ = *open_sqlite_ledger(directory_);
  expect_refusal({move_to_new_session(records_[0])}, "weight mask " + records_[0].weight_mask_id.to_hex());
  expect_refusal({move_to_new_session(records_[2])}, "bundle " + records_[2].bundles[0].bundle_id.to_hex());
  LedgerRecord repeating = create_record(3, 2);
  repeating.bundles[1].bundle_id = repeating.bundles[0].bundle_id;
  expect_refusal({repeating}, "has already been used");
  EXPECT_EQ(*audit_ledgers({directory_}), (AuditReport{.consumed_bundle_count = 4,
                                                       .opened_weight_mask_count = 1,
                                                       .refused_reuse_count = 3,
                                                       .unmatched_record_count = 5,
                                                       .unmatched_session_count = 1}));
}

TEST_F(SqliteLedgerTest, AuditMergesPartnersAndFindsReuseAcrossLedgers) {
  ASSERT_TRUE(ledger_->append_records(records_).is_ok());
  ASSERT_TRUE((*open_sqlite_ledger(root_ / "partner"))->append_records({records_[0], records_[1]}).is_ok());
  EXPECT_EQ(*audit_ledgers({directory_, root_ / "partner"}),
            (AuditReport{.consumed_bundle_count = 4, .opened_weight_mask_count = 1, .unmatched_record_count = 1}));

  const std::vector<LedgerRecord> reused{move_to_new_session(records_[0]), move_to_new_session(records_[1])};
  ASSERT_TRUE((*open_sqlite_ledger(root_ / "other"))->append_records(reused).is_ok());
  const AuditReport report = *audit_ledgers({directory_, root_ / "partner", root_ / "other"});
  EXPECT_EQ(report.reused_bundle_count, 3);
  EXPECT_EQ(report.reused_weight_mask_count, 1);
}

TEST_F(SqliteLedgerTest, AuditFindsARepeatedSeedButNotARetriedWriteOrASecondExport) {
  const SeedUse use{session_id_, Party::kLeader, SeedFingerprint::generate(random_)};
  ledger_->buffer_seed_uses({use});
  log_.is_sync_failing = true;
  ASSERT_EQ(ledger_->append_records(records_).get_error().code, ErrorCode::kIoFailure);
  log_.is_sync_failing = false;
  ASSERT_TRUE(ledger_->append_records(records_).is_ok());
  ASSERT_TRUE(ledger_->append_records({}).is_ok());
  ASSERT_TRUE(export_ledgers({directory_}, root_ / "early.export").is_ok());
  EXPECT_EQ(audit_ledgers({directory_, root_ / "early.export"})->repeated_seed_count, 0);

  const auto partner = *open_sqlite_ledger(root_ / "partner");
  partner->buffer_seed_uses({{session_id_, Party::kFollower, use.fingerprint}});
  ASSERT_TRUE(partner->append_records({}).is_ok());
  EXPECT_EQ(audit_ledgers({root_ / "partner", root_ / "early.export"})->repeated_seed_count, 1);

  ledger_->buffer_seed_uses({use});
  ASSERT_TRUE(ledger_->append_records({}).is_ok());
  EXPECT_EQ(audit_ledgers({directory_})->repeated_seed_count, 1);
}

// Each day, both servers of a pair append records and export them after their previous export.
class DailyAuditTest : public SqliteLedgerTest {
 protected:
  std::filesystem::path get_export_path(size_t party_index, size_t day) const {
    return root_ / fmt::format("{}-{}.export", party_index, day);
  }
  // Returns the leader's exported records.
  uint64_t export_day(const std::vector<LedgerRecord>& records, size_t seed_count = 1) {
    AuditReport report;
    for (const size_t party_index : {1, 0}) {
      const std::filesystem::path directory = party_index == 0 ? directory_ : partner_directory_;
      Ledger& ledger = party_index == 0 ? *ledger_ : *partner_;
      for (size_t index = 0; index < seed_count; ++index) {
        ledger.buffer_seed_uses({{session_id_, static_cast<Party>(party_index), SeedFingerprint::generate(random_)}});
      }
      EXPECT_TRUE(ledger.append_records(records).is_ok());
      report =
          *export_ledgers({directory}, get_export_path(party_index, day_count_),
                          day_count_ == 0 ? std::filesystem::path() : get_export_path(party_index, day_count_ - 1));
    }
    ++day_count_;
    return report.consumed_bundle_count + report.opened_weight_mask_count;
  }
  AuditReport audit_day(size_t day) const {
    return *audit_ledgers({get_export_path(0, day), get_export_path(1, day)}, root_ / "index.sqlite");
  }

  std::filesystem::path partner_directory_ = root_ / "partner";
  std::unique_ptr<Ledger> partner_ = *open_sqlite_ledger(partner_directory_);
  size_t day_count_ = 0;
};

TEST_F(DailyAuditTest, EachExportHasOnlyTheNewRecordsAndTheIndexEqualsAFullAudit) {
  EXPECT_EQ(export_day(records_), 5);
  EXPECT_EQ(export_day({create_record(3, 2), create_record(4, 0)}, /*seed_count=*/0), 1 + 3);
  EXPECT_EQ(export_day({}, /*seed_count=*/0), 1);
  EXPECT_EQ(export_day({move_to_new_session(create_record(0, 0))}), 1 + 1);
  for (const size_t day : {0, 1, 1, 2}) {
    EXPECT_EQ(audit_day(day).unmatched_record_count, 0);
  }
  EXPECT_EQ(audit_day(3), *audit_ledgers({directory_, partner_directory_}));
  EXPECT_THAT(audit_ledgers({get_export_path(0, 1), get_export_path(1, 1)}),
              IsError(ErrorCode::kFailedPrecondition, "needs --index"));
}

TEST_F(DailyAuditTest, FindsAReuseOfAnEarlierDayAlsoAfterARestore) {
  const SeedUse use{session_id_, Party::kLeader, SeedFingerprint::generate(random_)};
  ledger_->buffer_seed_uses({{session_id_, Party::kLeader, SeedFingerprint::generate(random_)}, use});
  export_day(records_, /*seed_count=*/3);
  EXPECT_EQ(audit_day(0), (AuditReport{.consumed_bundle_count = 4, .opened_weight_mask_count = 1}));
  ledger_.reset();
  partner_.reset();
  for (const std::filesystem::path& directory : {directory_, partner_directory_}) {
    std::filesystem::remove_all(directory);
  }
  ledger_ = *open_sqlite_ledger(directory_);
  partner_ = *open_sqlite_ledger(partner_directory_);
  ledger_->buffer_seed_uses({{SessionId::generate(random_), Party::kLeader, use.fingerprint}});
  export_day({move_to_new_session(records_[0]), move_to_new_session(records_[1])}, /*seed_count=*/5);
  const AuditReport report = audit_day(1);
  EXPECT_EQ(report.reused_bundle_count, 3);
  EXPECT_EQ(report.reused_weight_mask_count, 1);
  EXPECT_EQ(report.repeated_seed_count, 1);
}

TEST_F(DailyAuditTest, AnOmittedExportShowsUntilItIsAdded) {
  export_day(records_);
  export_day({create_record(3, 1), create_record(4, 1), create_record(5, 1)});
  export_day({create_record(6, 1)});
  audit_day(0);
  EXPECT_EQ(audit_day(2).missing_record_count, 2);
  const AuditReport one_sided = *audit_ledgers({get_export_path(0, 1)}, root_ / "index.sqlite");
  EXPECT_EQ(one_sided.missing_record_count, 0);
  EXPECT_EQ(one_sided.skipped_record_count, 2);
  EXPECT_EQ(audit_day(1), *audit_ledgers({directory_, partner_directory_}));
}

TEST_F(DailyAuditTest, ARecordThatANewerExportStillLacksIsLost) {
  const std::vector<LedgerRecord> records = {create_record(3, 1), create_record(4, 1)};
  ASSERT_TRUE(ledger_->append_records(records_).is_ok() && partner_->append_records(records_).is_ok());
  ASSERT_TRUE(ledger_->append_records(records).is_ok());
  export_day({});
  for (size_t repetition = 0; repetition < 2; ++repetition) {
    EXPECT_EQ(audit_day(0).unmatched_record_count, 2);
    EXPECT_EQ(audit_day(0).lost_record_count, 0);
  }
  ASSERT_TRUE(partner_->append_records({records[0]}).is_ok());
  export_day({});
  EXPECT_EQ(audit_day(1).newly_lost_record_count, 1);
  export_day({});
  const AuditReport report = audit_day(2);
  EXPECT_EQ(std::tuple(report.newly_lost_record_count, report.lost_record_count, report.unmatched_record_count),
            std::tuple(0, 1, 0));
  EXPECT_EQ(report.lost_session_ids, std::vector{session_id_.to_hex()});
  ASSERT_TRUE(partner_->append_records({records[1]}).is_ok());
  export_day({});
  EXPECT_EQ(audit_day(3), *audit_ledgers({directory_, partner_directory_}));
}

TEST_F(DailyAuditTest, ALateExportOfAnotherServerMakesNoRecordLost) {
  ASSERT_TRUE(partner_->append_records(records_).is_ok() && ledger_->append_records(records_).is_ok());
  ASSERT_TRUE(ledger_->append_records({create_record(3, 1)}).is_ok());
  export_day({});
  EXPECT_EQ(audit_day(0).unmatched_record_count, 1);
  const std::unique_ptr<Ledger> other_ledger = *open_sqlite_ledger(root_ / "other");
  ASSERT_TRUE(export_ledgers({get_export_path(1, 0), root_ / "other"}, root_ / "merged.export").is_ok());
  const AuditReport report = *audit_ledgers({get_export_path(0, 0), root_ / "merged.export"}, root_ / "index.sqlite");
  EXPECT_EQ(std::pair(report.unmatched_record_count, report.lost_record_count), std::pair(uint64_t{1}, uint64_t{0}));
}

TEST_F(DailyAuditTest, TheKeptExportOfALostDiskExcusesNoRecord) {
  ASSERT_TRUE(partner_->append_records(records_).is_ok() && ledger_->append_records(records_).is_ok());
  ASSERT_TRUE(ledger_->append_records({create_record(3, 1)}).is_ok());
  export_day({});
  EXPECT_EQ(audit_day(0).unmatched_record_count, 1);
  export_day({});
  const std::unique_ptr<Ledger> other_ledger = *open_sqlite_ledger(root_ / "other");
  ASSERT_TRUE(export_ledgers({get_export_path(1, 0), root_ / "other"}, root_ / "merged.export").is_ok());
  const AuditReport report = *audit_ledgers({get_export_path(0, 1), root_ / "merged.export"}, root_ / "index.sqlite");
  EXPECT_EQ(report.newly_lost_record_count, 1);
}

TEST_F(DailyAuditTest, NoFlippedBitOfAnExportChangesAnAuditOrEntersTheIndex) {
  export_day(records_);
  const std::filesystem::path damaged_path = root_ / "damaged.export";
  const std::string contents = *read_file(get_export_path(0, 0), SIZE_MAX);
  const AuditReport expected = audit_day(0);
  size_t refusal_count = 0;
  for (size_t index = 0; index < contents.size(); ++index) {
    if (contents[index] != 0) {  // Most other bytes are free space.
      std::string damaged = contents;
      damaged[index] = char(damaged[index] ^ (1 << (index % 8)));
      std::ofstream(damaged_path, std::ios::binary) << damaged;
      const Result<AuditReport> report = audit_ledgers({damaged_path, get_export_path(1, 0)}, root_ / "index.sqlite");
      refusal_count += report.is_ok() ? 0 : 1;
      ASSERT_TRUE(!report.is_ok() || *report == expected) << "byte " << index;
    }
  }
  EXPECT_GT(refusal_count, 0);
  EXPECT_EQ(audit_day(0), expected);
}

TEST_F(SqliteLedgerTest, AuditFailsOnAMissingLedgerWithoutCreatingIt) {
  EXPECT_THAT(audit_ledgers({directory_, root_}).get_error().message, HasSubstr(get_ledger_path(root_)));
  EXPECT_FALSE(std::filesystem::exists(get_ledger_path(root_)));
}

TEST_F(SqliteLedgerTest, RefusesOtherFormatsAndLeavesThemUnchanged) {
  ledger_.reset();
  const std::filesystem::path path = get_ledger_path(directory_);
  const auto expect_open_failure = [&](const std::string& cause) {
    const std::string contents = *read_file(path, 1 << 20);
    EXPECT_THAT(open_sqlite_ledger(directory_).get_error().message, HasSubstr(cause));
    EXPECT_THAT(audit_ledgers({directory_}).get_error().message, HasSubstr(cause));
    EXPECT_EQ(*read_file(path, 1 << 20), contents);
  };
  ASSERT_TRUE(SqliteDatabase::open_file(path, SQLITE_OPEN_READWRITE)->run_script("PRAGMA user_version = 3").is_ok());
  expect_open_failure("format version is 3, expected 2");
  ASSERT_TRUE(SqliteDatabase::open_file(path, SQLITE_OPEN_READWRITE)->run_script("PRAGMA application_id = 7").is_ok());
  expect_open_failure("not a twinfer ledger");
  ASSERT_TRUE(write_file_durably(path, std::string(4096, 'x')).is_ok());
  expect_open_failure("not a database");
}

}  // namespace
}  // namespace twinfer::ledger
