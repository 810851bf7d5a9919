// What stops a report outlasts its exclusion and its request. On either database.
#include "gateway/recovery/access_log_import.h"
#include "gateway/recovery/spool_transfer.h"
#include "gateway/spool/exclusion_table.h"
#include "gateway/spool/request_search.h"
#include "gateway/spool/tombstone_store.h"
#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

// All images have one study and one SOP instance UID.
class NoteTest : public testing::SpoolFixture {
 protected:
  using Patients = std::vector<std::string>;

  static wire::ImageIdentifiers create_identifiers(const std::string& patient_id) {
    wire::ImageIdentifiers image;
    image.set_patient_id(patient_id);
    image.set_study_instance_uid("1");
    image.set_sop_instance_uid("1.1");
    return image;
  }
  RequestId submit_image(const std::string& patient_id, bool has_destination = true, uint64_t input_seed = 1) {
    database_time_ = database_time_.load() + std::chrono::seconds(1);
    NewRequest request = create_request({.delivery_context = has_destination ? patient_id : "",
                                         .identity = {patient_id, "1.1"},
                                         .input_seed = input_seed});
    *request.origin.mutable_identifiers() = create_identifiers(patient_id);
    return spool_->get_admission().add_request(request)->record.id;
  }
  void reject_image(Spool& spool, const std::string& patient_id, const std::string& note_uid = "2.1") {
    database_time_ = database_time_.load() + std::chrono::seconds(1);
    wire::Exclusion note;
    *note.mutable_identifiers() = create_identifiers(patient_id);
    note.mutable_identifiers()->set_sop_instance_uid(note_uid);
    note.add_rejected_uids("1.1");
    ASSERT_TRUE(spool.get_admission().add_rejection_note(note).is_ok());
  }
  void expire_rows() {
    end_pending_requests();
    advance_clock(options_.retention + std::chrono::seconds(1));
    ASSERT_TRUE(spool_->run_maintenance().is_ok());
  }
  static void evict_exclusions(Spool& spool) {
    const auto skip_numbers = [](Transaction& transaction) {
      transaction.add_counters({.exclusion_count = kMaxExclusionCount});
      return Status();
    };
    ASSERT_TRUE(spool.get_database().run_write(skip_numbers).is_ok() && spool.run_maintenance().is_ok());
  }
  SearchResult find_study() { return *find_requests(spool_->get_database(), {IdentifierKind::kStudyInstanceUid, "1"}); }
  void expect_lasting_hold() {
    ASSERT_TRUE(find_study().exclusions.empty());
    submit_image("wrong");
    const RequestId id = submit_image("wrong");
    EXPECT_EQ(deliver_reports(), Patients());
    ASSERT_TRUE(spool_->get_reports().release_hold(id).is_ok());
    EXPECT_EQ(deliver_reports(), Patients{"wrong"});
  }
};

TEST_F(NoteTest, OutlastsItsEviction) {
  reject_image(*spool_, "wrong");
  evict_exclusions(*spool_);
  expect_lasting_hold();
}

TEST_F(NoteTest, OutlastsTheRetention) {
  submit_image("wrong");
  reject_image(*spool_, "wrong");
  expire_rows();
  reopen_spool();
  expect_lasting_hold();
}

TEST_F(NoteTest, OutlastsTheErasureOfItsExclusion) {
  reject_image(*spool_, "wrong");
  ASSERT_TRUE(erase_requests(spool_->get_database(), find_study()).is_ok());
  expect_lasting_hold();
}

TEST_F(NoteTest, ResendWithoutADestinationReleasesNothing) {
  submit_image("wrong");
  reject_image(*spool_, "wrong");
  submit_image("wrong", /*has_destination=*/false);
  EXPECT_EQ(deliver_reports(), Patients());
}

TEST_F(NoteTest, EvictedNoteOfAMovedSpoolHoldsAQueuedReport) {
  submit_image("wrong");
  const auto source = *Spool::open_spool({.data_directory = directory_ / "source"});
  reject_image(*source, "wrong");
  evict_exclusions(*source);
  ASSERT_TRUE(copy_spool(*source, *spool_).is_ok());
  EXPECT_EQ(deliver_reports(), Patients());
  expect_lasting_hold();
}

TEST_F(NoteTest, ReleaseCoversOnlyItsRequestAndThePresentNotes) {
  const RequestId id = submit_image("wrong");
  reject_image(*spool_, "wrong");
  ASSERT_TRUE(spool_->get_reports().release_hold(id).is_ok());
  reject_image(*spool_, "wrong", "2.2");
  submit_image("wrong");
  EXPECT_EQ(deliver_reports(), Patients());
  ASSERT_TRUE(spool_->get_reports().release_hold(id).is_ok());
  EXPECT_EQ(deliver_reports(), Patients{"wrong"});
  expire_rows();
  expect_lasting_hold();
}

TEST_F(NoteTest, DuplicateNoteUndoesNoRelease) {
  reject_image(*spool_, "patient");
  const RequestId id = submit_image("patient");
  ASSERT_TRUE(spool_->get_reports().release_hold(id).is_ok());
  reject_image(*spool_, "patient");
  EXPECT_EQ(deliver_reports(), Patients{"patient"});
  reject_image(*spool_, "patient");
  EXPECT_FALSE(find_study().requests.at(0).stored.is_image_outdated());
  reject_image(*spool_, "patient", "2.2");
  EXPECT_TRUE(find_study().requests.at(0).stored.is_image_outdated());
}

TEST_F(NoteTest, NoteOfAnotherPatientOutdatesNoDeliveredReport) {
  submit_image("right");
  ASSERT_EQ(deliver_reports(), Patients{"right"});
  reject_image(*spool_, "wrong");
  EXPECT_FALSE(find_study().requests.at(0).stored.is_image_outdated());
}

TEST_F(NoteTest, ConversionReleasesOnlyAReportThatWasDeliveredAfterItsNote) {
  const auto convert_former_spool = [&](RequestId id) {
    change_record(id.to_bytes(), [](wire::SpooledRequest& stored) { stored.clear_released_notes(); });
    run_in_transaction([](Transaction& transaction) {
      transaction.execute_statement("DELETE FROM documents WHERE kind = ?1", {kTombstoneDocumentKind});
      transaction.get_mutable_state().clear_has_converted_tombstones();
    });
    reopen_spool();
    return !find_study().requests.at(0).stored.released_notes().empty();
  };
  reject_image(*spool_, "patient");
  const RequestId id = submit_image("patient");
  end_pending_requests();
  EXPECT_FALSE(convert_former_spool(id));
  ASSERT_TRUE(spool_->get_reports().release_hold(id).is_ok());
  ASSERT_EQ(deliver_reports(), Patients{"patient"});
  EXPECT_TRUE(convert_former_spool(id));
  reject_image(*spool_, "patient", "2.2");
  EXPECT_FALSE(convert_former_spool(id));
}

TEST_F(NoteTest, CorrectionIsRecognisedAfterItsOriginalHasExpired) {
  submit_image("wrong");
  ASSERT_EQ(deliver_reports(), Patients{"wrong"});
  reject_image(*spool_, "wrong");
  expire_rows();
  ASSERT_TRUE(find_study().requests.empty());
  submit_image("right");
  EXPECT_EQ(deliver_reports(), Patients{"right"});
  expect_lasting_hold();
}

TEST_F(NoteTest, CorrectionOfAnOriginalThatFollowedTheNoteStaysRecognised) {
  reject_image(*spool_, "wrong");
  ASSERT_TRUE(spool_->get_reports().drop_report(submit_image("wrong")).is_ok());
  expire_rows();
  reopen_spool();
  ASSERT_TRUE(find_study().requests.empty());
  submit_image("right");
  EXPECT_EQ(deliver_reports(), Patients{"right"});
  expect_lasting_hold();
}

// The first gateway runs no transaction after the correction's.
TEST_F(NoteTest, RepeatedCorrectionIsConfirmedWithTheTombstoneOfACrashedGateway) {
  const RequestId id = submit_image("patient");
  const RequestId correction_id = submit_image("patient", /*has_destination=*/true, /*input_seed=*/2);
  reopen_spool();
  ASSERT_TRUE(open_tombstone_file(spool_->get_database(), directory_ / "tombstones", "").is_ok());
  ASSERT_EQ(submit_image("patient", /*has_destination=*/true, /*input_seed=*/2), correction_id);
  const TombstoneBatch tombstones = *TombstoneFile(directory_ / "tombstones").load_tombstones();
  EXPECT_EQ(std::ranges::count(tombstones, id.to_bytes(), &wire::Tombstone::id), 1);
}

TEST_F(NoteTest, RequestWithAnAlertExpiresOnlyAfterItsEnd) {
  const RequestId id = submit_image("wrong");
  deliver_reports();
  change_record(id.to_bytes(), [](wire::SpooledRequest& stored) {
    stored.mutable_recheck()->set_is_orphaned(true);
    stored.mutable_recheck()->set_alert(wire::RecheckState::ALERT_COPY_ORPHANED);
  });
  expire_rows();
  EXPECT_EQ(spool_->run_maintenance()->rechecks.misfiled_count, 1);
  EXPECT_TRUE(acknowledge_copy_alert(spool_->get_database(), id).is_ok());
  ASSERT_TRUE(spool_->run_maintenance().is_ok());
  EXPECT_FALSE(spool_->read_request(id).is_ok());
}

}  // namespace
}  // namespace twinfer::gateway
