// The upgrade from format 2. tests/test_spool_upgrade.py covers format 1.

#include "base/testing/error_matcher.h"
#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

class SpoolFormatTest : public testing::SpoolFixture {
 protected:
  void downgrade_to_format2() {
    ASSERT_TRUE(spool_->run_maintenance().is_ok());
    spool_.reset();
    const SpoolKey key =
        *SpoolKey::load_file(options_.key_file.empty() ? directory_ / kDefaultKeyFileName : options_.key_file);
    const auto connection = *open_spool_connection(options_);
    const Status status = connection->run_transaction([&] {
      for (const char* statement :
           {"DROP TABLE identifiers", "DROP TABLE exclusions", "DROP TABLE previews", "DROP TABLE counter_changes",
            "DROP TABLE study_leases", "DROP INDEX queues_by_revision", "DROP INDEX spool_by_revision",
            "DROP INDEX spool_by_format", "ALTER TABLE spool DROP COLUMN revision",
            "ALTER TABLE spool RENAME COLUMN key_digest TO key_check"}) {
        connection->execute_statement(statement);
      }
      wire::SpoolState state;
      state.ParseFromString(
          open_spool_state(key, connection->query_rows("SELECT state FROM spool").at(0)[0].bytes).value());
      state.clear_unindexed_event_count();
      state.clear_work_bytes();
      connection->execute_statement("UPDATE spool SET format_version = 2, state = ?1",
                                    {key.seal_value("spool", "2", state.SerializeAsString())});
      if (!connection->is_shared()) {
        connection->execute_statement("PRAGMA user_version = 2");
      }
    });
    ASSERT_TRUE(status.is_ok()) << status.get_error().message;
  }
};

TEST_F(SpoolFormatTest, Format2KeepsResultsKeysInputsReportsAndCounters) {
  const RequestOptions upload = {.identity = {"key"}, .input_seed = 1};
  const RequestRecord ended = add_request(upload);
  send_image("first", 2);
  end_pending_requests();
  send_image("second", 3);
  const size_t used_bytes = spool_->run_maintenance()->used_bytes;
  downgrade_to_format2();

  reopen_spool();
  EXPECT_EQ(spool_->run_maintenance()->used_bytes, used_bytes);
  EXPECT_EQ(add_request(upload).logits_fixed_point, compute_reference(ended));
  send_image("third", 4);
  advance_clock(kAcceptorPreference);
  EXPECT_THAT(deliver_reports(), ::testing::UnorderedElementsAre("first", "second", "third"));
  run_in_transaction([](Transaction& transaction) {
    EXPECT_EQ(transaction.query_rows("SELECT format_version FROM spool").at(0)[0].integer, kSpoolFormatVersion);
  });
}

TEST_F(SpoolFormatTest, GatewayOfAnotherReleaseFindsAConvertedSpoolUnavailable) {
  const Status former_query = spool_->get_database().run_write([](Transaction& transaction) {
    transaction.query_rows("SELECT format_version, key_check, state FROM spool");  // Of releases 0.2.0 to 0.3.0.
    return Status();
  });
  EXPECT_FALSE(former_query.is_ok());
  if (spool_->is_shared()) {
    EXPECT_THAT(former_query, IsError(ErrorCode::kUnavailable, "key_check"));
    const auto connection = *open_spool_connection(options_);
    const auto convert_spool = [&] {
      connection->execute_statement("UPDATE spool SET format_version = ?1, state = key_digest",
                                    {kSpoolFormatVersion + 1});
    };
    ASSERT_TRUE(connection->run_transaction(convert_spool).is_ok());
    EXPECT_THAT(submit_request({}), IsError(ErrorCode::kUnavailable, "format version is"));
  }
}

}  // namespace
}  // namespace twinfer::gateway
