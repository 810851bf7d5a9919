// tests/test_tombstones.py covers the commands, crashes and restores of running gateways.
#include "gateway/spool/tombstone_store.h"

#include "base/file.h"
#include "gateway/recovery/access_log_import.h"
#include "gateway/recovery/spool_transfer.h"
#include "gateway/spool/exclusion_table.h"
#include "gateway/spool/request_search.h"
#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

class TombstoneStoreTest : public testing::SpoolFixture {
 protected:
  void open_file() {
    const Status status = open_tombstone_file(spool_->get_database(), directory_ / "tombstones", directory_ / "log");
    ASSERT_TRUE(status.is_ok()) << status.get_error().message;
  }
  SearchResult find_request(RequestId id) {
    return *find_requests(spool_->get_database(), {IdentifierKind::kRequestId, id.to_bytes()});
  }
  void restore_spool_file(const std::string& contents) {
    spool_.reset();
    ASSERT_TRUE(write_file_durably(directory_ / kSpoolFileName, contents).is_ok());
    reopen_spool();
    open_file();
  }
  std::string back_up_spool_file() {
    spool_.reset();
    std::string contents = *read_file(directory_ / kSpoolFileName, SIZE_MAX);
    restore_spool_file(contents);
    return contents;
  }
  // All images have one study.
  RequestId add_image(const std::string& uid, uint64_t input_seed, const std::string& patient_id = "patient",
                      const std::string& issuer = "") {
    database_time_ = database_time_.load() + std::chrono::seconds(1);
    NewRequest request = create_request({.identity = {uid, uid}, .input_seed = input_seed});
    request.origin.mutable_identifiers()->set_patient_id(patient_id);
    request.origin.mutable_identifiers()->set_issuer_of_patient_id(issuer);
    request.origin.mutable_identifiers()->set_study_instance_uid("1");
    request.origin.mutable_identifiers()->set_sop_instance_uid(uid);
    return spool_->get_admission().add_request(request)->record.id;
  }
  void expire_request(RequestId id) {
    run_in_transaction([&](Transaction& transaction) {
      RequestRow row = load_row(transaction, id.to_bytes()).value();
      delete_row(transaction, row);
    });
    database_time_ = database_time_.load() + std::chrono::seconds(1);
  }
  void erase_matches(const RequestSelector& selector) {
    ASSERT_TRUE(erase_requests(spool_->get_database(), *find_requests(spool_->get_database(), selector)).is_ok());
  }
  // Expires the request `id`, adds the image `uid`, and erases its patient.
  void erase_image_after_expiry(RequestId id, const std::string& uid) {
    expire_request(id);
    add_image(uid, 1);
    erase_matches({IdentifierKind::kPatientId, "patient"});
  }
  bool has_request(RequestId id) { return spool_->read_request(id).is_ok(); }
};

TEST_F(TombstoneStoreTest, RestoreOmitsAnExpiredRequestOfAnErasedImageAlsoAfterALift) {
  const RequestId expired_id = add_image("1.1", 1);
  const RequestId other_id = add_image("1.2", 2, "other");
  end_pending_requests();
  const std::string backup = back_up_spool_file();
  erase_image_after_expiry(expired_id, "1.1");
  restore_spool_file(backup);
  EXPECT_FALSE(has_request(expired_id));
  EXPECT_TRUE(has_request(other_id));

  ASSERT_TRUE(spool_->get_database().get_tombstones().lift_image("patient", "1.1").is_ok());
  restore_spool_file(backup);
  EXPECT_FALSE(has_request(expired_id));
  const RequestId lifted_id = add_image("1.1", 1);
  run_in_transaction([](Transaction& transaction) {  // The next start then applies the erasure again.
    transaction.execute_statement("DELETE FROM documents WHERE kind = ?1", {kTombstoneDocumentKind});
  });
  back_up_spool_file();
  EXPECT_TRUE(has_request(lifted_id));
}

TEST_F(TombstoneStoreTest, RestoreKeepsTheCorrectionOfARequestThatWasErasedById) {
  const RequestId original_id = add_image("1.1", 1);
  const RequestId correction_id = add_image("1.1", 2);
  const std::string backup = back_up_spool_file();
  ASSERT_TRUE(erase_requests(spool_->get_database(), find_request(original_id)).is_ok());
  ASSERT_TRUE(has_request(correction_id));
  restore_spool_file(backup);
  EXPECT_FALSE(has_request(original_id));
  EXPECT_TRUE(has_request(correction_id));
}

TEST_F(TombstoneStoreTest, RestoreOmitsAnExpiredRequestOfAnErasedPatientsOtherImage) {
  const RequestId expired_id = add_image("1.1", 1);
  end_pending_requests();
  const std::string backup = back_up_spool_file();
  erase_image_after_expiry(expired_id, "1.2");
  restore_spool_file(backup);
  EXPECT_FALSE(has_request(expired_id));
}

TEST_F(TombstoneStoreTest, RestoreOmitsExactlyTheExpiredMatchesOfAnErasureThatFoundNothing) {
  const std::array erased_ids = {add_image("1.1", 1, "wrong"), add_image("1.1", 2, "patient", "EAST")};
  ASSERT_EQ(find_request(erased_ids[1]).requests.at(0).stored.superseded_ids_size(), 1);
  const std::array kept_ids = {add_image("1.2", 3, "patient", "WEST"), add_image("1.3", 4, "other", "EAST")};
  end_pending_requests();
  const std::string backup = back_up_spool_file();
  std::ranges::for_each(erased_ids, [&](RequestId id) { expire_request(id); });
  erase_matches({IdentifierKind::kPatientId, "patient", "EAST"});

  spool_.reset();
  ASSERT_TRUE(write_file_durably(directory_ / kSpoolFileName, backup).is_ok());
  reopen_spool();  // As by a gateway that lacks the tombstone.
  const RequestId later_id = add_image("1.4", 5, "patient", "EAST");
  open_file();
  for (size_t index = 0; index < 2; ++index) {
    EXPECT_FALSE(has_request(erased_ids.at(index))) << index;
    EXPECT_TRUE(has_request(kept_ids.at(index))) << index;
  }
  EXPECT_TRUE(has_request(later_id));
}

TEST_F(TombstoneStoreTest, RestoreOmitsAnExpiredExclusionOfAnErasedStudy) {
  wire::Exclusion exclusion;
  exclusion.mutable_identifiers()->set_study_instance_uid("1");
  run_in_transaction([&](Transaction& transaction) { store_exclusion(transaction, exclusion); });
  const std::string backup = back_up_spool_file();
  const RequestSelector selector = {IdentifierKind::kStudyInstanceUid, "1"};
  const std::string id = find_requests(spool_->get_database(), selector)->exclusions.begin()->first;
  run_in_transaction([&](Transaction& transaction) { delete_exclusion(transaction, id); });
  erase_matches(selector);
  restore_spool_file(backup);
  EXPECT_TRUE(find_requests(spool_->get_database(), selector)->exclusions.empty());
}

TEST_F(TombstoneStoreTest, RequestThatEndsBetweenSearchAndCancellationKeepsItsOutcomeAfterARestore) {
  const RequestId id = add_request({.delivery_context = "report"}).id;
  spool_.reset();
  const std::string backup = *read_file(directory_ / kSpoolFileName, SIZE_MAX);
  restore_spool_file(backup);
  const SearchResult matches = find_request(id);
  end_pending_requests();
  ASSERT_TRUE(cancel_requests(spool_->get_database(), matches, {ErrorCode::kFailedPrecondition, "cancelled"}).is_ok());
  restore_spool_file(backup);
  end_pending_requests();
  EXPECT_EQ(spool_->read_request(id)->state, RequestState::kSucceeded);
  EXPECT_TRUE(find_request(id).requests.at(0).reports.empty());
}

TEST_F(TombstoneStoreTest, StartAppliesAStoredTombstoneToARowThatHasReturned) {
  const NewRequest request = create_request({});
  ASSERT_TRUE(spool_->get_admission().add_request(request).is_ok());
  ASSERT_TRUE(erase_requests(spool_->get_database(), find_request(request.record.id)).is_ok());
  ASSERT_TRUE(spool_->get_admission().add_request(request).is_ok());  // As by a recovery that finds an outdated copy.
  reopen_spool();
  open_file();
  EXPECT_EQ(spool_->read_request(request.record.id).get_error().code, ErrorCode::kNotFound);
}

TEST_F(TombstoneStoreTest, CorrectionIsConfirmedOnlyOnceTheFileHasItsTombstone) {
  open_file();
  const auto send_image = [&](const std::string& uid, uint64_t input_seed) {
    return spool_->get_admission().add_request(
        create_request({.delivery_context = "report", .identity = {uid, uid}, .input_seed = input_seed}));
  };
  const RequestId original_id = send_image("1.1", 1)->record.id;
  const std::filesystem::path path = directory_ / "tombstones";
  std::filesystem::remove(path);
  std::filesystem::create_directory(path);  // A rename cannot replace it.
  for (size_t attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(send_image("1.1", 2).get_error().code, ErrorCode::kUnavailable);
  }
  EXPECT_TRUE(send_image("1.2", 3).is_ok());

  std::filesystem::remove(path);
  EXPECT_TRUE(send_image("1.1", 2).is_ok());
  const TombstoneBatch tombstones = *TombstoneFile(path).load_tombstones();
  EXPECT_EQ(std::ranges::count(tombstones, original_id.to_bytes(), &wire::Tombstone::id), 1);
}

TEST_F(TombstoneStoreTest, FileReplacesADamagedDocument) {
  open_file();
  TombstoneStore& tombstones = spool_->get_database().get_tombstones();
  const TombstoneBatch batch = {tombstones.create_image_tombstone(wire::Tombstone::ERASED_IMAGE, "patient", "1.2")};
  ASSERT_TRUE(tombstones.add_tombstones(std::span(&batch, 1)).is_ok());
  run_in_transaction([](Transaction& transaction) {
    transaction.execute_statement("UPDATE documents SET contents = kind WHERE kind = ?1", {kTombstoneDocumentKind});
  });
  const auto is_refused = [&] {
    return !spool_->get_database().get_tombstones().check_image("patient", "1.2").is_ok();
  };
  reopen_spool();
  ASSERT_FALSE(is_refused());
  open_file();
  reopen_spool();
  EXPECT_TRUE(is_refused());
}

TEST_F(TombstoneStoreTest, ImportSkipsARequestThatAResendHasConfirmedSinceTheEntry) {
  const RequestId confirmed_id = add_request().id;
  const RequestId erased_id = add_request().id;
  change_record(confirmed_id.to_bytes(),
                [&](wire::SpooledRequest& stored) {  // As release 0.2.1 does in a restored spool.
                  stored.set_confirmation_time_us(get_wall_time().time_since_epoch().count());
                });
  const std::string entry = fmt::format(
      R"({{"time":"2000-01-01T00:00:00.000Z","client":"a","action":"erase","outcome":"ok","request_ids":["{}","{}"]}})",
      confirmed_id.to_hex(), erased_id.to_hex());
  ASSERT_TRUE(write_file_durably(directory_ / "log", entry).is_ok());
  open_file();
  EXPECT_TRUE(spool_->read_request(confirmed_id).is_ok());
  EXPECT_FALSE(spool_->read_request(erased_id).is_ok());
}

TEST_F(TombstoneStoreTest, ImportSkipsTheExclusionsOfAFailedErasure) {
  wire::Exclusion exclusion;
  exclusion.mutable_identifiers()->set_patient_id("patient");
  run_in_transaction([&](Transaction& transaction) { store_exclusion(transaction, exclusion); });
  const auto find_exclusions = [&] {
    return find_requests(spool_->get_database(), {IdentifierKind::kPatientId, "patient"})->exclusions;
  };
  const std::string prefix = R"({"time":"2100-01-01T00:00:00.000Z","client":"a","action":"erase","request_ids":[],)";
  const std::string command = fmt::format(R"({}"outcome":"ok","exclusion_ids":["{}"]}})", prefix,
                                          RequestId::parse_bytes(find_exclusions().begin()->first)->to_hex());
  const std::string failed_command = fmt::format("{}\n{}{}\n", command, prefix, R"("outcome":"failed"})");
  ASSERT_TRUE(write_file_durably(directory_ / "log", failed_command).is_ok());
  open_file();
  EXPECT_EQ(find_exclusions().size(), 1);

  reopen_spool();
  std::filesystem::remove(directory_ / "tombstones");
  ASSERT_TRUE(write_file_durably(directory_ / "log", command + "\n" + failed_command).is_ok());
  open_file();
  EXPECT_EQ(find_exclusions().size(), 0);
}

TEST_F(TombstoneStoreTest, ErasureOfAPatientIdSelectsNothingInAnotherSpool) {
  const RequestId id = add_image("1.1", 1, "4711", "SOUTH");
  database_time_ = database_time_.load() + std::chrono::seconds(1);
  const auto other = *Spool::open_spool(
      {.data_directory = directory_ / "other", .key_file = get_key_path(options_), .clock = options_.clock});
  SpoolDatabase& database = other->get_database();
  ASSERT_TRUE(open_tombstone_file(database, directory_ / "tombstones", "").is_ok());
  ASSERT_TRUE(erase_requests(database, *find_requests(database, {IdentifierKind::kPatientId, "4711"})).is_ok());
  open_file();  // As by a gateway that joins with its former file.
  EXPECT_TRUE(has_request(id));

  ASSERT_TRUE(copy_spool(*spool_, *other).is_ok());
  ASSERT_TRUE(database
                  .run_write([](Transaction& transaction) {  // The spool then applies the erasure again.
                    transaction.execute_statement("DELETE FROM documents WHERE kind = ?1", {kTombstoneDocumentKind});
                    transaction.get_mutable_state().clear_tombstone_mark();
                    return Status();
                  })
                  .is_ok());
  EXPECT_TRUE(other->list_recent(1).is_ok() && other->run_maintenance().is_ok());
  EXPECT_TRUE(other->read_request(id).is_ok());
}

TEST_F(TombstoneStoreTest, LateTombstoneUndoesNoResendThatWasConfirmedAfterItsCommand) {
  const auto send_scan = [&](const std::string& key, const std::string& uid) {
    database_time_ = database_time_.load() + std::chrono::seconds(1);
    NewRequest request =
        create_request({.delivery_context = uid, .identity = {key, uid}, .input_seed = std::hash<std::string>()(key)});
    request.origin.mutable_identifiers()->set_patient_id(uid.empty() ? "" : key);
    request.origin.mutable_identifiers()->set_sop_instance_uid(uid);
    return spool_->get_admission().add_request(request)->record.id;
  };
  const auto send_scans = [&] {
    return std::array{send_scan("cancelled", "1.1"), send_scan("dropped", "1.2"), send_scan("erased", "1.3"),
                      send_scan("lifted", "1.4"), send_scan("upload", "")};
  };
  const auto ids = send_scans();
  const std::string backup = back_up_spool_file();
  const Error cause = {ErrorCode::kFailedPrecondition, "cancelled"};
  ASSERT_TRUE(cancel_requests(spool_->get_database(), find_request(ids[0]), cause).is_ok());
  ASSERT_TRUE(spool_->get_reports().drop_report(ids[1]).is_ok());
  for (const RequestId& id : std::span(ids).subspan(2)) {
    erase_matches({IdentifierKind::kRequestId, id.to_bytes()});
  }
  ASSERT_TRUE(spool_->get_database().get_tombstones().lift_image("lifted", "1.4").is_ok());

  spool_.reset();
  ASSERT_TRUE(write_file_durably(directory_ / kSpoolFileName, backup).is_ok());
  reopen_spool();  // As by a gateway that lacks the tombstones.
  ASSERT_EQ(send_scans(), ids);
  open_file();
  end_pending_requests();
  EXPECT_FALSE(has_request(ids[2]));  // A gateway with its tombstone refuses the resend.
  ASSERT_TRUE(has_request(ids[3]) && has_request(ids[4]));
  EXPECT_EQ(spool_->read_request(ids[0])->state, RequestState::kSucceeded);
  ASSERT_TRUE(spool_->get_reports().release_all_holds().is_ok());
  EXPECT_THAT(deliver_reports(), ::testing::IsEmpty());
  for (const RequestId& id : {ids[0], ids[1], ids[3]}) {
    EXPECT_TRUE(spool_->get_reports().release_hold(id).is_ok());
  }
  reopen_spool();
  open_file();
  EXPECT_THAT(deliver_reports(), ::testing::UnorderedElementsAre("1.1", "1.2", "1.4"));
}

TEST(DefaultTombstoneFileTest, IsOutsideTheDataDirectory) {
  EXPECT_EQ(get_default_tombstone_file("/srv/a.toml", "/srv/data/"), "/srv/data.tombstones");
  EXPECT_EQ(get_default_tombstone_file("/srv/a.toml", "/srv/data/."), "/srv/data.tombstones");
  EXPECT_EQ(get_default_tombstone_file("/srv/a.toml", ""), "/srv/a.toml.tombstones");
  for (const char* data_directory : {"/var/lib/twinfer/gateway", "/srv/data", ""}) {
    EXPECT_EQ(get_default_tombstone_file("/etc/twinfer/gateway.toml", data_directory),
              "/var/lib/twinfer/tombstones/gateway.tombstones");
  }
}

}  // namespace
}  // namespace twinfer::gateway
