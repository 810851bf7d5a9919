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

TEST(ShareStoreTest, MemoryCheckAfterAStartCountsTheVersionsThatHadNoPlan) {
  const auto disk = std::make_shared<testing::SimulatedModelDisk>();
  for (const uint64_t seed : {1, 2}) {
    const model::ModelShare share = create_leader_share(seed);
    disk->files[get_share_name(share.version->id)] = model::view_as_text(model::serialize_share(share));
  }
  // The memory holds two versions.
  const auto check_model = [](const StoredModels& models) {
    const auto count = std::ranges::count_if(models, [](const auto& model) { return model->byte_count > 0; });
    return count <= 2 ? Status() : make_error(ErrorCode::kResourceExhausted, "{} versions", count);
  };
  twinfer::testing::SimulatedEventLoop loop;
  twinfer::testing::SimulatedExecutor executor(loop);
  twinfer::testing::SimulatedExecutor planner(loop, 10s);
  identity::testing::FakeSignatureVerifier verifier;
  ModelCatalog catalog;
  ModelStore store(loop, executor, disk, verifier, Party::kLeader, catalog,
                   {.planner = &planner, .check_model = check_model});

  const model::ModelShare share = create_leader_share(3);
  Buffer contents = model::serialize_share(share);
  std::optional<Result<wire::UploadProgress>> outcome;
  const auto expect_success = [](const Result<wire::UploadProgress>& progress) { EXPECT_TRUE(progress.is_ok()); };
  ShareStore& shares = store.get_shares();
  shares.begin_upload(share.version->manifest.name, share.version->id, contents.size(), /*is_copy=*/true,
                      expect_success);
  shares.write_chunk(share.version->id, 0, std::move(contents), expect_success);
  shares.finish_upload(share.version->id, std::nullopt, [&](auto progress) { outcome = std::move(progress); });
  loop.run_for(30s);
  ASSERT_TRUE(outcome.has_value());
  EXPECT_THAT(outcome.value_or(wire::UploadProgress()), IsError(ErrorCode::kResourceExhausted, "3 versions"));
  EXPECT_EQ(catalog.get_versions().size(), 2);
}

}  // namespace
}  // namespace twinfer::model_store
