#include "gateway/restore_witness.h"

#include "base/file.h"
#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

class RestoreWitnessTest : public testing::SpoolFixture {
 protected:
  std::string seal_present_witness(uint64_t process_id = 1) {
    return seal_witness(*spool_, create_witness(spool_->get_database(), process_id));
  }
  bool shows_restore(const std::string& sealed) { return open_lost_witness(*spool_, sealed, 2).has_value(); }

  // Returns the witness of a commit that the spool then lacks.
  std::string restore_snapshot() {
    spool_.reset();
    const std::string spool_file = *read_file(directory_ / kSpoolFileName, SIZE_MAX);
    const Watermark watermark = load_watermark(directory_);
    reopen_spool();
    std::string witness = seal_present_witness();
    spool_.reset();
    TWINFER_CHECK(write_file_durably(directory_ / kSpoolFileName, spool_file).is_ok());
    save_watermark(directory_, watermark);
    reopen_spool();
    return witness;
  }
};

TEST_F(RestoreWitnessTest, WitnessesHaveOneSizeAndNeverRepeat) {
  const std::string first = seal_present_witness(0);
  EXPECT_NE(seal_present_witness(0), first);
  add_request();
  ASSERT_TRUE(spool_->get_database().declare_restored("the test declares it").is_ok());
  EXPECT_EQ(seal_present_witness(UINT64_MAX).size(), first.size());
}

TEST_F(RestoreWitnessTest, RestartAndReconnectionShowNoRestore) {
  add_request();
  EXPECT_FALSE(claim_report());  // A transaction without a write.
  const std::string witness = seal_present_witness();
  reopen_spool();
  EXPECT_FALSE(shows_restore(witness));
  add_request();
  EXPECT_FALSE(shows_restore(seal_present_witness(2)));
  EXPECT_FALSE(shows_restore(""));
}

TEST_F(RestoreWitnessTest, LostCommitMarksOnlyTheReportsFromBeforeTheOpeningAsRestoredAndOnlyOnce) {
  add_request({.delivery_context = "old"});
  std::string witness = restore_snapshot();
  add_request({.delivery_context = "new"});
  ASSERT_TRUE(shows_restore(witness));
  witness.front() ^= 1;
  EXPECT_FALSE(shows_restore(witness));
  witness.front() ^= 1;
  ASSERT_TRUE(spool_->get_database().declare_restored_before_opening("of a witness").is_ok());
  EXPECT_FALSE(shows_restore(witness));
  EXPECT_THAT(deliver_reports(), ::testing::IsEmpty());
  EXPECT_EQ(*spool_->get_reports().release_holds(std::nullopt, {}, HoldCause::kPossibleReplay), 1);
  spool_->get_reports().set_paused(true);
  EXPECT_THAT(deliver_reports(), ::testing::IsEmpty());
  spool_->get_reports().set_paused(false);
  EXPECT_THAT(deliver_reports(), ::testing::ElementsAre("new"));
}

TEST_F(RestoreWitnessTest, OtherTimelineFromTheSameStateShowsARestoreOnceUnlessItIsAClone) {
  ASSERT_TRUE(clear_origin(*spool_).is_ok());
  spool_.reset();
  const std::string spool_file = *read_file(directory_ / kSpoolFileName, SIZE_MAX);
  const auto start_gateway = [&](const char* name) {
    spool_.reset();
    ASSERT_TRUE(write_file_durably(directory_ / kSpoolFileName, spool_file).is_ok());
    options_.gateway_name = name;
    reopen_spool();
    ASSERT_TRUE(clear_origin(*spool_).is_ok());
  };
  start_gateway("original");
  ASSERT_TRUE(spool_->get_database().declare_restored("the test declares it").is_ok());
  const std::string witness = seal_present_witness();
  start_gateway("clone");
  EXPECT_FALSE(shows_restore(witness));
  start_gateway("original");
  EXPECT_TRUE(shows_restore(witness));
  EXPECT_FALSE(shows_restore(seal_present_witness(2)));
  ASSERT_TRUE(spool_->get_database().declare_restored_before_opening("of a witness").is_ok());
  ASSERT_TRUE(spool_->get_reports().release_holds(std::nullopt).is_ok());
  EXPECT_FALSE(shows_restore(witness));
  reopen_spool();
  EXPECT_FALSE(shows_restore(witness));
}

TEST_F(RestoreWitnessTest, CopyFromTheMiddleOfARunShowsARestoreUnlessItIsAClone) {
  options_.gateway_name = "original";
  reopen_spool();
  ASSERT_TRUE(clear_origin(*spool_).is_ok());
  const std::string copied_witness = seal_present_witness();
  wire::SpoolWitness next_commit = create_witness(spool_->get_database(), 1);
  next_commit.set_commit_count(next_commit.commit_count() + 1);
  const std::string lost_witness = seal_witness(*spool_, next_commit);
  spool_.reset();
  for (const std::string name : {"original", "clone"}) {
    options_.gateway_name = name;
    options_.data_directory = directory_ / name;
    std::filesystem::copy(directory_, options_.data_directory);
    reopen_spool();  // As a command does.
    reopen_spool();
    EXPECT_FALSE(shows_restore(copied_witness));
    EXPECT_EQ(shows_restore(lost_witness), name == "original");
  }
}

TEST_F(RestoreWitnessTest, RebuiltStateShowsNoRestore) {
  add_request();
  const std::string witness = seal_present_witness();
  spool_.reset();
  {
    const auto connection = *open_spool_connection(options_);
    ASSERT_TRUE(
        connection->run_transaction([&] { connection->execute_statement("UPDATE spool SET state = NULL"); }).is_ok());
  }
  reopen_spool();
  EXPECT_FALSE(shows_restore(witness));
}

TEST_F(RestoreWitnessTest, CopyThatHasRecordedItsRestoreIgnoresTheLaterWitnessesOfItsOriginal) {
  wire::SpoolWitness original = create_witness(spool_->get_database(), 1);
  original.set_commit_count(1'000'000);
  ASSERT_TRUE(shows_restore(seal_witness(*spool_, original)));
  ASSERT_TRUE(spool_->get_database().declare_restored("it is a clone").is_ok());
  reopen_spool();
  EXPECT_FALSE(shows_restore(seal_witness(*spool_, original)));
  const wire::SpoolWitness copy = create_witness(spool_->get_database(), 1);
  EXPECT_NE(copy.timeline_id(), original.timeline_id());
  EXPECT_NE(copy.recovered_timeline_id(), original.timeline_id());
}

}  // namespace
}  // namespace twinfer::gateway
