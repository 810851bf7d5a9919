#include "model_store/share_store.h"

#include "base/testing/error_matcher.h"
#include "base/testing/simulated_event_loop.h"
#include "identity/testing/fake_signature.h"
#include "model/testing/test_models.h"
#include "model_store/store.h"
#include "model_store/testing/simulated_model_disk.h"

namespace twinfer::model_store {
namespace {

using namespace std::chrono_literals;

model::ModelShare create_leader_share(uint64_t seed) {
  return std::move(model::share_model(model::testing::build_tiny_model(seed), Seed{})->front());
}

// A server starts with two inactive versions, whose plans take 10 s each, and gets a third.
class ShareStoreTest : public ::testing::Test {
 protected:
  // The memory holds `max_version_count` versions.
  void start_store(ptrdiff_t max_version_count) {
    for (const uint64_t seed : {1, 2}) {
      const model::ModelShare share = create_leader_share(seed);
      disk_->files[get_share_name(share.version->id)] = model::view_as_text(model::serialize_share(share));
    }
    const auto check_model = [=](const StoredModels& models) {
      const auto count = std::ranges::count_if(models, [](const auto& model) { return model->byte_count > 0; });
      return count <= max_version_count ? Status() : make_error(ErrorCode::kResourceExhausted, "{} versions", count);
    };
    limits_ = {.planner = &planner_, .check_model = check_model};
    store_.emplace(loop_, executor_, disk_, verifier_, Party::kLeader, catalog_, limits_);
  }

  void activate_version() {
    const identity::testing::FakeSigner signer({identity::Role::kVendor, "vendor", "vendor"});
    store_->get_records().apply_record(
        model::sign_lifecycle_record(
            {model::RecordKind::kActivation, share_.version->manifest.name, 1, share_.version->id}, signer),
        [](const Status& status) { EXPECT_TRUE(status.is_ok()); });
  }

  void copy_share() {
    Buffer contents = model::serialize_share(share_);
    const auto expect_success = [](const Result<wire::UploadProgress>& progress) { EXPECT_TRUE(progress.is_ok()); };
    ShareStore& shares = store_->get_shares();
    const ModelVersionId version_id = share_.version->id;
    shares.begin_upload(share_.version->manifest.name, version_id, contents.size(), /*is_copy=*/true, expect_success);
    shares.write_chunk(version_id, 0, std::move(contents), expect_success);
    shares.finish_upload(version_id, std::nullopt, [this](auto progress) { outcome_ = std::move(progress); });
  }

  void expect_stored(bool is_stored) {
    EXPECT_EQ(catalog_.find_version(share_.version->id) != nullptr, is_stored);
    EXPECT_EQ(disk_->files.contains(get_share_name(share_.version->id)), is_stored);
  }

  const model::ModelShare share_ = create_leader_share(3);
  const std::shared_ptr<testing::SimulatedModelDisk> disk_ = std::make_shared<testing::SimulatedModelDisk>();
  twinfer::testing::SimulatedEventLoop loop_;
  twinfer::testing::SimulatedExecutor executor_{loop_};
  twinfer::testing::SimulatedExecutor planner_{loop_, 10s};
  identity::testing::FakeSignatureVerifier verifier_;
  ModelCatalog catalog_;
  ModelStoreLimits limits_;
  std::optional<ModelStore> store_;
  Result<wire::UploadProgress> outcome_ = make_error(ErrorCode::kUnavailable, "the upload has not ended");
};

TEST_F(ShareStoreTest, MemoryCheckAfterAStartCountsTheVersionsThatHadNoPlan) {
  start_store(2);
  copy_share();
  loop_.run_for(30s);
  EXPECT_THAT(outcome_, IsError(ErrorCode::kResourceExhausted, "3 versions"));
  expect_stored(false);
}

TEST_F(ShareStoreTest, ActiveVersionWaitsForNoOtherPlan) {
  start_store(3);
  activate_version();
  copy_share();
  loop_.run_for(1s);
  EXPECT_TRUE(outcome_.is_ok());
  expect_stored(true);
  loop_.run_for(30s);
  expect_stored(true);
}

TEST_F(ShareStoreTest, ActiveVersionIsDeletedIfThePlansShowThatItDoesNotFit) {
  start_store(2);
  activate_version();
  copy_share();
  loop_.run_for(30s);
  expect_stored(false);
}

TEST_F(ShareStoreTest, ActiveVersionThatDoesNotFitIsDeletedAfterAFurtherRestart) {
  start_store(2);
  activate_version();
  copy_share();
  loop_.run_for(1s);
  ASSERT_TRUE(outcome_.is_ok());
  ModelCatalog next_catalog;
  store_.reset();
  const ModelStore next_store(loop_, executor_, disk_, verifier_, Party::kLeader, next_catalog, limits_);
  loop_.run_for(60s);
  EXPECT_EQ(next_catalog.get_versions().size(), 2);
  EXPECT_FALSE(disk_->files.contains(get_share_name(share_.version->id)));
  EXPECT_FALSE(disk_->files.contains(get_provisional_marker_name(share_.version->id)));
}

TEST_F(ShareStoreTest, ALoweredMemoryLimitDeletesNoVersionThatHasPassedItsRecheck) {
  start_store(3);
  activate_version();
  copy_share();
  loop_.run_for(30s);
  ModelCatalog next_catalog;
  store_.reset();
  limits_.check_model = [](const StoredModels& /*models*/) -> Status {
    return make_error(ErrorCode::kResourceExhausted, "no version fits");
  };
  const ModelStore next_store(loop_, executor_, disk_, verifier_, Party::kLeader, next_catalog, limits_);
  loop_.run_for(60s);
  EXPECT_EQ(next_catalog.get_versions().size(), 3);
}

TEST_F(ShareStoreTest, DISABLED_AStartWaitsForNoActiveVersionsPlan) {
  start_store(3);
  activate_version();
  copy_share();
  loop_.run_for(30s);
  ModelCatalog next_catalog;
  store_.reset();
  size_t blocking_plan_count = 0;
  limits_.measure_supply = [&](const StoredModel& /*model*/) {
    blocking_plan_count += next_catalog.is_loaded() ? 0 : 1;
    return SupplyMemory();
  };
  const ModelStore next_store(loop_, executor_, disk_, verifier_, Party::kLeader, next_catalog, limits_);
  loop_.run_for(60s);
  EXPECT_EQ(blocking_plan_count, 0);
}

// With enough such plans, the vendor's request times out.
TEST_F(ShareStoreTest, DISABLED_InactiveVersionWaitsForNoOtherPlan) {
  start_store(3);
  copy_share();
  loop_.run_for(15s);
  EXPECT_EQ(outcome_.is_ok() ? "" : outcome_.get_error().message, "");
}

}  // namespace
}  // namespace twinfer::model_store
