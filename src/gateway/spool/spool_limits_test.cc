// A spool with large results and failed allocations.

#include "base/testing/error_matcher.h"
#include "gateway/spool/row_batches.h"
#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

using SpoolLimitsTest = testing::SpoolFixture;

TEST_F(SpoolLimitsTest, ExceptionRollsBackItsTransactionAndBlocksNoLaterOne) {
  const auto fail_allocation = [](Transaction& transaction) -> Status {
    DocumentStore::store_document(transaction, "kind", "key", "value");
    SqlRows rows;
    transaction.send_query(rows, "SELECT contents FROM documents");
    throw std::bad_alloc();
  };
  SpoolDatabase& database = spool_->get_database();
  EXPECT_THAT(database.run_write(fail_allocation), IsError(ErrorCode::kUnavailable, "bad_alloc"));
  EXPECT_THAT(database.run_concurrent({}, fail_allocation), IsError(ErrorCode::kUnavailable, "bad_alloc"));
  EXPECT_TRUE(spool_->get_documents().list_documents("kind")->empty());
  EXPECT_TRUE(submit_request({}).is_ok());
  EXPECT_TRUE(database.get_health().is_ok());
}

TEST_F(SpoolLimitsTest, ExpiryOfLargeResultsWritesLessThanTheReserveOfTheLog) {
  if (spool_->is_shared()) {
    GTEST_SKIP() << "only SQLite's log is visible";
  }
  constexpr size_t kResultCount = 20;
  for (size_t index = 0; index < kResultCount; ++index) {
    const RequestId id = add_request().id;
    end_pending_requests();
    change_record(id.to_bytes(), [](wire::SpooledRequest& stored) {
      stored.mutable_error_message()->assign(kMaxRowBatchBytes / 8, 'x');
    });
  }
  advance_clock(options_.retention + std::chrono::seconds(1));
  for (size_t round = 0; round < kResultCount; ++round) {
    ASSERT_TRUE(spool_->run_maintenance().is_ok());
    ASSERT_LT(std::filesystem::file_size(directory_ / "spool.sqlite-wal"), 2 * kMaxRowBatchBytes);
  }
  EXPECT_EQ(count_stored_bytes(), 0);
}

}  // namespace
}  // namespace twinfer::gateway
